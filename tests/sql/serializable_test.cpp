// SERIALIZABLE: a writer commits only if all that it read is still true.
#include "runtime/fault.h"
#include "sql/engine_fixture.h"
#include "txn/parts.h"

namespace tideline::sql_test {
namespace {

constexpr const char* kBegin = "BEGIN ISOLATION LEVEL SERIALIZABLE";
constexpr const char* kWrite = "INSERT INTO notes VALUES (1)";

constexpr const char* kTables = R"(
  CREATE SCHEMA s; SET search_path = s;
  CREATE TABLE notes (n int); CREATE TYPE state AS ENUM ('new'); CREATE DOMAIN amount AS int;
  CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), open bool, code int UNIQUE, tag int,
                         labels text[], memo text);
  CREATE INDEX ON accounts (tag); CREATE INDEX ON accounts USING gin (labels);
  INSERT INTO accounts SELECT n, 100, true, n + 100, n, ARRAY['l' || n], '' FROM generate_series(10, 90, 10) n;
  CREATE TABLE transfers (id int PRIMARY KEY, payee int REFERENCES accounts, code int REFERENCES accounts (code));
  CREATE TABLE days (day int PRIMARY KEY) PARTITION BY RANGE (day);
  CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (10);
  CREATE TABLE loose (day int PRIMARY KEY); INSERT INTO loose VALUES (15);
  CREATE VIEW rich AS SELECT id FROM accounts WHERE balance > 500;
  CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
  CREATE FUNCTION balance_of(int) RETURNS int STABLE LANGUAGE plpgsql
    AS $$ BEGIN RETURN (SELECT balance FROM accounts WHERE id = $1); END $$;
  CREATE FUNCTION noted(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO notes VALUES ($1); RETURN $1; END $$;
  SET enable_seqscan = off)";

class SerializableTest : public EngineTest {
 protected:
  SerializableTest() { start_afresh(); }

  void start_afresh() {
    given("DROP SCHEMA IF EXISTS s CASCADE");
    given(kTables);
    EXPECT_EQ(other("SET search_path = s"), "SET");
  }

  // How a transaction ends that reads, is overtaken by `change`, and writes. Its steps may fail in
  // savepoints.
  std::string outcome(const std::vector<std::string>& steps, const std::string& change, bool writes_first) {
    start_afresh();
    given(kBegin);
    if (writes_first) given(kWrite);
    for (const std::string& step : steps) sql(step);
    EXPECT_TRUE(other.session->query(change)) << change;
    other.answer(Outcome<>());
    std::string ended = writes_first ? sql("COMMIT") : sql(std::string(kWrite) + "; COMMIT");
    conflict = sql.error.message;
    sql("ROLLBACK");
    return ended;
  }

  struct Case {
    std::vector<std::string> steps;
    std::string change;
  };
  void expect_of_all(std::string_view expected, std::initializer_list<Case> cases) {
    for (const auto& [steps, change] : cases) {
      for (const bool writes_first : {false, true})
        EXPECT_EQ(outcome(steps, change, writes_first), expected)
            << steps.back() << " / " << change << ": " << conflict;
    }
  }

  // The statement waits for a change of the row, and goes on from that.
  std::string outcome_behind_a_payment(
      const std::string& statement,
      const std::string& change = "UPDATE accounts SET balance = balance + 1 WHERE id = 10") {
    start_afresh();
    EXPECT_TRUE(other.session->query("BEGIN; " + change));
    given(kBegin);
    std::future<std::string> waiting = blocked(sql, statement);
    EXPECT_EQ(other("COMMIT"), "COMMIT");
    waiting.get();
    return sql("COMMIT");
  }

  TestSession other{node};
  std::string conflict;
};

const std::string kPay10 = "UPDATE accounts SET balance = 900 WHERE id = 10";

TEST_F(SerializableTest, EachKindOfReadConflictsWithAChangeToIt) {
  expect_of_all("40001",
                {{{"SELECT balance FROM accounts WHERE id = 10"}, kPay10},
                 {{"SELECT FROM accounts WHERE id = 10"}, "DELETE FROM accounts WHERE id = 10"},
                 {{"SELECT FROM accounts WHERE id = 11"}, "INSERT INTO accounts VALUES (11)"},
                 {{"SELECT count(*) FROM accounts WHERE id > 90"}, "INSERT INTO accounts VALUES (91)"},
                 {{"SELECT sum(balance) FROM accounts"}, kPay10},
                 {{"SELECT id FROM accounts ORDER BY id LIMIT 2"}, "INSERT INTO accounts VALUES (19)"},
                 {{"SELECT id FROM accounts ORDER BY id LIMIT 2"}, "DELETE FROM accounts WHERE id = 20"},
                 {{"SELECT id FROM accounts ORDER BY id DESC LIMIT 2"}, "DELETE FROM accounts WHERE id = 80"},
                 {{"SELECT id FROM accounts WHERE tag = 11"}, "UPDATE accounts SET tag = 11 WHERE id = 20"},
                 {{"SELECT balance FROM accounts WHERE code = 110"}, kPay10},
                 {{"SELECT balance FROM accounts WHERE tag BETWEEN 5 AND 35"}, kPay10},
                 {{"SELECT id FROM accounts WHERE labels @> '{new}'"},
                  "UPDATE accounts SET labels = '{new}' WHERE id = 10"},
                 {{"SELECT length(memo) FROM accounts WHERE id = 10"},
                  "UPDATE accounts SET memo = repeat('x', 50000) WHERE id = 10"},
                 {{"SELECT tideline_version FROM accounts WHERE id = 10"},
                  "UPDATE accounts SET balance = balance WHERE id = 10"},
                 {{"SELECT balance_of(10)"}, kPay10},
                 {{"DECLARE c CURSOR FOR SELECT balance FROM accounts", "FETCH c"}, kPay10},
                 {{"CREATE TABLE copy AS SELECT balance FROM accounts"}, kPay10},
                 {{"SAVEPOINT p", "SELECT balance FROM accounts WHERE id = 10", "ROLLBACK TO p"}, kPay10}});
  EXPECT_TRUE(conflict.contains("table \"accounts\"")) << conflict;
}

TEST_F(SerializableTest, WritesReadToo) {
  const std::string drop10 = "DELETE FROM accounts WHERE id = 10";
  expect_of_all(
      "40001",
      {{{"UPDATE accounts SET balance = 0 WHERE id = 10 AND balance > 500"}, kPay10},
       {{"DELETE FROM accounts WHERE tag = 11"}, "INSERT INTO accounts (id, tag) VALUES (11, 11)"},
       {{"INSERT INTO accounts VALUES (10) ON CONFLICT DO NOTHING"}, drop10},
       {{"INSERT INTO accounts (id, code) VALUES (11, 110) ON CONFLICT DO NOTHING"},
        "UPDATE accounts SET code = 0 WHERE id = 10"},
       {{"SAVEPOINT p", "INSERT INTO accounts VALUES (10)", "ROLLBACK TO p"}, drop10},
       {{"SAVEPOINT p", "INSERT INTO accounts VALUES (11)", "ROLLBACK TO p"},
        "INSERT INTO accounts VALUES (11)"},
       {{"SAVEPOINT p", "SELECT balance FROM accounts WHERE id = 10 FOR UPDATE", "ROLLBACK TO p"}, kPay10},
       {{"SAVEPOINT p", "SELECT balance FROM accounts WHERE id = 10 FOR SHARE", "ROLLBACK TO p"}, kPay10},
       {{"SELECT balance FROM accounts WHERE id = 10 FOR KEY SHARE"}, kPay10},
       {{"SAVEPOINT p", "INSERT INTO transfers VALUES (1, 10)", "ROLLBACK TO p"}, drop10},
       {{"SAVEPOINT p", "INSERT INTO transfers VALUES (1, 11)", "ROLLBACK TO p"},
        "INSERT INTO accounts VALUES (11)"},
       {{"SAVEPOINT p",
         "INSERT INTO accounts VALUES (10) ON CONFLICT (id) DO UPDATE SET tag = 1 / (accounts.balance - 100)",
         "ROLLBACK TO p"},
        kPay10}});
}

TEST_F(SerializableTest, SoDoDefinitions) {
  expect_of_all("40001", {{{"SELECT count(*) FROM days"},
                           "ALTER TABLE days ATTACH PARTITION loose FOR VALUES FROM (10) TO (20)"},
                          {{"DELETE FROM days WHERE day = 25"},
                           "CREATE TABLE late (day int PRIMARY KEY); ALTER TABLE days ATTACH PARTITION late "
                           "FOR VALUES FROM (20) TO (30); INSERT INTO days VALUES (25)"},
                          {{"SAVEPOINT p", "SELECT count(*) FROM loose", "ROLLBACK TO p"}, "TRUNCATE loose"},
                          {{"SAVEPOINT p", "SELECT * FROM rich", "ROLLBACK TO p"},
                           "CREATE OR REPLACE VIEW rich AS SELECT id FROM accounts"},
                          {{"SELECT fee()"},
                           "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'"}});
}

TEST_F(SerializableTest, AndTypesAndTheNamesOfSchemas) {
  expect_of_all("40001",
                {{{"SELECT enum_range(NULL::state)"}, "ALTER TYPE state ADD VALUE 'frozen'"},
                 {{"SELECT enum_first(NULL::state)"}, "ALTER TYPE state RENAME VALUE 'new' TO 'old'"},
                 {{"SAVEPOINT p", "SELECT (-1)::amount", "ROLLBACK TO p"},
                  "ALTER DOMAIN amount ADD CHECK (VALUE > 0)"}});
  given("CREATE SCHEMA live; CREATE TABLE live.fees (n int)");
  EXPECT_EQ(
      outcome({"SAVEPOINT p", "TABLE live.fees", "ROLLBACK TO p"}, "ALTER SCHEMA live RENAME TO old", true),
      "40001");
}

// No other session writes to the trees that were read.
TEST_F(SerializableTest, SoDoReadsUnderASchemaChangeThatIsTakenBack) {
  expect_of_all("40001", {{{"SAVEPOINT p", "CREATE INDEX ON accounts (balance)",
                            "SELECT count(*) FROM accounts WHERE balance = 900", "ROLLBACK TO p"},
                           kPay10},
                          {{"SAVEPOINT p", "ALTER TABLE loose ALTER day TYPE bigint",
                            "SELECT sum(day) FROM loose", "SELECT 1 / 0", "ROLLBACK TO p"},
                           "INSERT INTO loose VALUES (16)"}});
}

TEST_F(SerializableTest, ALongOneHoldsFewCatalogsAndForgetsNoDefinition) {
  const auto churn = [&] {
    for (int turn = 0; turn < 20; ++turn) {
      other("CREATE TEMPORARY TABLE t (n int); DROP TABLE t");
      given("SELECT FROM accounts WHERE id = 10");
    }
  };
  const auto newest_catalog = [&] { return std::weak_ptr(tideline::must(node.engine->saved_catalog(1min))); };
  for (const std::string_view moment : {"never", "early", "late"}) {
    start_afresh();
    given(fmt::format("{}; {}; SAVEPOINT p; SELECT count(*) FROM loose; ROLLBACK TO p", kBegin, kWrite));
    if (moment == "early") other("TRUNCATE loose");
    churn();
    const auto used = newest_catalog();
    churn();
    EXPECT_TRUE(used.expired());
    if (moment == "late") other("TRUNCATE loose");
    EXPECT_EQ(sql("COMMIT"), moment == "never" ? "COMMIT" : "40001") << moment;
  }
}

TEST_F(SerializableTest, WhatItHasNotUsedMayChange) {
  expect_of_all(
      "COMMIT",
      {{{"SELECT open FROM accounts WHERE id = 10"}, kPay10},
       {{"SELECT open FROM accounts WHERE code = 110"}, kPay10},
       {{"SELECT count(*) FROM accounts WHERE open"}, kPay10},
       {{"SELECT balance FROM accounts WHERE id = 20"}, kPay10},
       {{"SELECT balance FROM accounts WHERE id = 10"}, "SELECT FROM accounts WHERE id = 10 FOR UPDATE"},
       {{"SELECT balance FROM accounts WHERE id = 10"}, "BEGIN; " + kPay10 + "; ROLLBACK"},
       {{"SELECT id FROM accounts ORDER BY id LIMIT 2"}, "INSERT INTO accounts VALUES (21)"},
       {{"SELECT id FROM accounts ORDER BY id DESC LIMIT 2"}, "INSERT INTO accounts VALUES (79)"},
       {{"INSERT INTO transfers VALUES (1, 10, 110)"}, kPay10},
       {{"INSERT INTO accounts VALUES (10) ON CONFLICT DO NOTHING"}, kPay10},
       {{"SELECT count(*) FROM loose", "ALTER TABLE loose ADD n int", "SELECT n FROM loose"},
        "CREATE TEMPORARY TABLE IF NOT EXISTS t (n int); CREATE TABLE more (n int)"}});
}

TEST_F(SerializableTest, ItQueuesForABusyRow) {
  for (const char* statement :
       {"UPDATE accounts SET balance = balance + 1 WHERE id = 10",
        "UPDATE accounts SET balance = balance + 1 WHERE code = 110",
        "UPDATE accounts SET balance = balance + 1 WHERE id < 25",
        "UPDATE accounts SET balance = balance + 1 WHERE tag < 25",
        "UPDATE accounts SET balance = 0 WHERE id = 10 AND balance = 100",
        "DELETE FROM accounts WHERE id = 10", "SELECT balance FROM accounts WHERE id = 10 FOR UPDATE",
        "SELECT balance FROM accounts WHERE id = 10 FOR SHARE",
        "INSERT INTO accounts VALUES (10) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1"})
    EXPECT_EQ(outcome_behind_a_payment(statement), "COMMIT") << statement;
}

TEST_F(SerializableTest, ButNotIfItHasUsedTheEarlierVersion) {
  for (const char* statement : {"UPDATE accounts SET balance = noted(balance) + 1 WHERE id = 10",
                                "UPDATE accounts SET balance = balance_of(10) + 1 WHERE id = 10"})
    EXPECT_EQ(outcome_behind_a_payment(statement), "40001") << statement;
}

TEST_F(SerializableTest, NorIfAnEqualRowHasTakenItsKey) {
  for (const std::string away :
       {"DELETE FROM accounts WHERE id = 10", "UPDATE accounts SET id = 11 WHERE id = 10"}) {
    EXPECT_EQ(outcome_behind_a_payment("SELECT balance FROM accounts WHERE id = 10 FOR UPDATE",
                                       away + "; INSERT INTO accounts VALUES (10, 100)"),
              "40001");
  }
}

TEST_F(SerializableTest, AReaderKeepsItsSnapshotAndNeverFails) {
  for (const char* mode : {"", " READ ONLY"}) {
    start_afresh();
    given(std::string(kBegin) + mode);
    expect({{"SELECT sum(balance) FROM accounts", "900"}});
    EXPECT_EQ(other(kPay10), "UPDATE 1");
    expect({{"SELECT sum(balance) FROM accounts", "900"},
            {"SHOW transaction_isolation", "serializable"},
            {"COMMIT", "COMMIT"}});
  }
}

TEST_F(SerializableTest, OneThatHasMovedAndSeenTwoMomentsFailsThoughItWroteNothing) {
  given(std::string(kBegin) + "; SELECT pg_advisory_xact_lock(1)");
  EXPECT_EQ(other(kPay10), "UPDATE 1");
  expect({{"SELECT balance FROM accounts WHERE id = 10",
           "900"}});  // The lock's last holder may have written that.
  EXPECT_EQ(other("UPDATE accounts SET balance = 0"), "UPDATE 9");
  expect({{"SELECT balance FROM accounts WHERE id = 20", "0"}, {"COMMIT", "40001"}});
}

TEST_F(SerializableTest, AStaleFreeKeyGivesAConflictAndNoDuplicate) {
  given(std::string(kBegin) + "; " + kWrite + "; SELECT FROM accounts WHERE id = 11");
  EXPECT_EQ(other("INSERT INTO accounts VALUES (11)"), "INSERT 0 1");
  expect({{"INSERT INTO accounts VALUES (11)", "40001"},
          {"ROLLBACK", "ROLLBACK"},
          {kBegin, "BEGIN"},
          {"INSERT INTO accounts VALUES (11)", "23505"}});
}

TEST_F(SerializableTest, ManyReadsAreMergedAndNoneIsLost) {
  given(
      "CREATE TABLE wide (id int PRIMARY KEY, n int); INSERT INTO wide SELECT n, 0 FROM generate_series(1, "
      "60000) n");
  const auto outcome_of = [&](const std::string& read, const char* change) {
    given(fmt::format("{}; {}; {}", kBegin, kWrite, read));
    EXPECT_EQ(other(change), "UPDATE 1");
    return sql("COMMIT");
  };
  const std::string by_key =
      "DO $$ BEGIN FOR g IN 1..50000 LOOP PERFORM n FROM wide WHERE id = g; END LOOP; END $$";
  EXPECT_EQ(outcome_of(by_key, "UPDATE wide SET n = n + 1 WHERE id = 7"), "40001");
  EXPECT_EQ(outcome_of(by_key, "UPDATE wide SET n = n + 1 WHERE id = 55000"), "COMMIT");
  // Helpers read most of this.
  EXPECT_EQ(outcome_of("SELECT sum(n) FROM wide", "UPDATE wide SET n = n + 1 WHERE id = 59000"), "40001");
  EXPECT_EQ(outcome_of("INSERT INTO transfers SELECT n, 10 * (1 + n % 9) FROM generate_series(1, 50000) n",
                       kPay10.c_str()),
            "COMMIT");
}

TEST_F(SerializableTest, AllTransactionsShareTheMemoryForTheirReads) {
  std::atomic<std::int64_t>& budget = node.database->parts().read_sets_budget;
  const auto outcome_of = [&](const char* change) {
    given(fmt::format(
        "{}; {}; DO $$ BEGIN FOR g IN 1..5000 LOOP PERFORM FROM accounts WHERE id = 2 * g; END LOOP; "
        "END $$",
        kBegin, kWrite));
    EXPECT_EQ(other(change), "INSERT 0 1");
    return sql("COMMIT");
  };
  const std::int64_t whole = budget;
  EXPECT_EQ(outcome_of("INSERT INTO accounts VALUES (11)"), "COMMIT");
  EXPECT_EQ(budget, whole);
  budget = 0;
  EXPECT_EQ(outcome_of("INSERT INTO accounts VALUES (13)"), "40001");
  EXPECT_EQ(outcome_of("INSERT INTO accounts VALUES (20000)"), "COMMIT");
  EXPECT_EQ(budget, 0);
}

TEST_F(SerializableTest, EachCommitOfAProcedureIsCheckedAfresh) {
  given("SET default_transaction_isolation = serializable");
  int notices = 0;
  sql.on_notice = [&] { other(fmt::format("UPDATE accounts SET balance = {} WHERE id = 10", ++notices)); };
  expect(
      {{"DO $$ BEGIN PERFORM balance_of(10); COMMIT; RAISE NOTICE ''; INSERT INTO notes VALUES (1); COMMIT;"
        "INSERT INTO notes VALUES (balance_of(10)); RAISE NOTICE ''; COMMIT; END $$",
        "40003"},
       {"SELECT count(*) FROM notes", "1"},
       {"CREATE INDEX CONCURRENTLY ON accounts (balance)", "CREATE INDEX"}});
}

TEST_F(SerializableTest, AnIndexIsBuiltBesidePaymentsAtAnyDefaultLevel) {
  for (const char* level : {"serializable", "repeatable read"}) {
    start_afresh();
    given(fmt::format("SET default_transaction_isolation = '{}'", level));
    // The build must then look at that row again, and waits for its holder.
    const ArmedFault overtaken("index.before_batch", [&]() -> Result<> {
      other(kPay10);
      other("BEGIN; UPDATE accounts SET tag = 0 WHERE id = 10");
      return {};
    });
    std::future<std::string> built = blocked(sql, "CREATE INDEX CONCURRENTLY ON accounts (balance)");
    EXPECT_EQ(other("COMMIT"), "COMMIT");
    EXPECT_EQ(built.get(), "CREATE INDEX") << level;
  }
}

TEST_F(SerializableTest, AForeignKeyReadsItsParentsPartitions) {
  given("CREATE TABLE events (day int REFERENCES days)");
  given(fmt::format("{}; {}; SAVEPOINT p", kBegin, kWrite));
  expect({{"INSERT INTO events VALUES (15)", "23503"}, {"ROLLBACK TO p", "ROLLBACK"}});
  EXPECT_EQ(other("ALTER TABLE days ATTACH PARTITION loose FOR VALUES FROM (10) TO (20)"), "ALTER TABLE");
  EXPECT_EQ(sql("COMMIT"), "40001");
}

TEST(SerializableDuringAnUpgrade, ItIsNoStoredDefaultUntilEveryNodeKnowsIt) {
  std::atomic<bool> is_upgraded = false;
  TestNode node({.may_write_new_formats = [&] { return is_upgraded.load(); }});
  node.lead();
  TestSession sql(node);
  const char* for_role = "ALTER ROLE admin SET default_transaction_isolation = 'SERIALIZABLE'";
  EXPECT_EQ(sql(for_role), "0A000");
  EXPECT_EQ(sql("CREATE FUNCTION f() RETURNS int LANGUAGE sql SET default_transaction_isolation = "
                "serializable AS 'SELECT 1'"),
            "0A000");
  EXPECT_EQ(sql("SET default_transaction_isolation = serializable"), "SET");
  is_upgraded = true;
  EXPECT_EQ(sql(for_role), "ALTER ROLE");
  EXPECT_EQ(TestSession(node)("SHOW transaction_isolation"), "serializable");
}

TEST_F(SerializableTest, APolicyReadsToo) {
  given(
      "CREATE ROLE teller IN ROLE pg_read_all_data, pg_write_all_data; ALTER TABLE loose ENABLE ROW LEVEL "
      "SECURITY;"
      "CREATE POLICY while_open ON loose USING ((SELECT open FROM accounts WHERE id = 10))");
  given(fmt::format("{}; {}; SET LOCAL ROLE teller", kBegin, kWrite));
  expect({{"SELECT day FROM loose", "15"}});
  EXPECT_EQ(other("UPDATE accounts SET open = false WHERE id = 10"), "UPDATE 1");
  EXPECT_EQ(sql("COMMIT"), "40001");
}

// The first commit stands between its check and its record until the second has begun to wait, or has ended.
class CommitLineTest : public SerializableTest {
 protected:
  std::string second_behind_first(const std::string& first, const std::string& second) {
    start_afresh();
    given(first);
    EXPECT_TRUE(other.session->query(second));
    other.answer(Outcome<>());
    std::atomic<bool> is_first = true;
    std::atomic<bool> waits = false;
    std::future<std::string> answer;
    const ArmedFault waiting("txn.line.waiting", [&]() -> Result<> {
      waits = true;
      return {};
    });
    const ArmedFault passed("txn.line.passed", [&]() -> Result<> {
      if (!is_first.exchange(false)) return {};
      answer = std::async(std::launch::async, [&] { return other("COMMIT"); });
      while (!waits && answer.wait_for(100us) != std::future_status::ready) {
      }
      return {};
    });
    EXPECT_EQ(sql("COMMIT"), "COMMIT");
    return answer.get() + (waits ? " after a wait" : "");
  }

  const std::string checker =
      fmt::format("{}; SELECT balance FROM accounts WHERE id = 10; SELECT FROM days; {}", kBegin, kWrite);
  const std::string attach = "BEGIN; ALTER TABLE days ATTACH PARTITION loose FOR VALUES FROM (10) TO (20)";
};

TEST_F(CommitLineTest, ACommitAwaitsOnlyAnEarlierCheckerThatHasReadItsWrites) {
  EXPECT_EQ(second_behind_first(checker, "BEGIN; " + kPay10), "COMMIT after a wait");
  EXPECT_EQ(second_behind_first(checker, "BEGIN; NOTIFY paid; " + kPay10), "COMMIT after a wait");
  EXPECT_EQ(second_behind_first(checker, attach), "COMMIT after a wait");
  EXPECT_EQ(second_behind_first(checker, "BEGIN; UPDATE accounts SET balance = 1 WHERE id = 20"), "COMMIT");
}

TEST_F(CommitLineTest, ACheckerAwaitsAnEarlierWriter) {
  EXPECT_EQ(second_behind_first(std::string(kBegin) + "; " + kPay10, checker), "40001 after a wait");
  EXPECT_EQ(second_behind_first(attach, checker), "40001 after a wait");
}

}  // namespace
}  // namespace tideline::sql_test
