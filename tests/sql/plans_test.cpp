// However a query is run, through indexes, in memory or spilling, it must give the same rows.
#include <random>

#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class IndexTest : public EngineTest {
 protected:
  std::string pick(std::initializer_list<std::string_view> choices) {
    return std::string(choices.begin()[random_() % choices.size()]);
  }
  std::string value() { return random_() % 12 == 0 ? "NULL" : std::to_string(random_() % 8); }
  std::string column() { return pick({"a", "b", "c", "d"}); }

  std::string condition() {
    switch (random_() % 8) {
      case 6:
        return fmt::format("({} OR {} AND {})", condition(), condition(), condition());
      case 7:
        return fmt::format("e LIKE '{}'", pick({"1%", "1_", "12", "%1", "1\\%", "é%", ""}));
      case 0:
        return fmt::format("{} IN ({}, {}, {})", column(), value(), value(), value());
      case 1:
        return fmt::format("{} IS {}", column(), pick({"NULL", "NOT NULL"}));
      case 2:
        return fmt::format("{} IN (SELECT c FROM @ WHERE b = {} AND d = 1)", column(), value());
      case 3:
        return fmt::format("{} = {}", column(), value());
      default:
        return fmt::format("{} {} {}", column(), pick({"<", "<=", ">", ">="}), value());
    }
  }

  std::string where() {
    std::string text = condition();
    while (random_() % 2 == 0) text += " AND " + condition();
    return text;
  }

  std::string statement() {
    std::string order = column() + pick({"", " DESC", " NULLS FIRST", " DESC NULLS LAST"});
    if (random_() % 2 == 0) order += ", " + column() + pick({"", " DESC"});
    const std::string shown = order.substr(0, 1);
    switch (random_() % 8) {
      case 0:
        return fmt::format("UPDATE @ SET {} = {} WHERE {} AND id % 7 = {}", pick({"b", "c", "d"}), value(),
                           where(), value());
      case 1:
        return fmt::format("SELECT min({}), max({}) FROM @ WHERE {}", column(), column(), where());
      case 2:
        return fmt::format("SELECT {0}, count(*) FROM @ WHERE {1} GROUP BY {0} ORDER BY 1", column(),
                           where());
      case 3:
        return fmt::format(
            "SELECT count(*), sum(y.id) FROM (SELECT * FROM @ WHERE {}) x {} JOIN @ y ON x.{} = y.{} AND "
            "x.{} {} y.{}",
            where(), pick({"", "LEFT"}), column(), column(), column(), pick({"=", "<"}), column());
      case 4:
        return fmt::format("SELECT id, b FROM @ WHERE {} ORDER BY id", where());
      default:
        return fmt::format("SELECT {} FROM @ WHERE {} ORDER BY {} LIMIT 20", shown, where(), order);
    }
  }

  std::string on(std::string_view table, std::string text) {
    for (std::size_t at = text.find('@'); at != std::string::npos; at = text.find('@'))
      text.replace(at, 1, table);
    return sql(text);
  }

 private:
  std::mt19937 random_{7};  // NOLINT(cert-msc*)
};

// A row that divides by zero shows whether it was read.
TEST_F(IndexTest, ReadsOnlyTheRowsThatItMust) {
  given(R"(CREATE TABLE t (id int PRIMARY KEY, payer int, payee int, memo text, trap int);
           CREATE INDEX ON t (payer); CREATE INDEX ON t (payee); CREATE INDEX ON t (memo);
           INSERT INTO t VALUES (1, 1, 2, 'rent', 1), (2, 7, 7, 'trap', 0), (3, 2, 1, 'refund', 1), (4, 1, 1, 'x', 1))");
  for (const auto& [condition, expected] :
       std::initializer_list<std::pair<std::string_view, std::string_view>>{
           {"id > 2", "3;4"},
           {"id IN (SELECT 3)", "3"},
           {"payer = ANY ('{2, 3}')", "3"},
           {"payer < 7 ORDER BY payer DESC LIMIT 1", "3"},
           {"true ORDER BY id DESC LIMIT 2", "4;3"},
           {"(payer = 1 OR payee = 1) ORDER BY id LIMIT 5", "1;3;4"},
           {"memo LIKE 're%' ORDER BY memo", "3;1"}}) {
    EXPECT_EQ(sql(fmt::format("SELECT id FROM t WHERE 1 / trap = 1 AND {}", condition)), expected)
        << condition;
  }
  expect({{"SELECT max(id) FROM t WHERE 1 / trap = 1", "4"},
          {"SELECT b.id FROM t a JOIN t b ON 1 / b.trap = 1 AND b.payer = a.payee WHERE a.id = 1", "3"},
          {"SELECT id FROM t WHERE 1 / trap = 1", "22012"}});
}

TEST_F(IndexTest, GivesWhatAScanGives) {
  given(R"(CREATE TABLE plain (id int, a int, b smallint, c numeric, d bigint, e varchar);
           CREATE TABLE indexed (id int, a int, b smallint, c numeric, d bigint, e varchar, PRIMARY KEY (a, id));
           CREATE INDEX ON indexed (b, c DESC); CREATE INDEX ON indexed (c NULLS FIRST); CREATE INDEX ON indexed (e DESC);
           CREATE UNIQUE INDEX ON indexed (d DESC NULLS LAST, id); CREATE INDEX ON indexed (b) WHERE d = 1)");
  for (int id = 0; id < 200; ++id) {
    const std::string insert =
        fmt::format("INSERT INTO @ VALUES ({}, {}, {}, {}, {}, '{}')", id, id % 8, value(), value(), value(),
                    pick({"1", "12", "1%", "1é", "2", "éa", ""}));
    ASSERT_EQ(on("plain", insert), on("indexed", insert));
  }
  for (int i = 0; i < 3000; ++i) {
    const std::string text = statement();
    ASSERT_EQ(on("plain", text), on("indexed", text)) << text;
    ASSERT_EQ(sql.error.message, "") << text;
  }
}

class SpillTest : public EngineTest {
 protected:
  SpillTest() : EngineTest({.work_memory_bytes = 0}) {
    // `other` is a permutation of `id`, as 7919 is prime.
    given(R"(CREATE TABLE t (id int PRIMARY KEY, other int, pair int, pad text);
             INSERT INTO t SELECT i, i * 7919 % 40000, i / 2, repeat(md5(i::text), 8) FROM generate_series(0, 39999) i)");
  }
};

TEST_F(SpillTest, Sorts) {
  expect({{"SELECT count(*) FROM (SELECT other, pad, row_number() OVER (ORDER BY other) AS n FROM t) s WHERE "
           "n = other + 1",
           "40000"},
          {"SELECT other, length(pad) FROM t ORDER BY other DESC LIMIT 2 OFFSET 30000", "9999|256;9998|256"},
          {"SELECT other FROM t ORDER BY other DESC LIMIT 2", "39999;39998"},
          {"CREATE UNIQUE INDEX ON t (pad); SELECT id FROM t WHERE pad = repeat(md5('77'), 8)", "77"}});
  EXPECT_TRUE(must(list_directory(node.storage.dir.path() / "temporary")).empty());
}

TEST_F(SpillTest, Groups) {
  expect({{"SELECT count(*), min(n), max(n) FROM (SELECT count(*) AS n FROM t GROUP BY other / 2) s",
           "20000|2|2"},
          {"SELECT count(DISTINCT pad), count(DISTINCT pair) FROM t", "40000|20000"},
          {"SELECT count(*) FROM (SELECT DISTINCT pair FROM t) s", "20000"}});
}

TEST_F(SpillTest, Joins) {
  expect({{"SELECT count(*), sum(b.id) FROM t a JOIN t b ON a.other = b.pair", "40000|799980000"},
          {"SELECT count(*), count(b.pad) FROM t a LEFT JOIN t b ON b.id = a.other + 10000", "40000|30000"},
          {"SELECT count(*) FROM (SELECT a.id FROM t a JOIN t b ON a.other = b.pair GROUP BY a.id HAVING "
           "count(*) = 2) s",
           "20000"},
          {"SELECT count(*) FROM t WHERE other NOT IN (SELECT pair FROM t)", "20000"},
          {"SELECT count(*) FROM t WHERE id IN (SELECT pair FROM t)", "20000"},
          {"SELECT count(*) FROM t a WHERE EXISTS (SELECT FROM t b WHERE b.pair = a.other)", "20000"},
          {"SELECT count(b.pad) FROM t a JOIN t b ON a.id > b.pair WHERE a.id < 3", "6"}});
}

class HelperTest : public EngineTest {
 protected:
  HelperTest() : EngineTest({.helper_threads = 3}) {
    given(
        R"(CREATE TABLE t (id int PRIMARY KEY, small int, pad text); CREATE TABLE s (id int PRIMARY KEY, tag int);
             INSERT INTO t SELECT i, i % 100, repeat(md5(i::text), 4) FROM generate_series(1, 50000) i;
             INSERT INTO s SELECT i, i FROM generate_series(0, 49) i)");
  }
};

TEST_F(HelperTest, GiveTheRowsOfOneScanInItsOrder) {
  expect(
      {{"SELECT count(*), sum(id) FROM t WHERE id > 10 AND id <= 49990", "49980|1249524990"},
       {"SELECT string_agg(id::text, ',') FROM t WHERE id % 10000 = 0", "10000,20000,30000,40000,50000"},
       {"SELECT count(*), sum(tag) FROM t JOIN s ON s.id = small", "25000|612500"},
       {"SELECT count(*), count(tag) FROM t LEFT JOIN s ON tag = small AND t.id > 100", "50000|24950"},
       {"SELECT count(*) FROM t WHERE small IN (SELECT id FROM s)", "25000"},
       {"SELECT id FROM t WHERE pad = repeat(md5(id::text), 4) ORDER BY -id LIMIT 2", "50000;49999"},
       {"SELECT (SELECT count(*) FROM t WHERE small < s.id) FROM s WHERE id < 3", "0;500;1000"},
       {"CREATE INDEX ON t (small); SELECT count(pad), sum(id) FROM t WHERE small >= 0", "50000|1250025000"},
       {"SELECT count(*) FROM t WHERE 1 / (id - 40000) < 5", "22012"},
       {"SELECT sum(1 / (id - 20000)) FROM t", "22012"}});
}

TEST_F(HelperTest, ShareALargeSort) {
  EXPECT_EQ(
      sql(R"(SELECT count(*) FROM (SELECT id, row_number() OVER (ORDER BY id * 7919 % 50000) AS n FROM t)
                   WHERE n = id * 7919 % 50000 + 1)"),
      "50000");
}

TEST_F(HelperTest, SeeTheSnapshotAndItsTransactionsWrites) {
  given(
      "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM t WHERE id = 30000; DECLARE c CURSOR FOR SELECT "
      "count(*) FROM t");
  TestSession other(node);
  ASSERT_EQ(other("DELETE FROM t WHERE id > 45000"), "DELETE 5000");
  expect({{"DELETE FROM t WHERE id = 40000; SELECT count(*) FROM t", "49998"}, {"FETCH c", "49999"}});
}

TEST_F(HelperTest, NeverOutliveTheCallThatStartedThem) {
  given("BEGIN; DECLARE c CURSOR FOR SELECT count(*) FROM t WHERE id + 0 > 9000");
  EXPECT_EQ(node.database->activity().size(), 1);
  expect({{"FETCH c", "41000"},
          {"SELECT (SELECT sum(1 / (t.id - 9000)) FROM t WHERE t.pad > u.pad OR true) FROM t u", "22012"}});
  EXPECT_EQ(node.database->activity().size(), 1);
}

TEST_F(HelperTest, HoldOutputForWhatOnlyTheySaw) {
  node.storage.stop_saving();
  given("DELETE FROM t WHERE id = 49000");
  TestSession other(node);
  EXPECT_EQ(other("SELECT count(*) FROM t"), "49999");
  other.session->cancel();
  EXPECT_FALSE(other.session->release_output());
}

class HelpedDeleteTest : public HelperTest {
 protected:
  HelpedDeleteTest() { given("CREATE INDEX ON t (small); CREATE INDEX ON t (pad) WHERE small < 50"); }

  void expect_rows(std::string_view count) {
    given("SET enable_seqscan = off");
    EXPECT_EQ(sql("SELECT count(*) FROM t"), count);
    EXPECT_EQ(sql("SELECT count(*), sum(id) FROM t WHERE small >= 0"),
              sql("SELECT count(*), sum(id) FROM t"));
    EXPECT_EQ(sql("SELECT count(*), sum(id) FROM t WHERE pad >= '' AND small < 50"),
              sql("SELECT count(*), sum(id) FROM t WHERE small + 0 < 50"));
  }
};

TEST_F(HelpedDeleteTest, SeesEarlierWritesAndKeepsIndexesInStep) {
  given("BEGIN; UPDATE t SET small = 2, pad = repeat('x', 1000) WHERE id = 30001; SAVEPOINT s");
  expect({{"DELETE FROM t WHERE small % 2 = 0", "DELETE 25001"}});
  expect_rows("24999");
  expect({{"ROLLBACK TO s; DELETE FROM t WHERE small >= 10", "DELETE 45000"}});
  expect_rows("5000");
  expect({{"ROLLBACK; DELETE FROM t WHERE id % 20000 = 0", "DELETE 2"},  // Too few for batches.
          {"DELETE FROM t WHERE 1 / (id - 45000) < 5", "22012"},
          {"DELETE FROM t WHERE id > 49990 OR id < 20", "DELETE 29"}});
  expect_rows("49969");
  EXPECT_EQ(node.database->activity().size(), 1);
}

TEST_F(HelpedDeleteTest, WaitsForRowsAndTestsThemAgain) {
  TestSession other(node);
  given(
      R"(BEGIN; UPDATE t SET small = 200 WHERE id = 20001; UPDATE t SET small = 7, pad = 'new' WHERE id = 20002;
           DELETE FROM t WHERE id = 20003)");
  auto deletion = blocked(other, "DELETE FROM t WHERE small + 0 < 100");
  EXPECT_EQ(node.database->activity().size(), 4);  // Two are helpers, which read ahead of the next update.
  given("UPDATE t SET small = 300 WHERE id = 21000; COMMIT");
  EXPECT_EQ(deletion.get(), "DELETE 49997");
  EXPECT_EQ(sql("SELECT id FROM t"), "20001;21000");
  expect_rows("2");
}

TEST_F(HelpedDeleteTest, EndsItsHelpersWhenItFails) {
  TestSession other(node);
  for (const bool cancels : {true, false}) {
    given("BEGIN; UPDATE t SET small = 1 WHERE id = 20001");
    auto deletion = blocked(other, "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM t");
    cancels ? other.session->cancel() : given("COMMIT");
    EXPECT_EQ(deletion.get(), cancels ? "57014" : "40001");
    EXPECT_EQ(node.database->activity().size(), 2);
    EXPECT_EQ(other("ROLLBACK"), "ROLLBACK");
    given("ROLLBACK");
    expect_rows("50000");
  }
}

}  // namespace
}  // namespace tideline::sql_test
