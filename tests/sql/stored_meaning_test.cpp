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
