// A statement must not read many rows where some path reads few.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <regex>

#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using testing::HasSubstr;
using testing::Not;

class PlannerTest : public EngineTest {
 protected:
  PlannerTest() {
    given(R"(CREATE TABLE t (id int PRIMARY KEY, org int, txn int, src int, dst int, state text, ref text);
             CREATE INDEX by_org ON t (org, state); CREATE INDEX by_txn ON t (txn); CREATE INDEX by_src ON t (src);
             CREATE INDEX by_dst ON t (dst) INCLUDE (state); CREATE INDEX by_ref ON t (upper(ref) text_pattern_ops);
             CREATE TABLE few (txn int PRIMARY KEY); INSERT INTO few VALUES (5), (900);
             CREATE VIEW totals AS SELECT src, count(*) AS n FROM t GROUP BY src)");
  }
  void fill() {
    given(
        R"(INSERT INTO t SELECT n, CASE WHEN n % 10000 = 0 THEN 2 ELSE 1 END, n / 2, n / 3, n / 5, 'done', 'r' || n
             FROM generate_series(1, 50000) n)");
  }

  // The highest cost of any step that ran, by the planner's own count.
  double cost(const std::string& statement) {
    const std::string plan = sql("EXPLAIN ANALYZE " + statement);
    const std::regex step(R"(cost=(\d+) rows=\d+\) \(actual)");
    double most = plan.contains("cost=") ? 0 : INFINITY;
    for (auto it = std::sregex_iterator(plan.begin(), plan.end(), step); it != std::sregex_iterator(); ++it)
      most = std::max(most, std::stod((*it)[1]));
    return most;
  }
};

TEST_F(PlannerTest, TakesThePathThatReadsLeast) {
  fill();
  for (const auto& [statement, path] : std::initializer_list<std::pair<std::string, std::string_view>>{
           {"SELECT FROM t WHERE org = 1 AND state = 'done' AND id IN (7, 8) FOR UPDATE", "t_pkey"},
           {"UPDATE t SET ref = v.a FROM (VALUES (7, 'a'), (8, 'b')) v (id, a) WHERE t.id = v.id AND org = 1",
            "t_pkey"},
           {"SELECT ref FROM t WHERE org = 1 AND state = 'done' AND txn = 40", "by_txn"},
           {"SELECT ref FROM t WHERE org = 2 AND txn > 40", "by_org"},
           {"SELECT ref FROM t WHERE org = 1 AND (src = 9 OR dst = 9)", "by_dst"},
           {"SELECT ref FROM t WHERE state = 'open'", "org is each value"},
           {"SELECT ref FROM t WHERE org IN (1, 2) AND state IN ('open', 'held')", "state = ANY"},
           {"SELECT state FROM t WHERE dst = 3", "Index Only Scan using by_dst"},
           {"SELECT FROM t WHERE org = 1 AND upper(ref) LIKE 'R4999%'", "by_ref"},
           {"SELECT FROM t WHERE org = 1 AND EXISTS (SELECT FROM few WHERE few.txn = t.txn)", "by_txn"},
           {"SELECT FROM t a LEFT JOIN t b ON b.src = a.id WHERE a.org = 1 AND b.txn = 40", "by_txn"},
           {"SELECT n FROM few JOIN totals ON src = txn", "by_src"},
           {"WITH w AS (SELECT * FROM t WHERE org = 1) SELECT ref FROM w WHERE src = 3", "by_src"},
           {"SELECT FROM t WHERE id = 9 AND src IN (SELECT id FROM t WHERE org = 1)", "never executed"},
       }) {
    EXPECT_THAT(sql("EXPLAIN ANALYZE " + statement), HasSubstr(path)) << statement;
    EXPECT_LT(cost(statement), 3000) << statement;
  }
  EXPECT_THAT(sql("EXPLAIN SELECT max(ref) FROM t WHERE org = 1"), HasSubstr("Seq Scan"));
  EXPECT_THAT(sql("EXPLAIN ANALYZE SELECT FROM t ORDER BY txn DESC, ref LIMIT 3"), HasSubstr("rows=4.00"));
  given("SET enable_seqscan = off");
  EXPECT_THAT(sql("EXPLAIN SELECT max(ref) FROM t WHERE org = 1"), HasSubstr("by_org"));
}

TEST_F(PlannerTest, AFewSlowProbesStartNoScan) {
  fill();
  EXPECT_LT(cost("SELECT FROM few JOIN t ON id = few.txn WHERE pg_sleep(0.005 * org) IS NOT NULL"), 3000);
}

TEST_F(PlannerTest, ProbesThatGroupGiveWayToAHash) {
  fill();
  // Each probe hashes over 100 kB, so the 200 take many milliseconds on any machine.
  EXPECT_THAT(sql(R"(EXPLAIN ANALYZE SELECT count(hash) FROM generate_series(1, 200) n LEFT JOIN (
                       SELECT src, max(md5(repeat(ref, 20000))) AS hash FROM t WHERE id + 0 < 600
                       GROUP BY src, left(ref, 1)) s
                     ON src = n)"),
              testing::AllOf(HasSubstr("Probe or Hash"),
                             Not(testing::ContainsRegex("Subquery Scan[^;]*never executed"))));
}

TEST_F(PlannerTest, APreparedStatementFollowsItsValuesAndTheData) {
  ASSERT_TRUE(sql.session->parse("p", "EXPLAIN SELECT ref FROM t WHERE org = $1 AND txn > $2", {}));
  ASSERT_TRUE(sql.session->parse(
      "fixed", "EXPLAIN SELECT ref FROM t WHERE org = 1 AND state = 'done' AND txn < 9", {}));
  EXPECT_THAT(sql.execute("fixed"), HasSubstr("by_org"));
  fill();
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(sql.execute("p", {"2", "0"}), HasSubstr("by_org"));
    EXPECT_THAT(sql.execute("p", {"1", "24990"}), HasSubstr("by_txn"));
    EXPECT_THAT(sql.execute("p", {"1", "0"}), Not(HasSubstr("Index")));
  }
  sleep_for(100ms);
  EXPECT_THAT(sql.execute("fixed"), HasSubstr("by_txn"));
}

TEST_F(PlannerTest, APlanThatReliesOnItsValuesIsNotUsedForOthers) {
  fill();
  given(R"(CREATE INDEX ON t (ref) WHERE org = 2;
           PREPARE partial (int) AS SELECT count(*) FROM t WHERE org = $1 AND ref > 'r4';
           PREPARE optional (int) AS SELECT count(*) FROM t WHERE $1 IS NULL OR txn = $1;
           PREPARE listed (int) AS SELECT count(*) FROM t WHERE id + 0 = ANY (ARRAY[)" +
        fmt::format("{}$1])", fmt::format("{}, ", fmt::join(std::vector(60, 0), ", "))));
  expect({{"EXECUTE partial (2)", "2"},
          {"EXECUTE partial (1)", "16664"},
          {"EXECUTE partial (2)", "2"},
          {"EXECUTE optional (NULL)", "50000"},
          {"EXECUTE optional (4)", "2"},
          {"EXECUTE optional (NULL)", "50000"},
          {"EXECUTE listed (3)", "1"},
          {"EXECUTE listed (-3)", "0"}});
}

}  // namespace
}  // namespace tideline::sql_test
