#include <random>

#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

constexpr int kWriters = 4;
constexpr int kStatementsEach = 400;

std::string random_write(std::mt19937& random) {
  const auto key = [&] { return random() % 40; };
  switch (random() % 9) {
    case 0:
      return fmt::format("DELETE FROM t WHERE code = {}", key());
    case 1:
      return fmt::format("UPDATE t SET id = {}, code = {} WHERE id = {}", key(), key(), key());
    case 2:
      return fmt::format("UPDATE t SET n = (n + 1) % 5 WHERE id > {}", key());
    case 3:
      return fmt::format("INSERT INTO t VALUES ({}, {}, 0) ON CONFLICT (code) DO UPDATE SET n = t.n + 1",
                         key(), key());
    case 4:
      return fmt::format(
          "BEGIN; SAVEPOINT s; DELETE FROM t WHERE n > 0; ROLLBACK TO s; DELETE FROM t WHERE id = {}", key());
    case 5:
      return random() % 4 == 0 ? "DROP INDEX IF EXISTS by_n; CREATE INDEX by_n ON t (n)" : "SELECT 1";
    default:
      return fmt::format("INSERT INTO t VALUES ({}, {}, 1) ON CONFLICT DO NOTHING", key(), key());
  }
}

// One statement, so one snapshot.
constexpr std::string_view kIndexesMatch = R"(
  SELECT ARRAY(SELECT id FROM t WHERE code >= 0 ORDER BY code) = ARRAY(SELECT id FROM t ORDER BY code + 0),
         ARRAY(SELECT id FROM t WHERE n >= 0 ORDER BY n, id) = ARRAY(SELECT id FROM t ORDER BY n + 0, id),
         (SELECT count(DISTINCT code + 0) = count(*) FROM t))";

TEST_F(EngineTest, IndexesMatchTheirTableInEverySnapshotOfEveryNode) {
  given("CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, n int); CREATE INDEX by_n ON t (n)");
  TestNode standby;
  standby.storage.follow(node.storage);
  standby.storage.catch_up_with(node.storage);
  TestSession reader(standby);

  std::atomic<int> running = kWriters;
  const auto write = [&](unsigned seed) {
    std::mt19937 random(seed);
    TestSession writer(node);
    for (int i = 0; i < kStatementsEach; ++i) {
      const std::string text = random_write(random);
      writer.error = {};
      writer(text);
      const std::string& state = writer.error.sqlstate;
      EXPECT_TRUE(state.empty() || state == "23505" || state == "40P01")
          << text << ": " << writer.error.message;
      writer("COMMIT");
    }
    --running;
  };
  std::vector<std::jthread> writers;
  writers.reserve(kWriters);
  for (unsigned seed = 0; seed < kWriters; ++seed) writers.emplace_back(write, seed);
  do {
    // Its standby does not hold clean-up back, so a query there may be told to try again.
    const std::string on_standby = reader(kIndexesMatch);
    EXPECT_TRUE(on_standby == "t|t|t" || on_standby == "40001") << on_standby << reader.error.message;
    EXPECT_EQ(sql(kIndexesMatch), "t|t|t") << sql.error.message;
  } while (running > 0);
}

TEST_F(EngineTest, RacingRetriesOfOnePaymentInsertItOnceAndNeverFail) {
  given("CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE)");
  std::atomic<int> inserted = 0;
  const auto retry = [&] {
    TestSession payer(node);
    for (int i = 0; i < kStatementsEach; ++i) {
      const std::string tag =
          payer(fmt::format("INSERT INTO t VALUES ({0}, {0}) ON CONFLICT (code) DO NOTHING", i));
      EXPECT_TRUE(tag.starts_with("INSERT")) << payer.error.message;
      inserted += static_cast<int>(tag == "INSERT 0 1");
    }
  };
  std::vector<std::jthread> payers(kWriters);
  for (std::jthread& payer : payers) payer = std::jthread(retry);
  payers.clear();
  EXPECT_EQ(inserted, kStatementsEach);
}

class TwoSessions : public EngineTest {
 protected:
  TwoSessions() : other(node) {
    given("CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, n int CHECK (n >= 0))");
    given("INSERT INTO t VALUES (1, 1, 0)");
  }

  TestSession other;
};

TEST_F(TwoSessions, ADuplicateWaitsForWhoeverHasUpdatedItsRow) {
  given("BEGIN; UPDATE t SET n = 1");
  auto insert = blocked(other, "INSERT INTO t VALUES (2, 1, 0)");
  given("DELETE FROM t; COMMIT");
  EXPECT_EQ(insert.get(), "INSERT 0 1");
}

TEST_F(TwoSessions, AnUpsertIsComputedOnWhatTheHolderOfItsRowLeaves) {
  given("BEGIN; SELECT * FROM t FOR UPDATE");
  auto debit = blocked(other, "INSERT INTO t VALUES (1, 1, 0) ON CONFLICT (id) DO UPDATE SET n = t.n - 5");
  given("UPDATE t SET n = 5; COMMIT");
  EXPECT_EQ(debit.get(), "INSERT 0 1");
}

TEST_F(TwoSessions, AnUpsertHoldsNoArbiterWhileItWaitsForThePrimaryKey) {
  given("BEGIN; INSERT INTO t VALUES (2, 2, 0)");
  auto upsert = blocked(other, "INSERT INTO t VALUES (2, 3, 0) ON CONFLICT (code) DO NOTHING");
  given("UPDATE t SET code = 3 WHERE id = 2; ROLLBACK");
  EXPECT_EQ(upsert.get(), "INSERT 0 1");
}

TEST_F(TwoSessions, ARowThatNoLongerMatchesAfterAWaitStaysLocked) {
  given("BEGIN; UPDATE t SET n = 1");
  auto update = blocked(other, "BEGIN; UPDATE t SET n = 2 WHERE n = 0");
  given("COMMIT");
  EXPECT_EQ(update.get(), "UPDATE 0");
  expect({{"SELECT * FROM t FOR UPDATE NOWAIT", "55P03"}});
}

TEST_F(TwoSessions, RepeatableReadDoesNotWaitForARowThatItCannotWrite) {
  given("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  EXPECT_EQ(other("UPDATE t SET n = 1"), "UPDATE 1");
  EXPECT_EQ(other("BEGIN; UPDATE t SET n = 2"), "UPDATE 1");
  expect({{"UPDATE t SET n = 3", "40001"}});
}

}  // namespace
}  // namespace tideline::sql_test
