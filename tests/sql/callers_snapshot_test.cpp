// A stable function sees what its statement sees, also if that statement has no plan.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class CallersSnapshotTest : public EngineTest {
 protected:
  CallersSnapshotTest() {
    given(R"(CREATE TABLE rates AS SELECT 100 AS rate; CREATE TABLE recorded (x int);
             CREATE FUNCTION rate() RETURNS int STABLE LANGUAGE plpgsql AS $$
               DECLARE seen int := (SELECT rate FROM rates);
               BEGIN PERFORM pg_advisory_xact_lock(1); RETURN seen; END$$;
             CREATE PROCEDURE record(x int) LANGUAGE sql AS 'INSERT INTO recorded VALUES (x)';
             PREPARE store(int) AS INSERT INTO recorded VALUES ($1))");
  }
};

TEST_F(CallersSnapshotTest, NoCommitShowsBetweenTwoCalls) {
  TestSession other(node);
  for (const std::string text :
       {"CALL record(rate() + rate())", "EXECUTE store(rate() + rate())",
        "DO $$BEGIN CALL record(rate() + rate()); END$$",
        "INSERT INTO recorded VALUES (1), (1); ALTER TABLE recorded ALTER x TYPE bigint USING x * rate()"}) {
    given("DELETE FROM recorded; UPDATE rates SET rate = 100");
    EXPECT_EQ(other("BEGIN; SELECT pg_advisory_xact_lock(1); UPDATE rates SET rate = 7 RETURNING rate"), "7");
    auto waiting = blocked(sql, text);
    EXPECT_EQ(other("COMMIT"), "COMMIT");
    waiting.wait();
    EXPECT_EQ(sql("SELECT sum(x) FROM recorded"), "200") << text;
  }
}

TEST_F(CallersSnapshotTest, EarlierWritesOfTheCallingFunctionShow) {
  for (const std::string_view text :
       {"EXECUTE 'CALL record(rate())'",
        "INSERT INTO recorded VALUES (1); ALTER TABLE recorded ALTER x TYPE bigint USING x * rate()",
        "INSERT INTO recorded VALUES (1); ALTER TABLE recorded DROP x, ADD x int DEFAULT rate()"}) {
    given("DELETE FROM recorded; UPDATE rates SET rate = 100");
    given(fmt::format(R"(CREATE OR REPLACE FUNCTION reprice() RETURNS void LANGUAGE plpgsql AS $$
                           BEGIN UPDATE rates SET rate = 7; {}; END$$; SELECT reprice())",
                      text));
    EXPECT_EQ(sql("SELECT x FROM recorded"), "7") << text;
  }
}

class NewerDefinitionTest : public EngineTest {
 protected:
  NewerDefinitionTest() {
    given(R"(CREATE TABLE t AS SELECT 1 AS n; SET enable_seqscan = off;
      CREATE TABLE p (k int, n int) PARTITION BY LIST (k); CREATE INDEX ON p (n);
      CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE p2 AS SELECT 2 AS k, 1 AS n;
      CREATE FUNCTION run(ddl text) RETURNS text LANGUAGE plpgsql AS $$BEGIN EXECUTE ddl; RETURN ''; END$$;
      CREATE FUNCTION ask(query text) RETURNS text STABLE LANGUAGE plpgsql
        AS 'DECLARE r text; BEGIN EXECUTE query INTO r; RETURN r; END')");
  }

  std::string after(std::string_view ddl, std::string_view query) {
    std::string answer = sql(fmt::format("BEGIN; SELECT ask(run($${}$$) || $${}$$)", ddl, query));
    given("ROLLBACK");
    return answer;
  }
};

TEST_F(NewerDefinitionTest, ShowsWithoutTheNewerRows) {
  EXPECT_EQ(after("CREATE TABLE made ()", "SELECT to_regclass('made')"), "made");
  EXPECT_EQ(after("CREATE TABLE made AS TABLE t; CREATE INDEX ON made (n)",
                  "SELECT count(*) FROM made WHERE n = 1"),
            "0");
  EXPECT_EQ(after("ALTER TABLE t ADD m int DEFAULT 5; UPDATE t SET n = 2", "SELECT n + m FROM t"), "6");
  EXPECT_EQ(after("TRUNCATE t; INSERT INTO t VALUES (2)", "SELECT count(*) FROM t"), "0");
  EXPECT_EQ(after("DROP TABLE t", "TABLE t"), "42P01");
  EXPECT_EQ(after("UPDATE p2 SET n = 2; ALTER TABLE p ATTACH PARTITION p2 DEFAULT",
                  "SELECT count(*) FROM p WHERE n = 1"),
            "1");
}

TEST_F(NewerDefinitionTest, SystemViewsListWhatTheSnapshotHas) {
  EXPECT_EQ(after("CREATE TABLE made ()", "SELECT count(*) FROM pg_class WHERE relname = 'made'"), "0");
  EXPECT_EQ(after("DROP TABLE t", "SELECT count(*) FROM pg_tables WHERE tablename = 't'"), "1");
  EXPECT_EQ(after("ALTER TABLE t RENAME n TO m",
                  "SELECT column_name FROM information_schema.columns WHERE table_name = 't'"),
            "n");
  given(R"(BEGIN; CREATE TABLE made_before ();
           DECLARE c CURSOR FOR SELECT ask($$SELECT max(relname) FROM pg_class WHERE relname ~ '^made'$$);
           CREATE TABLE made_later ())");
  expect({{"FETCH c", "made_before"},
          {"SELECT ask($$SELECT max(relname) FROM pg_class WHERE relname ~ '^made'$$)", "made_later"}});
}

TEST_F(NewerDefinitionTest, ARewrittenTableIsRefused) {
  EXPECT_EQ(after("UPDATE t SET n = 2; ALTER TABLE t ALTER n TYPE text", "TABLE t"), "0A000");
}

TEST_F(NewerDefinitionTest, ANameIsFoundWithoutAQuery) {
  given(R"(CREATE FUNCTION is_there(name text) RETURNS bool STABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN to_regclass(name) IS NOT NULL; END')");
  expect({{"SELECT is_there(run('CREATE TABLE made ()') || 'made')", "t"}});
}

TEST_F(NewerDefinitionTest, AnotherSessionsNewTreesAreNotRead) {
  given(R"(BEGIN; DECLARE c CURSOR FOR SELECT ask('SELECT count(*) FROM t WHERE n = 1');
           DECLARE d CURSOR FOR SELECT ask('SELECT n FROM p2'); CREATE TABLE made ())");
  EXPECT_EQ(TestSession(node)(R"(UPDATE t SET n = 2; CREATE INDEX ON t (n);
                                 UPDATE p2 SET n = 2; ALTER TABLE p2 ALTER n TYPE text)"),
            "ALTER TABLE");
  expect({{"FETCH c", "1"}, {"FETCH d", "40001"}});
}

TEST_F(NewerDefinitionTest, ARefreshedViewDoesNotPassForEmpty) {
  constexpr std::string_view kCreate = "CREATE MATERIALIZED VIEW m AS SELECT n FROM t";
  EXPECT_EQ(after(kCreate, "SELECT count(*) FROM m"), "0A000");
  given(kCreate);
  EXPECT_EQ(after("REFRESH MATERIALIZED VIEW m", "SELECT count(*) FROM m"), "0A000");
  EXPECT_EQ(after("CREATE INDEX ON m (n)", "SELECT count(*) FROM m"), "1");
}

TEST_F(NewerDefinitionTest, AnIndexThatWasFinishedSinceIsNotRead) {
  TestSession builder(node);
  TestSession writer(node);
  const std::string lock = "BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE";
  given(lock);
  auto built = blocked(builder, "CREATE INDEX CONCURRENTLY ON t (n)");
  auto locked = blocked(writer, lock);  // It comes between the build's two transactions.
  given("COMMIT");
  EXPECT_EQ(locked.get(), "LOCK TABLE");
  given("BEGIN; DECLARE c CURSOR FOR SELECT ask('SELECT count(*) FROM t WHERE n = 1')");
  EXPECT_EQ(writer("UPDATE t SET n = 2; COMMIT"), "COMMIT");
  EXPECT_EQ(built.get(), "CREATE INDEX");
  expect({{"CREATE TABLE made (); FETCH c", "1"}});
}

}  // namespace
}  // namespace tideline::sql_test
