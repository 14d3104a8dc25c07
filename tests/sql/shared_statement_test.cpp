// The sessions of a test run on one thread, so they share whatever they can.
#include "sql/engine_fixture.h"
#include "sql/own_count.h"

namespace tideline::sql_test {
namespace {

class SharedStatementTest : public EngineTest {
 protected:
  explicit SharedStatementTest(EngineOptions options = {}) : EngineTest(std::move(options)) {
    given(R"(CREATE USER clerk;
             CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (2);
             CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES parents, note text);
             CREATE INDEX ON t (note);
             INSERT INTO t SELECT n, 1 + n % 2, 'n' || n FROM generate_series(1, 2000) n)");
  }

  // Parses, binds and runs it as one request of its own.
  static std::string run(TestSession& session, std::string_view text, std::string_view name = "") {
    if (const auto parsed = session.session->parse(name, text, {}); !parsed) return session.answer(parsed);
    return again(session, name);
  }
  static std::string again(TestSession& session, std::string_view name) {
    const std::string answer = session.execute(name);
    const auto synced = session.session->sync();
    return synced ? answer : session.answer(synced);
  }
};

TEST_F(SharedStatementTest, APlanOutlivesTheSessionThatMadeIt) {
  given("CREATE VIEW odd AS SELECT * FROM t WHERE parent = 2");
  for (const auto& [text, expected] : std::vector<std::pair<std::string, std::string>>{
           {"SELECT note FROM t ORDER BY md5(note) || repeat(note, 50) LIMIT 0", "SELECT 0"},
           {"SELECT count(*) FROM (SELECT repeat(note, 50) AS r FROM t ORDER BY r) s", "2000"},
           {"SELECT count(DISTINCT note) FROM t GROUP BY parent", "1000;1000"},
           {"SELECT count(*) FROM t a JOIN t b ON upper(a.note) = upper(b.note)", "2000"},
           {"SELECT count(*) FROM t WHERE id IN (3, 5) AND note NOT IN (SELECT upper(note) FROM t)", "2"},
           {"WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 9) SELECT max(n) FROM r",
            "9"},
           {"SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY note) AS n FROM odd) s", "1000"},
           {"SELECT count(*) FROM (SELECT id FROM t EXCEPT SELECT generate_series(1, 1990)) s", "10"},
           {"UPDATE t SET note = note || 'x'", "UPDATE 2000"},
           {"WITH gone AS (DELETE FROM t WHERE id = 1 RETURNING *) SELECT 1 LIMIT 0", "SELECT 0"},
           {"INSERT INTO t VALUES (2, 7, '') ON CONFLICT (id) DO UPDATE SET parent = 7", "23503"}}) {
    for (int round = 0; round < 3; ++round) {
      const auto session = std::make_unique<TestSession>(node);
      EXPECT_EQ(run(*session, text), expected) << text;
    }
  }
}

TEST_F(SharedStatementTest, APlanActsForTheSessionThatRunsIt) {
  TestSession other(node);
  for (TestSession* session : {&sql, &other, &sql})
    EXPECT_EQ(run(*session, "SELECT pg_backend_pid()"), std::to_string(session->session->id()));

  const std::string_view insert = "INSERT INTO t SELECT max(id) + 1, 1, 'new' FROM t";
  const std::string_view count = "SELECT count(*) FROM t WHERE note = 'new'";
  EXPECT_EQ(run(other, insert), "INSERT 0 1");
  given("BEGIN");
  EXPECT_EQ(run(sql, insert), "INSERT 0 1");
  EXPECT_EQ(run(sql, count), "2");
  EXPECT_EQ(run(other, count), "1");
  given("ROLLBACK; BEGIN READ ONLY");
  EXPECT_EQ(run(sql, insert), "25006");
}

TEST_F(SharedStatementTest, TwoSessionsMayBeInTheMiddleOfOneStatement) {
  TestSession other(node);
  for (TestSession* session : {&sql, &other}) {
    ASSERT_TRUE(session->session->parse("s", "SELECT id FROM t WHERE id > $1 ORDER BY -id DESC", {}));
    const std::array<BoundParameter, 1> from = {{{session == &sql ? "10" : "20"}}};
    ASSERT_TRUE(session->session->bind("", "s", from, {}));
  }
  EXPECT_EQ(sql.answer(sql.session->execute("", 2)), "11;12");
  EXPECT_EQ(other.answer(other.session->execute("", 2)), "21;22");
  EXPECT_EQ(sql.answer(sql.session->execute("", 1)), "13");
}

TEST_F(SharedStatementTest, NoRightComesWithAPlan) {
  const std::string_view text = "SELECT count(*) FROM t";
  TestSession clerk(node, "clerk");
  TestSession old(node, "clerk");
  EXPECT_EQ(run(sql, text), "2000");
  EXPECT_EQ(sql(text), "2000");
  EXPECT_EQ(run(clerk, text), "42501");
  EXPECT_EQ(clerk(text), "42501");

  given("GRANT SELECT ON t TO clerk");
  EXPECT_EQ(old("BEGIN ISOLATION LEVEL REPEATABLE READ"), "BEGIN");
  EXPECT_EQ(run(old, text, "s"), "2000");
  EXPECT_EQ(run(clerk, text, "s"), "2000");
  given("REVOKE ALL ON t FROM clerk");
  EXPECT_EQ(again(old, "s"), "42501");
  EXPECT_EQ(again(clerk, "s"), "42501");
  EXPECT_EQ(clerk.answer(clerk.session->parse("", text, {})), "42501");
}

TEST_F(SharedStatementTest, EachSessionsSettingsDecideWhatATextMeans) {
  given("CREATE SCHEMA other; CREATE TABLE other.t (id int)");
  TestSession other(node);
  const std::string_view count = "SELECT count(*) FROM t";
  EXPECT_EQ(run(sql, count, "s"), "2000");
  EXPECT_EQ(run(other, count, "s"), "2000");
  EXPECT_EQ(other("SET search_path = other; SET TIME ZONE 'Asia/Tokyo'; SET DateStyle = 'DMY'"), "SET");
  EXPECT_EQ(again(other, "s"), "0");
  EXPECT_EQ(again(sql, "s"), "2000");

  const std::string_view hour =
      "SELECT extract(hour FROM '2020-01-01 12:00'::timestamptz AT TIME ZONE 'UTC')";
  EXPECT_EQ(run(sql, hour), "12");
  EXPECT_EQ(run(other, hour), "3");
  EXPECT_EQ(run(other, "SELECT '01/02/2020'::date"), "2020-02-01");
  EXPECT_EQ(run(sql, "SELECT '01/02/2020'::date"), sql("SELECT '01/02/2020'::date"));
}

TEST_F(SharedStatementTest, ThePresentIsReadAgainForEachParse) {
  for (const std::string_view now :
       {"'now'::timestamptz", R"(E'n\x6Fw'::timestamptz)", R"(('{"n\ow"}'::timestamptz[])[1])"}) {
    for (int round = 0; round < 2; ++round) {
      TestSession session(node);
      EXPECT_EQ(run(session, fmt::format("SELECT {} = now()", now)), "t") << now;
    }
  }
}

TEST_F(SharedStatementTest, AnUncommittedSchemaStaysItsSessions) {
  given("CREATE SCHEMA first; SET search_path = first, public");
  TestSession other(node);
  EXPECT_EQ(other("SET search_path = first, public; SET lock_timeout = '1s'"), "SET");
  const std::string_view update = "UPDATE t SET id = id WHERE id = 1";
  EXPECT_EQ(run(sql, update, "s"), "UPDATE 1");
  EXPECT_EQ(run(other, update, "s"), "UPDATE 1");
  given("BEGIN; CREATE TABLE first.t (id int); LOCK first.t");
  EXPECT_EQ(again(sql, "s"), "UPDATE 0");
  EXPECT_EQ(again(other, "s"), "UPDATE 1");
}

TEST_F(SharedStatementTest, ANewParseDescribesThePresentColumns) {
  TestSession other(node);
  const std::string_view all = "SELECT * FROM parents WHERE id = 1";
  EXPECT_EQ(run(sql, all, "s"), "1");
  given("ALTER TABLE parents ADD name text DEFAULT 'a'");
  EXPECT_EQ(run(other, all, "s"), "1|a");
  EXPECT_EQ(again(sql, "s"), "0A000");
}

TEST_F(SharedStatementTest, ASessionThatMovesToAnotherThreadKeepsItsDescriptions) {
  const std::string_view all = "SELECT * FROM parents WHERE id = 1";
  const std::string_view one = "SELECT id FROM parents WHERE id = 2";
  EXPECT_EQ(run(sql, all, "all"), "1");
  EXPECT_EQ(run(sql, one, "one"), "2");
  given("ALTER TABLE parents ADD name text DEFAULT 'a'");
  std::async(std::launch::async, [&] {
    TestSession native(node);
    EXPECT_EQ(run(native, all), "1|a");
    EXPECT_EQ(run(native, one), "2");
    EXPECT_EQ(again(sql, "one"), "2");
    EXPECT_EQ(again(sql, "all"), "0A000");
  }).get();
  EXPECT_EQ(again(sql, "one"), "2");
}

TEST_F(SharedStatementTest, ItKeepsThemOnAThreadThatKnowsNoneOfItsStatements) {
  EXPECT_EQ(run(sql, "SELECT * FROM parents WHERE id = 1", "all"), "1");
  EXPECT_EQ(run(sql, "SELECT id FROM parents WHERE id = 2", "one"), "2");
  given("ALTER TABLE parents ADD name text DEFAULT 'a'");
  std::async(std::launch::async, [&] {
    EXPECT_EQ(again(sql, "one"), "2");
    EXPECT_EQ(again(sql, "all"), "0A000");
    TestSession native(node);
    EXPECT_EQ(run(native, "SELECT * FROM parents WHERE id = 1"), "1|a");
  }).get();
  EXPECT_EQ(again(sql, "one"), "2");
}

// A session makes one with each move, for as long as it lives.
TEST(OwnCountTest, ACopyOfACopyKeepsOnlyTheOriginal) {
  auto text = std::make_shared<const std::string>("SELECT 1");
  const std::weak_ptr original = text;
  text = sql::with_own_count(text);
  const std::weak_ptr first_copy = text;
  text = sql::with_own_count(text);
  EXPECT_TRUE(first_copy.expired());
  EXPECT_EQ(text, original.lock());
  text.reset();
  EXPECT_TRUE(original.expired());
}

class ScarceSharedMemoryTest : public SharedStatementTest {
 protected:
  ScarceSharedMemoryTest() : SharedStatementTest({.query_memory_bytes = 16 * kMiB}) {}
};

TEST_F(ScarceSharedMemoryTest, StatementsPastTheSharedRoomCountForTheirSession) {
  const auto text = [](int n) { return fmt::format("SELECT note FROM t WHERE id = {} + 1", n % 2000); };
  for (int n = 0; n < 2000; ++n) ASSERT_EQ(run(sql, text(n)), fmt::format("n{}", n + 1));
  TestSession greedy(node);
  int made = 0;
  while (made < 100'000 && run(greedy, text(made), std::to_string(made)) != "53200") ++made;
  EXPECT_GT(made, 500);
  EXPECT_LT(made, 100'000);
  EXPECT_EQ(run(sql, "SELECT count(DISTINCT note) FROM t"), "2000");
}

}  // namespace
}  // namespace tideline::sql_test
