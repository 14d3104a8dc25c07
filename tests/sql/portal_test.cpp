// What Parse, Bind and Execute each settle, as in PostgreSQL.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class PortalTest : public EngineTest {
 protected:
  PortalTest() : session(*sql.session) {
    given(
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, 0 FROM generate_series(1, 3) i");
  }

  void open(std::string_view portal, std::string_view text) {
    ASSERT_TRUE(session.parse("", text, {}) && session.bind(portal, "", {}, {})) << text;
  }
  std::string step(std::string_view portal, std::uint32_t rows = 0) {
    return sql.answer(session.execute(portal, rows));
  }
  // As a driver sends a statement that it does not keep.
  std::string one_shot(std::string_view text, const std::vector<std::string>& values) {
    const Outcome<> parsed = session.parse("", text, {});
    const std::string answer = parsed ? sql.execute("", values) : sql.answer(parsed);
    EXPECT_TRUE(session.sync());
    return answer;
  }
  // The migration holds its table until `work` waits for it.
  std::string during(std::string_view migration, const std::function<std::string()>& work) {
    TestSession migrator(node);
    migrator(fmt::format("BEGIN; {}", migration));
    const std::jthread committer([&](const std::stop_token& stop) {
      const auto waits = [](const SessionInfo& info) {
        return !info.blockers.empty() && info.state == "active";
      };
      while (!stop.stop_requested() && std::ranges::none_of(node.engine->sessions(), waits)) sleep_for(1ms);
      EXPECT_EQ(migrator("COMMIT"), "COMMIT");
    });
    return work();
  }

  Session& session;
};

TEST_F(PortalTest, AStatementThatWaitedForAMigrationHasTheNewTypes) {
  for (const bool seen_before : {false, true}) {
    given("DROP TABLE t; CREATE TABLE t (id int, due timestamp, amount real)");
    const auto insert = [&](std::string id) {
      return one_shot("INSERT INTO t VALUES ($1, $2, $3)",
                      {std::move(id), "2024-03-04 10:30+05", "16777217.25"});
    };
    if (seen_before) insert("0");
    EXPECT_EQ(during("ALTER TABLE t ALTER due TYPE timestamptz, ALTER amount TYPE numeric",
                     [&] { return insert("1"); }),
              "INSERT 0 1");
    insert("2");
    EXPECT_EQ(sql("SELECT DISTINCT due, amount FROM t WHERE id > 0"), "2024-03-04 05:30:00+00|16777217.25");
  }
}

TEST_F(PortalTest, AQueryThatWaitedForAMigrationHasTheNewColumns) {
  EXPECT_EQ(
      during("ALTER TABLE t ADD note text", [&] { return one_shot("SELECT * FROM t WHERE id = $1", {"1"}); }),
      "1|0|NULL");
  EXPECT_EQ(
      during("ALTER TABLE t ALTER n TYPE bigint", [&] { return sql("PREPARE p AS UPDATE t SET n = $1"); }),
      "PREPARE");
  EXPECT_EQ(sql("EXECUTE p (5000000000)"), "UPDATE 3");
}

TEST_F(PortalTest, AStatementLocksTheViewsThatItReads) {
  given("CREATE VIEW fees AS SELECT 200 AS fee; CREATE VIEW charged AS SELECT fee FROM fees");
  EXPECT_EQ(during("CREATE OR REPLACE VIEW fees AS SELECT 20 AS fee", [&] { return sql("TABLE charged"); }),
            "20");
  EXPECT_EQ(during("CREATE OR REPLACE VIEW fees AS SELECT 2 AS fee, 1 AS tax",
                   [&] { return one_shot("TABLE fees", {}); }),
            "2|1");
  given("BEGIN; TABLE charged");
  EXPECT_EQ(TestSession(node)("SET lock_timeout = 1; ALTER VIEW fees RENAME TO old_fees"), "55P03");
}

TEST_F(PortalTest, AStatementThatMustRunAloneIsATransactionOfItsOwnInAPipeline) {
  const auto pipeline = [&](std::initializer_list<std::string_view> texts) {
    std::string last;
    for (const std::string_view text : texts) {
      open("", text);
      last = step("");
    }
    EXPECT_TRUE(session.sync());
    return last;
  };
  given("SET default_transaction_isolation = 'repeatable read'");
  EXPECT_EQ(pipeline({"CREATE INDEX CONCURRENTLY ON t (n)", "SHOW transaction_isolation"}),
            "repeatable read");
  for (const std::string_view alone : {"CREATE INDEX CONCURRENTLY ON t (n)", "VACUUM", "DISCARD ALL"})
    EXPECT_EQ(pipeline({"SELECT 1", alone}), "25001") << alone;
  EXPECT_EQ(pipeline({"DISCARD ALL", "UPDATE t SET n = 1 / n"}), "22012");
  EXPECT_EQ(sql("SHOW default_transaction_isolation"), "read committed");
}

TEST_F(PortalTest, AnOldSnapshotPreparesNoWriteWithOldTypes) {
  given("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  EXPECT_EQ(TestSession(node)("ALTER TABLE t ALTER n TYPE numeric"), "ALTER TABLE");
  EXPECT_EQ(sql.answer(session.parse("kept", "UPDATE t SET n = $1", {})), "40001");
}

TEST_F(PortalTest, TypesThatWereInferredUnderAnOldSnapshotEndWithIt) {
  given("CREATE TABLE e (at timestamp); INSERT INTO e VALUES ('2027-01-01 02:00'), ('2027-01-01 12:00')");
  const std::string count = "SELECT count(*) FROM e WHERE at >= $1";
  given("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  EXPECT_EQ(TestSession(node)("ALTER TABLE e ALTER at TYPE timestamptz; CREATE TABLE u ()"), "CREATE TABLE");
  ASSERT_TRUE(session.parse("untold", count, {}) && session.parse("told", count, {}) &&
              session.describe_statement("told"));
  ASSERT_TRUE(session.parse("unchanged", "SELECT n FROM t WHERE id = $1", {}) &&
              session.describe_statement("unchanged"));
  given("PREPARE written AS " + count);
  EXPECT_EQ(sql.execute("told", {"2027-01-01 00:00-05"}), "2");
  given("COMMIT");
  EXPECT_EQ(sql.execute("untold", {"2027-01-01 00:00-05"}), "1");
  EXPECT_EQ(sql.execute("unchanged", {"1"}), "0");
  EXPECT_EQ(sql("EXECUTE written ('2027-01-01 00:00-05')"), "1");
  EXPECT_EQ(sql.execute("told", {"2027-01-01 00:00-05"}), "0A000");
  EXPECT_EQ(sql.error.routine, "RevalidateCachedQuery");
}

TEST_F(PortalTest, AStatementUnderAnOldSnapshotGetsTheTypesThatWereNewestWhenItWasPrepared) {
  const std::string text = "SELECT n FROM t WHERE id = $1";
  const auto bind_binary = [&](std::string_view statement, ByteView value) {
    const std::array parameters{BoundParameter{value, WireFormat::kBinary}};
    const Outcome<> bound = session.bind("", statement, parameters, {});
    return bound ? step("") : sql.answer(bound);
  };
  TestSession migrator(node);
  given("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  migrator("ALTER TABLE t ADD note text");
  ASSERT_TRUE(session.parse("told", text, {}) && session.describe_statement("told"));
  ASSERT_TRUE(session.parse("cursor", "DECLARE c CURSOR FOR " + text, {}) &&
              session.describe_statement("cursor"));
  given("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  migrator("ALTER TABLE t ALTER id TYPE bigint");
  ASSERT_TRUE(session.parse("untold", text, {}));
  EXPECT_EQ(bind_binary("untold", bytes_of(std::byteswap(1))), "0");
  given("COMMIT");

  migrator("ALTER TABLE t ALTER id TYPE numeric");
  given("BEGIN");
  ASSERT_TRUE(session.describe_statement("untold"));
  given("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
  EXPECT_EQ(bind_binary("untold", bytes_of(std::byteswap(std::int64_t{1}))), "0");
  EXPECT_EQ(bind_binary("told", bytes_of(std::byteswap(1))), "0");
  EXPECT_EQ(sql.execute("cursor", {"1"}), "DECLARE CURSOR");
}

TEST_F(PortalTest, AnOldSnapshotPreparesWhatTheNewestTablesWouldRefuse) {
  given("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  EXPECT_EQ(TestSession(node)("ALTER TABLE t RENAME n TO m"), "ALTER TABLE");
  EXPECT_EQ(one_shot("SELECT count(n) FROM t WHERE n = $1", {"0"}), "3");
  given("COMMIT");
}

TEST_F(PortalTest, OnAStandbyABindThatCameWithItsDescribeOutlastsAMigration) {
  node.database->set_standby_horizon(Lsn());
  TestNode standby;
  standby.storage.follow(node.storage);
  standby.storage.catch_up_with(node.storage);
  TestSession reader(standby);
  const auto replay = [&](std::string_view migration) {
    given(migration);
    standby.storage.catch_up_with(node.storage);
  };
  reader.pipelines = true;
  ASSERT_TRUE(reader.session->parse("", "SELECT * FROM t WHERE id = $1", {}));
  replay("ALTER TABLE t ADD m int DEFAULT 7");
  const auto description = reader.session->describe_statement("");
  ASSERT_TRUE(description && description->columns);
  EXPECT_EQ(description->columns->size(), 3);
  replay("ALTER TABLE t DROP n; UPDATE t SET m = 8");
  EXPECT_EQ(reader.execute("", {"1"}), "1|0|7");
  EXPECT_EQ(reader.execute("", {"1"}), "0A000");

  // One that comes later must see all that was replayed by then.
  reader.pipelines = false;
  ASSERT_TRUE(reader.session->parse("", "SELECT m FROM t WHERE id = 1", {}) &&
              reader.session->describe_statement(""));
  replay("UPDATE t SET m = 9");
  EXPECT_EQ(reader.execute(""), "9");
}

TEST_F(PortalTest, OnAStandbyAnOpenQueryKeepsTheTypesThatAMigrationDrops) {
  given(R"(CREATE TYPE state AS ENUM ('open', 'paid'); CREATE DOMAIN small AS int CHECK (VALUE < 9);
           ALTER TABLE t ADD s state DEFAULT 'paid')");
  node.database->set_standby_horizon(Lsn());
  TestNode standby;
  standby.storage.follow(node.storage);
  standby.storage.catch_up_with(node.storage);
  TestSession reader(standby);
  const std::string query = "SELECT id::small, s, s::text::state FROM t WHERE id < 3 ORDER BY t.id";
  ASSERT_EQ(reader("BEGIN; DECLARE held CURSOR WITH HOLD FOR " + query + "; COMMIT"), "COMMIT");
  ASSERT_EQ(reader("BEGIN; DECLARE declared CURSOR FOR " + query), "DECLARE CURSOR");
  ASSERT_TRUE(reader.session->parse("q", query, {}));
  for (const char* portal : {"bound", "suspended", "fetched"})
    ASSERT_TRUE(reader.session->bind(portal, "q", {}, {}));
  const auto run = [&](const char* portal) { return reader.answer(reader.session->execute(portal, 0)); };
  (void)reader.answer(reader.session->execute("suspended", 1));

  given("ALTER TABLE t DROP s; DROP TYPE state; DROP DOMAIN small");
  standby.storage.catch_up_with(node.storage);
  for (const std::string cursor : {"held", "declared", "fetched"}) {
    EXPECT_EQ(reader("SELECT 1"), "1");
    EXPECT_EQ(reader("FETCH 1 FROM " + cursor), "1|paid|paid") << cursor;
  }
  EXPECT_EQ(reader("SELECT 1"), "1");
  EXPECT_EQ(run("suspended"), "2|paid|paid");
  EXPECT_EQ(reader("SELECT 1"), "1");
  EXPECT_EQ(run("bound"), "1|paid|paid;2|paid|paid");
  EXPECT_EQ(reader("SELECT 'paid'::state"), "42704");
}

TEST_F(PortalTest, ParseAndBindHoldTheirLocksAndHeedTimeouts) {
  TestSession other(node);
  other("SET lock_timeout = 1");
  ASSERT_TRUE(session.parse("q", "SELECT * FROM t", {}));
  EXPECT_EQ(other("LOCK t; SELECT 1"), "55P03");
  ASSERT_TRUE(session.sync() && session.bind("", "q", {}, {}));
  EXPECT_EQ(other("LOCK t; SELECT 1"), "55P03");
  ASSERT_TRUE(session.sync());
  EXPECT_EQ(other("BEGIN; LOCK t"), "LOCK TABLE");
  for (const auto& [setting, state] : {std::pair("lock_timeout", "55P03"), {"statement_timeout", "57014"}}) {
    given(fmt::format("RESET ALL; SET {} = 5", setting));
    EXPECT_EQ(sql.answer(session.parse("", "SELECT id FROM t", {})), state);
    EXPECT_EQ(sql.answer(session.bind("", "q", {}, {})), state);
  }
}

TEST_F(PortalTest, AChangedResultIsAnErrorThatDriversKnow) {
  for (const std::string_view migration :
       {"ALTER TABLE t ADD extra int", "ALTER TABLE t DROP n, ADD m int", "ALTER TABLE t RENAME m TO k"}) {
    ASSERT_TRUE(session.parse("q", "SELECT * FROM t", {}) && session.sync());
    given(migration);
    EXPECT_EQ(sql.answer(session.describe_statement("q")), "0A000") << migration;
    EXPECT_EQ(sql.answer(session.bind("", "q", {}, {})), "0A000") << migration;
    EXPECT_EQ(sql.error.routine, "RevalidateCachedQuery");
    EXPECT_EQ(sql("EXECUTE q"), "0A000") << migration;
    session.close_statement("q");
  }
}

TEST_F(PortalTest, DescribingAStatementIsNoQuery) {
  ASSERT_TRUE(session.parse("q", "SELECT n FROM t WHERE id = 1", {}));
  given("CREATE TABLE unrelated (); COMMIT; BEGIN");
  ASSERT_TRUE(session.describe_statement("q"));
  EXPECT_EQ(sql("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"), "SET");
  ASSERT_TRUE(session.describe_statement("q"));
  EXPECT_EQ(TestSession(node)("UPDATE t SET n = 5"), "UPDATE 3");
  EXPECT_EQ(sql.execute("q"), "5");
}

TEST_F(PortalTest, AStatementWaitsForNoTableThatItOnlyUsedToName) {
  given("SET lock_timeout = 1; PREPARE pay AS INSERT INTO t VALUES (9, 9)");
  TestSession job(node);
  job("ALTER TABLE t RENAME TO archived; CREATE TABLE t (id int, n int)");
  EXPECT_EQ(job("BEGIN; LOCK archived"), "LOCK TABLE");
  EXPECT_EQ(sql("EXECUTE pay"), "INSERT 0 1");
}

TEST_F(PortalTest, AQueryHasItsSnapshotFromBindAndAWriteFromExecute) {
  given("BEGIN");
  open("query", "SELECT id, n FROM t");
  open("write", "UPDATE t SET n = n + 1 RETURNING id, n");
  EXPECT_EQ(TestSession(node)("DELETE FROM t WHERE id = 1"), "DELETE 1");
  given("UPDATE t SET n = 5 WHERE id = 2");
  EXPECT_EQ(step("write"), "2|6;3|1");
  expect({{"SAVEPOINT s; DROP TABLE t", "55006"}, {"ROLLBACK TO s", "ROLLBACK"}});
  EXPECT_EQ(step("query"), "1|0;2|0;3|0");
}

TEST_F(PortalTest, ABoundWriteKeepsAnIndexThatWasBuiltSince) {
  given("BEGIN");
  open("write", "UPDATE t SET n = 7");
  given("UPDATE t SET n = id; CREATE UNIQUE INDEX ON t (n)");
  EXPECT_EQ(step("write"), "23505");
}

TEST_F(PortalTest, AWriteRunsToItsEndAtItsFirstStep) {
  for (const std::string_view first_step : {"MOVE 1 IN p", "FETCH 1 FROM p"}) {
    for (const std::string_view write : {"UPDATE t SET n = 1 RETURNING id",
                                         "WITH a AS (UPDATE t SET n = 1 WHERE id = 1 RETURNING id), b AS "
                                         "(UPDATE t SET n = 1 WHERE id > 1) TABLE a"}) {
      given("UPDATE t SET n = 0; BEGIN");
      open("p", write);
      given(first_step);
      EXPECT_EQ(sql("COMMIT; SELECT sum(n) FROM t"), "3") << first_step << "; " << write;
    }
  }
}

TEST_F(PortalTest, DescribingAFetchRunsNothing) {
  given("BEGIN");
  open("p", "EXPLAIN ANALYZE DELETE FROM t");
  open("f", "FETCH 1 FROM p");
  EXPECT_EQ(sql("SELECT count(*) FROM t"), "3");
}

TEST_F(PortalTest, AnExplainedWriteChecksItsKeysAtItsFirstStep) {
  given(
      "CREATE TABLE child (parent int REFERENCES t ON DELETE CASCADE); INSERT INTO child VALUES (1); BEGIN");
  open("erase", "EXPLAIN ANALYZE DELETE FROM t WHERE id = 1");
  EXPECT_EQ(session.execute("erase", 1), PortalState::kSuspended);
  EXPECT_EQ(sql("SAVEPOINT s; ROLLBACK TO s; SELECT count(*) FROM child"), "0");
  open("orphan", "EXPLAIN ANALYZE INSERT INTO child VALUES (9)");
  EXPECT_EQ(step("orphan", 1), "23503");
}

TEST_F(PortalTest, ASuspendedFetchOutlivesItsCursor) {
  given("BEGIN; DECLARE c CURSOR FOR SELECT 'row ' || id, 'b'::text FROM t");
  open("p", "FETCH ALL FROM c");
  EXPECT_EQ(step("p", 1), "row 1|b");
  given("CLOSE c; DECLARE c CURSOR FOR SELECT id FROM t");
  EXPECT_EQ(step("p"), "row 2|b;row 3|b");
  given("DECLARE bare CURSOR FOR SELECT FROM t");
  open("q", "FETCH ALL FROM bare");
  EXPECT_EQ(session.execute("q", 5), PortalState::kComplete);
  EXPECT_EQ(sql.tag, "FETCH 3");
}

TEST_F(PortalTest, FetchAndExecuteNeedWhatTheyNameOnlyOnceTheyAreBound) {
  ASSERT_TRUE(session.parse("fetch", "FETCH c", {}));
  ASSERT_TRUE(session.parse("execute", "EXECUTE s", {}));
  EXPECT_TRUE(session.describe_statement("fetch"));
  EXPECT_EQ(sql.execute("fetch"), "34000");
  EXPECT_EQ(sql.execute("execute"), "26000");
  given("BEGIN; DECLARE c CURSOR FOR SELECT 1; PREPARE s AS SELECT 2");
  EXPECT_EQ(sql.execute("fetch"), "1");
  EXPECT_EQ(sql.execute("execute"), "2");
}

TEST_F(PortalTest, ABoundFetchOrExecuteGivesTheColumnsThatItWasDescribedWith) {
  given("BEGIN; DECLARE c CURSOR FOR SELECT 1; PREPARE s AS SELECT 1");
  open("fetch", "FETCH c");
  open("execute", "EXECUTE s");
  given("CLOSE c; DECLARE c CURSOR FOR SELECT 'a'; DEALLOCATE s; PREPARE s AS SELECT 'a'; SAVEPOINT here");
  EXPECT_EQ(step("fetch"), "0A000");
  given("ROLLBACK TO here");
  EXPECT_EQ(step("execute"), "0A000");
}

}  // namespace
}  // namespace tideline::sql_test
