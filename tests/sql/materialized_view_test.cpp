// The differential tests have what one session sees.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using MaterializedViewTest = EngineTest;

TEST_F(MaterializedViewTest, ReadersKeepTheOldRowsUntilARefreshCommits) {
  given(
      "CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE MATERIALIZED VIEW m AS SELECT sum(n) FROM t");
  given("CREATE UNIQUE INDEX ON m (sum); INSERT INTO t VALUES (2)");
  TestSession reader(node);
  TestSession old(node);
  old("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  given("BEGIN; REFRESH MATERIALIZED VIEW CONCURRENTLY m");
  EXPECT_EQ(reader("SELECT * FROM m"), "1");
  given("COMMIT");
  EXPECT_EQ(reader("SELECT * FROM m"), "3");
  EXPECT_EQ(old("SELECT * FROM m"), "1");
  EXPECT_EQ(old("REFRESH MATERIALIZED VIEW m"), "40001");
}

TEST_F(MaterializedViewTest, ARefreshHasOnlyTheRightsOfTheOwner) {
  given(
      "CREATE USER clerk; GRANT CREATE ON SCHEMA public TO clerk; CREATE TABLE t (n int); GRANT ALL ON t TO "
      "clerk");
  TestSession clerk(node, "clerk");
  EXPECT_EQ(
      clerk("CREATE FUNCTION f() RETURNS text LANGUAGE sql AS $$ SELECT set_config('a.b', 'left', false) $$;"
            "CREATE MATERIALIZED VIEW m AS SELECT f(), count(*) FROM t"),
      "SELECT 1");
  expect({{"SET a.b = 'own'; REFRESH MATERIALIZED VIEW m; SHOW a.b", "own"},
          {"SHOW a.b", "own"},
          {"REVOKE SELECT ON t FROM clerk; REFRESH MATERIALIZED VIEW m", "42501"}});
  clerk(
      "CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE sql AS $$ CREATE TEMP TABLE t (); SELECT '' $$");
  expect({{"REFRESH MATERIALIZED VIEW m", "0A000"}, {"SELECT current_user, * FROM m", "admin|left|0"}});
  given("ALTER MATERIALIZED VIEW m OWNER TO admin; GRANT ALL ON m TO clerk");
  EXPECT_EQ(clerk("REFRESH MATERIALIZED VIEW m"), "42501");
}

TEST_F(MaterializedViewTest, TheFunctionsOfARefreshReadTheOldRows) {
  given(
      "CREATE FUNCTION carried(int) RETURNS bigint LANGUAGE plpgsql AS "
      "$$ BEGIN RETURN (SELECT coalesce(sum(n), 0) + $1 FROM public.m); END $$;"
      "CREATE VIEW v AS SELECT (SELECT carried(i)) AS n FROM generate_series(1, 2) i;"
      "CREATE MATERIALIZED VIEW m AS SELECT * FROM v; CREATE UNIQUE INDEX ON m (n)");
  expect({{"SELECT sum(n) FROM m", "3"},
          {"REFRESH MATERIALIZED VIEW m; SELECT sum(n) FROM m", "9"},
          {"REFRESH MATERIALIZED VIEW CONCURRENTLY m; SELECT sum(n) FROM m", "21"}});
}

TEST_F(MaterializedViewTest, OneWithoutDataMayBeNamedButNotRead) {
  given("CREATE MATERIALIZED VIEW m AS SELECT 7 AS n WITH NO DATA");
  expect({{"CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT n FROM m'", "CREATE FUNCTION"},
          {"PREPARE p AS SELECT n FROM m", "PREPARE"},
          {"CREATE TABLE t AS SELECT * FROM m WITH NO DATA", "CREATE TABLE AS"},
          {"SELECT f()", "55000"},
          {"EXECUTE p", "55000"},
          {"INSERT INTO t VALUES ((SELECT n FROM m))", "55000"},
          {"REFRESH MATERIALIZED VIEW m; SELECT f()", "7"},
          {"EXECUTE p", "7"}});
}

}  // namespace
}  // namespace tideline::sql_test
