// Generated columns, checks, defaults, indexes and views keep the meaning that they were given.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using StoredMeaningTest = EngineTest;

TEST_F(StoredMeaningTest, AGeneratedColumnCannotReadOneThatIsAddedAfterIt) {
  given("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
  expect({{"ALTER TABLE t ADD g int GENERATED ALWAYS AS (10 * x) STORED, ADD x serial", "42703"},
          {"ALTER TABLE t ADD x serial, ADD g int GENERATED ALWAYS AS (10 * x) STORED", "ALTER TABLE"},
          {"SELECT g FROM t ORDER BY id", "10;20"}});
}

TEST_F(StoredMeaningTest, ATestOfACompositeForNullDoesNotBecomeOneOfItsFields) {
  given(R"(CREATE TYPE reference AS (number int, branch text);
           CREATE TABLE t (r reference CHECK (r IS DISTINCT FROM NULL),
                           unset bool GENERATED ALWAYS AS (r IS NOT DISTINCT FROM NULL) STORED,
                           blank bool GENERATED ALWAYS AS (r IS NULL) STORED);
           CREATE UNIQUE INDEX ON t (r) WHERE r IS DISTINCT FROM NULL; ALTER TABLE t RENAME r TO ref)");
  expect({{"INSERT INTO t VALUES ('(,)'), ('(1,)') RETURNING unset, blank", "f|t;f|f"},
          {"INSERT INTO t VALUES ('(1,)')", "23505"},
          {"INSERT INTO t VALUES (NULL)", "23514"}});
}

std::string with_limit(int most) {
  return fmt::format(
      "CREATE OR REPLACE FUNCTION fits(x int, most int = {}) RETURNS bool LANGUAGE sql AS 'SELECT x <= most'",
      most);
}

TEST_F(StoredMeaningTest, ADefaultArgumentStaysWhileAStoredExpressionHasIt) {
  for (const auto& [create, drop] :
       {std::pair("CREATE TABLE t (n int CHECK (fits(n)))", "DROP TABLE t"),
        {"CREATE TABLE t (ok bool DEFAULT fits(600))", "DROP TABLE t"},
        {"CREATE FUNCTION f(ok bool = fits(600)) RETURNS bool LANGUAGE sql AS 'SELECT ok'",
         "DROP FUNCTION f"}}) {
    given(with_limit(1000));
    given(create);
    expect({{with_limit(1000), "CREATE FUNCTION"}, {with_limit(100), "0A000"}});
    given(drop);
  }
  given("CREATE TABLE t (n int CHECK (fits(n, 7))); CREATE VIEW v AS SELECT fits(600)");
  expect({{with_limit(100), "CREATE FUNCTION"}, {"SELECT * FROM v", "f"}});
}

TEST_F(StoredMeaningTest, ADefaultArgumentThatHasJustChangedIsNotStored) {
  given(with_limit(1000));
  TestSession other(node);
  ASSERT_EQ(other("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  given(with_limit(900));
  EXPECT_EQ(other("CREATE TABLE t (n int CHECK (fits(n)))"), "40001");
  ASSERT_EQ(other("ROLLBACK"), "ROLLBACK");

  given("BEGIN; " + with_limit(100));
  ASSERT_EQ(other("SET lock_timeout = 1; CREATE TABLE t (n int CHECK (fits(n)))"), "55P03");
  auto made = blocked(other, "CREATE TABLE t (n int CHECK (fits(n)))");
  given("COMMIT");
  EXPECT_EQ(made.get(), "CREATE TABLE");
  EXPECT_EQ(sql("INSERT INTO t VALUES (600)"), "23514");
}

class LaterOverloadTest : public EngineTest {
 protected:
  void given_function(std::string_view head, std::string_view result) {
    given(fmt::format("CREATE FUNCTION {} RETURNS text LANGUAGE sql AS $$SELECT '{}'$$", head, result));
  }
};

TEST_F(LaterOverloadTest, IsNotCalledByARefresh) {
  given_function("fee(n numeric)", "first");
  given("CREATE MATERIALIZED VIEW fees AS SELECT fee(1)");
  given_function("fee(n int)", "later");
  expect({{"REFRESH MATERIALIZED VIEW fees; SELECT * FROM fees", "first"}});
}

TEST_F(LaterOverloadTest, IsNotCalledByTheDefinitionOfAView) {
  given_function("fee(n numeric, code bpchar = '')", "a");
  given_function("total(VARIADIC n numeric[])", "b");
  given_function("step(state text, n numeric)", "c");
  given(R"(CREATE AGGREGATE folded(numeric) (SFUNC = step, STYPE = text);
           CREATE VIEW v AS SELECT concat(fee(n), fee(code => 'EUR', n := (ARRAY[1, 2])[1] + length(fee(1))),
             total(1, 2 -- Two.
             ), total(VARIADIC ARRAY[1]), folded(DISTINCT n ORDER BY n DESC NULLS LAST),
             folded(n ORDER BY n, -n)) AS all_of
           FROM (VALUES (1)) given (n) GROUP BY n)");
  given_function("fee(n int, code text = '')", "later");
  given_function("total(VARIADIC n int[])", "later");
  given_function("step(state text, n int)", "later");
  given("CREATE AGGREGATE folded(int) (SFUNC = step, STYPE = text)");
  const std::string definition = sql("SELECT pg_get_viewdef('v')");
  given("CREATE VIEW loaded AS " + definition);
  expect({{"SELECT * FROM v, loaded", "aabbcc|aabbcc"}, {"SELECT pg_get_viewdef('loaded')", definition}});
}

TEST_F(StoredMeaningTest, AReadersSettingsDoNotRoundTheConstantsOfAView) {
  given(R"(CREATE TYPE bounds AS (low float8, high float8);
           CREATE VIEW v AS SELECT 0.58 < ('(0,0.56)'::bounds).high AS shown)");
  expect({{"SET extra_float_digits = -14; SELECT * FROM v", "f"}});
}

}  // namespace
}  // namespace tideline::sql_test
