// Schema changes beside other sessions, and which of them rewrite a table.
#include <random>

#include "runtime/fault.h"
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

// The first reads the index alone, and the second the table.
constexpr std::string_view kIndexMatches = R"(
  SELECT ARRAY(SELECT code || ':' || id || ':' || n FROM t WHERE code >= 0 ORDER BY code, id) =
         ARRAY(SELECT code || ':' || id || ':' || n FROM t WHERE code + 0 >= 0 ORDER BY code + 0, id))";
constexpr std::string_view kIsValid = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'i'::regclass";

class OnlineIndexTest : public EngineTest {
 protected:
  void SetUp() override {
    given(R"(CREATE TABLE t (id int PRIMARY KEY, code int, n int DEFAULT 0, other text);
             INSERT INTO t SELECT n, n FROM generate_series(1, 9) n)");
    given("SET enable_seqscan = off");
    ASSERT_EQ(other("SET enable_seqscan = off; SET lock_timeout = '10s'"), "SET");
  }

  // Builds a unique index, and has the other session write at the first visit of this fault point.
  std::string build_around(const std::string& point, const std::string& writes) {
    given("DROP INDEX IF EXISTS i");
    const ArmedFault armed(point, [&, done = false]() mutable -> Result<> {
      if (!std::exchange(done, true)) {
        other.error = {};
        std::async(std::launch::async, [&] { other(writes); }).get();
      }
      return {};
    });
    return sql("CREATE UNIQUE INDEX CONCURRENTLY i ON t (code) INCLUDE (n)");
  }

  TestSession other{node};
};

TEST_F(OnlineIndexTest, TakesInWhatIsWrittenBetweenItsScanAndItsLoad) {
  EXPECT_EQ(build_around("index.before_batch", R"(
              DELETE FROM t WHERE id = 1; UPDATE t SET code = 20 WHERE id = 2; UPDATE t SET id = 30 WHERE id = 3;
              UPDATE t SET n = 1 WHERE id = 4; INSERT INTO t VALUES (40, 1);
              INSERT INTO t VALUES (50, 5); DELETE FROM t WHERE id = 50;
              INSERT INTO t VALUES (60, 6); DELETE FROM t WHERE id = 6;
              BEGIN; SAVEPOINT s; DELETE FROM t WHERE id = 7; ROLLBACK TO s; COMMIT)"),
            "CREATE INDEX");
  EXPECT_EQ(other.error.message, "");
  EXPECT_TRUE(sql(fmt::format("EXPLAIN {}", kIndexMatches)).contains("Index Only Scan using i"));
  expect({{kIsValid, "t"},
          {kIndexMatches, "t"},
          {"INSERT INTO t VALUES (50, 5)", "23505"},
          {"DELETE FROM t", "DELETE 9"}});
}

TEST_F(OnlineIndexTest, OutlastsWhatRenewsItsTreeBetweenItsTransactions) {
  TestSession builder(node);
  for (const std::string renewal :
       {"REINDEX INDEX t_pkey", "REINDEX TABLE t", "ALTER TABLE t ALTER n TYPE int8"}) {
    const std::string lock = "BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE";
    given(lock);
    auto built = blocked(builder, "CREATE UNIQUE INDEX CONCURRENTLY i ON t (code) INCLUDE (n)");
    auto locked = blocked(other, lock);  // It comes between the build's two transactions.
    given("COMMIT");
    EXPECT_EQ(locked.get(), "LOCK TABLE");
    EXPECT_EQ(other(renewal + "; UPDATE t SET code = code + 10 WHERE id = 1; COMMIT"), "COMMIT");
    EXPECT_EQ(built.get(), "CREATE INDEX") << renewal;
    expect({{kIsValid, "t"},
            {kIndexMatches, "t"},
            {"INSERT INTO t VALUES (50, 5)", "23505"},
            {"DROP INDEX i", "DROP INDEX"}});
  }
}

TEST_F(OnlineIndexTest, ADuplicateFailsWhicheverComesSecond) {
  EXPECT_EQ(build_around("index.loaded", "INSERT INTO t VALUES (10, 1)"), "CREATE INDEX");
  EXPECT_EQ(other.error.sqlstate, "23505");
  EXPECT_EQ(build_around("index.before_batch", "INSERT INTO t VALUES (10, 1)"), "23505");
  expect({{kIsValid, "f"},
          {"SELECT id FROM t WHERE code = 1 ORDER BY id", "1;10"},
          {"INSERT INTO t VALUES (11, 1)", "INSERT 0 1"}});
}

TEST_F(OnlineIndexTest, AwaitsAnOpenWriterThatThenRollsBack) {
  std::future<std::string> build;
  std::atomic<bool> scanned = false;
  const ArmedFault armed("index.before_batch", [&]() -> Result<> {
    if (!scanned.exchange(true))
      other("BEGIN; UPDATE t SET code = 20 WHERE id = 2; DELETE FROM t WHERE id = 3");
    return {};
  });
  build = blocked(sql, "CREATE INDEX CONCURRENTLY i ON t (code) INCLUDE (n)");
  EXPECT_EQ(other("ROLLBACK"), "ROLLBACK");
  EXPECT_EQ(build.get(), "CREATE INDEX");
  expect({{kIndexMatches, "t"}, {"SELECT id FROM t WHERE code = 2", "2"}});
}

TEST_F(OnlineIndexTest, MatchesItsTableAfterBuildsAmongWriters) {
  given("INSERT INTO t SELECT n, n FROM generate_series(10, 1500) n");
  std::atomic<bool> building = true;
  const auto write = [&](unsigned seed) {
    std::mt19937 random(seed);
    const auto key = [&] { return random() % 2000; };
    TestSession writer(node);
    while (building) {
      const auto id = key();
      const std::array<std::string, 5> texts{
          fmt::format("DELETE FROM t WHERE id = {}", id),
          fmt::format("INSERT INTO t VALUES ({}, {})", id, id),
          fmt::format("UPDATE t SET n = n + 1 WHERE id BETWEEN {} AND {}", id, id + 20),
          fmt::format("UPDATE t SET code = CASE code WHEN id THEN id + 2000 ELSE id END WHERE id = {}", id),
          fmt::format("UPDATE t SET id = {0}, code = {0} WHERE id = {1}", key(), id)};
      writer("BEGIN;" + texts.at(random() % texts.size()));
      writer(random() % 4 == 0 ? "ROLLBACK" : "COMMIT");
      const std::string state = std::exchange(writer.error, {}).sqlstate;
      EXPECT_TRUE(state.empty() || state == "23505" || state == "40P01") << state;
    }
  };
  std::vector<std::future<void>> writers;
  for (unsigned seed = 0; seed < 4; ++seed) writers.push_back(std::async(std::launch::async, write, seed));
  for (int round = 0; round < 40; ++round) {
    const std::string create =
        fmt::format("CREATE {} INDEX CONCURRENTLY i ON t (code) INCLUDE (n)", round % 2 == 0 ? "UNIQUE" : "");
    expect({{create, "CREATE INDEX"}, {kIndexMatches, "t"}, {"DROP INDEX CONCURRENTLY i", "DROP INDEX"}});
  }
  building = false;
}

TEST_F(OnlineIndexTest, WritersPassWhileItAwaitsAnOlderOne) {
  TestSession payer(node);
  ASSERT_EQ(other("BEGIN; DELETE FROM t WHERE id = 1"), "DELETE 1");
  auto build = blocked(sql, "CREATE INDEX CONCURRENTLY i ON t (code) INCLUDE (n)");
  EXPECT_EQ(payer("UPDATE t SET code = 20 WHERE id = 2"), "UPDATE 1");
  EXPECT_EQ(other("COMMIT"), "COMMIT");
  EXPECT_EQ(build.get(), "CREATE INDEX");
  expect({{kIndexMatches, "t"}});
}

TEST_F(OnlineIndexTest, ADropLetsAnOpenReaderGoOn) {
  given("CREATE INDEX i ON t (code); SET lock_timeout = 1");
  ASSERT_EQ(other("BEGIN; DECLARE c CURSOR FOR SELECT id FROM t WHERE code > 6 ORDER BY code; FETCH c"), "7");
  expect({{"DROP INDEX CONCURRENTLY i", "DROP INDEX"}, {"DELETE FROM t", "DELETE 9"}});
  EXPECT_EQ(other("FETCH ALL c"), "8;9");
}

TEST_F(EngineTest, RewritesATableOnlyWhenStoredValuesChange) {
  given(R"(CREATE DOMAIN short AS text CHECK (length(VALUE) < 9);
           CREATE TABLE t (id int PRIMARY KEY, a varchar(9), b numeric(9,2), c timestamp(3), d int, e text);
           INSERT INTO t SELECT n, n, n, now(), n, n FROM generate_series(1, 20000) n; CREATE INDEX ON t (a, b, c))");
  const auto rewrites = [&](std::string_view change) {
    const Lsn before = node.storage.cache->applied();
    given(fmt::format("ALTER TABLE t {}", change));
    return node.storage.cache->applied().bytes_since(before) > 100 * kKiB;
  };
  for (const std::string_view change :
       {"ALTER a TYPE varchar(20)", "ALTER a TYPE text USING a::text", "ALTER a TYPE short",
        "ALTER b TYPE numeric(12,2)", "ALTER b TYPE numeric", "ALTER c TYPE timestamp",
        "ALTER c TYPE timestamptz", "ALTER id TYPE bigint", "DROP e", "RENAME d TO f"}) {
    EXPECT_FALSE(rewrites(change)) << change;
  }
  for (const std::string_view change :
       {"ALTER a TYPE varchar(8)", "ALTER b TYPE numeric(12,3)", "ALTER f TYPE bigint"})
    EXPECT_TRUE(rewrites(change)) << change;
  expect({{"SELECT id, b, f FROM t WHERE a = '77'", "77|77.000|77"},
          {"INSERT INTO t VALUES (5000000000)", "INSERT 0 1"}});
}

}  // namespace
}  // namespace tideline::sql_test
