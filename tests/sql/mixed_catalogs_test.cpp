// A transaction never mixes definitions of two moments.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class MixedCatalogTest : public EngineTest {
 protected:
  MixedCatalogTest() { given("CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1)"); }

  // It must fail under a snapshot that lacks `meanwhile`, and succeed when it is retried.
  void expect_retry(std::string_view meanwhile, std::string_view own) {
    given("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT");
    ASSERT_TRUE(TestSession(node).session->query(meanwhile)) << meanwhile;
    expect({{own, "40001"}, {"ROLLBACK", "ROLLBACK"}});
    given(own);
  }
};

TEST_F(MixedCatalogTest, AStableFunctionOfAnOpenQueryAfterOwnDdl) {
  given(R"(CREATE FUNCTION note(i int) RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (i, i) RETURNING id';
    CREATE FUNCTION noted(i int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT note(i)); END';
    CREATE FUNCTION tally(i int) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM t WHERE a = i';
    SET enable_seqscan = off)");
  given("BEGIN; DECLARE c CURSOR FOR SELECT noted(5); TRUNCATE t; FETCH ALL c; COMMIT");
  expect({{"TABLE t", "5|5"}});
  given("BEGIN; DECLARE c CURSOR FOR SELECT tally(5); UPDATE t SET a = 2; CREATE INDEX ON t (a); SELECT");
  expect({{"FETCH ALL c", "1"}, {"ROLLBACK", "ROLLBACK"}});
  given("BEGIN; DECLARE c CURSOR FOR SELECT noted(6); CREATE UNIQUE INDEX ON t (a); FETCH ALL c; COMMIT");
  expect({{"INSERT INTO t VALUES (7, 6)", "23505"}});
}

TEST_F(MixedCatalogTest, APartitionThatLeftOrCame) {
  given(R"(CREATE TABLE entries (month int, legacy int, amount int) PARTITION BY LIST (month);
    CREATE TABLE may PARTITION OF entries FOR VALUES IN (5); CREATE TABLE june PARTITION OF entries FOR VALUES IN (6))");
  expect_retry("ALTER TABLE entries DETACH PARTITION may", "ALTER TABLE entries DROP legacy");
  expect_retry("DROP TABLE june", "TRUNCATE entries");
  given("CREATE TABLE july AS SELECT 7 AS month, 1 AS amount");
  expect_retry("ALTER TABLE entries ATTACH PARTITION july DEFAULT", "UPDATE entries SET amount = 2");
}

TEST_F(MixedCatalogTest, ANameThatHasPassedToAnother) {
  const std::string rate = "CREATE OR REPLACE FUNCTION rate(x int) RETURNS int IMMUTABLE LANGUAGE sql AS ";
  given(rate + "'SELECT 1'; CREATE TABLE k (); CREATE TYPE e AS ENUM ('a')");
  expect_retry("DROP TABLE k", "CREATE TABLE k (n int)");
  expect_retry("ALTER FUNCTION rate RENAME TO old_rate;" + rate + "'SELECT 2'",
               "CREATE VIEW v AS SELECT rate(0)");
  expect_retry("ALTER TYPE e RENAME TO old_e; CREATE TYPE e AS ENUM ('b')", "ALTER TABLE t ADD x e");
  expect_retry("ALTER TABLE k ALTER n TYPE numeric", "CREATE TABLE alike (LIKE k)");
  given("CREATE INDEX i ON t (rate(a))");
  expect_retry("DROP INDEX i", rate + "'SELECT 3'");
  expect_retry(rate + "'SELECT 4'", "ALTER TABLE t ADD g int GENERATED ALWAYS AS (rate(a)) STORED");
}

TEST_F(MixedCatalogTest, ANameThatHasGainedAnotherMeaning) {
  const std::string body = " RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1'";
  given(R"(CREATE SCHEMA front; CREATE SCHEMA aside; CREATE TYPE e AS ENUM ('a'); CREATE TABLE k ();
    CREATE FUNCTION rate(bigint))" +
        body);
  given(
      "CREATE FUNCTION fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT rate($1)'; SET search_path = "
      "front, public");
  expect_retry("CREATE FUNCTION rate(int)" + body, "ALTER TABLE t ADD CHECK (fee(a) = 1)");
  expect_retry("DROP FUNCTION rate(int); CREATE FUNCTION rate(int)" + body,
               "ALTER TABLE t ADD g int GENERATED ALWAYS AS (fee(a)) STORED");
  expect_retry("CREATE FUNCTION fee(smallint)" + body, "CREATE VIEW small AS SELECT fee(1::smallint)");
  expect_retry("DROP FUNCTION rate(int); CREATE FUNCTION rate(int)" + body,
               "CREATE VIEW rated AS SELECT rate(1)");
  expect_retry("CREATE FUNCTION front.rate(int)" + body, "ALTER TABLE t ALTER a SET DEFAULT rate(1)");
  expect_retry("CREATE TYPE front.e AS ENUM ('b')", "ALTER TABLE k ADD x e");
  expect_retry("ALTER TABLE k RENAME TO old_k; CREATE TABLE k ()", "CREATE FUNCTION of_row(k)" + body);
  expect_retry("CREATE TABLE front.k ()", "CREATE VIEW v AS SELECT 1 FROM k");

  given("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT");
  ASSERT_EQ(TestSession(node)("CREATE TEMP TABLE t (); CREATE TABLE aside.t ()"), "CREATE TABLE");
  expect({{"CREATE VIEW unaffected AS SELECT a FROM t; COMMIT", "COMMIT"}});
}

TEST_F(MixedCatalogTest, AProcedureTakesItsSnapshotAfterItsLocks) {
  given("CREATE TABLE closed (LIKE t)");
  TestSession report(node);
  TestSession payment(node);
  TestSession closer(node);
  ASSERT_EQ(report("BEGIN; LOCK closed"), "LOCK TABLE");
  ASSERT_EQ(payment("BEGIN; INSERT INTO t VALUES (2)"), "INSERT 0 1");
  auto closing = blocked(closer, R"(DO $$BEGIN COMMIT; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
    LOCK closed; LOCK t; INSERT INTO closed TABLE t; TRUNCATE t; END$$)");
  given("CREATE TABLE unrelated ()");
  ASSERT_EQ(report("COMMIT"), "COMMIT");
  while (sql(fmt::format("SELECT {} = ANY (pg_blocking_pids({}))", payment.session->id(),
                         closer.session->id())) == "f")
    ASSERT_EQ(closing.wait_for(1ms), std::future_status::timeout);
  ASSERT_EQ(payment("COMMIT"), "COMMIT");
  EXPECT_EQ(closing.get(), "DO");
  expect({{"SELECT id FROM closed UNION ALL SELECT id FROM t ORDER BY 1", "1;2"}});
}

TEST_F(MixedCatalogTest, ADeferredCheckHeedsTheNewestLockTimeout) {
  given("CREATE TABLE child (id int REFERENCES t INITIALLY DEFERRED); SET statement_timeout = '60s'");
  TestSession holder(node);
  ASSERT_EQ(holder("BEGIN; SELECT id FROM t FOR UPDATE"), "1");
  expect({{"DO 'BEGIN INSERT INTO child VALUES (1); SET LOCAL lock_timeout = 1; COMMIT; END'", "55P03"}});
}

}  // namespace
}  // namespace tideline::sql_test
