// What operators see: EXPLAIN, pg_stat_activity and the log of slow statements.
#include <gmock/gmock.h>

#include "sql/engine_fixture.h"
#include "sql/session/slow_log.h"

namespace tideline::sql_test {
namespace {

using testing::HasSubstr;

class ActivityTest : public EngineTest {
 protected:
  ActivityTest() {
    given(R"(CREATE TABLE t (id int PRIMARY KEY, a int, b text); CREATE INDEX ON t (a);
             INSERT INTO t SELECT n, n % 500, 'x' FROM generate_series(1, 2000) n)");
  }
};

TEST_F(ActivityTest, ExplainShowsThePlanAndWritesOnlyToAnalyze) {
  expect({
      {"EXPLAIN (COSTS OFF) SELECT b FROM t WHERE a = 3 AND b <> '' ORDER BY b DESC LIMIT 1",
       "Limit;  ->  Sort;        Sort Key: b DESC;        ->  Index Scan using t_a_idx on t;"
       "              Index Cond: (a = 3);              Filter: (b <> ''::text)"},
      {"BEGIN READ ONLY; EXPLAIN (COSTS OFF) DELETE FROM t; ROLLBACK", "Delete on t;  ->  Seq Scan on t"},
      {"BEGIN READ ONLY; EXPLAIN ANALYZE DELETE FROM t", "25006"},
      {"ROLLBACK", "ROLLBACK"},
      {"EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF) WITH d AS (DELETE FROM t WHERE id <= 4 "
       "RETURNING id) "
       "SELECT count(*) FROM d",
       "Aggregate (actual rows=1.00 loops=1);  ->  CTE Scan on d (actual rows=4.00 loops=1);  CTE d;"
       "    ->  Delete on t (actual rows=4.00 loops=1);"
       "          ->  Index Scan using t_pkey on t (actual rows=4.00 loops=1);                Index Cond: "
       "(id <= 4)"},
      {"SELECT count(*) FROM t", "1996"},
      {"EXPLAIN (FORMAT JSON, COSTS OFF) SELECT FROM t x WHERE b = '\"'",
       R"json([{"Plan": {"Node Type": "Seq Scan", "Relation Name": "t", "Alias": "x", "Filter": "(b = '\"'::text)"}}])json"},
      {"EXPLAIN (NOPE) SELECT 1", "42601"},
  });
  EXPECT_THAT(sql("EXPLAIN ANALYZE SELECT 1"), HasSubstr("Execution Time: "));
  EXPECT_EQ(sql.tag, "EXPLAIN");
}

TEST_F(ActivityTest, ShowsWhoBlocksWhomAndStopsThem) {
  TestSession holder(node);
  TestSession waiter(node);
  const std::uint32_t holder_id = holder.session->id();
  ASSERT_EQ(holder("BEGIN; UPDATE t SET b = 'y' WHERE id = 1"), "UPDATE 1");
  auto waiting = blocked(waiter, "DELETE FROM t WHERE id = 1");
  EXPECT_EQ(
      sql("SELECT w.pid, w.state, w.wait_event_type, w.query, h.pid, h.state, h.xact_start <= w.query_start "
          "FROM pg_stat_activity w JOIN pg_stat_activity h ON h.pid = ANY (pg_blocking_pids(w.pid))"),
      fmt::format("{}|active|Lock|DELETE FROM t WHERE id = 1|{}|idle in transaction|t", waiter.session->id(),
                  holder_id));

  given("CREATE USER clerk");
  TestSession clerk(node, "clerk");
  EXPECT_EQ(
      clerk(fmt::format("SELECT usename, state, query FROM pg_stat_activity WHERE pid = {}", holder_id)),
      "admin|NULL|<insufficient privilege>");
  EXPECT_EQ(clerk(fmt::format("SELECT pg_terminate_backend({})", holder_id)), "42501");

  EXPECT_EQ(sql(fmt::format("SELECT pg_cancel_backend({})", waiter.session->id())), "t");
  EXPECT_EQ(waiting.get(), "57014");
  EXPECT_EQ(sql(fmt::format("SELECT pg_terminate_backend({}), pg_cancel_backend(0)", holder_id)), "t|f");
  EXPECT_TRUE(holder.disconnected);
}

TEST(SlowLog, NamesSlowStatementsWhetherOrNotTheyFail) {
  TestNode node({.slow_statement_time = 30ms});
  node.lead();
  TestSession sql(node);
  testing::internal::CaptureStderr();
  EXPECT_EQ(sql("SELECT 'secret' FROM pg_sleep(0.04)"), "secret");
  EXPECT_EQ(sql("SET statement_timeout = 40"), "SET");
  EXPECT_EQ(sql("SELECT pg_sleep(60)"), "57014");
  const std::string log = testing::internal::GetCapturedStderr();
  EXPECT_THAT(log, HasSubstr("of admin, SELECT 1: SELECT ? FROM pg_sleep(?.?)"));
  EXPECT_THAT(log, HasSubstr("of admin, 57014: SELECT pg_sleep(?)"));
}

TEST(SlowLog, SaysWhatAStatementWaitedFor) {
  TestNode node({.slow_statement_time = 30ms});
  node.lead();
  TestSession holder(node);
  TestSession waiter(node);
  holder("CREATE TABLE t (n int)");
  holder("BEGIN; LOCK t");
  waiter("SET lock_timeout = 40");
  testing::internal::CaptureStderr();
  EXPECT_EQ(waiter("TABLE t"), "55P03");
  EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr(" ms (waited: lock "));
}

TEST(SlowLog, LeavesOutLiterals) {
  EXPECT_EQ(
      without_literals(
          "UPDATE t1 SET pan = '4111', n = 12.5, s = E'\\'x', d = $a$ y $a$ -- z\n WHERE \"it's\" = $1"),
      "UPDATE t1 SET pan = ?, n = ?.?, s = ?, d = ? WHERE \"it's\" = $1");
}

}  // namespace
}  // namespace tideline::sql_test
