// Who sees temporary tables, and when they go. tests/differential has the rest.
#include <thread>

#include "engine_fixture.h"

namespace tideline::sql_test {
namespace {

using TemporaryTest = EngineTest;

void await_temporary_relations(TestSession& observer, std::string_view count) {
  while (observer("SELECT count(*) FROM pg_class WHERE relpersistence = 't'") != count)
    std::this_thread::sleep_for(1ms);
}

TEST_F(TemporaryTest, NoSharedPlanLeadsToAnotherSessionsTable) {
  TestSession other(node);
  TestSession third(node);
  given(
      "CREATE TABLE t AS SELECT 'shared' AS v;"
      "CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE t); END'");
  given("CREATE TEMP TABLE t AS SELECT 'mine' AS v");
  EXPECT_EQ(other("CREATE TEMP TABLE t AS SELECT 'other' AS v"), "SELECT 1");
  for (const char* text : {"TABLE t", "TABLE t", "SELECT f()", "SELECT f()"}) {
    EXPECT_EQ(sql(text), "mine");
    EXPECT_EQ(other(text), "other");
    EXPECT_EQ(third(text), "shared");
  }
  const std::string schema = sql("SELECT pg_my_temp_schema()::regnamespace");
  EXPECT_EQ(third("TABLE " + schema + ".t"), "0A000");
  EXPECT_EQ(third("DROP SCHEMA " + schema + " CASCADE"), "0A000");
  EXPECT_EQ(third("SET search_path = " + schema + "; TABLE t"), "42P01");
}

TEST_F(TemporaryTest, GoesWithItsSession) {
  given("CREATE USER clerk IN ROLE pg_write_all_data; CREATE TEMP TABLE kept (n int)");
  EXPECT_EQ(TestSession(node, "clerk")(
                "CREATE TEMP TABLE t (id serial PRIMARY KEY); COMMIT; BEGIN; INSERT INTO t DEFAULT VALUES"),
            "INSERT 0 1");
  await_temporary_relations(sql, "1");
  given("DROP USER clerk; TABLE kept");
}

TEST_F(TemporaryTest, TakesParameters) {
  ASSERT_TRUE(sql.session->parse("make", "CREATE TEMP TABLE t AS SELECT $1::int + 1 AS n", {}));
  EXPECT_EQ(sql.execute("make", {"4"}), "SELECT 1");
  expect({{"TABLE t", "5"}});
}

}  // namespace
}  // namespace tideline::sql_test
