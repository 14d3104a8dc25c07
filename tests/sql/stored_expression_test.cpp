// What the catalog and an index hold does not depend on who wrote or reads them.
#include "sql/catalog/store.h"
#include "sql/catalog/view.h"
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class StoredExpressionTest : public EngineTest {
 protected:
  Table load(const std::string& name) {
    txn::Transaction reader(*node.database);
    reader.begin();
    const CatalogPtr catalog = load_catalog(reader, sql::must(reader.snapshot()), nullptr);
    return *catalog->find_table(catalog->find_name(kPublicSchemaOid, name)->oid);
  }

  // As another release might have written it.
  void rewrite(const std::string& name, const std::function<void(Table&)>& edit) {
    Table table = load(name);
    edit(table);
    txn::Transaction writer(*node.database);
    writer.begin();
    CatalogWriter(writer).put(table);
    sql::must(writer.commit());
  }
};

TEST_F(StoredExpressionTest, LoadingCallsNoFunctionAndMakesNoLargeValue) {
  given(R"(CREATE TABLE t (a text DEFAULT repeat('x', 1000000) CHECK (a <> md5(repeat('x', 1000000))),
                           b text DEFAULT 'x'::text::char(1000000), c numeric DEFAULT '1e100000'::text::numeric))");
  const Table table = load("t");
  for (const Column& column : table.columns)
    EXPECT_NE(column.default_value.folded->kind, ExprKind::kConstant) << column.name;
  EXPECT_TRUE(contains(*table.checks[0].condition.folded, ExprKind::kCall));
  expect({{"INSERT INTO t DEFAULT VALUES RETURNING length(a)", "1000000"},
          {"INSERT INTO t VALUES (md5(repeat('x', 1000000)))", "23514"}});
}

TEST_F(StoredExpressionTest, ShortLiteralsDoNotMakeAHugeDefinition) {
  const std::string five_eighths = "IN (1e131071, 2e131071, 3e131071, 4e131071, 5e131071))";
  given("CREATE TABLE t (a numeric CHECK (a " + five_eighths + "); CREATE DOMAIN d numeric CHECK (VALUE " +
        five_eighths);
  EXPECT_EQ(sql("ALTER TABLE t ADD CHECK (a " + five_eighths), "54000");
  EXPECT_EQ(sql("ALTER DOMAIN d ADD CHECK (VALUE " + five_eighths), "54000");
  rewrite("t", [](Table& table) { table.checks[0].condition.text += std::string(kMiB, ' '); });
  EXPECT_EQ(sql("ALTER TABLE t ADD b int"), "ALTER TABLE");
}

TEST_F(StoredExpressionTest, AnIndexWithConstantPartsServesTheSameText) {
  given(
      "CREATE TABLE t (a int); CREATE INDEX i ON t ((a + 2 * 3)) WHERE a < 10 * 10; SET enable_seqscan = "
      "off");
  EXPECT_TRUE(sql("EXPLAIN SELECT * FROM t WHERE a + 2 * 3 = 7 AND a < 50").contains("using i"));
  given("CREATE INDEX fails ON t ((a + 1 / 0))");
  EXPECT_EQ(sql("SELECT count(*) FROM t WHERE a + 1 = 7"), "0");
}

TEST_F(StoredExpressionTest, ObjectsThatWereStoredByNameAreFound) {
  given("CREATE TABLE t (a numeric CHECK (true), s int DEFAULT 0)");
  rewrite("t", [](Table& table) {
    table.checks[0].condition.text = "(pg_typeof(a) = 'numeric'::regtype)";
    table.columns[1].default_value.text = "'public'::regnamespace";
  });
  EXPECT_EQ(sql("INSERT INTO t VALUES (1) RETURNING s"), "2200");
}

TEST_F(StoredExpressionTest, OneThatDoesNotBindStopsOnlyTheWritersOfItsTable) {
  given(
      "CREATE TABLE t (a int CONSTRAINT newer CHECK (true), b int); INSERT INTO t VALUES (1); CREATE TABLE u "
      "(a int)");
  rewrite("t", [](Table& table) { table.checks[0].condition.text = "future(a)"; });
  TestSession newcomer(node);
  EXPECT_EQ(newcomer("INSERT INTO u SELECT a FROM t"), "INSERT 0 1");
  expect(
      {{"SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'newer'", "CHECK (future(a))"},
       {"UPDATE t SET b = 1", "0A000"},
       {"ALTER TABLE t RENAME a TO c", "42703"},
       {"ALTER TABLE t DROP CONSTRAINT newer", "ALTER TABLE"},
       {"UPDATE t SET b = 1", "UPDATE 1"}});
}

TEST_F(StoredExpressionTest, NothingIsStoredThatTheLastReleaseCannotLoad) {
  EXPECT_EQ(sql("CREATE TABLE t (a timestamp DEFAULT pg_clock_bound(now(), true))"), "42883");
}

TEST_F(StoredExpressionTest, ATypeKeepsItsNameWhileAnOlderViewTakesIt) {
  given("CREATE DOMAIN cents AS int; CREATE VIEW v AS SELECT 1::cents");
  txn::Transaction writer(*node.database);
  writer.begin();
  View view = *load_catalog(writer, sql::must(writer.snapshot()), nullptr)->views.begin()->second;
  view.text.resize(view.mentions.at(0).at);  // Without the alias, as release 0.3.0 stored it.
  CatalogWriter(writer).put(view);
  sql::must(writer.commit());
  expect(
      {{"ALTER DOMAIN cents RENAME TO amount", "0A000"},
       {"CREATE OR REPLACE VIEW v AS SELECT 1::cents; ALTER DOMAIN cents RENAME TO amount", "ALTER DOMAIN"},
       {"SELECT pg_get_viewdef('v') LIKE '%amount AS cents%'", "t"}});
}

TEST_F(StoredExpressionTest, ADerivedNameOfANotNullYieldsToAnyOther) {
  given(
      "CREATE TABLE fees (amount int NOT NULL, fee int NOT NULL, tax int NOT NULL CONSTRAINT c CHECK "
      "(true))");
  for (const bool stored : {false, true}) {
    rewrite("fees", [stored](Table& table) {
      table.columns[0].not_null_name = stored ? "fees_amount_not_null" : "";
      table.columns[1].not_null_name = "fees_amount_not_null";
      table.columns[2].not_null_name = stored ? "fees_tax_not_null" : "";
      table.checks[0].name = "fees_tax_not_null";
    });
    EXPECT_EQ(sql("SELECT conname FROM pg_constraint WHERE contype = 'n' ORDER BY conkey"),
              "fees_amount_not_null1;fees_amount_not_null;fees_tax_not_null1");
  }
}

TEST_F(StoredExpressionTest, AnIndexServesOnlyTheSessionsForWhichItMeansTheSame) {
  given(R"(CREATE TABLE t (x float8, at timestamptz); SET enable_seqscan = off;
           INSERT INTO t VALUES (0.30000000000000004, '2024-01-01 20:00Z');
           CREATE INDEX ON t ((x::text)); CREATE INDEX ON t (((at AT TIME ZONE 'IST')::date)))");
  const std::string by_text = "SELECT count(*) FROM t WHERE x::text = '0.3'";
  const std::string by_day = "SELECT count(*) FROM t WHERE (at AT TIME ZONE 'IST')::date = '2024-01-02'";
  given("SET TimeZone = 'Europe/Berlin'");
  EXPECT_TRUE(sql("EXPLAIN " + by_day).contains("Index Scan"));
  expect({{by_text, "0"}, {by_day, "0"}});
  given("SET extra_float_digits = 0; SET TimeZone = 'Asia/Kolkata'");
  expect({{by_text, "1"},
          {by_day, "1"},
          {"CREATE INDEX ON t ((at AT TIME ZONE 'IST'))", "0A000"},
          {"CREATE INDEX ON t ((at AT TIME ZONE 'UTC'), (at AT TIME ZONE 'Asia/Kolkata'))", "CREATE INDEX"}});
}

TEST_F(StoredExpressionTest, AnEntryFromOtherSettingsIsNotTakenForAnotherRows) {
  given(R"(CREATE TABLE t (id int PRIMARY KEY, at timestamptz);
           CREATE UNIQUE INDEX i ON t (((at AT TIME ZONE 'Asia/Kolkata')::date));
           INSERT INTO t VALUES (1, '2024-01-01 20:00Z'), (2, '2024-01-01 10:00Z'))");
  rewrite("t", [](Table& table) { table.indexes[1].parts[0].expression.text = "timezone('IST', at)::date"; });
  expect({{"DELETE FROM t WHERE id = 1", "XX001"}, {"DROP INDEX i; DELETE FROM t WHERE id = 1", "DELETE 1"}});
}

TEST_F(StoredExpressionTest, ARowThatAnUnfinishedIndexCannotHoldMayBeCorrected) {
  given(R"(CREATE TABLE t (id int PRIMARY KEY, code text, note text);
           CREATE INDEX a ON t ((code::int)); CREATE INDEX b ON t (note))");
  const auto set_state = [this](IndexState state) {
    rewrite("t", [state](Table& table) { table.indexes[1].state = table.indexes[2].state = state; });
  };
  set_state(IndexState::kAbandoned);
  given("INSERT INTO t SELECT n, 'none', repeat('x', 2000) FROM generate_series(1, 2) n");
  set_state(IndexState::kBuilding);
  expect({{"UPDATE t SET code = 'other' WHERE id = 1", "22P02"},
          {"UPDATE t SET code = '1', note = '' WHERE id = 1", "UPDATE 1"},
          {"DELETE FROM t WHERE id = 2", "DELETE 1"},
          {"REINDEX INDEX CONCURRENTLY a", "REINDEX"},
          {"REINDEX INDEX CONCURRENTLY b", "REINDEX"}});
}

}  // namespace
}  // namespace tideline::sql_test
