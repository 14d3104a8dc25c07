// What two sessions beside PostgreSQL cannot show: three at once, races, limits, roles and old snapshots.
#include <random>

#include "sql/engine_fixture.h"
#include "txn/shared_rows.h"

namespace tideline::sql_test {
namespace {

class ForeignKeyTest : public EngineTest {
 protected:
  void SetUp() override {
    given(R"(CREATE TABLE accounts (id int PRIMARY KEY, code int UNIQUE, balance int DEFAULT 0);
             CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts);
             INSERT INTO accounts VALUES (1, 1), (2, 2))");
  }

  TestSession first{node};
  TestSession second{node};
};

TEST_F(ForeignKeyTest, AHotParentMakesNoChildWait) {
  given("BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1");
  EXPECT_EQ(first("BEGIN; SET lock_timeout = 1; INSERT INTO entries VALUES (1, 1)"), "INSERT 0 1");
  EXPECT_EQ(second("BEGIN; SET lock_timeout = 1; INSERT INTO entries VALUES (2, 1)"), "INSERT 0 1");
  expect({{"COMMIT; SET lock_timeout = 1; UPDATE accounts SET balance = 2, code = code, id = id", "UPDATE 2"},
          {"UPDATE accounts SET code = 5 WHERE id = 1", "55P03"}});
}

TEST_F(ForeignKeyTest, AParentThatWasJustInsertedCountsOnlyWhileItIsThere) {
  const std::string_view child = "INSERT INTO entries VALUES (1, 7)";
  for (const std::string_view loss :
       {"ROLLBACK TO a", "DELETE FROM accounts WHERE id = 7", "DELETE FROM accounts",
        "UPDATE accounts SET id = 8 WHERE id = 7", "TRUNCATE accounts, entries",
        "ROLLBACK; BEGIN; INSERT INTO entries SELECT n, 1 FROM generate_series(2, 9) n"}) {
    given("BEGIN; SAVEPOINT a; INSERT INTO accounts VALUES (7, 7)");
    given(loss);
    EXPECT_EQ(sql(child), "23503") << loss;
    given("ROLLBACK");
  }
  given("BEGIN; INSERT INTO accounts VALUES (7, 7)");
  EXPECT_EQ(sql(child), "INSERT 0 1");
  EXPECT_EQ(sql("INSERT INTO entries VALUES (2, 8)"), "23503");
}

TEST_F(ForeignKeyTest, ASecondUpdateOfAChildHoldsItsParent) {
  given("INSERT INTO entries SELECT n, 1 + n / 100 FROM generate_series(1, 100) n");
  given("ALTER TABLE entries ADD memo text");
  for (const std::string_view rows : {"id = 100", "true"}) {  // The second are written in batches.
    const std::string_view lock = "SELECT id FROM accounts WHERE id = 2 FOR UPDATE NOWAIT";
    ASSERT_EQ(first("BEGIN; UPDATE entries SET memo = 'a' WHERE id = 100"), "UPDATE 1");
    EXPECT_EQ(second(lock), "2");
    ASSERT_EQ(first(fmt::format("UPDATE entries SET memo = 'b' WHERE {}", rows)),
              rows == "true" ? "UPDATE 100" : "UPDATE 1");
    EXPECT_EQ(second(lock), "55P03") << rows;
    EXPECT_EQ(second("SELECT id FROM accounts WHERE id = 1 FOR UPDATE NOWAIT"), "1");
    ASSERT_EQ(first("ROLLBACK"), "ROLLBACK");
  }
}

TEST_F(ForeignKeyTest, ACascadeFailsAtANewerChildAfterItsTrigger) {
  given(R"(CREATE TABLE holds (account int REFERENCES accounts ON DELETE CASCADE); CREATE SEQUENCE calls;
           CREATE FUNCTION count_call() RETURNS trigger LANGUAGE plpgsql
             AS $$BEGIN PERFORM nextval('calls'); RETURN OLD; END$$;
           CREATE TRIGGER counted BEFORE DELETE ON holds FOR EACH ROW EXECUTE FUNCTION count_call())");
  given("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE holds");
  ASSERT_EQ(first("INSERT INTO holds VALUES (1)"), "INSERT 0 1");
  expect({{"DELETE FROM accounts WHERE id = 1", "40001"},
          {"ROLLBACK; SELECT nextval('calls')", "2"},
          {"SELECT count(*) FROM holds JOIN accounts ON id = account", "1"}});
}

TEST_F(ForeignKeyTest, AnErasureWaitsForEverySharerAndLetsThemWrite) {
  ASSERT_EQ(first("BEGIN; INSERT INTO entries VALUES (1, 1)"), "INSERT 0 1");
  ASSERT_EQ(second("BEGIN; INSERT INTO entries VALUES (2, 1); UPDATE accounts SET balance = 1"), "UPDATE 2");
  auto erasure = blocked(sql, "DELETE FROM accounts WHERE id = 1");
  auto update = blocked(first, "UPDATE accounts SET balance = balance + 1 WHERE id = 1");
  EXPECT_EQ(second("ROLLBACK"), "ROLLBACK");
  EXPECT_EQ(update.get(), "UPDATE 1");
  EXPECT_EQ(first("COMMIT"), "COMMIT");
  EXPECT_EQ(erasure.get(), "23503");
  EXPECT_EQ(sql.error.constraint, "entries_account_fkey");
  EXPECT_EQ(sql.error.detail, R"(Key (id)=(1) is still referenced from table "entries".)");
}

TEST_F(ForeignKeyTest, ABulkWriteWaitsForASharedRow) {
  given("CREATE TABLE many (id int PRIMARY KEY, n int); INSERT INTO many SELECT generate_series(1, 100)");
  for (const auto& [strength, write] :
       {std::pair("SHARE", "UPDATE many SET n = 1"), {"KEY SHARE", "DELETE FROM many"}}) {
    ASSERT_EQ(first(fmt::format("BEGIN; SELECT id FROM many WHERE id = 70 FOR {}", strength)), "70");
    auto waiting = blocked(second, write);
    EXPECT_EQ(first("COMMIT"), "COMMIT");
    EXPECT_TRUE(waiting.get().ends_with(" 100"));
  }
}

TEST_F(ForeignKeyTest, PastItsLimitATransactionSharesTheWholeTable) {
  const std::uint32_t rows = txn::SharedRows::kManyForTree + 100;
  given(fmt::format(
      "CREATE TABLE many (id int PRIMARY KEY, n int); INSERT INTO many SELECT generate_series(0, {})", rows));
  ASSERT_EQ(
      first(
          "BEGIN; SAVEPOINT s; SELECT count(*) FROM (SELECT FROM many WHERE id > 0 FOR KEY SHARE) AS locked"),
      std::to_string(rows));
  given("SET lock_timeout = 1");
  EXPECT_EQ(sql(fmt::format("DELETE FROM many WHERE id = {}", rows)), "55P03");
  EXPECT_EQ(sql(fmt::format("UPDATE many SET n = 1 WHERE id = {}", rows)), "UPDATE 1");
  EXPECT_EQ(first("ROLLBACK TO s"), "ROLLBACK");
  EXPECT_EQ(sql(fmt::format("DELETE FROM many WHERE id IN (1, {})", rows)), "DELETE 2");
}

TEST_F(ForeignKeyTest, ManyRowsThatAreLockedAfterTheirUpdateLeaveOtherParentsFree) {
  const std::uint32_t rows = txn::SharedRows::kManyForTree + 100;
  given(
      fmt::format(R"(CREATE TABLE many (id int PRIMARY KEY, n int); CREATE TABLE few (id int REFERENCES many);
                       INSERT INTO many SELECT generate_series(0, {}); SET lock_timeout = 1)",
                  rows));
  ASSERT_EQ(first("BEGIN; UPDATE many SET n = 1 WHERE id > 0;"
                  "SELECT count(*) FROM (SELECT FROM many WHERE id > 0 FOR UPDATE) AS locked"),
            std::to_string(rows));
  EXPECT_EQ(sql("INSERT INTO few VALUES (0)"), "INSERT 0 1");
  EXPECT_EQ(sql(fmt::format("INSERT INTO few VALUES ({})", rows)), "55P03");
}

TEST_F(ForeignKeyTest, AnOldSnapshotCannotMissANewKey) {
  ASSERT_EQ(first("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  given("ALTER TABLE entries ADD code int REFERENCES accounts (code); INSERT INTO entries VALUES (1, 1, 2)");
  EXPECT_EQ(first("UPDATE accounts SET code = 3 WHERE id = 2"), "40001");
}

TEST_F(ForeignKeyTest, ANewKeyWaitsForTheParentsWriters) {
  given("CREATE TABLE holds (account int); INSERT INTO holds VALUES (2)");
  ASSERT_EQ(first("BEGIN; DELETE FROM accounts WHERE id = 2"), "DELETE 1");
  auto adding = blocked(second, "ALTER TABLE holds ADD FOREIGN KEY (account) REFERENCES accounts");
  EXPECT_EQ(first("COMMIT"), "COMMIT");
  EXPECT_EQ(adding.get(), "23503");
}

TEST_F(ForeignKeyTest, ValidationLetsWritersPassAlsoWhileOtherDdlWaitsForIt) {
  given("ALTER TABLE entries ADD CONSTRAINT k FOREIGN KEY (account) REFERENCES accounts (code) NOT VALID");
  ASSERT_EQ(first("BEGIN; ALTER TABLE entries VALIDATE CONSTRAINT k"), "ALTER TABLE");
  auto index = blocked(second, "CREATE INDEX ON entries (account)");
  EXPECT_EQ(sql("SET lock_timeout = 1; INSERT INTO entries VALUES (1, 1); DELETE FROM accounts WHERE id = 2"),
            "DELETE 1");
  EXPECT_EQ(first("COMMIT"), "COMMIT");
  EXPECT_EQ(index.get(), "CREATE INDEX");
}

TEST_F(ForeignKeyTest, NeedsAPrivilegeToBeMadeButNoneToBeChecked) {
  given("CREATE USER app; GRANT CREATE ON SCHEMA public TO app; GRANT INSERT ON entries TO app");
  TestSession app(node, "app");
  EXPECT_EQ(app("INSERT INTO entries VALUES (1, 1)"), "INSERT 0 1");
  EXPECT_EQ(app("INSERT INTO entries VALUES (2, 3)"), "23503");
  EXPECT_EQ(app.error.detail, R"(Key is not present in table "accounts".)");
  EXPECT_EQ(app("CREATE TABLE mine (a int REFERENCES accounts)"), "42501");
  given("GRANT REFERENCES ON accounts TO app");
  EXPECT_EQ(app("CREATE TABLE mine (a int REFERENCES accounts)"), "CREATE TABLE");
}

std::string random_write(std::mt19937& random) {
  const auto key = [&] { return random() % 12; };
  switch (random() % 10) {
    case 0:
      return fmt::format("DELETE FROM accounts WHERE id = {}", key());
    case 1:
      return fmt::format("UPDATE accounts SET {} = {} WHERE id = {}", random() % 2 == 0 ? "id" : "code",
                         key(), key());
    case 2:
      return fmt::format("UPDATE accounts SET balance = balance + 1 WHERE id >= {}", key());
    case 3:
      return fmt::format("INSERT INTO accounts VALUES ({}, {})", key(), key());
    case 4:
      return fmt::format("DELETE FROM entries WHERE id >= {}", key());
    case 5:
      return fmt::format("UPDATE entries SET id = {} WHERE id = {}", key(), key());
    case 6:
      return fmt::format(
          "SAVEPOINT s; SELECT FROM accounts WHERE id = {} FOR UPDATE; INSERT INTO holds VALUES ({}); "
          "ROLLBACK TO s",
          key(), key());
    case 7:
      return fmt::format("INSERT INTO entries VALUES ({}, {})", key(), key());
    default:
      return fmt::format("INSERT INTO holds VALUES ({})", key());
  }
}

TEST_F(ForeignKeyTest, NoSnapshotEverShowsAnOrphan) {
  given(
      R"(CREATE TABLE holds (code int REFERENCES accounts (code) ON DELETE CASCADE ON UPDATE CASCADE INITIALLY DEFERRED);
           CREATE INDEX ON holds (code))");
  std::atomic<int> commits = 0;
  const auto write = [&](unsigned seed) {
    std::mt19937 random(seed);
    TestSession writer(node);
    for (int i = 0; i < 500; ++i) {
      std::string text = random() % 3 == 0 ? "BEGIN ISOLATION LEVEL REPEATABLE READ;" : "BEGIN;";
      for (auto left = 1 + random() % 2; left > 0; --left) text += random_write(random) + ";";
      if (writer(text + "COMMIT") == "COMMIT" || writer.error.sqlstate.empty()) ++commits;
      const std::string state = std::exchange(writer.error, {}).sqlstate;
      EXPECT_TRUE(state.empty() || state.starts_with("23") || state.starts_with("40")) << text << state;
      writer("ROLLBACK");
      ASSERT_EQ(
          writer(R"(SELECT (SELECT count(*) FROM entries WHERE account NOT IN (SELECT id FROM accounts)) +
                                 (SELECT count(*) FROM holds WHERE code NOT IN (SELECT code FROM accounts)))"),
          "0")
          << text;
    }
  };
  std::vector<std::future<void>> writers;
  for (unsigned seed = 0; seed < 6; ++seed) writers.push_back(std::async(std::launch::async, write, seed));
  writers.clear();
  EXPECT_GT(commits, 500);
}

}  // namespace
}  // namespace tideline::sql_test
