// From its second text on, a shape runs as a shared statement. No answer may show that.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class ShapeTest : public EngineTest {
 protected:
  ShapeTest() {
    given(R"(CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE SEQUENCE s1;
             CREATE TABLE t (id int PRIMARY KEY, n bigint, code varchar(3), d date, at timestamp, m mood);
             INSERT INTO t VALUES (1, 10, 'a', '2020-01-01', '2020-01-01 10:00', 'sad'),
                                  (2, 0, 'b''', '2020-01-02', '2020-01-02 10:00', 'glad'))");
  }

  // All that a client learns of a text, whose writes are then undone.
  std::string outcome(const std::string& text) {
    given("BEGIN");
    sql.error = {};
    sql.columns.clear();
    std::string all = sql(text);
    all += fmt::format(" {} at {}", sql.error.message, sql.error.position);
    for (const ColumnDescription& column : sql.columns)
      all += fmt::format(" {}:{}:{}", column.name, column.type_oid, column.type_modifier);
    given("ROLLBACK");
    return all;
  }
};

TEST_F(ShapeTest, EachTextIsAnsweredAsIfItWerePlannedByItself) {
  const std::vector<std::string> values = {"1",
                                           "2",
                                           "0",
                                           "3",
                                           "1",
                                           "007",
                                           "2147483647",
                                           "2147483648",
                                           "2147483649",
                                           "3000000000",
                                           "1.50",
                                           "0.0",
                                           "2.125",
                                           "1e2",
                                           "1.5e1",
                                           "99999999999999999999",
                                           "'1'",
                                           "'2'",
                                           "'0'",
                                           "'a'",
                                           "'b'''",
                                           "''",
                                           "'toolong'",
                                           "'t'",
                                           "'f'",
                                           "'sad'",
                                           "'glad'",
                                           "'2020-01-01'",
                                           "'2020-01-01 09:00'",
                                           "'2020-01-01 11:00'",
                                           "'90'",
                                           "'open",
                                           "'1'\n'2'",
                                           "'1'\n'3'"};
  std::size_t blanks = 0;
  for (const std::string_view form : {"SELECT {0}",
                                      "SELECT -{0}, 1-{0}, - {0}, -{0}::text",
                                      "SELECT pg_typeof({0}), pg_typeof(-{0})",
                                      "SELECT .{0}",
                                      "SELECT {0}.",
                                      "SELECT N{0}",
                                      "SELECT E{0}",
                                      "SELECT U&{0}",
                                      "SELECT 5 AS \"{0}\" -- {0}",
                                      "SELECT id FROM t WHERE id = {0} OR code = {0}::text",
                                      "SELECT id FROM t WHERE m = {0}",
                                      "SELECT id, n FROM t ORDER BY {0}",
                                      "SELECT id FROM t ORDER BY id LIMIT {0}",
                                      "SELECT n + {0} FROM t GROUP BY n + {0} ORDER BY 1",
                                      "SELECT n + {0} FROM t GROUP BY n + 1 ORDER BY 1",
                                      "SELECT 1.25::numeric(9, {0})",
                                      "SELECT {0}::interval minute",
                                      "SELECT interval {0} hour",
                                      "SELECT {0}::char(2)",
                                      "SELECT id FROM t WHERE {0} BETWEEN d AND at",
                                      "SELECT id FROM t WHERE id IN ({0}, 2)",
                                      "SELECT 1 / n FROM t WHERE 1 / n > 0 AND {0} = 5",
                                      "SELECT 1 / {0} FROM t WHERE id = 9",
                                      "SELECT 1 / n + nullif({0}, 0) FROM t",
                                      "SELECT 1 / n + nullif({0} + 0, 0) * 1 FROM t",
                                      "SELECT coalesce({0}, sum(1 / n)) FROM t",
                                      "SELECT coalesce(max(n), {0}) FROM t WHERE id = 9",
                                      "SELECT CASE {0} WHEN 1 THEN sum(1 / n) END FROM t",
                                      "SELECT {0} UNION SELECT 1 ORDER BY 1",
                                      "SELECT jsonb_build_object('k', {0}), date({0})",
                                      "SELECT $1, {0}",
                                      "SELECT n + NULL + 1 / {0} FROM t",
                                      "UPDATE t SET code = {0} WHERE id = 9",
                                      "UPDATE t SET n = n + {0} WHERE id = 1 RETURNING n",
                                      "INSERT INTO t (id, code) VALUES ({0}, {0}) RETURNING *",
                                      "INSERT INTO t (id, d) SELECT 7, {0} RETURNING d"}) {
    for (const std::string& value : values) {
      const std::string text = fmt::format(fmt::runtime(form), value);
      // Blanks make a shape of its own.
      EXPECT_EQ(outcome(text), outcome(text + std::string(text.contains("'open") ? 0 : ++blanks, ' ')))
          << text;
    }
  }
}

TEST_F(ShapeTest, TheSameVolatileExpressionIsEvaluatedOnce) {
  for (const int n : {1, 2, 3}) {
    EXPECT_EQ(sql(fmt::format("SELECT nextval('s1') + {0} - {0} ORDER BY nextval('s1') + {0} - {0}", n)),
              std::to_string(n));
  }
}

TEST_F(ShapeTest, TheSameSetReturningCallRunsOnce) {
  given(R"(CREATE FUNCTION draw(int) RETURNS SETOF bigint LANGUAGE sql AS $$SELECT nextval('s1')$$)");
  for (const int n : {1, 2, 3}) EXPECT_EQ(sql(fmt::format("SELECT draw({0}) - draw({0})", n)), "0") << n;
  for (const int n : {3, 2, 1})
    EXPECT_EQ(sql(fmt::format("SELECT draw({}) - draw(1) = 0", n)), n == 1 ? "t" : "f") << n;
}

TEST_F(ShapeTest, ThePresentIsThatOfEachTransaction) {
  for (const int n : {1, 2, 3})
    EXPECT_EQ(sql(fmt::format("SELECT 'now'::timestamptz = now(), {}", n)), fmt::format("t|{}", n));
}

TEST_F(ShapeTest, ItFollowsTheSchemaEvenWhileWaitingForALock) {
  TestSession changer(node);
  expect({{"UPDATE t SET n = 1 WHERE d = '2020-01-01'", "UPDATE 1"},
          {"UPDATE t SET n = 1 WHERE d = '2020-01-02'", "UPDATE 1"}});
  EXPECT_EQ(changer("BEGIN; ALTER TABLE t ALTER d TYPE text"), "ALTER TABLE");
  auto commit = std::async(std::launch::async, [&] {
    const auto is_free = [](const SessionInfo& info) { return info.blockers.empty(); };
    while (std::ranges::all_of(node.engine->sessions(), is_free)) sleep_for(1ms);
    return changer("COMMIT");
  });
  expect({{"UPDATE t SET n = 1 WHERE d = '2020-1-1'", "UPDATE 0"},
          {"UPDATE t SET n = 1 WHERE d = 'x'", "UPDATE 0"}});
  EXPECT_EQ(commit.get(), "COMMIT");
}

TEST_F(ShapeTest, RightsAreTheNewest) {
  given("CREATE USER clerk; GRANT SELECT ON t TO clerk");
  TestSession clerk(node, "clerk");
  EXPECT_EQ(clerk("BEGIN ISOLATION LEVEL REPEATABLE READ"), "BEGIN");
  EXPECT_EQ(clerk("SELECT n FROM t WHERE id = 1"), "10");
  EXPECT_EQ(clerk("SELECT n FROM t WHERE id = 2"), "0");
  given("REVOKE ALL ON t FROM clerk");
  EXPECT_EQ(clerk("SELECT n FROM t WHERE id = 1"), "42501");
}

TEST_F(ShapeTest, OperatorsSeeTheTextThatWasSent) {
  for (const int n : {1, 2, 3}) {
    const std::string text = fmt::format("SELECT query FROM pg_stat_activity WHERE pid <> -{}", n);
    EXPECT_EQ(sql(text), text);
  }
}

}  // namespace
}  // namespace tideline::sql_test
