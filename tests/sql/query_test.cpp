#include <gmock/gmock.h>

#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class QueryTest : public EngineTest {
 protected:
  QueryTest() {
    given(R"(
      CREATE TABLE accounts (id bigint PRIMARY KEY, holder text NOT NULL, region text, balance numeric(10, 2));
      CREATE TABLE transfers (id int PRIMARY KEY, payer bigint, amount int);
      INSERT INTO accounts VALUES (1, 'ann', 'north', 10), (2, 'bob', 'south', 20.5), (3, 'cy', 'north', NULL),
                                  (4, 'di', NULL, -3);
      INSERT INTO transfers VALUES (10, 1, 5), (11, 1, 7), (12, 2, 7), (13, NULL, 1), (14, 9, 2))");
  }
};

TEST_F(QueryTest, FiltersOrdersAndLimits) {
  expect({
      {"SELECT 1, 'a', NULL", "1|a|NULL"},
      {"SELECT * FROM accounts WHERE id = 2", "2|bob|south|20.50"},
      {"SELECT id FROM accounts WHERE id > 1 AND id <= 3 ORDER BY id DESC", "3;2"},
      {"SELECT id FROM accounts ORDER BY balance", "4;1;2;3"},
      {"SELECT id FROM accounts ORDER BY balance DESC NULLS LAST LIMIT 2 OFFSET 1", "1;4"},
      {"SELECT holder AS id FROM accounts ORDER BY id DESC LIMIT 1", "di"},
      {"SELECT region, id FROM accounts ORDER BY 1, 2 DESC", "north|3;north|1;south|2;NULL|4"},
      {"SELECT id FROM accounts WHERE id IN (4, 1, NULL, 1)", "1;4"},
      {"SELECT id FROM accounts WHERE false", ""},
      {"SELECT id FROM accounts LIMIT -1", "2201W"},
      {"SELECT id FROM accounts ORDER BY 2", "42P10"},
      {"SELECT DISTINCT region FROM accounts ORDER BY 1", "north;south;NULL"},
      {"SELECT DISTINCT region FROM accounts ORDER BY id", "42P10"},
      {"SELECT DISTINCT ON (payer) id FROM transfers ORDER BY payer, amount DESC", "11;12;14;13"},
  });
}

TEST_F(QueryTest, Groups) {
  expect({
      {"SELECT count(*), count(balance), sum(balance), min(id), max(holder) FROM accounts", "4|3|27.50|1|di"},
      {"SELECT min(id), max(id) FROM accounts WHERE id < 4", "1|3"},
      {"SELECT count(*), sum(id) FROM accounts WHERE id > 9", "0|NULL"},
      {"SELECT region, count(*) FROM accounts GROUP BY region HAVING count(*) < 2 ORDER BY 1",
       "south|1;NULL|1"},
      {"SELECT id % 2, sum(id) FROM accounts GROUP BY id % 2 ORDER BY 2", "1|4;0|6"},
      {"SELECT count(DISTINCT amount), count(*) FILTER (WHERE amount > 4) FROM transfers", "4|3"},
      {"SELECT holder FROM accounts GROUP BY id ORDER BY id LIMIT 1", "ann"},
      {"SELECT holder FROM accounts GROUP BY region", "42803"},
      {"SELECT id FROM accounts WHERE count(*) > 1", "42803"},
      {"SELECT region, (SELECT holder) FROM accounts GROUP BY region", "42803"},
  });
}

TEST_F(QueryTest, Joins) {
  expect({
      {"SELECT holder, amount FROM accounts a JOIN transfers t ON payer = a.id ORDER BY t.id",
       "ann|5;ann|7;bob|7"},
      {"SELECT a.id, count(t.id) FROM accounts a LEFT JOIN transfers t ON payer = a.id GROUP BY a.id ORDER "
       "BY 1",
       "1|2;2|1;3|0;4|0"},
      {"SELECT t.id FROM accounts a RIGHT JOIN transfers t ON payer = a.id WHERE a.id IS NULL ORDER BY 1",
       "13;14"},
      {"SELECT a.id, t.id FROM accounts a LEFT JOIN transfers t ON payer = a.id AND a.id = 2 ORDER BY 1",
       "1|NULL;2|12;3|NULL;4|NULL"},
      {"SELECT count(*) FROM accounts, transfers", "20"},
      {"SELECT count(*) FROM accounts a, accounts b WHERE a.id < b.id", "6"},
      {"SELECT * FROM (VALUES (1, 'x')) v (id, note) JOIN accounts USING (id)", "1|x|ann|north|10.00"},
      {"SELECT id, n FROM accounts, generate_series(1, id) n WHERE id < 3 ORDER BY 1, 2", "1|1;2|1;2|2"},
      {"SELECT id FROM accounts, transfers", "42702"},
      {"SELECT 1 FROM accounts, accounts", "42712"},
      {"SELECT accounts.id FROM accounts a", "42P01"},
  });
}

TEST_F(QueryTest, Subqueries) {
  expect({
      {"SELECT (SELECT sum(amount) FROM transfers) = 22", "t"},
      {"SELECT (SELECT id FROM accounts)", "21000"},
      {"SELECT id FROM accounts WHERE id IN (SELECT payer FROM transfers)", "1;2"},
      {"SELECT id FROM accounts WHERE id NOT IN (SELECT payer FROM transfers)", ""},
      {"SELECT id FROM accounts WHERE id > ALL (SELECT payer FROM transfers WHERE payer < 9)", "3;4"},
      {"SELECT id FROM accounts a WHERE NOT EXISTS (SELECT FROM transfers WHERE payer = a.id)", "3;4"},
      {"SELECT (SELECT max(amount) FROM transfers WHERE payer = a.id) FROM accounts a", "7;7;NULL;NULL"},
      {"SELECT max(total) FROM (SELECT sum(amount) AS total FROM transfers GROUP BY payer) totals", "12"},
      {"SELECT ARRAY(SELECT id FROM accounts ORDER BY id DESC)", "{4,3,2,1}"},
  });
}

TEST_F(QueryTest, UnionsSetsAndRowNumbers) {
  expect({
      {"SELECT id FROM accounts UNION SELECT payer FROM transfers ORDER BY 1", "1;2;3;4;9;NULL"},
      {"SELECT 1 UNION ALL SELECT '1' UNION ALL SELECT 2.5", "1;1;2.5"},
      {"SELECT generate_series(1, 3), generate_series(1, 2)", "1|1;2|2;3|NULL"},
      {"SELECT id, row_number() OVER (PARTITION BY payer ORDER BY id DESC) FROM transfers WHERE payer < 3 "
       "ORDER BY id",
       "10|2;11|1;12|1"},
  });
}

TEST_F(QueryTest, AcceptsSyntaxThatIsNewerThanItsGrammar) {
  expect({{"SELECT * FROM (SELECT n FROM (SELECT ')' AS n)), (VALUES (2))WHERE true", ")|2"},
          {"SELECT 1_000_000, 0x1F, 0o17, 0b11, 1_0.2_5, '1_0'", "1000000|31|15|3|10.25|1_0"},
          {"SELECT 1_", "42601"},
          {"SELECT 0x", "42601"}});
}

TEST_F(QueryTest, RefusesWhatItLacksByName) {
  for (const auto& [text, name] : std::initializer_list<std::pair<std::string_view, std::string_view>>{
           {"SELECT * FROM (accounts JOIN transfers USING (id)) j", "an alias for a join"},
           {"EXPLAIN SELECT * INTO other FROM accounts", "SELECT INTO"},
           {"CREATE VIEW v AS SELECT 1 WITH CHECK OPTION", "WITH CHECK OPTION"},
           {"CREATE TABLE t (a int) PARTITION BY HASH (a)", "PARTITION BY"},
           {"CREATE TABLE t (a int, UNIQUE (a) DEFERRABLE)", "DEFERRABLE"},
           {"PREPARE TRANSACTION 'p'", "two-phase commit"},
           {"COMMIT PREPARED 'p'", "two-phase commit"},
           {"SET work_mem = '1GB'", "work_mem"},
           {"SET synchronous_commit = off", "synchronous_commit"},
       }) {
    EXPECT_EQ(sql(text), "0A000") << text;
    EXPECT_TRUE(sql.error.message.contains(name)) << sql.error.message;
  }
}

TEST_F(QueryTest, RefusesDeepNestingAndStaysUp) {
  const auto repeated = [](std::string_view start, std::string_view piece, int times,
                           std::string_view end = "") {
    std::string text(start);
    for (int i = 0; i < times; ++i) text += piece;
    return text.append(end);
  };
  EXPECT_EQ(sql(repeated("SELECT 1", "+1", 300)), "301");
  EXPECT_EQ(sql(repeated("SELECT 1 WHERE false", " OR 1 = 2", 20'000)), "");
  EXPECT_EQ(sql(repeated("SELECT 1", " UNION SELECT 1", 900)), "1");
  EXPECT_EQ(sql(repeated(repeated("SELECT ", "(SELECT ", 300, "1"), ")", 300)), "1");
  EXPECT_EQ(sql(repeated("SELECT 1", "+1", 1500)), "54001");
  for (const std::string_view piece :
       {"+1", "::int", " IS NULL", " UNION SELECT 1, 2", " + t.and", " + E'\\''",
        " + CASE WHEN a AND b THEN 1 END", " BETWEEN 1 AND 2 IS NULL", "/*'*/+$a$,$a$"}) {
    EXPECT_EQ(sql(repeated("SELECT 1", piece, 100'000)), "54001") << piece;
  }
  std::string chain = "WITH t0 AS (SELECT 1 AS a)";
  std::string kept = chain;
  for (int i = 1; i < 40'000; ++i) {
    chain += fmt::format(", t{} AS (SELECT * FROM t{})", i, i - 1);
    kept += fmt::format(", t{} AS MATERIALIZED (SELECT * FROM t{} ORDER BY 1)", i, i - 1);
  }
  EXPECT_EQ(sql(chain + " SELECT * FROM t39999"), "54001");
  EXPECT_THAT(sql(kept + " SELECT * FROM t39999"), testing::AnyOf("1", "54001"));
  EXPECT_EQ(sql(repeated("SELECT ", "(", 100'000, "1")), "54001");
  EXPECT_EQ(sql(repeated("SELECT 1 FROM accounts", " CROSS JOIN f(1, 2)", 100'000)), "54001");
  EXPECT_EQ(sql("SELECT 'é' FROM FROM"), "42601");
  EXPECT_EQ(sql.error.position, 17);
}

TEST_F(QueryTest, BoundsTheTokensOfAText) {
  std::string text = "SELECT 1";
  for (int i = 0; i < 300'000; ++i) text += "; SELECT";
  EXPECT_EQ(sql(text + text), "54001");
}

TEST_F(QueryTest, ThreadsThatParseComeAndGo) {
  for (int i = 0; i < 1100; ++i) std::thread([&] { ASSERT_EQ(sql("SELECT 1"), "1"); }).join();
  pthread_key_t key{};
  ASSERT_EQ(pthread_key_create(&key, nullptr), 0);
  pthread_key_delete(key);
}

TEST_F(EngineTest, AWindowSpillsAFrameThatOutgrowsItsMemory) {
  TestNode small({.work_memory_bytes = kMiB});
  small.lead();
  EXPECT_EQ(TestSession(small)("SELECT count(*), sum(n), min(total), max(total) FROM (SELECT n, sum(n) OVER "
                               "(ORDER BY n % 2) AS total FROM generate_series(1, 200000) n) t"),
            "200000|20000100000|10000100000|20000100000");
}

}  // namespace
}  // namespace tideline::sql_test
