// What leaves the stored rows: dropped columns by themselves, and all old pages by VACUUM FULL and REINDEX.
#include "runtime/fault.h"
#include "sql/ddl/column_eraser.h"
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

constexpr std::string_view kBooks =
    "SELECT count(*), sum(balance), md5(string_agg(holder, '' ORDER BY id)) FROM t";

struct StoredTable {
  Table definition;
  std::size_t rows_with_cards = 0;
};

StoredTable stored_table(TestNode& node) {
  txn::Transaction reader(*node.database);
  reader.begin();
  const txn::Snapshot snapshot = tideline::must(reader.snapshot());
  const CatalogPtr catalog = load_catalog(reader, snapshot, nullptr);
  StoredTable table{*catalog->find_table(catalog->find_name(kPublicSchemaOid, "t")->oid)};
  txn::Cursor rows = reader.scan(snapshot, table.definition.tree);
  while (const txn::Row* row = tideline::must(rows.next())) {
    if (row->value.contains("CARD") || row->value.contains("PPPPPPPP")) ++table.rows_with_cards;
  }
  return table;
}

class ErasingTest : public EngineTest {
 protected:
  void SetUp() override {
    // The pin is stored as eight Ps. The last ten rows have pages of their own.
    given(R"(CREATE TABLE t (id int PRIMARY KEY, card text, pin bigint, balance numeric, holder text UNIQUE);
             INSERT INTO t SELECT n, repeat('CARD', CASE WHEN n > 2990 THEN 5000 ELSE 4 END),
                                  5787213827046133840, n, 'holder ' || n FROM generate_series(1, 3000) n)");
  }

  bool round() {
    tideline::must(node.database->clean_up());
    return eraser.run_round({});
  }
  void erase_all() {
    while (!round()) yield_task();
  }
  std::size_t cards() { return stored_table(node).rows_with_cards; }

  // The engine's own eraser stays out of it.
  ArmedFault held{"dropped_columns.before_round", []() -> Result<> { return fail(ErrorCode::kIo, "held"); }};
  CatalogCache catalogs;
  ColumnEraser eraser{*node.database, catalogs};
  TestSession other{node};
};

TEST_F(ErasingTest, TakesOutOnlyTheDroppedValues) {
  const std::string books = sql(kBooks);
  given("ALTER TABLE t DROP card");
  erase_all();
  EXPECT_EQ(sql("SELECT min(pin), max(pin), count(pin) FROM t"),
            "5787213827046133840|5787213827046133840|3000");
  given("ALTER TABLE t ADD later int DEFAULT 7, DROP pin");
  EXPECT_EQ(cards(), 3000);
  erase_all();
  EXPECT_EQ(cards(), 0);
  EXPECT_EQ(sql(kBooks), books);
  expect({{"SELECT * FROM t WHERE holder = 'holder 2999'", "2999|2999|holder 2999|7"}});
}

TEST_F(ErasingTest, WaitsForSnapshotsThatStillHaveTheColumn) {
  ASSERT_EQ(other("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  given("ALTER TABLE t DROP card, DROP pin");
  ASSERT_TRUE(sql.session->release_output());
  for (int i = 0; i < 3; ++i) EXPECT_FALSE(round());
  EXPECT_EQ(other("SELECT count(card), count(pin) FROM t; COMMIT"), "3000|3000");
  erase_all();
  EXPECT_EQ(cards(), 0);
}

TEST_F(ErasingTest, FailsNoTransactionAndWaitsForNone) {
  given("DELETE FROM t WHERE id > 2990; ALTER TABLE t DROP card, DROP pin");
  ASSERT_TRUE(sql.session->release_output());
  ASSERT_EQ(other("BEGIN; UPDATE t SET holder = 'x' WHERE id = 1; SELECT id FROM t WHERE id = 2 FOR UPDATE"),
            "2");
  given("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  while (cards() > 2) ASSERT_FALSE(round());
  EXPECT_FALSE(round());
  expect({{"UPDATE t SET balance = 0 WHERE id > 2", "UPDATE 2988"}, {"ROLLBACK", "ROLLBACK"}});
  // That brings the first row's card back.
  ASSERT_EQ(other("ROLLBACK"), "ROLLBACK");
  erase_all();
  EXPECT_EQ(cards(), 0);
  expect({{"SELECT sum(balance), min(holder), max(holder) FROM t", "4471545|holder 1|holder 999"}});
}

TEST_F(ErasingTest, AFailedStepIsTakenAgainAndAFinishedPassIsNot) {
  given("ALTER TABLE t DROP card, DROP pin");
  int steps = 0;
  const ArmedFault armed("dropped_columns.before_step", [&]() -> Result<> {
    return ++steps % 3 == 0 ? fail(ErrorCode::kDiskFull, "full") : Result<>();
  });
  for (bool done = false; !done;) {
    try {
      done = round();
    } catch (const SqlError& error) {
      ASSERT_EQ(error.state, sqlstate::kDiskFull);
    }
  }
  EXPECT_EQ(cards(), 0);
  const int taken = steps;
  EXPECT_TRUE(ColumnEraser(*node.database, catalogs).run_round({}));
  EXPECT_EQ(steps, taken);
}

TEST(Erasing, GoesOnAfterACrash) {
  TestNode node;
  node.lead();
  std::atomic<bool> is_halfway = false;
  {
    const ArmedFault armed("dropped_columns.before_step", [&]() -> Result<> {
      if (stored_table(node).rows_with_cards == 9000) return {};
      is_halfway = true;
      return fail(ErrorCode::kIo, "stuck");
    });
    TestSession sql(node);
    ASSERT_EQ(
        sql(R"(CREATE TABLE t (id int, card text); INSERT INTO t SELECT n, 'CARD' FROM generate_series(1, 9000) n;
                     ALTER TABLE t DROP card)"),
        "ALTER TABLE");
    while (!is_halfway) sleep_for(10ms);
    EXPECT_GT(stored_table(node).rows_with_cards, 0);
    sql.session.reset();
    node.engine.reset();
  }
  node.restart();
  while (stored_table(node).rows_with_cards > 0) sleep_for(10ms);
  EXPECT_EQ(TestSession(node)("SELECT count(*), sum(id) FROM t"), "9000|40504500");
}

TEST_F(ErasingTest, VacuumFullRewritesBesideReaders) {
  const std::string books = sql(kBooks);
  given("ALTER TABLE t DROP card, DROP pin");
  ASSERT_EQ(other(fmt::format("BEGIN ISOLATION LEVEL REPEATABLE READ; {}", kBooks)), books);
  for (const char* statement :
       {"VACUUM FULL t", "VACUUM (FULL, ANALYZE)", "REINDEX INDEX t_pkey", "REINDEX TABLE t"}) {
    const Table before = stored_table(node).definition;
    given(statement);
    const Table after = stored_table(node).definition;
    EXPECT_NE(after.tree, before.tree) << statement;
    EXPECT_NE(after.indexes[1].tree, before.indexes[1].tree) << statement;
    EXPECT_EQ(cards(), 0);
    EXPECT_EQ(sql(kBooks), books);
    EXPECT_EQ(other(kBooks), books);
  }
}

TEST_F(ErasingTest, VacuumFullWaitsForWritersAndForHoldersOfRows) {
  given("SET default_transaction_isolation = 'repeatable read'");
  for (const char* work :
       {"SELECT 1 FROM t WHERE id = 1 FOR KEY SHARE", "UPDATE t SET balance = 0 WHERE id = 1"}) {
    other(fmt::format("BEGIN; {}", work));
    auto vacuumed = blocked(sql, "VACUUM FULL t");
    other("COMMIT");
    EXPECT_EQ(vacuumed.get(), "VACUUM");
  }
  expect({{"SELECT balance FROM t WHERE holder = 'holder 1'", "0"}});
}

TEST_F(ErasingTest, VacuumDoesWhatItsOptionsSayOrRefuses) {
  given("CREATE ROLE guest LOGIN");
  const TreeId tree = stored_table(node).definition.tree;
  expect({{"VACUUM (FULL false, SKIP_LOCKED) t", "VACUUM"},
          {"VACUUM (FULL, SKIP_LOCKED) t", "0A000"},
          {"VACUUM (FULL, PROCESS_MAIN false) t", "0A000"},
          {"VACUUM FULL t (id)", "0A000"},
          {"VACUUM (FULLY) t", "42601"},
          {"VACUUM (FULL perhaps) t", "42601"},
          {"ANALYZE (FULL) t", "42601"},
          {"VACUUM FULL t, absent", "42P01"},
          {"SELECT 1; VACUUM FULL t", "25001"},
          {"GRANT MAINTAIN ON t TO guest", "0A000"},
          {"GRANT SELECT, MAINTAIN ON t TO guest", "GRANT"},
          {"CREATE EXTENSION pgcrypto SCHEMA absent", "3F000"},
          {"CLUSTER t USING t_pkey", "0A000"}});
  TestSession guest(node, "guest");
  EXPECT_EQ(guest("VACUUM FULL t"), "VACUUM");
  EXPECT_EQ(guest.notices, std::vector<std::string>{"permission denied to vacuum \"t\", skipping it"});
  EXPECT_EQ(stored_table(node).definition.tree, tree);

  expect({{"CREATE UNIQUE INDEX CONCURRENTLY i ON t (pin)", "23505"},
          {"VACUUM FULL VERBOSE t", "VACUUM"},
          {"SELECT indisvalid FROM pg_index WHERE indexrelid = 'i'::regclass", "f"}});
  EXPECT_EQ(sql.notices.back(), "rewrote \"t\"");
}

}  // namespace
}  // namespace tideline::sql_test
