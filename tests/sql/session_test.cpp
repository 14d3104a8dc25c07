#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class SessionTest : public EngineTest {
 protected:
  SessionTest() : session(*sql.session) {
    given(
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, 0 FROM generate_series(1, 3) i");
  }
  Session& session;
};

TEST_F(SessionTest, FollowsTransactionBlocksAndSavepoints) {
  expect({{"", "(empty)"},
          {"SAVEPOINT s", "25P01"},
          {"BEGIN; DELETE FROM t WHERE id = 1; SAVEPOINT s; DELETE FROM t; SELECT 1 / 0", "22012"},
          {"SELECT 1", "25P02"},
          {"ROLLBACK TO s; SELECT id FROM t", "2;3"},
          {"RELEASE s; ROLLBACK TO s", "3B001"}});
  EXPECT_EQ(session.status(), TransactionStatus::kFailed);
  expect({{"COMMIT", "ROLLBACK"},
          {"DELETE FROM t WHERE id = 1; COMMIT; DELETE FROM t; SELECT 1 / 0", "22012"},
          {"SELECT id FROM t", "2;3"},
          {"BEGIN READ ONLY; DELETE FROM t", "25006"},
          {"ROLLBACK; BEGIN; SELECT 1; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "25001"}});
}

TEST_F(SessionTest, SettingsAreTransactional) {
  expect({{"SET statement_timeout = 60000; SHOW statement_timeout", "1min"},
          {"BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo'; SELECT '2020-01-01 00:00Z'::timestamptz",
           "2020-01-01 09:00:00+09"},
          {"SET application_name = kept; SAVEPOINT s; SET application_name = lost; ROLLBACK TO s; COMMIT",
           "COMMIT"},
          {"SELECT current_setting('timezone'), current_setting('application_name')", "UTC|kept"},
          {"SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ", "SET"},
          {"SHOW TRANSACTION ISOLATION LEVEL", "repeatable read"},
          {"SET nonsense = 1", "42704"},
          {"SET lock_timeout = 'soon'", "22023"},
          {"SET server_version = 1", "55P02"}});
  EXPECT_EQ(sql.reported["application_name"], "kept");
  expect({{"DISCARD ALL", "DISCARD ALL"}, {"SHOW statement_timeout", "0"}});
}

TEST_F(SessionTest, InfersParametersAndReplans) {
  ASSERT_TRUE(session.parse("q", "SELECT * FROM t WHERE id = ANY ($1) LIMIT $2", {}));
  EXPECT_EQ(session.describe_statement("q")->parameter_types, (std::vector<std::uint32_t>{1007, 20}));
  EXPECT_EQ(sql.execute("q", {"{3,1}", "5"}), "1|0;3|0");
  EXPECT_EQ(sql.execute("q", {"{1}"}), "08P01");
  EXPECT_EQ(sql.execute("q", {"{x}", "1"}), "22P02");
  EXPECT_EQ(sql.answer(session.parse("q", "SELECT 1", {})), "42P05");
  EXPECT_EQ(sql.answer(session.parse("", "SELECT $2::int", {})), "42P18");
  given("DROP TABLE t; CREATE TABLE t (id int, n int); INSERT INTO t VALUES (1, 9)");
  EXPECT_EQ(sql.execute("q", {"{3,1}", "5"}), "1|9");

  ASSERT_TRUE(session.parse("", "SELECT * FROM t", {}));
  given("ALTER TABLE t ADD extra int");
  EXPECT_EQ(sql.execute("q", {"{1}", "1"}), "0A000");
  ASSERT_TRUE(session.parse("", "SELECT * FROM t", {}));
  EXPECT_EQ(sql.execute(""), "1|9|NULL");
  expect(
      {{"PREPARE p (int) AS SELECT $1 + 1; EXECUTE p (2)", "3"}, {"DEALLOCATE ALL; EXECUTE p (2)", "26000"}});
}

TEST_F(SessionTest, SuspendsPortals) {
  ASSERT_TRUE(session.parse("read", "SELECT id, n FROM t", {}) &&
              session.parse("write", "UPDATE t SET n = 1 RETURNING id", {}));
  ASSERT_TRUE(session.bind("a", "read", {}, {}) && session.bind("b", "write", {}, {}));
  EXPECT_EQ(sql.answer(session.execute("a", 2)), "1|0;2|0");
  EXPECT_EQ(session.execute("b", 1), PortalState::kSuspended);
  EXPECT_EQ(sql.answer(session.execute("b", 1)), "1;2");
  EXPECT_EQ(sql.execute("read"), "1|1;2|1;3|1");
  EXPECT_EQ(sql.answer(session.execute("a", 2)), "3|0");
  EXPECT_EQ(sql.answer(session.execute("a", 2)), "SELECT 0");
  ASSERT_TRUE(session.sync());
  EXPECT_EQ(sql.answer(session.execute("b", 0)), "34000");
  EXPECT_EQ(sql("SELECT sum(n) FROM t"), "3");
}

TEST_F(SessionTest, CursorsKeepTheirSnapshot) {
  expect(
      {{"DECLARE c CURSOR FOR SELECT 1", "25P01"},
       {"BEGIN; DECLARE c CURSOR FOR SELECT id, (SELECT count(*) FROM t) FROM t; DELETE FROM t", "DELETE 3"},
       {"FETCH 1 FROM c", "1|3"},
       {"MOVE c", "MOVE 1"},
       {"FETCH ALL FROM c", "3|3"},
       {"FETCH c", ""},
       {"CLOSE c; FETCH c", "34000"}});
}

TEST_F(SessionTest, APreparedFetchDescribesItsPresentCursor) {
  given("BEGIN; DECLARE c CURSOR FOR SELECT 1");
  ASSERT_TRUE(session.parse("fetch", "FETCH c", {}));
  given("CLOSE c; DECLARE c CURSOR FOR SELECT 'a', 'b'");
  ASSERT_TRUE(session.bind("", "fetch", {}, {}));
  EXPECT_EQ(session.describe_portal("").value()->size(), 2);
  EXPECT_EQ(sql.answer(session.execute("", 0)), "a|b");
}

TEST_F(SessionTest, ReadCommittedActsOnTheNewestVersion) {
  TestSession other(node);
  const auto race = [&](std::string_view first, std::string second) {
    given(fmt::format("BEGIN; {}", first));
    auto answer = blocked(other, std::move(second));
    given("COMMIT");
    return answer.get();
  };
  EXPECT_EQ(race("UPDATE t SET n = 5 WHERE id = 1", "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n"), "6");
  EXPECT_EQ(race("UPDATE t SET n = 5 WHERE id = 2", "DELETE FROM t WHERE n = 0 RETURNING id"), "3");
  EXPECT_EQ(race("UPDATE t SET id = 7 WHERE id = 2", "SELECT id FROM t ORDER BY n FOR UPDATE"), "7;1");
  EXPECT_EQ(race("INSERT INTO t VALUES (8, 1)", "INSERT INTO t VALUES (8, 0)"), "23505");
  EXPECT_EQ(race("INSERT INTO t VALUES (9, 2)",
                 "INSERT INTO t VALUES (9, 0) ON CONFLICT (id) DO UPDATE SET n = t.n + 1 RETURNING n"),
            "3");
  EXPECT_EQ(
      race("UPDATE t SET n = 0 WHERE id = 1", "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t SET n = 1"),
      "40001");
}

TEST_F(SessionTest, WaitsForLocksOnlyAsAsked) {
  TestSession other(node);
  given("BEGIN; SELECT * FROM t WHERE id = 1 FOR UPDATE");
  EXPECT_EQ(other("SELECT id FROM t FOR UPDATE NOWAIT"), "55P03");
  EXPECT_EQ(other("DELETE FROM t WHERE id IN (SELECT id FROM t LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"),
            "2");
  EXPECT_EQ(other("SET lock_timeout = 1; DELETE FROM t"), "55P03");
  EXPECT_EQ(other("SET statement_timeout = 1; SELECT pg_sleep(1000)"), "57014");
  auto cancelled = blocked(other, "DELETE FROM t");
  other.session->cancel();
  EXPECT_EQ(cancelled.get(), "57014");
  auto killed = blocked(other, "DELETE FROM t");
  EXPECT_TRUE(node.engine->kill_session(other.session->id()));
  EXPECT_EQ(killed.get(), "57P01");
  EXPECT_TRUE(other.error.fatal() && other.disconnected);
}

TEST_F(SessionTest, ListsSessionsWithoutPasswords) {
  given("SET application_name = ledger; BEGIN; CREATE USER u PASSWORD 'secret'");
  const SessionInfo info = node.engine->sessions().at(0);
  EXPECT_EQ(info.application, "ledger");
  EXPECT_EQ(info.state, "idle in transaction");
  EXPECT_TRUE(info.holds_snapshot);
  EXPECT_FALSE(info.statement.contains("secret"));
}

// Whether output would be held. A cancel turns the wait into a failure.
bool is_held(TestSession& client) {
  client.session->cancel();
  const Outcome<> released = client.session->release_output();
  if (!released) client.error = released.error();
  return !released;
}

TEST_F(SessionTest, HoldsOutputThatDependsOnAnUnsavedCommit) {
  ASSERT_TRUE(session.release_output());
  node.storage.stop_saving();
  given("INSERT INTO t VALUES (4, 0); UPDATE t SET n = 1 WHERE id = 1; DELETE FROM t WHERE id = 2");
  EXPECT_TRUE(is_held(sql));
  EXPECT_EQ(sql.error.sqlstate, "08007");
  for (const std::string_view text :
       {"SELECT * FROM t WHERE id = 4", "SELECT * FROM t WHERE id = 2", "INSERT INTO t VALUES (4, 0)",
        "BEGIN; INSERT INTO t VALUES (4, 0), (5, 0) ON CONFLICT DO NOTHING",
        "BEGIN; UPDATE t SET n = 2 WHERE id = 2", "BEGIN; UPDATE t SET n = 2 WHERE id = 1 RETURNING n",
        "COPY t TO STDOUT", "BEGIN; UPDATE t SET n = 2 WHERE id IN (1, 2)",
        "BEGIN; INSERT INTO t SELECT id + 10 FROM t", "BEGIN; CREATE INDEX ON t (n)"}) {
    TestSession other(node);
    other(text);
    EXPECT_TRUE(is_held(other)) << text;
  }
  TestSession writer(node);
  EXPECT_EQ(writer("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1"), "UPDATE 1");
  EXPECT_FALSE(is_held(writer));
  EXPECT_EQ(writer("COMMIT"), "COMMIT");
  EXPECT_TRUE(is_held(writer));
}

TEST_F(SessionTest, HoldsADuplicateOfAnUnsavedRowThatAnotherHasLocked) {
  ASSERT_TRUE(session.release_output());
  node.storage.stop_saving();
  given("INSERT INTO t VALUES (4, 0)");
  TestSession locker(node);
  EXPECT_EQ(locker("BEGIN; SELECT id FROM t WHERE id = 4 FOR UPDATE"), "4");
  TestSession other(node);
  EXPECT_EQ(other("INSERT INTO t VALUES (4, 0)"), "23505");
  EXPECT_TRUE(is_held(other));
}

TEST_F(SessionTest, HoldsWhatCursorsAndCopyLearnOfAnUnsavedCommit) {
  ASSERT_TRUE(session.release_output());
  node.storage.stop_saving();
  given("INSERT INTO t VALUES (4, 0)");
  TestSession cursor(node);
  EXPECT_EQ(cursor("BEGIN; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id; FETCH 1 FROM c"), "1");
  EXPECT_FALSE(is_held(cursor));
  EXPECT_EQ(cursor("MOVE ALL IN c"), "MOVE 3");
  EXPECT_TRUE(is_held(cursor));

  TestSession portal(node);
  ASSERT_TRUE(portal.session->parse("", "SELECT id FROM t WHERE id > 3", {}));
  ASSERT_TRUE(portal.session->bind("", "", {}, {}));
  EXPECT_FALSE(is_held(portal));
  EXPECT_EQ(portal.session->execute("", 1).value(), PortalState::kSuspended);
  EXPECT_TRUE(is_held(portal));

  TestSession copier(node);
  copier.copy_input = {"4\t0\n"};
  EXPECT_EQ(copier("COPY t FROM STDIN"), "23505");
  EXPECT_TRUE(is_held(copier));
}

TEST_F(SessionTest, HoldsSequenceValuesOfAnUnsavedRange) {
  given("CREATE SEQUENCE s");
  ASSERT_TRUE(session.release_output());
  node.storage.stop_saving();
  for (const std::string_view text :
       {"SELECT nextval('s')", "SELECT nextval('s')", "SELECT setval('s', 5000)"}) {
    TestSession other(node);
    other(text);
    EXPECT_TRUE(is_held(other)) << text;
  }
}

TEST_F(SessionTest, HoldsWhatTellsOfAnUnsavedChangeToTheCatalog) {
  ASSERT_TRUE(session.release_output());
  node.storage.stop_saving();
  given("DROP TABLE t; CREATE ROLE clerk LOGIN PASSWORD 'secret'");
  TestSession other(node);  // Loads the new catalog for all who follow.
  for (const std::string_view text :
       {"SELECT * FROM t", "DROP TABLE IF EXISTS t", "SELECT rolname FROM pg_roles"}) {
    TestSession reader(node);
    reader(text);
    EXPECT_TRUE(is_held(reader)) << text;
  }
  EXPECT_TRUE(fails_with(node.engine->find_role("clerk"), ErrorCode::kUnavailable));
}

TEST_F(SessionTest, ShowsThatAnAnswerIsHeld) {
  node.storage.stop_saving();
  given("INSERT INTO t VALUES (9, 0)");
  const std::jthread releasing([&] { EXPECT_FALSE(session.release_output()); });
  const Instant give_up = now() + 60s;
  const auto state = [&] { return node.engine->sessions().at(0).state; };
  while (state() == "idle" && now() < give_up) sleep_for(1ms);
  EXPECT_EQ(state(), "waiting for a standby");
  session.cancel();
}

TEST(Leadership, IsConfirmedForWhatACommitDoesNotProve) {
  int asked = 0;
  bool deposed = false;
  const auto confirm = [&](std::uint64_t, Instant, const std::stop_token&) -> Result<> {
    ++asked;
    return deposed ? fail(ErrorCode::kStopped, "deposed") : Result<>();
  };
  TestNode node({.leadership = {.ask = [] { return 1; }, .confirm = confirm}});
  node.lead();
  TestSession sql(node);
  const auto confirmations = [&](std::string_view text) {
    sql(text);
    EXPECT_TRUE(sql.session->release_output());
    return std::exchange(asked, 0);
  };
  EXPECT_EQ(confirmations("CREATE TABLE t (a int PRIMARY KEY); INSERT INTO t VALUES (1)"), 0);
  EXPECT_EQ(confirmations("SELECT * FROM t; SELECT * FROM t"), 1);
  EXPECT_EQ(confirmations("INSERT INTO t VALUES (1)"), 1);
  EXPECT_EQ(confirmations("DELETE FROM t WHERE a = 2"), 1);
  EXPECT_EQ(confirmations("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t"), 1);
  EXPECT_EQ(confirmations("SELECT * FROM t"), 0);
  EXPECT_EQ(confirmations("COMMIT; SELECT * FROM t; COMMIT; BEGIN; INSERT INTO t VALUES (2)"), 1);
  EXPECT_EQ(confirmations("ROLLBACK; SELECT * FROM t"), 1);
  sql.pipelines = true;
  EXPECT_EQ(confirmations("SELECT * FROM t"), 0);
  sql.pipelines = false;
  deposed = true;
  sql("ROLLBACK; SELECT * FROM t");
  EXPECT_FALSE(sql.session->release_output());
}

}  // namespace
}  // namespace tideline::sql_test
