// What a stored call relies on does not change under it.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using StoredCallTest = EngineTest;

std::string function(std::string_view head, std::string_view result = "1") {
  return fmt::format("CREATE OR REPLACE FUNCTION {} RETURNS int IMMUTABLE LANGUAGE sql AS $$SELECT {}$$",
                     head, result);
}

TEST_F(StoredCallTest, NoOverloadTakesItInADump) {
  for (const std::string_view called : {"s.f(x anyelement)", "s.f(x anycompatible)"}) {
    for (const std::string& user :
         {std::string("CREATE VIEW s.v AS SELECT s.f(0)"),
          std::string("CREATE MATERIALIZED VIEW s.v AS SELECT * FROM s.f(0)"),
          std::string("CREATE TABLE s.t (n int CHECK (s.f(n) > 0))"), function("s.g(n int = s.f(0))")}) {
      given("CREATE SCHEMA s;" + function(called));
      given(user);
      SCOPED_TRACE(user);
      expect({{function("s.f(x int)"), "0A000"},
              {function("s.f(x text)"), "CREATE FUNCTION"},
              {function("s.other(x int)") + "; ALTER FUNCTION s.other RENAME TO f", "0A000"},
              {function("f(x int)") + "; ALTER FUNCTION f SET SCHEMA s", "0A000"}});
      given("DROP SCHEMA s CASCADE");
    }
  }
}

TEST_F(StoredCallTest, NorOneOfAVariadicFunctionInAViewThatItsAuthorCannotRead) {
  given(function("f(VARIADIC x int[])") + R"(; CREATE USER clerk; GRANT CREATE ON SCHEMA public TO clerk;
        CREATE SCHEMA s; CREATE TABLE s.t (n int); CREATE VIEW s.v AS SELECT f(n) FROM s.t)");
  TestSession clerk(node, "clerk");
  EXPECT_EQ(clerk(function("f(x int)")), "0A000");
  EXPECT_EQ(clerk(function("f(x text)")), "CREATE FUNCTION");
}

TEST_F(StoredCallTest, NorOneThatComesToFitWhenItIsReplaced) {
  given(function("f(x anyelement)") + "; CREATE VIEW v AS SELECT f(0)");
  given(function("f(x int, y int)") + ";" + function("f(x int[])"));
  expect({{function("f(x int, y int = 0)"), "0A000"},
          {function("f(VARIADIC x int[])"), "0A000"},
          {function("f(x int, y int)", "2"), "CREATE FUNCTION"}});
}

TEST_F(StoredCallTest, NorOneThatIsMadeAtTheSameTime) {
  given(function("f(x anyelement)"));
  TestSession other(node);
  given("BEGIN; CREATE VIEW v AS SELECT f(0)");
  auto overload = blocked(other, function("f(x int)"));
  given("COMMIT");
  EXPECT_EQ(overload.get(), "0A000");

  given("BEGIN;" + function("f(x bool)"));
  auto view = blocked(other, "CREATE VIEW w AS SELECT f(true)");
  given("COMMIT");
  EXPECT_EQ(view.get(), "0A000");
}

TEST_F(StoredCallTest, ADefaultArgumentThatNeedsACastStays) {
  for (const std::string_view type : {"bigint", "numeric", "float8", "smallint", "varchar"}) {
    given(function(fmt::format("f(x int, most {} = 1000)", type)) +
          "; CREATE TABLE t (n int CHECK (f(n) > 0))");
    expect({{function(fmt::format("f(x int, most {} = 10)", type)), "0A000"}});
    given("DROP TABLE t; DROP FUNCTION f");
  }
}

TEST_F(StoredCallTest, ATableThatAnIndexNamesInALiteralStays) {
  given("CREATE TABLE named (); CREATE TABLE t (x int);" + function("f(x int)", "'named'::regclass::int") +
        "; CREATE INDEX ON t (f(x))");
  expect({{"DROP TABLE named", "0A000"},
          {"ALTER TABLE named RENAME TO other", "0A000"},
          {"ALTER TABLE named ADD n int", "ALTER TABLE"}});
}

TEST_F(StoredCallTest, AParameterInADeclarationIsNotTheTableOfItsName) {
  given(R"(CREATE TABLE account (id int); CREATE TABLE payments (payee text);
           CREATE FUNCTION plain(account text) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS 'DECLARE v text := lower(account); w text DEFAULT account; BEGIN RETURN v; END';
           CREATE INDEX ON payments (plain(payee)))");
  expect({{"ALTER TABLE account ADD note text", "ALTER TABLE"}, {"DROP TABLE account", "DROP TABLE"}});
}

TEST_F(StoredCallTest, NoCallerChoosesWhatADefinersNamesMean) {
  given(R"(CREATE ROLE clerk LOGIN; CREATE TABLE t AS SELECT 1 AS id;
    CREATE FUNCTION f(id int) RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT id FROM t); END')");
  const std::string_view call = "SET plpgsql.variable_conflict = use_variable; SELECT f(2)";
  EXPECT_EQ(sql(call), "2");
  EXPECT_EQ(TestSession(node, "clerk")(call), "42702");
  given("ALTER FUNCTION f SET plpgsql.variable_conflict = use_column");
  EXPECT_EQ(TestSession(node, "clerk")(call), "1");
}

TEST_F(StoredCallTest, NoWriterChoosesWhatNamesMeanInAnIndex) {
  given(R"(CREATE FUNCTION f(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'DECLARE r int; BEGIN SELECT id INTO r FROM unnest(ARRAY[100]) id; RETURN r; END';
           CREATE TABLE t (id int); CREATE UNIQUE INDEX ON t (f(id)))");
  const auto insert_under = [&](std::string_view rule) {
    return sql(fmt::format("SET plpgsql.variable_conflict = {}; INSERT INTO t VALUES (1)", rule));
  };
  EXPECT_EQ(insert_under("use_variable"), "42702");
  given(R"(DROP INDEX t_f_idx; ALTER FUNCTION f SET plpgsql.variable_conflict = use_column;
           CREATE UNIQUE INDEX ON t (f(id)))");
  EXPECT_EQ(insert_under("use_variable"), "INSERT 0 1");
  EXPECT_EQ(insert_under("use_column"), "23505");
}

}  // namespace
}  // namespace tideline::sql_test
