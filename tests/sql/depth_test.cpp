// Each statement is within the parser's limits, and what is derived from it is far deeper.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using DepthTest = EngineTest;

std::string repeated(std::string_view text, int times) {
  std::string all;
  for (int i = 0; i < times; ++i) all += text;
  return all;
}

// Queries q1 to q`length`, in which {0} is the one before.
std::string chain(std::string_view first, const std::string& link, int length) {
  std::string text = fmt::format("WITH q0 AS ({})", first);
  for (int i = 1; i <= length; ++i)
    text += fmt::format(", q{} AS {}", i, fmt::format(fmt::runtime(link), fmt::format("q{}", i - 1)));
  return text;
}

TEST_F(DepthTest, AConditionOrAnOrderStopsWhereItWouldGrowTooDeep) {
  const std::string queries =
      chain("SELECT generate_series(1, 2) AS n", "(SELECT n" + repeated("+1", 900) + " AS n FROM {0})", 30);
  EXPECT_EQ(sql(queries + " SELECT n FROM q30 WHERE n > 27001"), "27002");
  EXPECT_EQ(sql(queries + " SELECT n FROM q30 ORDER BY n DESC LIMIT 1"), "27002");
}

TEST_F(DepthTest, RowComparisonsCannotMultiplyTheDepth) {
  const std::string flags = repeated("true, ", 99);
  const std::string nested =
      repeated("(" + flags, 300) + "random() < 2" + repeated(") < (" + flags + "true)", 300);
  EXPECT_EQ(sql("SELECT " + nested), "54001");
}

// Were the work to multiply with each view, this would not end.
TEST_F(DepthTest, StackedViewsThatJoinArePlannedOnce) {
  given(R"(CREATE TABLE legs (id int PRIMARY KEY, next int); CREATE INDEX ON legs (next);
           INSERT INTO legs SELECT n, n + 1 FROM generate_series(1, 3000) n; CREATE VIEW v0 AS SELECT * FROM legs)");
  for (int i = 1; i <= 24; ++i)
    given(fmt::format("CREATE VIEW v{} AS SELECT x.id, y.next FROM v{} x JOIN legs y ON y.id = x.next", i,
                      i - 1));
  expect({{"SELECT next FROM v24 WHERE id = 5", "30"},
          {"SELECT id FROM v24 WHERE next = 30", "5"},
          {"SELECT count(*) FROM v24", "2976"}});
}

// The deepest expression that there can be, beneath as many queries as the stack has room for.
TEST_F(DepthTest, TheLimitsHoldTogether) {
  const std::string flags = repeated("n > 0, ", 99);
  const std::string deepest = "SELECT n FROM generate_series(1, 1) n WHERE " + repeated("(" + flags, 6) +
                              "n" + repeated("+1", 880) + " > 0" + repeated(") <= (" + flags + "true)", 6);
  for (const std::string link : {"(SELECT n FROM {0})", "MATERIALIZED (SELECT n FROM {0})"}) {
    int answered = 0;
    for (int refused = 40'000; refused - answered > refused / 20;) {
      const int length = answered == 0 ? 100 : std::min(4 * answered, (answered + refused) / 2);
      const std::string answer =
          sql(chain(deepest, link, length) + fmt::format(" SELECT n FROM q{}", length));
      ASSERT_TRUE(answer == "1" || (answered > 0 && (answer == "54001" || answer == "53200")))
          << sql.error.message;
      (answer == "1" ? answered : refused) = length;
    }
  }
}

}  // namespace
}  // namespace tideline::sql_test
