#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using ComparedRowTest = EngineTest;

TEST_F(ComparedRowTest, AValueWithoutATypeIsNotRoundedToMatch) {
  given("CREATE TYPE leg AS (amount numeric(10,2)); CREATE TABLE holds AS SELECT ROW(1.01)::leg AS leg");
  for (int run = 0; run < 10; ++run)  // By now it may run by its shape.
    EXPECT_EQ(sql(fmt::format("SELECT count(*) FROM holds WHERE leg = '(1.0{})'", run)),
              run == 1 ? "1" : "0");
  expect({{"SELECT count(*) FROM holds WHERE leg = '(1.005)'", "0A000"},
          {"DELETE FROM holds WHERE leg IN ('(1.005)')", "0A000"},
          {"DELETE FROM holds WHERE leg = ANY ('{(1.005)}')", "0A000"},
          {"DELETE FROM holds WHERE leg IS NOT DISTINCT FROM '(1.005)'", "0A000"},
          {"UPDATE holds SET leg = '(1.005)' WHERE leg = '(1.005)'::leg", "UPDATE 1"},
          {"PREPARE held AS SELECT count(*) FROM holds WHERE leg = $1", "PREPARE"},
          {"EXECUTE held('(1.005)')", "0A000"}});
  EXPECT_EQ(sql.execute("held", {"(1.010)"}), "1");
  EXPECT_EQ(sql.execute("held", {"(1.005)"}), "0A000");
}

TEST_F(ComparedRowTest, AListOrAnArrayTakesTheRowsTypeAsInPostgres) {
  given("CREATE TYPE leg AS (amount numeric(10,2)); CREATE TABLE holds AS SELECT ROW(1.01)::leg AS leg");
  expect({{"SELECT count(*) FROM holds WHERE leg IN ('(1.005)', '(2)')", "1"},
          {"SELECT count(*) FROM holds WHERE ARRAY[leg] = '{(1.005)}'", "1"},
          {"PREPARE held AS SELECT count(*) FROM holds WHERE leg IN ($1, $2)", "PREPARE"},
          {"EXECUTE held('(1.005)', '(2)')", "1"}});
}

}  // namespace
}  // namespace tideline::sql_test
