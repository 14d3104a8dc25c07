#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using LargeStatementTest = EngineTest;

TEST_F(LargeStatementTest, LeavesEveryIndexInStep) {
  given("CREATE TABLE t (id int PRIMARY KEY, kind int, code int UNIQUE)");
  given("CREATE INDEX ON t (kind)");
  const auto expect_in_step = [&](std::string_view after) {
    given(after);
    const std::string scanned = sql("SELECT count(*), sum(id), sum(kind) FROM t");
    EXPECT_EQ(sql("SELECT count(*), sum(id), sum(kind) FROM t WHERE kind >= 0"), scanned) << after;
    EXPECT_EQ(sql("SELECT count(*), sum(id), sum(kind) FROM t WHERE code >= 0"), scanned) << after;
  };
  expect_in_step("INSERT INTO t SELECT n, n / 100, n * 7919 % 10007 FROM generate_series(1, 3000) n");
  expect_in_step("UPDATE t SET id = id - 1");  // Each row takes the entry that the one before it left.
  expect_in_step("UPDATE t SET kind = id % 7");
  expect_in_step(
      "INSERT INTO t SELECT n, 9, 20000 + n FROM generate_series(2000, 4000) n ON CONFLICT (id) DO UPDATE "
      "SET kind = 8");
  expect_in_step("DELETE FROM t WHERE id % 3 = 0");

  EXPECT_EQ(sql("UPDATE t SET kind = 100 / (3500 - id)"), sql("SELECT 1 / 0"));
  expect_in_step("UPDATE t SET kind = kind + 1");
}

}  // namespace
}  // namespace tideline::sql_test
