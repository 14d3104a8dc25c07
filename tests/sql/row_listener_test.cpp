// Every way to change a row is made known to the table's listeners.
#include "sql/engine_fixture.h"
#include "sql/session/connection.h"

namespace tideline::sql_test {
namespace {

using Rows = std::map<std::int64_t, std::int64_t>;

// Keeps a copy of the table from what it is told alone.
class Mirror final : public RowListener {
 public:
  explicit Mirror(Rows& rows) : rows_(rows) {}

  void mark_old_columns(std::vector<bool>& columns) const override { columns.assign(columns.size(), true); }
  void row_changed(const RowChange& change) override {
    if (change.kind != RowChange::Kind::kInsert) {
      const auto old = rows_.extract(change.before[0].as_integer());
      ASSERT_FALSE(old.empty());
      EXPECT_EQ(old.mapped(), change.before[1].as_integer());
    }
    if (change.kind != RowChange::Kind::kErase) {
      EXPECT_TRUE(rows_.emplace(change.after[0].as_integer(), change.after[1].as_integer()).second);
    }
  }

 private:
  Rows& rows_;
};

class RowListenerTest : public EngineTest {
 protected:
  void SetUp() override {
    dynamic_cast<Connection&>(*sql.session)
        .runtime()
        .services.row_listeners.emplace_back([this](const Execution&, const Table& table) {
          return table.name == "t" ? std::make_unique<Mirror>(mirrored) : nullptr;
        });
    given(R"(CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (2);
             CREATE TABLE t (id int PRIMARY KEY, n int, parent int REFERENCES parents ON DELETE CASCADE))");
  }

  void expect_mirrored(std::string_view statement) {
    const Rows before = mirrored;
    given(statement);
    EXPECT_NE(mirrored, before) << statement;
    std::string rows;
    for (const auto& [id, n] : mirrored) rows += fmt::format("{}{}|{}", rows.empty() ? "" : ";", id, n);
    EXPECT_EQ(rows, sql("SELECT id, n FROM t ORDER BY id")) << statement;
  }

  Rows mirrored;
};

TEST_F(RowListenerTest, HearsOfEachChangeOnceWithItsOldAndNewValues) {
  for (int id = 2000; id < 2030; ++id) sql.copy_input.push_back(fmt::format("{}\t1\n", id));
  for (const char* statement :
       {"INSERT INTO t VALUES (0, 0)", "INSERT INTO t SELECT g, g, 1 + g % 2 FROM generate_series(1, 1000) g",
        "COPY t (id, n) FROM STDIN", "INSERT INTO t VALUES (1, 5), (-1, 5) ON CONFLICT DO NOTHING",
        "INSERT INTO t VALUES (2, 6), (-2, 6) ON CONFLICT (id) DO UPDATE SET n = excluded.n",
        "UPDATE t SET n = 9 WHERE id % 3 = 0", "UPDATE t SET id = id + 5000 WHERE id % 5 = 0",
        "DELETE FROM t WHERE id % 7 = 0",
        "WITH gone AS (DELETE FROM t WHERE id < 20 RETURNING id) INSERT INTO t SELECT id + 9000, 0 FROM gone",
        "DELETE FROM parents WHERE id = 1"}) {
    expect_mirrored(statement);
  }
  given(
      "UPDATE t SET n = 2, parent = NULL; ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES parents ON UPDATE "
      "CASCADE");
  expect_mirrored("UPDATE parents SET id = 3");
}

}  // namespace
}  // namespace tideline::sql_test
