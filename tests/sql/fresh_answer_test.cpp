// A statement that is prepared, or that shares its shape with others, answers as a new one would.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class FreshAnswerTest : public EngineTest {
 protected:
  FreshAnswerTest() : EngineTest({}, {.history_window = 24h}) { tideline::must(node.database->clean_up()); }

  void prepare(std::string_view name, std::string_view text) {
    ASSERT_TRUE(sql.session->parse(name, text, {}));
    ASSERT_TRUE(sql.session->sync());
  }
  std::string run(std::string_view name, const std::vector<std::string>& values) {
    std::string answer = sql.execute(name, values);
    EXPECT_TRUE(sql.session->sync());
    return answer;
  }
};

TEST_F(FreshAnswerTest, ARowParameterIsReadByThePresentSchema) {
  given(R"(CREATE TYPE currency AS ENUM ('EUR'); CREATE TYPE cash AS (units int, currency currency);
           CREATE TABLE transfers (payer int, payee int))");
  prepare("cash", "SELECT $1::cash");
  prepare("batch", "SELECT payer, payee FROM unnest($1::transfers[])");
  TestSession migration(node);
  EXPECT_EQ(migration("ALTER TYPE currency ADD VALUE 'USD'"), "ALTER TYPE");
  EXPECT_EQ(run("cash", {"(5,USD)"}), "(5,USD)");
  EXPECT_EQ(migration("ALTER TABLE transfers DROP payer, ADD payer int"), "ALTER TABLE");
  EXPECT_EQ(run("batch", {R"x({"(2,1)"})x"}), "1|2");
}

TEST_F(FreshAnswerTest, ARollupKeepsItsKeysWhenTheirLiteralsVary) {
  given("CREATE TABLE t AS SELECT 10 AS n");
  for (int turn = 0; turn < 10; ++turn) {
    EXPECT_EQ(sql(fmt::format("SELECT n + {0}, n FROM t GROUP BY ROLLUP (n + {0}, n) ORDER BY 1, 2", turn)),
              fmt::format("{0}|10;{0}|NULL;NULL|NULL", 10 + turn));
  }
}

}  // namespace
}  // namespace tideline::sql_test
