#include "sql/exec/statement_totals.h"

#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using StatementTotalsTest = EngineTest;

TEST_F(StatementTotalsTest, CountsEachKindOfStatementWithoutItsLiterals) {
  given("CREATE EXTENSION pg_stat_statements; CREATE TABLE t (n numeric, s text)");
  for (int i = 0; i < 5; ++i) given(fmt::format("INSERT INTO t VALUES ({}, 'secret')", i));
  given(
      "insert into T values(-1.5e-3, $x$secret$x$); /* a */ DELETE FROM t WHERE n IN (1, 2); DELETE FROM t "
      "WHERE n IN (3)");
  ASSERT_TRUE(sql.session->parse("", "UPDATE t SET n = n-1 WHERE s = $1", {}));
  EXPECT_EQ(sql.execute("", {"secret"}), "UPDATE 3");
  ASSERT_TRUE(sql.session->sync());
  std::jthread([this] { TestSession{node}("DELETE FROM t WHERE n IN (9)"); }).join();
  expect({{"INSERT INTO t VALUES ('x', '')", "22P02"},
          {"SELECT query, calls, rows FROM pg_stat_statements WHERE query !~ '^CREATE' "
           "AND total_exec_time >= max_exec_time AND max_exec_time >= min_exec_time ORDER BY 1",
           "DELETE FROM t WHERE n IN ($1, $2)|3|3;INSERT INTO t VALUES ($1, $2)|6|6;"
           "UPDATE t SET n = n-$2 WHERE s = $1|1|3"}});
  given("SELECT pg_stat_statements_reset()");
  expect({{"SELECT query FROM pg_stat_statements", "SELECT pg_stat_statements_reset()"}});
}

TEST_F(StatementTotalsTest, ARoleSeesOnlyItsOwnTexts) {
  given("CREATE USER clerk PASSWORD 'secret'");
  TestSession clerk(node, "clerk");
  EXPECT_EQ(clerk("SELECT pg_stat_statements_reset()"), "42501");
  clerk("SELECT 1");
  EXPECT_EQ(clerk("SELECT query, queryid IS NULL FROM pg_stat_statements ORDER BY 1"),
            "<insufficient privilege>|t;SELECT $1|f");
  expect({{"SELECT query FROM pg_stat_statements WHERE query ~ 'clerk'", "CREATE USER clerk PASSWORD $1"}});
}

TEST_F(StatementTotalsTest, CountsInsideFunctionsWhenAsked) {
  given(
      "CREATE TABLE t (n int); CREATE FUNCTION f() RETURNS void LANGUAGE plpgsql AS "
      "$$ BEGIN INSERT INTO t VALUES (1), (2); END $$; SELECT f()");
  given("SET pg_stat_statements.track = 'all'; SELECT f(), f()");
  expect({{"SELECT query, calls, rows, total_exec_time > 0 FROM pg_stat_statements WHERE NOT toplevel",
           "INSERT INTO t VALUES ($1), ($2)|2|4|t"}});
}

TEST(StatementTotals, TheRarestMakeRoom) {
  StatementTotals totals;
  for (int i = 0; i < 2; ++i) totals.add({1, 1}, "busy", 1ms, 1);
  for (std::uint64_t id = 2; id < 3 * StatementTotals::kMostStatements; ++id)
    totals.add({id, 1}, "rare", 1ms, 1);
  const std::vector<StatementTotals::Entry> all = totals.list();
  EXPECT_LE(all.size(), StatementTotals::kMostStatements);
  EXPECT_EQ(std::ranges::count(all, "busy", &StatementTotals::Entry::text), 1);
}

}  // namespace
}  // namespace tideline::sql_test
