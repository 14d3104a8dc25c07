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

}  // namespace
}  // namespace tideline::sql_test
