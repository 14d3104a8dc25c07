// Statements that run inside others, as those of functions and triggers do.
#include "sql/engine_fixture.h"
#include "sql/exec/statement_runner.h"
#include "sql/session/connection.h"

namespace tideline::sql_test {
namespace {

constexpr std::array kOneInteger{static_cast<Oid>(TypeId::kInt4)};

// Unlocking an advisory lock that is not held warns the client, from the middle of the expression. That
// stands in for the call of a function.
constexpr std::string_view kCall = "(NOT pg_advisory_unlock(1))";

class NestedStatementTest : public EngineTest {
 protected:
  NestedStatementTest() : EngineTest({.query_memory_bytes = 256 * kMiB}) {}

  void SetUp() override {
    given("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE INDEX ON t (n); INSERT INTO t VALUES (0, 0)");
  }

  Runtime& runtime() { return dynamic_cast<Connection&>(*sql.session).runtime(); }

  // Runs the statement with `body` as the function that each {} calls.
  std::string calling(std::string_view statement, const std::function<void()>& body) {
    sql.on_notice = [&] {
      runtime().frame().execution->runs_statements = true;  // As binding a function would.
      body();
    };
    std::string answer = sql(fmt::format(fmt::runtime(statement), kCall));
    sql.on_notice = {};
    return answer;
  }

  // The first value of a query, or else the count of a write.
  std::int64_t nested(const NestedRequest& request) {
    const auto inner = runtime().runner->start(request);
    const Value* row = inner->next();
    const std::optional<std::int64_t> first =
        row != nullptr ? std::optional(row->as_integer()) : std::nullopt;
    return first.value_or(static_cast<std::int64_t>(inner->finish()));
  }
  std::int64_t nested(std::string_view text, std::int64_t argument) {
    const Value value = Value::integer(argument);
    return nested({text, kOneInteger, {&value, 1}});
  }
  std::int64_t stable(std::string_view text) { return nested({.text = text, .is_stable = true}); }

  TestSession other{node};
};

TEST_F(NestedStatementTest, SeesTheWritesOfItsCallerAndOfEarlierOnes) {
  std::int64_t calls = 0;
  const auto count_rows = [&] {
    ++calls;
    EXPECT_EQ(nested("SELECT count(*) FROM t WHERE n = $1", 7), calls - 1);
    EXPECT_EQ(stable("SELECT count(*) FROM t"), 1);
    EXPECT_EQ(nested("UPDATE t SET n = n - $1 WHERE id = 0", 1), 1);
    EXPECT_EQ(nested("SELECT n FROM t WHERE id = $1", 0), -calls);
    EXPECT_EQ(stable("SELECT n FROM t WHERE id = 0"), 0);
  };
  // So many rows would otherwise be written in batches.
  EXPECT_EQ(
      calling("INSERT INTO t SELECT g, CASE WHEN {} THEN 7 END FROM generate_series(1, 40) g", count_rows),
      "INSERT 0 40");
  std::int64_t left = 40;
  EXPECT_EQ(calling("DELETE FROM t WHERE id > 0 AND {}",
                    [&] { EXPECT_EQ(nested("SELECT count(*) FROM t WHERE n = $1", 7), left--); }),
            "DELETE 40");
}

TEST_F(NestedStatementTest, LeavesItsCallerItsSnapshotCatalogAndSubqueries) {
  given("INSERT INTO t VALUES (1, 1), (2, 2)");
  std::int64_t next = 10;
  const auto write = [&] {
    const Catalog* before = &runtime().catalog();
    ASSERT_EQ(other(fmt::format("INSERT INTO t VALUES ({0}); CREATE TABLE t{0} ()", next++)), "CREATE TABLE");
    nested("INSERT INTO t VALUES ($1)", next++);
    EXPECT_EQ(nested({"SELECT (SELECT count(*) FROM t WHERE id >= 10)"}), next - 10);
    EXPECT_EQ(&runtime().catalog(), before);
  };
  EXPECT_EQ(calling("SELECT id, {}, (SELECT count(*) FROM t u WHERE u.id >= t.id) FROM t ORDER BY id", write),
            "0|t|3;1|t|2;2|t|1");

  given("BEGIN ISOLATION LEVEL REPEATABLE READ");
  calling("SELECT {}", [&] {
    ASSERT_EQ(other("DELETE FROM t"), "DELETE 9");
    EXPECT_EQ(nested({"SELECT count(*) FROM t"}), 9);
  });
}

TEST_F(NestedStatementTest, ChecksOnlyItsOwnKeysAtItsEnd) {
  given("CREATE TABLE chain (id int PRIMARY KEY, next int REFERENCES chain)");
  const std::string_view backwards =
      "INSERT INTO chain SELECT g, least(g + 1, 3) FROM generate_series(1, 3) g WHERE {}";
  EXPECT_EQ(calling(backwards, [&] { nested({"UPDATE t SET n = n + 1"}); }), "INSERT 0 3");
  bool went_on = false;
  EXPECT_EQ(calling("SELECT {}",
                    [&] {
                      nested({"INSERT INTO chain VALUES (8, 9) RETURNING id"});
                      went_on = true;
                    }),
            "23503");
  EXPECT_FALSE(went_on);
  EXPECT_EQ(calling("INSERT INTO chain SELECT g, 99 FROM generate_series(4, 5) g WHERE {}",
                    [&] { nested({"DELETE FROM t"}); }),
            "23503");
  expect({{"SELECT (SELECT count(*) FROM chain), n FROM t", "3|3"}});
}

TEST_F(NestedStatementTest, IsPlannedOnceAndAgainAfterAChangeOfSchema) {
  const auto plan_of = [&](std::string_view text) {
    const Execution* plan = nullptr;
    const auto outer = std::exchange(sql.on_notice, [&] { plan = runtime().frame().execution; });
    const auto inner = runtime().runner->start({text});
    (void)inner->next();
    sql.on_notice = outer;
    // Only a plan that is used again can have this.
    return std::pair(
        std::exchange(const_cast<Execution*>(plan)->relations, 1000) == 1000,  // NOLINT(*-const-cast)
        inner->columns().size());
  };
  const std::string text = fmt::format("SELECT *, {} FROM t", kCall);
  std::vector<std::pair<bool, std::size_t>> seen;
  calling("SELECT {}", [&] { seen.push_back(plan_of(text)); });
  calling("SELECT {}", [&] {
    seen.push_back(plan_of(text));
    nested({"ALTER TABLE t ADD more int"});
    seen.push_back(plan_of(text));
  });
  EXPECT_EQ(seen, (decltype(seen){{false, 3}, {true, 3}, {false, 4}}));
}

TEST_F(NestedStatementTest, CanBeReadInStepsAmongOthers) {
  given("INSERT INTO t VALUES (1, 1), (2, 2)");
  EXPECT_EQ(calling("SELECT {}",
                    [&] {
                      const auto rows = runtime().runner->start({"UPDATE t SET n = 5 RETURNING id"});
                      rows->expect_steps();
                      while (const Value* row = rows->next()) {
                        EXPECT_EQ(nested({"SELECT count(*) FROM t WHERE n < 5"}), 0);
                        nested("UPDATE t SET n = n + $1 WHERE id = $1", row->as_integer());
                      }
                      EXPECT_EQ(rows->finish(), 3);
                    }),
            "t");
  expect({{"SELECT n FROM t ORDER BY id", "5;6;7"}});
}

TEST_F(NestedStatementTest, RefusesWhatWouldPullTheGroundFromUnderItsCaller) {
  for (const auto& [text, state] :
       std::map<std::string_view, std::string_view>{{"COMMIT", "0A000"},
                                                    {"CLOSE ALL", "0A000"},
                                                    {"COPY t TO STDOUT", "0A000"},
                                                    {"VACUUM FULL t", "25001"},
                                                    {"TRUNCATE t", "55006"},
                                                    {"SELECT 1; SELECT 2", "42601"},
                                                    {"SELECT $1::int", "42P02"}}) {
    EXPECT_EQ(calling("SELECT {} FROM t", [&, text = text] { nested({text}); }), state) << text;
  }
  for (const char* text :
       {"DELETE FROM t", "SELECT 1 FROM t FOR SHARE", "WITH d AS (DELETE FROM t) SELECT 1", "SET jit = on"})
    EXPECT_EQ(calling("SELECT {}", [&] { stable(text); }), "0A000") << text;
  EXPECT_EQ(calling("SELECT {}",
                    [&] {
                      const auto reading = runtime().runner->start({"SELECT * FROM t"});
                      nested({"DROP TABLE t"});
                    }),
            "55006");
  sql.on_notice = [&] { nested({"SELECT 1"}); };
  EXPECT_EQ(sql(fmt::format("SELECT {}", kCall)), "XX000");
}

TEST_F(NestedStatementTest, IsBoundedInDepthMemoryAndTime) {
  given("SELECT count(*) FROM t");
  const std::int64_t held = runtime().account.held();
  std::size_t depth = 0;
  const std::string again = fmt::format("SELECT {}", kCall);
  EXPECT_EQ(calling("SELECT {}", [&] { ++depth, nested({again}); }), "54001");
  EXPECT_GT(depth, 100);
  EXPECT_LE(depth, Runtime::InFrame::kMaxDepth + 1);

  // Each level alone would fit.
  const Bytes large(20 * kMiB, 'x');
  const std::array value{Value::bytes(large)};
  const std::array type{static_cast<Oid>(TypeId::kText)};
  EXPECT_EQ(calling("SELECT {}", [&] { nested({again, type, value}); }), "53200");
  EXPECT_LT(runtime().account.held(), held + static_cast<std::int64_t>(kMiB));

  const auto loop = [&] {
    for (;;) nested({"UPDATE t SET n = n + 1"});
  };
  EXPECT_EQ(calling("SELECT {}", [&] { sql.session->cancel(), loop(); }), "57014");
  given("BEGIN; SET LOCAL statement_timeout = 20");
  EXPECT_EQ(calling("SELECT {}", loop), "57014");
  expect({{"ROLLBACK; SELECT n FROM t", "0"}});
}

}  // namespace
}  // namespace tideline::sql_test
