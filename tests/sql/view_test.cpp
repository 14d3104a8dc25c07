#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class ViewTest : public EngineTest {
 protected:
  ViewTest() {
    given(R"(CREATE SCHEMA books; CREATE TABLE books.accounts (id int PRIMARY KEY, holder text, secret text);
             INSERT INTO books.accounts VALUES (1, 'ann', 'a'), (2, 'bob', 'b');
             CREATE VIEW holders AS SELECT id, holder FROM books.accounts)");
  }
};

TEST_F(ViewTest, ReadsItsTablesWithItsOwnersPrivileges) {
  given("CREATE USER clerk; CREATE USER maker; GRANT CREATE ON SCHEMA public TO maker");
  TestSession clerk(node, "clerk");
  EXPECT_EQ(clerk("SELECT * FROM holders"), "42501");
  given("GRANT SELECT ON holders TO clerk");
  EXPECT_EQ(clerk("SELECT a.holder, current_user FROM holders a JOIN holders b USING (id) WHERE id = 2"),
            "bob|clerk");
  EXPECT_EQ(clerk("SELECT (SELECT secret FROM books.accounts LIMIT 1) FROM holders"), "42501");
  EXPECT_EQ(clerk("DROP VIEW holders"), "42501");
  TestSession maker(node, "maker");
  EXPECT_EQ(maker("CREATE VIEW mine AS SELECT * FROM holders"), "CREATE VIEW");
  EXPECT_EQ(maker("SELECT * FROM mine"), "42501");
  EXPECT_EQ(sql("DROP ROLE clerk"), "2BP01");

  EXPECT_EQ(clerk("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM holders"), "2");
  given("CREATE TABLE unrelated (n int)");
  EXPECT_EQ(clerk("SELECT count(*) FROM holders"), "2");
  given("REVOKE SELECT ON holders FROM clerk");
  EXPECT_EQ(clerk("SELECT count(*) FROM holders"), "42501");
  EXPECT_EQ(clerk("ROLLBACK"), "ROLLBACK");

  given("GRANT SELECT ON holders TO clerk; ALTER VIEW holders OWNER TO maker");
  EXPECT_EQ(clerk("SELECT count(*) FROM holders"), "42501");
  // A dump sets owners before it grants them anything.
  expect({{"CREATE VIEW above AS SELECT * FROM holders", "CREATE VIEW"}, {"SELECT * FROM above", "42501"}});
}

TEST_F(ViewTest, IsNeverLeftWithoutWhatItNeeds) {
  TestSession other(node);
  given("BEGIN; CREATE VIEW secrets AS SELECT secret FROM books.accounts");
  auto dropping = blocked(other, "ALTER TABLE books.accounts DROP COLUMN secret");
  given("COMMIT");
  EXPECT_EQ(dropping.get(), "2BP01");

  given("DROP VIEW secrets; BEGIN; ALTER TABLE books.accounts DROP COLUMN secret");
  auto creating = blocked(other, "CREATE VIEW secrets AS SELECT secret FROM books.accounts");
  given("COMMIT");
  EXPECT_EQ(creating.get(), "42703");
}

TEST_F(ViewTest, IsMadeAnewIfItIsDroppedWhileItsReplacementWaits) {
  TestSession other(node);
  given("CREATE VIEW v AS SELECT 1 AS n");
  given("BEGIN; DROP VIEW v");
  auto replacing = blocked(other, "CREATE OR REPLACE VIEW v AS SELECT 'new' AS word");
  given("COMMIT");
  EXPECT_EQ(replacing.get(), "CREATE VIEW");
  EXPECT_EQ(sql("TABLE v"), "new");
}

TEST_F(ViewTest, CannotNameItself) {
  given("CREATE VIEW v AS SELECT 1 AS n");
  EXPECT_EQ(sql("CREATE OR REPLACE VIEW v AS SELECT n + 1 AS n FROM v"), "0A000");
  EXPECT_EQ(sql("CREATE OR REPLACE VIEW v AS SELECT 2 AS n WHERE 'v'::regclass IS NOT NULL"), "0A000");
  EXPECT_EQ(sql("TABLE v"), "1");
  given("CREATE OR REPLACE VIEW v AS WITH v AS (SELECT 3 AS n) SELECT n FROM v");
  EXPECT_EQ(sql("TABLE v"), "3");
}

// So must its definition, which is what a dump holds.
TEST_F(ViewTest, GivesWhatItsQueryGaveWhateverIsRenamedOrAdded) {
  const std::string long_name(70, 'x');
  for (const auto& [query, rows] : std::vector<std::pair<std::string, std::string>>{
           {"SELECT id FROM live.t WHERE NOT EXISTS (SELECT FROM old.t WHERE old.t.id = live.t.id)", "2"},
           {"SELECT (SELECT live.t.* FROM old.t) FROM live.t", "1;2"},
           {"SELECT * FROM (SELECT count(*) FROM live.t, old.t) s", "2"},
           {"SELECT id FROM live.t WHERE EXISTS (SELECT FROM old.t WHERE t.id < live.t.id) FOR SHARE OF t",
            "2"},
           {"SELECT id FROM live.v WHERE NOT EXISTS (SELECT FROM old.v WHERE old.v.id = live.v.id)", "2"},
           {"SELECT count(*) FROM slot WHERE '2024-05-01 10:00' BETWEEN opens AND day", "1"},
           {"SELECT count(*) FROM slot WHERE '05/01/2024 10:00' BETWEEN opens::timestamptz AND day", "1"},
           {"SELECT (SELECT " + long_name + " FROM slot) AS x FROM wide", "7"},
           {R"(SELECT (SELECT U&"\0069d" FROM slot) AS x FROM old.t)", "1"},
           {"SELECT EXISTS (SELECT * FROM slot x JOIN slot y USING (opens), slot z)", "t"},
           {"SELECT * FROM live.t JOIN (SELECT 2.0 AS id) s USING (id)", "2.0"},
           {"SELECT * FROM (SELECT 2 AS id) s JOIN live.t USING (id)", "2"},
           {"SELECT * FROM live.t FULL JOIN (SELECT 2 AS id) s USING (id) ORDER BY 1", "1;2"},
           {"SELECT * FROM live.t LEFT JOIN (SELECT 2.0 AS id) s USING (id) WHERE id = 2", "2"},
           {"SELECT count(*) FROM live.t a NATURAL JOIN old.t b", "1"},
           {"SELECT date '2024-05-'\n'02' AS a, date U&'2024-05-0!0033' UESCAPE '!'",
            "2024-05-02|2024-05-03"},
           {"SELECT '{debit}'::_side", "{debit}"},
           {"SELECT day FROM ONLY (slot)", "2024-05-01"},
           {"SELECT s.day FROM ONLY (slot) s, slot *", "2024-05-01"}}) {
    SCOPED_TRACE(query);
    given(fmt::format(R"(BEGIN; CREATE SCHEMA live; CREATE SCHEMA old; CREATE TABLE live.t (id int);
        CREATE TABLE old.t (id int); INSERT INTO live.t VALUES (1), (2); INSERT INTO old.t VALUES (1);
        CREATE VIEW live.v AS SELECT * FROM live.t; CREATE VIEW old.v AS SELECT * FROM old.t;
        CREATE TABLE slot (opens timestamp, day date); INSERT INTO slot VALUES ('2024-05-01 09:00', '2024-05-01');
        CREATE TYPE side AS ENUM ('debit'); CREATE TABLE wide ({} int); INSERT INTO wide VALUES (7))",
                      long_name));
    EXPECT_EQ(sql(query), rows);
    given("CREATE VIEW kept AS " + query);
    given(fmt::format(R"(ALTER TABLE slot ADD {} int, ADD id int; ALTER TABLE slot RENAME TO slots;
        ALTER TABLE live.t ADD z int DEFAULT 1; ALTER TABLE old.t ADD z int DEFAULT 2; ALTER TABLE old.t RENAME id TO n;
        ALTER TABLE old.t RENAME TO u; ALTER TYPE side RENAME TO way; SET LOCAL DateStyle = DMY)",
                      long_name));
    EXPECT_EQ(sql("SELECT * FROM kept"), rows);
    EXPECT_EQ(sql(sql("SELECT pg_get_viewdef('kept')")), rows);
    given("ROLLBACK");
  }
}

TEST_F(ViewTest, ItsColumnsKeepTheirDomains) {
  given(R"(CREATE DOMAIN cents AS bigint; CREATE TABLE wallet (id int PRIMARY KEY, credit cents);
           CREATE VIEW a AS SELECT credit, credit + 1 AS more, 1::cents AS one, coalesce(credit, credit) AS either,
             (SELECT credit) AS again, sum(credit) FROM wallet GROUP BY id;
           CREATE VIEW b AS SELECT credit, one FROM a UNION SELECT one, more FROM a)");
  const std::string types = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = ";
  EXPECT_EQ(sql(types + "'a'::regclass"), "cents;bigint;cents;cents;cents;numeric");
  EXPECT_EQ(sql(types + "'b'::regclass"), "cents;bigint");
}

TEST_F(ViewTest, SurvivesARestartAndRefusesWrites) {
  given("ALTER TABLE books.accounts RENAME holder TO name");
  sql.session.reset();
  node.restart();
  TestSession again(node);
  EXPECT_EQ(again("SELECT holder FROM holders WHERE id = 1"), "ann");
  EXPECT_EQ(again("SELECT pg_get_viewdef('holders')"),
            " SELECT id, holder FROM books.accounts accounts(id, holder);");
  EXPECT_EQ(again("DELETE FROM holders"), "0A000");
}

}  // namespace
}  // namespace tideline::sql_test
