// SET tideline.as_of.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class AsOfTest : public EngineTest {
 protected:
  AsOfTest() : EngineTest({}, {.history_window = 24h}) { tideline::must(node.database->clean_up()); }

  // The statement that goes back to now.
  std::string back_to_now() const {
    return fmt::format("SET tideline.as_of = '{}'", node.storage.log->end());
  }
};

TEST_F(AsOfTest, ShowsTheSchemaAndRowsOfThatMoment) {
  given(R"(CREATE TYPE mood AS ENUM ('calm');
           CREATE TABLE kept (id int PRIMARY KEY, m mood, n int, note text);
           CREATE INDEX by_n ON kept (n);
           CREATE TABLE emptied (id serial PRIMARY KEY);
           CREATE TABLE dropped (id int PRIMARY KEY, body text);
           CREATE VIEW one AS SELECT 1 AS n;
           INSERT INTO kept VALUES (1, 'calm', 5, 'a note');
           INSERT INTO emptied VALUES (7);
           INSERT INTO dropped VALUES (1, repeat('x', 100000)))");
  const std::string back = back_to_now();
  given(R"(DROP TABLE dropped; TRUNCATE emptied; DROP INDEX by_n; CREATE TABLE later (id int PRIMARY KEY);
           ALTER TABLE kept DROP COLUMN note; ALTER TABLE kept ALTER n TYPE text; UPDATE kept SET n = 'six';
           ALTER TYPE mood RENAME VALUE 'calm' TO 'wild'; CREATE OR REPLACE VIEW one AS SELECT 2 AS n)");
  tideline::must(node.database->clean_up());
  expect({{"SELECT * FROM kept", "1|wild|six"},
          {back, "SET"},
          {"SELECT * FROM kept", "1|calm|5|a note"},
          {"SELECT id FROM kept WHERE n = 5", "1"},
          {"SELECT * FROM emptied, one", "7|1"},
          {"SELECT body = repeat('x', 100000) FROM dropped", "t"},
          {"SELECT count(*) FROM pg_class WHERE relname IN ('dropped', 'by_n')", "2"},
          {"SELECT * FROM later", "42P01"},
          {"SELECT last_value FROM emptied_id_seq", "0A000"},
          {"BEGIN; LOCK dropped IN ACCESS SHARE MODE; COMMIT", "COMMIT"},
          {"RESET tideline.as_of", "RESET"},
          {"SELECT * FROM kept", "1|wild|six"}});
}

TEST_F(AsOfTest, AStatementThatChoosesTheMomentCannotReadTables) {
  given(R"(CREATE TABLE t (id int); INSERT INTO t VALUES (1);
           CREATE FUNCTION go(moment text) RETURNS text LANGUAGE plpgsql
             AS $$BEGIN PERFORM set_config('tideline.as_of', moment, true); RETURN ''; END$$)");
  const Lsn moment = node.storage.log->end();
  const std::string choice = fmt::format("set_config('tideline.as_of', '{}', false)", moment);
  given("UPDATE t SET id = 2");
  expect({{"SELECT " + choice + ", (SELECT id FROM t)", "25001"},
          {"SELECT id FROM " + choice + ", t", "25001"},
          {fmt::format("SELECT go('{}'), id FROM t", moment), "25001"},
          {"SELECT id FROM t", "2"},
          {"SELECT " + choice, moment.to_string()},
          {"SELECT id FROM t", "1"},
          {"SELECT set_config('tideline.as_of', '', false), id FROM t", "25001"}});
}

TEST_F(AsOfTest, AProcedureThatGoesBackHasTheFunctionsOfThatMoment) {
  const std::string fee = "CREATE OR REPLACE FUNCTION fee() RETURNS int IMMUTABLE LANGUAGE sql AS ";
  given(fee + R"('SELECT 10'; CREATE PROCEDURE report(moment text, OUT paid int) LANGUAGE plpgsql AS
    $$BEGIN COMMIT; PERFORM set_config('tideline.as_of', moment, true); paid := fee(); END$$)");
  const Lsn moment = node.storage.log->end();
  given(fee + "'SELECT 50'");
  expect({{fmt::format("CALL report('{}', NULL)", moment), "10"}});
}

TEST_F(AsOfTest, ATransactionSeesOneMomentAndCannotWrite) {
  given("CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t VALUES (1)");
  const std::string back = back_to_now();
  given("UPDATE t SET id = 2");
  expect({{"BEGIN; SELECT * FROM t", "2"},
          {back, "SET"},
          {"SELECT * FROM t", "25001"},
          {"ROLLBACK; BEGIN READ WRITE; SAVEPOINT s", "SAVEPOINT"},
          {back, "SET"},
          {"SELECT * FROM t", "1"},
          {"ROLLBACK TO s; SHOW transaction_read_only", "on"},
          {"DROP TABLE t", "25006"},
          {"ROLLBACK TO s; SELECT * FROM t", "25001"},
          {"ROLLBACK", "ROLLBACK"},
          {back, "SET"},
          {"DELETE FROM t", "25006"},
          {"TRUNCATE t", "25006"},
          {"SELECT * FROM t FOR UPDATE", "25006"},
          {"SELECT nextval('t_id_seq')", "25006"},
          {"BEGIN; LOCK t", "25006"},
          {"ROLLBACK; RESET ALL", "RESET"},
          {"DELETE FROM t WHERE id = 2", "DELETE 1"}});
}

TEST_F(AsOfTest, AGrantMustHoldBothThenAndNow) {
  given(R"(CREATE ROLE clerk LOGIN; CREATE TABLE both_times (id int); CREATE TABLE revoked (id int);
           CREATE TABLE dropped (id int); CREATE TABLE granted_later (id int);
           GRANT SELECT ON both_times, revoked, dropped TO clerk)");
  const std::string back = back_to_now();
  given("REVOKE SELECT ON revoked FROM clerk; DROP TABLE dropped; GRANT SELECT ON granted_later TO clerk");
  TestSession clerk(node, "clerk");
  EXPECT_EQ(clerk(back), "SET");
  EXPECT_EQ(clerk("SELECT count(*) FROM both_times"), "0");
  for (const std::string table : {"revoked", "dropped", "granted_later"})
    EXPECT_EQ(clerk("SELECT count(*) FROM " + table), "42501") << table;
}

TEST_F(AsOfTest, TakesATimeInAnyZoneAndRefusesWhatItCannotShow) {
  given("CREATE TABLE t (id int); INSERT INTO t VALUES (1); SET TimeZone = 'Asia/Kolkata'");
  const std::string back = fmt::format("SET tideline.as_of = '{}'", sql("SELECT clock_timestamp()"));
  given("SELECT pg_sleep(0.001); DELETE FROM t; RESET TimeZone");
  expect({{back, "SET"},
          {"SELECT * FROM t", "1"},
          {"SET tideline.as_of = '2027-01-04 22:00'", "22023"},
          {"SET tideline.asof = '0/1'", "42704"},
          {"SET tideline.as_of = '0/1'; SELECT 1", "22023"},
          {"SET tideline.as_of = '2001-01-01 00:00Z'; SELECT 1", "22023"},
          {"SET tideline.as_of = '294276-01-01 00:00Z'; SELECT 1", "22023"}});
}

}  // namespace
}  // namespace tideline::sql_test
