#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class Anticipation : public EngineTest {
 protected:
  void SetUp() override {
    given("CREATE TABLE t (a bigint, b text, n int, pad text, PRIMARY KEY (a, b))");
    given("INSERT INTO t SELECT i, 'k', 0, repeat('x', 500) FROM generate_series(1, 2000) i");
    write_out();
  }

  void write_out() {
    ASSERT_TRUE(node.storage.log->saved().wait(node.storage.log->end()));
    must(node.storage.cache->checkpoint());
  }

  static void prepare(TestSession& session) {
    ASSERT_TRUE(session.session->parse("add", "UPDATE t SET n = n + 1 WHERE b = $1 AND a = $2", {}));
    ASSERT_EQ(session.execute("add", {"k", "1"}), "UPDATE 1");
    ASSERT_TRUE(session.session->sync());
  }

  static void anticipate(TestSession& session, std::string_view statement,
                         const std::vector<BoundParameter>& parameters) {
    session.session->anticipate(statement, parameters, false);
    session.session->read_anticipated();
  }
};

TEST_F(Anticipation, ReadsTheLeafSoThatTheStatementNeedNot) {
  sql.session.reset();
  node.restart();
  TestSession cold(node);
  prepare(cold);
  const Instant before = Reading::of_this_task().last_miss;
  anticipate(cold, "add", {{"k"}, {"1500"}});
  const Instant anticipated = Reading::of_this_task().last_miss;
  EXPECT_GT(anticipated, before);
  EXPECT_EQ(cold.execute("add", {"k", "1500"}), "UPDATE 1");
  EXPECT_EQ(Reading::of_this_task().last_miss, anticipated);
}

TEST_F(Anticipation, CoversComputedKeysSecondaryKeysAndParents) {
  given(R"(CREATE UNIQUE INDEX by_a ON t (a); CREATE TABLE u (name text PRIMARY KEY, pad text);
           INSERT INTO u SELECT 'u' || i, repeat('x', 500) FROM generate_series(1, 2000) i;
           CREATE TABLE child (id int PRIMARY KEY, name text REFERENCES u))");
  write_out();
  for (const std::string_view text :
       {"SELECT pad FROM u WHERE name = 'u' || $1::int", "SELECT a FROM t WHERE a = $1::text::bigint",
        "INSERT INTO child VALUES (-$1::int, 'u1'), ($1::int, 'u' || $1::int)"}) {
    sql.session.reset();
    node.restart();
    TestSession cold(node);
    ASSERT_TRUE(cold.session->parse("s", text, {}));
    cold.execute("s", {"1"});
    anticipate(cold, "s", {{"1900"}});
    const Instant anticipated = Reading::of_this_task().last_miss;
    ASSERT_TRUE(cold.session->bind("", "s", std::array<BoundParameter, 1>{{{"1900"}}}, {}));
    EXPECT_TRUE(cold.session->execute("", 0));
    EXPECT_EQ(Reading::of_this_task().last_miss, anticipated) << text;
  }
}

TEST_F(Anticipation, TakesNoArrayForAKey) {
  ASSERT_TRUE(sql.session->parse("s", "SELECT count(*) FROM t WHERE a = ANY ($1) AND b = ANY ($2)", {}));
  ASSERT_EQ(sql.execute("s", {"{1}", "{k}"}), "1");
  ASSERT_TRUE(sql.session->sync());
  anticipate(sql, "s", {{"{1500,1900}"}, {"{k,l}"}});
  EXPECT_EQ(sql.execute("s", {"{1500,1900}", "{k,l}"}), "2");
}

TEST_F(Anticipation, HasNoOtherEffectWhateverItIsGiven) {
  prepare(sql);
  TestSession other(node);
  given("BEGIN ISOLATION LEVEL REPEATABLE READ");
  const std::string huge(100'000, 'k');
  anticipate(sql, "add", {{"k"}, {"2"}});
  anticipate(sql, "add", {{"k"}, {"not a number"}});
  anticipate(sql, "add", {{huge}, {"2"}});
  anticipate(sql, "add", {{}, {"x", WireFormat::kBinary}});
  anticipate(sql, "add", {{}, {}});
  anticipate(sql, "add", {});
  anticipate(sql, "unknown", {});
  // It holds no lock, and has taken no snapshot.
  EXPECT_EQ(other("DROP TABLE t; CREATE TABLE u (n int); INSERT INTO u SELECT generate_series(1, 9000)"),
            "INSERT 0 9000");
  anticipate(sql, "add", {{"k"}, {"2"}});
  expect({{"SELECT count(*) FROM u", "9000"}, {"COMMIT", "COMMIT"}});
}

}  // namespace
}  // namespace tideline::sql_test
