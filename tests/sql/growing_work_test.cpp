// Work and memory that grow with the partitions, the sessions or the size of an argument.
#include "engine_fixture.h"
#include "expression_fixture.h"
#include "sql/catalog/store.h"
#include "sql/expr/aggregate.h"
#include "sql/expr/function.h"

namespace tideline::sql_test {
namespace {

using GrowingWorkTest = EngineTest;

TEST_F(GrowingWorkTest, AChangeDoesNotLoadTheCatalogForEachPartition) {
  constexpr int kPartitions = 40;
  given("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)");
  given("CREATE TABLE entries (day int, account int) PARTITION BY LIST (day)");
  for (int day = 0; day < kPartitions; ++day) {
    given(
        fmt::format("CREATE TABLE entries_{0} PARTITION OF entries FOR VALUES IN ({0}); INSERT INTO entries "
                    "VALUES ({0}, 1)",
                    day));
  }
  for (const char* change : {
           "ALTER TABLE entries ADD COLUMN fee int NOT NULL DEFAULT 2",
           "ALTER TABLE entries ADD CHECK (fee > 0)",
           "CREATE INDEX by_fee ON entries (fee)",
           "ALTER TABLE entries ADD PRIMARY KEY (day)",
           "ALTER TABLE entries ADD CONSTRAINT owner FOREIGN KEY (account) REFERENCES accounts",
           "ALTER TABLE entries ALTER fee TYPE bigint",
           "ALTER TABLE entries ALTER account TYPE bigint",
           "ALTER TABLE entries ALTER fee SET DEFAULT 3",
           "ALTER TABLE entries RENAME fee TO cost",
           "REINDEX TABLE entries",
           "DROP INDEX by_fee",
           "ALTER TABLE entries DROP COLUMN cost",
           "ALTER TABLE entries DROP CONSTRAINT owner",
           "ALTER TABLE entries ADD FOREIGN KEY (account) REFERENCES accounts",
           "TRUNCATE entries",
           "DROP TABLE entries",
       }) {
    const std::uint64_t before = catalogs_loaded();
    given(change);
    EXPECT_LT(catalogs_loaded() - before, kPartitions / 2) << change;
  }
  expect({{"DELETE FROM accounts", "DELETE 1"}, {"DROP TABLE accounts", "DROP TABLE"}});
}

TEST_F(GrowingWorkTest, AChangeOfAllPartitionsKeepsTheirKeysToOneAnother) {
  given(R"(CREATE TABLE t (day int PRIMARY KEY, other int, n int) PARTITION BY LIST (day);
           CREATE TABLE a PARTITION OF t FOR VALUES IN (1); CREATE TABLE b PARTITION OF t FOR VALUES IN (2);
           INSERT INTO t VALUES (1, 2, 10), (2, 1, 20);
           ALTER TABLE a ADD FOREIGN KEY (other) REFERENCES b; ALTER TABLE b ADD FOREIGN KEY (other) REFERENCES a)");
  expect({{"ALTER TABLE t ALTER other TYPE bigint", "ALTER TABLE"},
          {"DELETE FROM a", "23503"},
          {"DELETE FROM b", "23503"},
          {"ALTER TABLE t DROP other, ALTER n TYPE text", "ALTER TABLE"},
          {"SELECT * FROM a UNION ALL SELECT * FROM b", "1|10;2|20"},
          {"DELETE FROM t", "DELETE 2"}});
}

TEST_F(GrowingWorkTest, ASessionGoesOnAfterItHasLetGoOfItsCatalog) {
  given("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)");
  given("CREATE TABLE entries (account int REFERENCES accounts)");
  std::deque<TestSession> pool;
  const auto ask = [](TestSession& client, const std::string& text) {
    std::string answer = client(text);
    EXPECT_TRUE(client.session->release_output());
    return answer;
  };
  for (int i = 0; i < 30; ++i) {
    TestSession& client = pool.emplace_back(node);
    EXPECT_EQ(ask(client, fmt::format("CREATE TYPE e{0} AS ENUM ('x'); DECLARE c CURSOR WITH HOLD FOR "
                                      "SELECT 'x'::e{0} FROM generate_series(1, 2)",
                                      i)),
              "DECLARE CURSOR");
    EXPECT_EQ(ask(client, "FETCH c"), "x");
    EXPECT_EQ(ask(client, "INSERT INTO entries VALUES (1)"), "INSERT 0 1");
  }
  for (TestSession& client : pool) {
    EXPECT_EQ(ask(client, "FETCH c"), "x");
    EXPECT_EQ(ask(client, "INSERT INTO entries VALUES (2)"), "23503");
  }
}

TEST_F(GrowingWorkTest, NestedStarsAreRefusedBeforeTheyMultiply) {
  std::string fields = "f0 int";
  for (int i = 1; i < 40; ++i) fields += fmt::format(", f{} int", i);
  given(fmt::format("CREATE TYPE wide AS ({}); CREATE TABLE t (c wide)", fields));
  std::string value = "c";
  for (int depth = 1; depth <= 7; ++depth) {
    value = fmt::format("ROW(({}).*)::wide", value);
    ASSERT_EQ(sql(fmt::format("SELECT {} FROM t", value)), depth <= 3 ? "" : "54001") << depth;
  }
}

TEST(LongCallTest, LooksForInterrupts) {
  struct Counting : Environment {
    void check_interrupts() override { ++checks; }
    void check_conversion() const override { ++checks; }
    mutable int checks = 0;
  };
  const auto checks_in = [](std::string_view call, const std::string& text) {
    TestExpressions expressions;
    expressions.add_column("t", TypeId::kText);
    const Value value = Value::bytes(text);
    Counting session;
    Arena arena;
    EvalContext context{.environment = &session, .arena = &arena, .row = &value};
    expressions.bind(call)->evaluate(context);
    return session.checks;
  };
  std::string zones;
  std::string nested = '"' + std::string(100'000, 'x') + '"';
  for (int i = 0; i < 5000; ++i) zones += "+01 ";
  for (int i = 0; i < 200; ++i) nested = fmt::format(R"({{"b": {}, "a": 1}})", nested);
  // Reading the pattern has checks of its own.
  constexpr std::string_view kReadZones = "to_timestamp(t, repeat('TZH ', 5000))";
  EXPECT_GT(checks_in(kReadZones, zones), checks_in(kReadZones, "") + 100);
  EXPECT_GT(checks_in("to_jsonb(t::json)", nested), 100);
  EXPECT_GT(checks_in("t::jsonb", nested), 100);
}

TEST(LongCallTest, TheLastStepOfJsonbAggLooksForInterrupts) {
  struct Cancelled : FormatContext {
    void check_conversion() const override { throw SqlError(sqlstate::kQueryCanceled, "cancelled"); }
  };
  const Cancelled session;
  Expr call{.kind = ExprKind::kAggregate, .type = TypeId::kJsonb, .args = {make_column(TypeId::kInt4, 0)}};
  call.function = FunctionTable::built_in().overloads("jsonb_agg").data();
  const std::unique_ptr<Accumulator> gathered = make_accumulator(call);
  for (int i = 0; i < 10'000; ++i) gathered->add(std::array{Value::integer(i)}, session);
  Arena arena;
  EXPECT_THROW((void)gathered->result(arena), SqlError);
}

}  // namespace
}  // namespace tideline::sql_test
