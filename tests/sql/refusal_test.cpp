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

TEST_F(RefusalTest, ATypeCalledWithOneArgumentIsStillACast) {
  given("SET TimeZone = 'UTC'");
  expect({{"SELECT timestamptz(date '2020-01-02')", "2020-01-02 00:00:00+00"},
          {"SELECT pg_catalog.timestamp(date '2020-01-02')", "2020-01-02 00:00:00"}});
}

TEST_F(RefusalTest, ATypeCalledWithAPrecisionIsUnsupported) {
  expect({{"SELECT timestamptz(now(), 3)", "0A000"},
          {"SELECT pg_catalog.timestamp(localtimestamp, 3)", "0A000"},
          {"SELECT pg_catalog.numeric(1.5, 5)", "0A000"},
          {"SELECT pg_catalog.varchar('abc', 6, true)", "0A000"},
          {"SELECT pg_catalog.bit(5, 3)", "101"},
          {"SELECT uuid(NULL, 3)", "42883"}});
}

TEST_F(RefusalTest, AFunctionAsAFieldAndAFieldAsAFunctionAreUnsupported) {
  given(R"(CREATE TABLE t (n int, m int, length int); CREATE TABLE u (n int); INSERT INTO t VALUES (2, 3, 4);
           CREATE FUNCTION twice(t, int = 2) RETURNS int LANGUAGE sql AS 'SELECT $1.n * $2';
           CREATE FUNCTION m(int) RETURNS int LANGUAGE sql AS 'SELECT 0')");
  expect({{"SELECT t.twice FROM t", "0A000"},
          {"SELECT (t).twice FROM t", "0A000"},
          {"SELECT t.to_jsonb FROM t", "0A000"},
          {"SELECT t.row_to_json FROM t", "0A000"},
          {"SELECT (n).abs FROM t", "0A000"},
          {"SELECT n(t) FROM t", "0A000"},
          {"SELECT m(t) FROM t", "0A000"},
          {"SELECT length(t) FROM t", "0A000"},
          {"SELECT a(s) FROM (SELECT 1 AS a) s", "0A000"},
          {"SELECT u.twice FROM u", "42703"},
          {"SELECT u.length FROM u", "42703"},
          {"SELECT (u).to_account FROM u", "42703"},
          {"SELECT (n).other FROM t", "42809"},
          {"SELECT m(u) FROM u", "42883"},
          {"SELECT n(t, t) FROM t", "42883"}});
  given("CREATE FUNCTION n(t) RETURNS int LANGUAGE sql AS 'SELECT 7'");
  expect({{"SELECT n(t) * t.n FROM t", "14"}});
}

}  // namespace
}  // namespace tideline::sql_test
