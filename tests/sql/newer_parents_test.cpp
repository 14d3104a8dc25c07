// At REPEATABLE READ, a key's partitioned parent may have rows and partitions that the snapshot lacks.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class NewerParentTest : public EngineTest {
 protected:
  NewerParentTest() {
    given(R"(CREATE TABLE bills (id int PRIMARY KEY) PARTITION BY LIST (id);
      CREATE TABLE early PARTITION OF bills FOR VALUES IN (1, 2); CREATE TABLE lines (bill int REFERENCES bills))");
    given("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT");
  }

  TestSession other{node};
};

TEST_F(NewerParentTest, ANewerRowIsFoundAndHeld) {
  ASSERT_EQ(other("INSERT INTO bills VALUES (1)"), "INSERT 0 1");
  expect({{"INSERT INTO lines VALUES (1)", "INSERT 0 1"}});
  EXPECT_EQ(other("SELECT FROM bills FOR UPDATE NOWAIT"), "55P03");
  expect({{"INSERT INTO lines VALUES (2)", "23503"}});
}

TEST_F(NewerParentTest, ANewerPartitionTakesARetry) {
  ASSERT_EQ(other("CREATE TABLE late PARTITION OF bills FOR VALUES IN (3); INSERT INTO bills VALUES (3)"),
            "INSERT 0 1");
  expect({{"SAVEPOINT s; INSERT INTO lines VALUES (4)", "23503"},
          {"ROLLBACK TO s; INSERT INTO lines VALUES (3)", "40001"},
          {"ROLLBACK; INSERT INTO lines VALUES (3)", "INSERT 0 1"}});
}

}  // namespace
}  // namespace tideline::sql_test
