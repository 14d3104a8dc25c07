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

TEST_F(SessionTest, TakesAPipelineForABlockFromItsSecondStatement) {
  const auto pipeline = [&](std::initializer_list<std::string_view> texts) {
    std::string last;
    for (const std::string_view text : texts) {
      EXPECT_TRUE(session.parse("", text, {}));
      last = sql.execute("");
    }
    EXPECT_TRUE(session.sync());
    return last;
  };
  EXPECT_EQ(pipeline({"SELECT 1", "SET LOCAL lock_timeout = 5", "SET CONSTRAINTS ALL DEFERRED",
                      "DECLARE c CURSOR FOR SELECT 1", "LOCK t"}),
            "LOCK TABLE");
  EXPECT_TRUE(sql.notices.empty());
  EXPECT_EQ(pipeline({"LOCK t"}), "25P01");
  EXPECT_EQ(pipeline({"BEGIN", "COMMIT", "LOCK t"}), "25P01");
}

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
  ASSERT_TRUE(session.sync());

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
  client.session->client_paused();
  if (!released) client.error = released.error();
  return !released;
}

TEST_F(SessionTest, ProvisionalAnswersLeaveAtOnceButNoEndOfTheirTransactionDoes) {
  ASSERT_TRUE(session.release_output());
  node.storage.stop_saving();
  given("UPDATE t SET n = 1 WHERE id = 1");
  for (const std::string_view end :
       {"COMMIT", "ROLLBACK", "SELECT 1 / 0", "COMMIT; BEGIN; INSERT INTO t VALUES (8, 0)",
        "ROLLBACK; BEGIN; INSERT INTO t VALUES (9, 0)", "RESET tideline.confirm"}) {
    TestSession other(node);
    other("SET tideline.confirm = 'commit'");
    ASSERT_TRUE(other.session->release_output());
    EXPECT_EQ(other("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1"), "UPDATE 1");
    EXPECT_FALSE(is_held(other));
    other(end);
    EXPECT_TRUE(is_held(other)) << end;
  }
  TestSession reader(node);
  reader("BEGIN; SET tideline.confirm = 'commit'; SELECT n FROM t WHERE id = 1");
  EXPECT_TRUE(is_held(reader));
  TestSession numbered(node);
  numbered("SET tideline.confirm = 'commit'");
  ASSERT_TRUE(numbered.session->release_output());
  numbered("BEGIN READ ONLY; SELECT pg_current_xact_id(); SELECT n FROM t WHERE id = 1");
  EXPECT_TRUE(is_held(numbered));
}

TEST_F(SessionTest, TheCurrentPositionCoversACommitOfTheSameRoundTrip) {
  node.storage.stop_saving();
  const Lsn before = node.storage.log->end();
  given("UPDATE t SET n = 1 WHERE id = 1");
  expect({{fmt::format("SELECT pg_current_wal_lsn() > '{}'", before), "t"},
          {"SELECT tideline_await_lsn(pg_current_wal_insert_lsn())", ""},
          {"SELECT tideline_await_lsn('F/0')", "22023"},
          {"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT tideline_await_lsn('0/1')", "25001"}});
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
        "BEGIN; INSERT INTO t SELECT id + 10 FROM t", "BEGIN; CREATE INDEX ON t (n)",
        "BEGIN; UPDATE t SET n = n + 1 WHERE id = 1", "BEGIN; DELETE FROM t WHERE id = 4",
        "BEGIN; INSERT INTO t VALUES (2, 0)", "DO $$BEGIN RAISE NOTICE '%', (SELECT max(id) FROM t); END$$",
        "DO $$BEGIN IF EXISTS (SELECT FROM t WHERE id = 4) THEN ROLLBACK; RAISE 'there'; END IF; END$$",
        "DO $$BEGIN INSERT INTO t VALUES (4, 0); EXCEPTION WHEN unique_violation THEN NULL; END$$"}) {
    TestSession other(node);
    other(text);
    EXPECT_TRUE(is_held(other)) << text;
  }
  TestSession writer(node);
  EXPECT_EQ(writer("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1"), "UPDATE 1");
  EXPECT_EQ(writer("COMMIT"), "COMMIT");
  EXPECT_TRUE(is_held(writer));
}

// The sessions of a test run on one thread, so all but the first borrow its statement and plan.
TEST_F(SessionTest, HoldsWhatABorrowedPlanShowsOfAnUnsavedCommit) {
  ASSERT_TRUE(session.release_output());
  node.storage.stop_saving();
  given("INSERT INTO t VALUES (4, 0)");
  for (const std::string_view form : {"SELECT max(id) FROM t", "SELECT (SELECT id FROM t WHERE id = 4), {}",
                                      "INSERT INTO t VALUES (4, {})"}) {
    for (const int n : {1, 2, 3}) {
      const std::string text = fmt::format(fmt::runtime(form), n);
      TestSession simple(node);
      simple(text);
      EXPECT_TRUE(is_held(simple)) << text;
      TestSession extended(node);
      ASSERT_TRUE(extended.session->parse("", fmt::format(fmt::runtime(form), 1), {}));
      EXPECT_FALSE(is_held(extended)) << text;
      extended.execute("");
      EXPECT_TRUE(is_held(extended)) << text;
    }
  }
}

TEST_F(SessionTest, HoldsWhateverFollowsAWriteThatRestsOnAnUnsavedCommit) {
  ASSERT_TRUE(session.release_output());
  node.storage.stop_saving();
  given("INSERT INTO t VALUES (4, 0)");
  for (const std::string_view next : {"ROLLBACK", "ROLLBACK; BEGIN", "ROLLBACK TO s", "SELECT 1 / 0", ""}) {
    TestSession asker(node);
    EXPECT_EQ(asker("BEGIN; SAVEPOINT s; UPDATE t SET n = 1 WHERE id = 4"), "UPDATE 1");
    asker(next);
    EXPECT_TRUE(is_held(asker)) << next;
  }
}

TEST_F(SessionTest, CommitsNothingOnceItsClientWasToldThatNothingIsInDoubt) {
  ASSERT_TRUE(session.release_output());
  node.storage.stop_saving();
  given("INSERT INTO t VALUES (4, 0)");
  TestSession payer(node);
  EXPECT_EQ(payer("BEGIN; UPDATE t SET n = 1 WHERE id = 4"), "UPDATE 1");
  EXPECT_TRUE(is_held(payer));
  EXPECT_EQ(payer.error.sqlstate, "08006");
  EXPECT_EQ(payer("COMMIT"), "57P01");
  EXPECT_EQ(sql("SELECT n FROM t WHERE id = 4"), "0");
}

TEST_F(SessionTest, HoldsEachOutcomeOfADebitThatTestedAnUnsavedBalance) {
  ASSERT_TRUE(session.release_output());
  node.storage.stop_saving();
  given("UPDATE t SET n = 5000 WHERE id = 1");
  const auto debit = [](int amount) {
    return fmt::format("UPDATE t SET n = n - {0} WHERE id = 1 AND n >= {0}", amount);
  };
  int amount = 4000;
  for (const std::string_view end : {"", "ROLLBACK", "COMMIT"}) {
    TestSession refused(node);
    refused("BEGIN");
    EXPECT_EQ(refused(debit(amount + 2000)), "UPDATE 0");
    EXPECT_TRUE(is_held(refused));
    TestSession payer(node);
    payer("BEGIN");
    EXPECT_EQ(payer(debit(++amount)), "UPDATE 1");
    if (!end.empty()) payer(end);
    EXPECT_TRUE(is_held(payer));
  }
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

class Leadership : public EngineTest {
 protected:
  Leadership()
      : EngineTest(
            {.leadership = {.ask = [] { return 1; }, .confirm = [this](auto&&...) { return confirm(); }}}) {
    given("CREATE TABLE t (a int PRIMARY KEY, b int); INSERT INTO t VALUES (1); CREATE SEQUENCE s");
  }
  Result<> confirm() {
    ++asked;
    return deposed ? fail(ErrorCode::kStopped, "deposed") : Result<>();
  }
  int confirmations(std::string_view text) {
    sql(text);
    EXPECT_TRUE(sql.session->release_output());
    return std::exchange(asked, 0);
  }

  int asked = 0;
  bool deposed = false;
};

TEST_F(Leadership, IsConfirmedForWhatACommitDoesNotProve) {
  EXPECT_EQ(confirmations("SELECT * FROM t FOR UPDATE; INSERT INTO t VALUES (3) RETURNING a"), 0);
  EXPECT_EQ(confirmations("SELECT * FROM t; SELECT * FROM t"), 1);
  EXPECT_EQ(confirmations("INSERT INTO t VALUES (1)"), 1);
  EXPECT_EQ(confirmations("DELETE FROM t WHERE a = 2"), 1);
  EXPECT_EQ(confirmations("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t"), 1);
  EXPECT_EQ(confirmations("SELECT * FROM t"), 1);  // Its right to read may have been revoked.
  EXPECT_EQ(confirmations("COMMIT; SELECT * FROM t; COMMIT; BEGIN; INSERT INTO t VALUES (2)"), 1);
  EXPECT_EQ(confirmations("ROLLBACK; SELECT * FROM t"), 1);
  sql.pipelines = true;
  EXPECT_EQ(confirmations("SELECT * FROM t"), 0);
  sql.pipelines = false;
  deposed = true;
  sql("ROLLBACK; SELECT * FROM t");
  EXPECT_FALSE(sql.session->release_output());
}

TEST_F(Leadership, IsConfirmedAtTheEndOfProvisionalAnswersOrForAnAdvisoryLock) {
  confirmations("SET tideline.confirm = 'commit'");
  EXPECT_EQ(confirmations("BEGIN; UPDATE t SET b = 1; SELECT * FROM t"), 0);
  EXPECT_EQ(confirmations("ROLLBACK"), 1);
  EXPECT_EQ(confirmations("BEGIN; UPDATE t SET b = 1; SELECT pg_advisory_lock(1)"), 1);
}

TEST_F(Leadership, IsConfirmedForEachWriteOfAPaymentThatGoesStepByStep) {
  confirmations("");
  for (const std::string_view step : {"BEGIN", "SET LOCAL lock_timeout = 5", "SAVEPOINT s"})
    EXPECT_EQ(confirmations(step), 0) << step;
  for (const std::string_view step : {"INSERT INTO t VALUES (2)", "UPDATE t SET b = 1 WHERE a = 1",
                                      "INSERT INTO t SELECT a + 9, b FROM t WHERE a = 1"})
    EXPECT_EQ(confirmations(step), 1) << step;
  EXPECT_EQ(confirmations("COMMIT"), 0);
}

TEST_F(Leadership, IsNotAskedForByAPaymentThatComesWithItsCommit) {
  confirmations("");
  EXPECT_EQ(confirmations("BEGIN; INSERT INTO t VALUES (2); UPDATE t SET b = 1 WHERE a = 1; COMMIT"), 0);
}

TEST_F(Leadership, IsConfirmedForATransactionThatHasWritten) {
  for (const std::string_view begin : {"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"}) {
    const auto prepare = [&] {
      confirmations(fmt::format("ROLLBACK; {}; INSERT INTO t VALUES (2); SAVEPOINT s", begin));
    };
    for (const std::string_view text :
         {"SELECT * FROM t FOR UPDATE", "SELECT * FROM t FOR SHARE", "UPDATE t SET b = 1 RETURNING b",
          "SELECT nextval('s')", "INSERT INTO t VALUES (1)"}) {
      prepare();
      EXPECT_EQ(confirmations(text), 1) << begin << "; " << text;
    }
    for (const std::string_view text :
         {"UPDATE t SET b = 1", "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING",
          "DELETE FROM t WHERE a = 7", "DELETE FROM t WHERE a = 1",
          "INSERT INTO t SELECT 9 FROM t WHERE a < 2",
          "INSERT INTO t SELECT generate_series(8, 9) FROM t WHERE a = 1", "LOCK t",
          "CREATE TABLE u (a int)"}) {
      prepare();
      EXPECT_EQ(confirmations(text), 1) << begin << "; " << text;
    }
    for (const std::string_view end : {"ROLLBACK", "ROLLBACK TO s"}) {
      prepare();
      sql("DELETE FROM t WHERE a = 1");
      EXPECT_EQ(confirmations(end), 1) << begin << "; " << end;
    }
  }
}

TEST_F(Leadership, IsConfirmedForEachSessionThatBorrowsAPlan) {
  for (const std::string_view form :
       {"SELECT b FROM t", "SELECT b FROM t WHERE a = {}", "UPDATE t SET b = 1 WHERE a = 1 AND b >= {}"}) {
    for (const int n : {1, 2, 3, 4}) {
      TestSession borrower(node);
      borrower("BEGIN");
      borrower(fmt::format(fmt::runtime(form), n));
      EXPECT_TRUE(borrower.session->release_output());
      EXPECT_EQ(std::exchange(asked, 0), 1) << form << n;
    }
  }
}

TEST_F(Leadership, IsConfirmedBeforeAnAdvisoryLockIsSaidToHaveLasted) {
  confirmations("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_advisory_lock(1)");
  EXPECT_EQ(confirmations("SELECT pg_advisory_unlock(1)"), 1);
}

TEST_F(Leadership, IsConfirmedBeforeTheHolderOfAnAdvisoryLockCommits) {
  for (const std::string_view lock : {"pg_advisory_xact_lock(1)", "pg_advisory_lock(1)"}) {
    confirmations(fmt::format("BEGIN; SELECT {}", lock));
    EXPECT_EQ(confirmations("COMMIT"), 1) << lock;
  }
  confirmations("SELECT pg_advisory_unlock(1); BEGIN; SELECT * FROM t");
  EXPECT_EQ(confirmations("COMMIT"), 0);
}

TEST_F(Leadership, IsConfirmedForTheRightsOfAnOldSnapshot) {
  confirmations("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  deposed = true;
  sql("SELECT * FROM t");
  EXPECT_FALSE(sql.session->release_output());
}

TEST_F(Leadership, IsConfirmedForWhatParseLearnsOfTheCatalog) {
  confirmations("");
  for (const std::string_view text : {"SELECT * FROM t", "SELECT * FROM t", "SELECT * FROM absent"}) {
    (void)sql.session->parse("", text, {});
    EXPECT_TRUE(sql.session->release_output());
    EXPECT_EQ(std::exchange(asked, 0), 1) << text;
  }
}

TEST_F(Leadership, IsConfirmedBeforeALoginIsRefused) {
  const auto refusal = [&] { return node.engine->connect({.user = "newcomer"}, sql).error().sqlstate; };
  EXPECT_EQ(refusal(), "28000");
  deposed = true;
  EXPECT_EQ(refusal(), "57P03");
}

}  // namespace
}  // namespace tideline::sql_test
