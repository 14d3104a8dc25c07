// What PostgreSQL can do and Tideline cannot gives 0A000, and not an error that blames the statement.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using RefusalTest = EngineTest;

TEST_F(RefusalTest, AMissingFormIsCalledUnsupported) {
  given(R"(CREATE TABLE t (a int, b int); CREATE DOMAIN funds AS numeric;
           CREATE FUNCTION f(funds) RETURNS int LANGUAGE sql AS 'SELECT 1';
           CREATE FUNCTION f(numeric) RETURNS int LANGUAGE sql AS 'SELECT 2')");
  expect({{"UPDATE t SET (a, b) = ROW(t.*)", "0A000"},
          {"SELECT bit_or(B'101')", "0A000"},
          {"SELECT overlay(B'101' PLACING B'1' FROM 2)", "0A000"},
          {"SELECT timestamptz(current_date, time '10:00')", "0A000"},
          {"SELECT f(1.0)", "0A000"}});
}

}  // namespace
}  // namespace tideline::sql_test
