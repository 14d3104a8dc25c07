// Indexes USING gin beside other sessions. tests/differential has what they answer.
#include <random>

#include "runtime/fault.h"
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

// For each tag, the first finds its rows by the index, and the second by the table.
constexpr std::string_view kIndexMatches = R"(
  SELECT bool_and(ARRAY(SELECT id FROM t WHERE tags @> ARRAY[tag] ORDER BY id + 0) =
                  ARRAY(SELECT id FROM t WHERE tag = ANY (tags) ORDER BY id))
  FROM generate_series(0, 11) tag)";

class InvertedIndexTest : public EngineTest {
 protected:
  void SetUp() override {
    given(R"(CREATE TABLE t (id int PRIMARY KEY, tags int[]);
             INSERT INTO t SELECT n, ARRAY[n % 3, n % 7] FROM generate_series(1, 300) n;
             SET enable_seqscan = off)");
  }

  // A stale entry would lead to no row, and a missing one could not be erased.
  void expect_exact_entries() {
    EXPECT_TRUE(sql(fmt::format("EXPLAIN {}", kIndexMatches)).contains("Index Scan using i"));
    expect({{kIndexMatches, "t"}});
    given("BEGIN; DELETE FROM t");
    expect({{kIndexMatches, "t"}, {"ROLLBACK", "ROLLBACK"}});
  }

  TestSession other{node};
};

TEST_F(InvertedIndexTest, TakesInWhatIsWrittenBetweenItsScanAndItsLoad) {
  bool done = false;
  const ArmedFault armed("index.before_batch", [&]() -> Result<> {
    if (std::exchange(done, true)) return {};
    std::async(std::launch::async, [&] {
      other(
          R"(DELETE FROM t WHERE id = 1; UPDATE t SET tags[1] = 9 WHERE id = 4; UPDATE t SET id = 400 WHERE id = 3;
               UPDATE t SET tags = NULL WHERE id = 5; UPDATE t SET tags = '{2,5}' WHERE id = 5;
               INSERT INTO t VALUES (500, '{1,10}');
               BEGIN; SAVEPOINT s; DELETE FROM t WHERE id = 6; ROLLBACK TO s; COMMIT)");
    }).get();
    return {};
  });
  given("CREATE INDEX CONCURRENTLY i ON t USING gin (tags)");
  EXPECT_EQ(other.error.message, "");
  expect({{"SELECT id FROM t WHERE tags && '{9,10}'", "4;500"}});
  expect_exact_entries();
}

TEST_F(InvertedIndexTest, MatchesItsTableAfterBuildsAmongWriters) {
  std::atomic<bool> building = true;
  const auto write = [&](unsigned seed) {
    std::mt19937 random(seed);
    TestSession writer(node);
    while (building) {
      const auto id = random() % 400;
      const auto tag = random() % 12;
      const std::array<std::string, 5> texts{
          fmt::format("DELETE FROM t WHERE id = {}", id),
          fmt::format(
              "INSERT INTO t VALUES ({}, ARRAY[{}, 1]) ON CONFLICT (id) DO UPDATE SET tags = excluded.tags",
              id, tag),
          fmt::format("UPDATE t SET tags[2] = {} WHERE id BETWEEN {} AND {}", tag, id, id + 20),
          fmt::format("UPDATE t SET tags[1] = id % 12 WHERE tags @> ARRAY[{}, 2]", tag),
          fmt::format("UPDATE t SET id = {} WHERE id = {}", random() % 400, id)};
      writer("BEGIN;" + texts.at(random() % texts.size()));
      writer(random() % 4 == 0 ? "ROLLBACK" : "COMMIT");
      const std::string state = std::exchange(writer.error, {}).sqlstate;
      EXPECT_TRUE(state.empty() || state == "23505" || state == "40P01") << state;
    }
  };
  std::vector<std::future<void>> writers;
  for (unsigned seed = 0; seed < 3; ++seed) writers.push_back(std::async(std::launch::async, write, seed));
  for (int round = 0; round < 10; ++round) {
    expect({{"DROP INDEX CONCURRENTLY IF EXISTS i", "DROP INDEX"},
            {"CREATE INDEX CONCURRENTLY i ON t USING gin (tags)", "CREATE INDEX"},
            {kIndexMatches, "t"}});
  }
  building = false;
  writers.clear();
  expect_exact_entries();
}

TEST_F(InvertedIndexTest, AnOldSnapshotFindsItsOwnRows) {
  constexpr std::string_view kCount = "SELECT count(*) FROM t WHERE tags @> '{0,6}'";
  given("CREATE INDEX i ON t USING gin (tags)");
  expect({{"BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN"}, {kCount, "15"}});
  EXPECT_EQ(other("DELETE FROM t WHERE id > 100; UPDATE t SET tags = '{0,6}'"), "UPDATE 100");
  expect({{kCount, "15"}, {"COMMIT", "COMMIT"}, {kCount, "100"}});
}

TEST_F(InvertedIndexTest, IsChosenOnlyForWhatFewRowsHave) {
  given(
      R"(RESET enable_seqscan; CREATE TABLE d (id int PRIMARY KEY, j jsonb); CREATE INDEX by_j ON d USING gin (j);
           INSERT INTO d SELECT n, jsonb_build_object('all', 1, 'n', n, 'k' || n, repeat('x', 60) || n)
           FROM generate_series(1, 3000) n)");
  for (const std::string_view rare :
       {R"(j @> '{"all": 1, "n": 7.0}')", "j ? 'k7'", "j ?| '{k7,no}'", "j ?& '{k7,all}'",
        "j @@ '$.n == 7 && $.all > 0'", "j @? '$.n ? (@ == 7)'",
        "j @> jsonb_build_object('k7', repeat('x', 60) || 7)"}) {
    const std::string query = fmt::format("SELECT id FROM d WHERE {}", rare);
    EXPECT_TRUE(sql("EXPLAIN " + query).contains("by_j")) << rare;
    EXPECT_EQ(sql(query), "7") << rare;
  }
  for (const std::string_view common : {"j ? 'all'", "j @> '{}'", "j @@ '$.n > 7'"})
    EXPECT_TRUE(sql(fmt::format("EXPLAIN SELECT id FROM d WHERE {}", common)).contains("Seq Scan")) << common;
}

TEST_F(EngineTest, NoJsonPathPassesTheStack) {
  expect({{"SELECT '1'::jsonb @? ('$' || repeat('[0]', 190))::jsonpath", "t"},
          {"SELECT ('$' || repeat(repeat('[0]', 100) || '?(exists(@', 40) || repeat('))', 40))::jsonpath",
           "54001"},
          {"SELECT repeat('(', 60000)::jsonpath", "54001"},
          {"SELECT repeat(' ', 70000)::jsonpath", "54000"}});
}

}  // namespace
}  // namespace tideline::sql_test
