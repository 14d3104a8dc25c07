#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class RightsTest : public EngineTest {
 protected:
  RightsTest() {
    given(R"(CREATE USER clerk; CREATE SCHEMA books; GRANT USAGE ON SCHEMA books TO clerk;
             CREATE TABLE books.entries (n int); INSERT INTO books.entries VALUES (1))");
  }
};

TEST_F(RightsTest, AnOldSnapshotKeepsNoRight) {
  struct Case {
    std::string grant;
    std::string use;
    std::string revoke;
  };
  TestSession victim(node);
  given("CREATE SEQUENCE counter; CREATE DOMAIN books.cents AS int; CREATE TABLE payroll (n int)");
  const std::string usage = "GRANT USAGE ON SCHEMA books TO clerk; GRANT ALL ON books.entries TO clerk";
  const std::string no_usage = "REVOKE USAGE ON SCHEMA books FROM clerk";
  for (const auto& [grant, use, revoke] : std::vector<Case>{
           {usage, "SELECT * FROM books.entries", no_usage},
           {usage, "INSERT INTO books.entries VALUES (2)", no_usage},
           {usage, "SELECT 1::books.cents", no_usage},
           {"GRANT SELECT ON counter TO clerk", "SELECT * FROM counter", "REVOKE ALL ON counter FROM clerk"},
           {"GRANT pg_read_all_data TO clerk", "SELECT * FROM payroll", "REVOKE pg_read_all_data FROM clerk"},
           {"ALTER USER clerk SUPERUSER", fmt::format("SELECT pg_cancel_backend({})", victim.session->id()),
            "ALTER USER clerk NOSUPERUSER"}}) {
    given(grant);
    TestSession clerk(node, "clerk");
    EXPECT_EQ(clerk("BEGIN ISOLATION LEVEL REPEATABLE READ; PREPARE it AS " + use), "PREPARE");
    EXPECT_NE(clerk("EXECUTE it"), "42501") << use;
    given(revoke);
    EXPECT_EQ(clerk("SAVEPOINT s; EXECUTE it"), "42501") << use;
    EXPECT_EQ(clerk("ROLLBACK TO s; " + use), "42501") << use;
  }

  given("GRANT SELECT ON payroll TO clerk");
  TestSession clerk(node, "clerk");
  EXPECT_EQ(clerk("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  given("REVOKE ALL ON payroll FROM clerk; DROP TABLE payroll");
  EXPECT_EQ(clerk("SELECT * FROM payroll"), "42501");
}

TEST_F(RightsTest, ARightThatIsLostWhileWaitingForALockIsGone) {
  given("CREATE VIEW v AS SELECT 1; ALTER VIEW v OWNER TO clerk; GRANT UPDATE ON books.entries TO clerk");
  TestSession clerk(node, "clerk");
  given("BEGIN; ALTER VIEW v OWNER TO admin");
  auto commenting = blocked(clerk, "COMMENT ON VIEW v IS 'mine'");
  given("COMMIT");
  EXPECT_EQ(commenting.get(), "42501");

  given("BEGIN; LOCK books.entries; REVOKE ALL ON books.entries FROM clerk");
  auto locking = blocked(clerk, "BEGIN; LOCK books.entries");
  given("COMMIT");
  EXPECT_EQ(locking.get(), "42501");
}

TEST_F(RightsTest, AWriteThatReadsItsTableNeedsTheRightTo) {
  given("CREATE TABLE t (n int); GRANT INSERT, UPDATE, DELETE ON t TO clerk");
  TestSession clerk(node, "clerk");
  EXPECT_EQ(clerk("UPDATE t SET n = 1"), "UPDATE 0");
  for (const char* text : {"UPDATE t SET n = n + 1", "UPDATE t SET n = 1 RETURNING n",
                           "INSERT INTO t VALUES (1) RETURNING n", "DELETE FROM t RETURNING n"})
    EXPECT_EQ(clerk(text), "42501") << text;
}

TEST_F(RightsTest, AreThoseOfTheRoleThatActs) {
  given(R"(SET search_path = books; CREATE SEQUENCE counter; SELECT nextval('counter');
           CREATE VIEW issued AS SELECT last_value FROM counter; GRANT SELECT ON issued TO clerk;
           CREATE TABLE branches (id int PRIMARY KEY); INSERT INTO branches VALUES (1), (2);
           CREATE TABLE desks (branch int DEFAULT nextval('counter') REFERENCES branches ON DELETE SET DEFAULT);
           INSERT INTO desks VALUES (1); GRANT SELECT, DELETE ON branches TO clerk;
           CREATE TABLE inbox (id int GENERATED ALWAYS AS IDENTITY); GRANT INSERT ON inbox TO clerk;
           CREATE SCHEMA home AUTHORIZATION clerk; CREATE TABLE home.a (n serial); CREATE TABLE home.b (n int))");
  TestSession clerk(node, "clerk");
  for (const auto& [text, expected] : std::vector<std::pair<std::string, std::string>>{
           {"SET search_path = books; SELECT * FROM issued", "1"},
           {"SELECT * FROM counter", "42501"},
           {"DELETE FROM branches WHERE id = 1", "DELETE 1"},
           {"SELECT lastval()", "42501"},
           {"INSERT INTO inbox DEFAULT VALUES", "INSERT 0 1"},
           {"SELECT lastval()", "42501"},
           {"SELECT count(*) FROM information_schema.constraint_column_usage", "0"},
           {"BEGIN; LOCK inbox IN ROW EXCLUSIVE MODE; COMMIT", "COMMIT"},
           {"SELECT 1; LOCK inbox IN SHARE MODE", "42501"},
           {"CREATE VIEW home.later AS SELECT * FROM desks", "CREATE VIEW"},
           {"SELECT * FROM home.later", "42501"},
           {"ALTER TABLE home.b ADD m int", "42501"},
           {"DROP TABLE entries", "42501"},
           {"DROP TABLE home.b", "DROP TABLE"},
           {"DROP SCHEMA home CASCADE", "DROP SCHEMA"}})
    EXPECT_EQ(clerk(text), expected) << text;
}

TEST_F(RightsTest, NothingIsDroppedFromUnderANewDependent) {
  TestSession other(node);
  for (const auto& [depend, drop] : std::vector<std::pair<std::string, std::string>>{
           {"ALTER TABLE t OWNER TO leaver", "DROP ROLE leaver"},
           {"GRANT SELECT ON t TO leaver", "DROP ROLE leaver"},
           {"GRANT USAGE ON s TO leaver", "DROP ROLE leaver"},
           {"CREATE SCHEMA theirs AUTHORIZATION leaver", "DROP ROLE leaver"},
           {"ALTER TABLE t ALTER n SET DEFAULT nextval('s')", "DROP SEQUENCE s"},
           {"ALTER TABLE t ADD CHECK ('i'::regclass IS NOT NULL)", "DROP INDEX i"},
           {"CREATE VIEW v AS SELECT 'i'::regclass", "DROP INDEX i"}}) {
    for (const bool drop_is_first : {false, true}) {
      given("CREATE ROLE leaver; CREATE SEQUENCE s; CREATE TABLE t (n int); CREATE TABLE u (n int)");
      given("CREATE INDEX i ON u (n)");
      given("BEGIN; " + (drop_is_first ? drop : depend));
      auto second = blocked(other, drop_is_first ? depend : drop);
      given("COMMIT");
      const std::string answer = second.get();
      EXPECT_TRUE(drop_is_first ? answer == "42704" || answer == "42P01" : answer == "2BP01")
          << depend << ": " << answer;
      given("DROP TABLE t, u CASCADE; DROP SEQUENCE IF EXISTS s; DROP SCHEMA IF EXISTS theirs");
      given("DROP ROLE IF EXISTS leaver");
    }
  }
}

}  // namespace
}  // namespace tideline::sql_test
