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

}  // namespace
}  // namespace tideline::sql_test
