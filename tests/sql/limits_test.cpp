// No client may take more than the node's budget of memory, or run on after its statement is cancelled.
#include <gmock/gmock.h>

#include <ctime>

#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

// `piece` for each number below `count`, with @ standing for that number.
std::string listed(std::string_view piece, int count, std::string_view separator = ", ") {
  std::string text;
  for (int i = 0; i < count; ++i) {
    if (i > 0) text += separator;
    for (const char c : piece) text += c == '@' ? std::to_string(i) : std::string(1, c);
  }
  return text;
}

class MemoryTest : public EngineTest {
 protected:
  MemoryTest() : EngineTest({.query_memory_bytes = 32 * kMiB}) {
    given(R"(CREATE TABLE t (id int PRIMARY KEY, a int, m text);
             INSERT INTO t SELECT n, n % 100, repeat(md5(n::text), 10) FROM generate_series(1, 3000) n;
             CREATE TABLE big (id int PRIMARY KEY, m text); INSERT INTO big VALUES (1, repeat('x', 1000000)))");
  }

  // Whatever a refused statement held is free again.
  void expect_room() { EXPECT_EQ(sql("SELECT length(repeat(m, 8)) FROM big"), "8000000"); }
};

TEST_F(MemoryTest, RefusesEachKindOfLargeStatement) {
  for (const std::string& text : {
           "SELECT " + listed("repeat(m, 3000)", 60) + " FROM t WHERE id = 1",
           "SELECT " + listed("m", 60) + " FROM big",
           "SELECT count(*) FROM t WHERE m IN (" + listed("repeat('@', 1000000)", 60) + ")",
           "SELECT count(*) FROM t WHERE id = 0 AND " + listed("id <> '1e131071'::numeric", 1000, " AND "),
           "SELECT 1 FROM (SELECT " + listed("m AS c@", 60) + " FROM big) s ORDER BY " + listed("c@", 60),
           "SELECT 1 FROM (SELECT " + listed("m AS c@", 60) + " FROM big) s GROUP BY " + listed("c@", 60),
           "SELECT " + listed("length((SELECT m FROM big))", 60),
           "SELECT " + listed("length(max(m) FILTER (WHERE id > -@))", 60) + " FROM big",
           "SELECT " + listed("length(string_agg(m, '@'))", 60) + " FROM t",
           "SELECT " + listed("length(max(m) FILTER (WHERE id > -@) OVER (ROWS UNBOUNDED PRECEDING))", 60) +
               " FROM big",
           "SELECT " + listed("length(json_agg(m || '@')::text)", 60) + " FROM t",
           "SELECT " + listed("length(string_to_table(m, ',@'))", 60) + " FROM big",
           std::string("SELECT cardinality(array_sort(array_fill(NULL::int, ARRAY[8000000])))"),
           std::string("SELECT to_char(now(), m) FROM big"),
           std::string("SELECT count(m) OVER (ROWS 59 PRECEDING) FROM big, generate_series(1, 60)"),
           "SELECT " + listed("length(unnest(coalesce(l, ARRAY['@'])))", 60) +
               " FROM (SELECT ARRAY[m] AS l FROM big) s",
           "SELECT count(*) FROM big WHERE " + listed("EXISTS (SELECT FROM big WHERE m > '')", 60, " AND "),
           "COPY (SELECT " + listed("m", 60) + " FROM big) TO STDOUT",
           "SELECT 1 WHERE 1 IN (" + listed("@", 100'000) + ")",
           std::string(
               "SELECT count(set_config('my.note' || n, m, false)) FROM big, generate_series(1, 60) n"),
           std::string(
               "SELECT count(x) FROM (SELECT max(CASE WHEN t.id > 100 THEN big.m || t.id ELSE '' END) "
               "AS x FROM t, big WHERE t.id <= 200 GROUP BY a) s"),
       }) {
    EXPECT_EQ(sql(text).substr(0, 5), "53200") << text.substr(0, 80) << sql.error.message;
    expect_room();
  }
  sql.copy_input.assign(60, Bytes(kMiB, 'x'));
  EXPECT_EQ(sql("COPY big (m) FROM STDIN"), "53200");
  expect_room();
}

TEST_F(MemoryTest, GroupsThatGrowSpillAndKeepTheirOrder) {
  expect({
      {"SELECT max(length(x)) FROM (SELECT string_agg(repeat(m, 50), ',') AS x FROM t GROUP BY a) s",
       "480029"},
      {"SELECT max(cardinality(x)) FROM (SELECT array_agg(repeat(m, 50)) AS x FROM t GROUP BY a) s", "30"},
      {"SELECT count(*) FROM (SELECT array_agg(id) AS x, array_agg(id ORDER BY id) AS y FROM t GROUP BY a) s "
       "WHERE x::text = y::text",
       "100"},
  });
}

TEST_F(MemoryTest, WhatASessionKeepsIsBoundedAndLeavesRoomForOthers) {
  const std::string prepare = "PREPARE p{0} AS SELECT count(*) FROM t WHERE id IN (" + listed("@", 500) + ")";
  for (const std::string_view kind : {std::string_view(prepare),
                                      {"PREPARE p{0} AS SELECT 1"},
                                      {"DECLARE c{0} CURSOR FOR SELECT m FROM t WHERE id < 300 ORDER BY m"},
                                      {"DECLARE c{0} CURSOR FOR SELECT m FROM t"},
                                      {"SAVEPOINT s{0}"}}) {
    given("BEGIN; SAVEPOINT s");
    int made = 0;
    while (made < 500'000 && sql(fmt::format(fmt::runtime(kind), made)) != "53200") ++made;
    EXPECT_GT(made, 50) << kind;
    EXPECT_LT(made, 500'000) << kind;
    EXPECT_EQ(TestSession(node)("SELECT count(DISTINCT m) FROM t"), "3000") << kind;
    given("ROLLBACK");
    given("DEALLOCATE ALL");
    expect_room();
  }
}

TEST_F(MemoryTest, ManyGroupingsTakeTurnsAndAllSucceed) {
  std::deque<TestSession> sessions;
  std::vector<std::future<std::string>> answers;
  for (int i = 0; i < 100; ++i) {
    answers.push_back(std::async(std::launch::async, [&session = sessions.emplace_back(node)] {
      return session("SELECT count(*) FROM (SELECT m FROM t GROUP BY m) s, pg_sleep(0.01)");
    }));
  }
  for (auto& answer : answers) EXPECT_EQ(answer.get(), "3000");
}

TEST_F(MemoryTest, IdleCursorsThatHoldAllTurnsOnlyDelayOthers) {
  std::deque<TestSession> idle;
  for (int i = 0; i < 8; ++i)
    ASSERT_EQ(idle.emplace_back(node)("BEGIN; DECLARE c CURSOR FOR SELECT m FROM t ORDER BY m"),
              "DECLARE CURSOR");
  EXPECT_EQ(sql("SELECT count(DISTINCT m) FROM t"), "3000");
}

TEST_F(MemoryTest, PreparedStatementsDoNotKeepLargeBuffers) {
  for (int i = 0; i < 60; ++i) {
    given(fmt::format("PREPARE p{} AS SELECT length(m) FROM (SELECT m FROM big ORDER BY m) s", i));
    ASSERT_EQ(sql(fmt::format("EXECUTE p{}", i)), "1000000");
  }
}

// RE2's memory for a search grows with the square of their number.
TEST_F(EngineTest, ARegularExpressionCapturesOnlySoManyParts) {
  EXPECT_EQ(sql("SELECT cardinality(regexp_match('aaa', repeat('(a?)', 100)))"), "100");
  EXPECT_EQ(sql("SELECT regexp_match('aaa', repeat('(a?)', 101))"), "54000");
  EXPECT_EQ(sql("SELECT regexp_count('aaa', repeat('(a?)', 101))"), "2");
}

// Each search is quick, but all of them take the processor for over half a minute.
TEST_F(EngineTest, ManySearchesInOneTextHeedTheTimeout) {
  given("SET statement_timeout = 50");
  const std::clock_t before = std::clock();
  EXPECT_EQ(sql("SELECT regexp_count(repeat('x', 200000), 'x*y|x')"), "57014");
  EXPECT_EQ(sql("SELECT btrim(repeat('x', 4000000), repeat('a', 1000000) || 'x')"), "57014");
  EXPECT_LT(std::clock() - before, 10 * CLOCKS_PER_SEC);
}

// Each of these takes minutes unless it is stopped.
TEST_F(EngineTest, EveryLongLoopHeedsTheTimeout) {
  given(R"(CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100000);
           CREATE TABLE big (m text); INSERT INTO big VALUES (repeat('x', 16000000));
           SET statement_timeout = 300)");
  for (const std::string& text : {
           "SELECT count(*) FROM t WHERE " + listed("id + @ = 0", 30'000, " OR "),
           "SELECT count(*) FROM t, t u WHERE " + listed("t.id <> -@", 30'000, " AND "),
           "SELECT count(*) FROM t GROUP BY " + listed("id + @", 60'000),
           "SELECT id FROM t ORDER BY " + listed("id + @", 60'000),
           "SELECT greatest(" + listed("sum(id + @)", 60'000) + ") FROM t",
           std::string(
               "SELECT max(id) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING) FROM t"),
           std::string("SELECT regexp_count(left(m, 1000000), 'x*y|x') FROM big"),
           std::string("SELECT jsonb_agg(id) ?| array_agg(id::text) FROM t"),
           "SELECT " + listed("md5(m) = ''", 10'000, " OR ") + " FROM big",
           "SELECT " + listed("md5(repeat('x', 16000000)) = ''", 10'000, " OR "),
       }) {
    EXPECT_THAT(sql(text), testing::AnyOf("57014", "54011")) << text.substr(0, 80) << sql.error.message;
  }
}

}  // namespace
}  // namespace tideline::sql_test
