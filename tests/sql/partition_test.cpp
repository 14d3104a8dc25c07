// Partitions under other sessions, old snapshots and restarts. tests/differential has the rest.
#include "engine_fixture.h"

namespace tideline::sql_test {
namespace {

class PartitionTest : public EngineTest {
 protected:
  void SetUp() override {
    given(
        "CREATE TABLE t (k int PRIMARY KEY, n int) PARTITION BY RANGE (k);"
        "CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (10);"
        "CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (10) TO (20);"
        "INSERT INTO t VALUES (1, 1), (11, 2)");
  }
};

TEST_F(PartitionTest, AnAuditKeepsItsPartitionsAndHoldsNobodyUp) {
  TestSession audit(node);
  EXPECT_EQ(audit("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(n) FROM t"), "3");
  given("ALTER TABLE t DETACH PARTITION t1 CONCURRENTLY");
  given("DROP TABLE t1, t2; CREATE TABLE t3 PARTITION OF t FOR VALUES FROM (0) TO (30)");
  EXPECT_EQ(audit("SELECT sum(n) FROM t"), "3");
  EXPECT_EQ(audit("INSERT INTO t VALUES (2)"), "40001");
}

TEST_F(PartitionTest, AnOldSnapshotWritesNoRowToAnOutdatedPlace) {
  for (const auto& [change, write] : std::to_array<std::pair<const char*, const char*>>(
           {{"CREATE INDEX ON t1 (n)", "UPDATE t SET n = 5"},
            {"CREATE TABLE t3 PARTITION OF t FOR VALUES FROM (20) TO (30); CREATE TABLE rest PARTITION OF t "
             "DEFAULT",
             "INSERT INTO t VALUES (25)"},
            {"CREATE TABLE t4 PARTITION OF t FOR VALUES FROM (30) TO (40)", "INSERT INTO t VALUES (35)"},
            {"CREATE TABLE t5 PARTITION OF t FOR VALUES FROM (40) TO (50)", "INSERT INTO rest VALUES (45)"},
            {"ALTER TABLE t DETACH PARTITION t2", "SELECT FROM t FOR UPDATE"},
            {"CREATE TABLE child (k int REFERENCES t); INSERT INTO child VALUES (1)", "DELETE FROM t1"}})) {
    TestSession old(node);
    old("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    given(change);
    EXPECT_EQ(old(write), "40001") << change;
  }
}

TEST_F(PartitionTest, AChangeOfAPartitionWaitsForWritersOfItsParent) {
  TestSession other(node);
  given("CREATE TABLE rest PARTITION OF t DEFAULT");
  given("BEGIN; INSERT INTO t VALUES (2, 1)");
  auto index = blocked(other, "CREATE UNIQUE INDEX ON t1 (n)");
  given("COMMIT");
  EXPECT_EQ(index.get(), "23505");

  given("BEGIN; INSERT INTO t VALUES (25, 1)");
  auto sibling = blocked(other, "CREATE TABLE t3 PARTITION OF t FOR VALUES FROM (20) TO (30)");
  given("COMMIT");
  EXPECT_EQ(sibling.get(), "23514");

  given("CREATE TABLE child (k int REFERENCES t)");
  given("BEGIN; INSERT INTO child VALUES (1)");
  auto detachment = blocked(other, "ALTER TABLE t DETACH PARTITION t1");
  given("COMMIT");
  EXPECT_EQ(detachment.get(), "23503");
}

TEST_F(PartitionTest, ANewPartitionWaitsForNoWriterUnlessThereIsADefault) {
  TestSession writer(node);
  EXPECT_EQ(writer("PREPARE put AS INSERT INTO t VALUES ($1); BEGIN; EXECUTE put(2)"), "INSERT 0 1");
  given("CREATE TABLE t3 PARTITION OF t FOR VALUES FROM (20) TO (30)");
  EXPECT_EQ(writer("EXECUTE put(25); COMMIT; TABLE t3"), "25|NULL");
}

TEST_F(PartitionTest, ReadsOnlyThePartitionsThatItsValuesName) {
  // Without an index, the first term would fail on any row of the other partition.
  given(
      "ALTER TABLE t DROP CONSTRAINT t_pkey; PREPARE q (int, int) AS SELECT n FROM t WHERE 1 / (n - $2) <> 0 "
      "AND k = $1");
  expect({{"EXECUTE q(1, 2)", "1"}, {"EXECUTE q(11, 1)", "2"}, {"EXECUTE q(2, 1)", "22012"}});
  EXPECT_TRUE(sql("EXPLAIN SELECT * FROM t WHERE k >= 10").contains("Partitions: t2;"));
}

TEST_F(PartitionTest, LargeStatementsCrossPartitions) {
  given(
      "CREATE TABLE t3 PARTITION OF t FOR VALUES FROM (20) TO (12000); CREATE INDEX ON t (n);"
      "CREATE TABLE t4 PARTITION OF t FOR VALUES FROM (12000) TO (12001); CREATE TABLE rest PARTITION OF t "
      "DEFAULT; TRUNCATE t");
  for (int k = 0; k < 20000; ++k) sql.copy_input.push_back(fmt::format("{}\t{}\n", k * 7919 % 20000, k % 2));
  expect({{"COPY t FROM STDIN", "COPY 20000"},
          {"SELECT count(*), sum(k), sum(n) FROM t", "20000|199990000|10000"},
          {"SELECT count(*) FROM t WHERE k >= 25", "19975"},
          {"UPDATE t SET n = n + 1", "UPDATE 20000"},
          {"DELETE FROM t WHERE k % 4 = 1", "DELETE 5000"},
          {"SELECT count(*) FROM t WHERE n = 2", "5000"}});
}

TEST_F(PartitionTest, RightsAreThoseOfTheTableThatIsNamed) {
  given(
      "CREATE USER clerk; GRANT SELECT, INSERT, UPDATE ON t TO clerk; GRANT CREATE ON SCHEMA public TO "
      "clerk");
  TestSession clerk(node, "clerk");
  EXPECT_EQ(clerk("INSERT INTO t VALUES (2); UPDATE t SET k = 12 WHERE k = 2; SELECT count(*) FROM t"), "3");
  for (const char* text : {"TABLE t1", "DROP TABLE t1", "CREATE TABLE mine PARTITION OF t DEFAULT",
                           "ALTER TABLE t DETACH PARTITION t1"})
    EXPECT_EQ(clerk(text), "42501") << text;
}

TEST_F(PartitionTest, AStatementCannotNarrowTheDefaultThatItWrites) {
  given(R"(CREATE TABLE rest PARTITION OF t DEFAULT PARTITION BY LIST (k);
           CREATE TABLE last PARTITION OF rest DEFAULT;
           CREATE FUNCTION with_room() RETURNS int LANGUAGE plpgsql AS $$BEGIN
             CREATE TABLE t3 PARTITION OF t FOR VALUES FROM (20) TO (30); RETURN 25; END$$)");
  expect({{"INSERT INTO rest SELECT with_room()", "55006"},
          {"INSERT INTO last SELECT with_room()", "55006"},
          {"SELECT with_room()", "25"}});
}

TEST_F(PartitionTest, OutlastsARestart) {
  sql.session.reset();
  node.restart();
  EXPECT_EQ(TestSession(node)("INSERT INTO t VALUES (12, 3); TABLE t2"), "11|2;12|3");
}

}  // namespace
}  // namespace tideline::sql_test
