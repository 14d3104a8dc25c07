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

TEST_F(FreshAnswerTest, AStatementHasTheTypesOfTheMomentThatItReads) {
  given("CREATE TABLE entries AS SELECT timestamp '2027-01-04 10:00' AS at, 'x' AS memo");
  const std::string back = fmt::format("SET tideline.as_of = '{}'", node.storage.log->end());
  given("ALTER TABLE entries ALTER at TYPE date, DROP memo");
  const std::string count = "SELECT count(*) FROM entries WHERE at < $1";
  const std::string noon = "2027-01-04 12:00";
  prepare("today", count);
  prepare("told", count);
  EXPECT_TRUE(sql.session->describe_statement("told") && sql.session->sync());
  given("PREPARE in_sql AS " + count);
  given(back);
  EXPECT_EQ(sql("EXECUTE in_sql('" + noon + "')"), "1");
  prepare("then", count);
  prepare("all", "TABLE entries");
  EXPECT_EQ(run("then", {noon}), "1");
  EXPECT_EQ(run("today", {noon}), "1");
  EXPECT_EQ(run("told", {noon}), "0A000");
  EXPECT_EQ(run("all", {}), "2027-01-04 10:00:00|x");
  given("RESET tideline.as_of");
  for (const std::string_view name : {"then", "today", "told"}) EXPECT_EQ(run(name, {noon}), "0") << name;
  EXPECT_EQ(run("all", {}), "0A000");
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
