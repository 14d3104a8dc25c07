// DDL that waits: whom it holds up meanwhile, and what it tests again afterwards.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class WaitingDdlTest : public EngineTest {
 protected:
  TestSession holder{node};
  TestSession migration{node};
};

TEST_F(WaitingDdlTest, LetsPaymentsPassWhileItWaitsForAFurtherLock) {
  const std::string writer = "UPDATE accounts SET balance = 1 WHERE id = 1";
  given("SET lock_timeout = '30s'");
  for (const auto& [held, change] : std::vector<std::pair<std::string, std::string>>{
           {writer, "ALTER TABLE entries ADD FOREIGN KEY (payee) REFERENCES accounts NOT VALID"},
           {writer, "ALTER TABLE entries DROP CONSTRAINT old_key"},
           {writer, "BEGIN; LOCK entries, accounts; COMMIT"},
           {writer, "BEGIN; LOCK accounts IN EXCLUSIVE MODE; COMMIT"},
           {"GRANT SELECT ON entries TO PUBLIC", "CREATE INDEX CONCURRENTLY ON entries (account)"},
           {"SELECT nextval('entries_id_seq')", "ALTER TABLE entries DROP COLUMN note"},
           {"INSERT INTO fees VALUES (1)", "ALTER DOMAIN cents ADD CHECK (VALUE > 0)"}}) {
    given(R"(CREATE DOMAIN cents AS int; CREATE TABLE accounts (id int PRIMARY KEY, balance int);
             CREATE TABLE entries (id serial, account int CONSTRAINT old_key REFERENCES accounts, payee int, note cents);
             CREATE TABLE fees (fee cents); INSERT INTO accounts VALUES (1, 0), (2, 0))");
    holder("BEGIN; " + held);
    migration.error = {};
    auto changing = blocked(migration, change);
    EXPECT_EQ(sql("INSERT INTO entries (account) VALUES (2)"), "INSERT 0 1") << change;
    holder("COMMIT");
    changing.get();
    EXPECT_EQ(migration.error.message, "") << change;
    given("DROP TABLE entries, accounts, fees; DROP DOMAIN cents");
  }
}

TEST_F(WaitingDdlTest, AnotherAttemptKeepsTheTransactionsEarlierWorkAndSeesNewRows) {
  given(
      "CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE entries (account int); SET lock_timeout = "
      "'30s'");
  holder("BEGIN; INSERT INTO accounts VALUES (1)");
  migration("BEGIN; CREATE TABLE done (n int); INSERT INTO done VALUES (1); SAVEPOINT s");
  auto changing =
      blocked(migration, "ALTER TABLE entries ADD n serial, ADD FOREIGN KEY (account) REFERENCES accounts");
  EXPECT_EQ(sql("INSERT INTO entries VALUES (2)"), "INSERT 0 1");
  holder("COMMIT");
  EXPECT_EQ(changing.get(), "23503");
  EXPECT_EQ(migration("ROLLBACK TO s; COMMIT; SELECT * FROM done"), "1");
  EXPECT_EQ(sql("SELECT * FROM entries"), "2");
}

TEST_F(WaitingDdlTest, ASuperuserThatIsDemotedMeanwhileChangesNothing) {
  given("CREATE USER other; CREATE USER clerk; CREATE TABLE t (n int); ALTER TABLE t OWNER TO other");
  for (const char* change : {"ALTER USER admin NOSUPERUSER", "DROP USER admin", "CREATE USER heir SUPERUSER",
                             "ALTER USER clerk PASSWORD 'p'", "ALTER USER clerk SET jit = off",
                             "GRANT pg_read_all_data TO clerk", "GRANT CREATE ON SCHEMA public TO clerk",
                             "ALTER TABLE t OWNER TO clerk", "CREATE TABLE taken (n int)"}) {
    given("ALTER USER other SUPERUSER");
    TestSession other(node, "other");
    holder("BEGIN; CREATE TABLE taken (); LOCK t; ALTER USER clerk LOGIN; ALTER USER other NOSUPERUSER");
    auto changing = blocked(other, change);
    holder("DROP TABLE taken; COMMIT");
    EXPECT_EQ(changing.get(), "42501") << change;
  }
}

TEST_F(WaitingDdlTest, OneSuperuserThatCanLogInRemains) {
  given("CREATE USER other SUPERUSER");
  TestSession other(node, "other");
  holder("BEGIN; ALTER USER other NOLOGIN");
  auto changing = blocked(other, "ALTER USER admin NOLOGIN");
  holder("COMMIT");
  EXPECT_EQ(changing.get(), "42501");
  EXPECT_EQ(other("DROP USER admin"), "42501");
}

TEST_F(WaitingDdlTest, ARoleThatChangesItselfHoldsUpNoOtherRolesChange) {
  given("CREATE USER guest; CREATE USER leaver; SET lock_timeout = '10s'");
  TestSession guest(node, "guest");
  EXPECT_EQ(guest("BEGIN; ALTER USER guest PASSWORD 'p'; ALTER USER guest SET jit = off"), "ALTER ROLE");
  auto barring = blocked(migration, "ALTER USER guest NOLOGIN");
  expect({{"ALTER USER leaver NOLOGIN", "ALTER ROLE"},
          {"REVOKE pg_read_all_data FROM leaver", "REVOKE ROLE"},
          {"CREATE USER newcomer", "CREATE ROLE"},
          {"DROP USER leaver", "DROP ROLE"}});
  guest("COMMIT");
  EXPECT_EQ(barring.get(), "ALTER ROLE");
}

TEST_F(WaitingDdlTest, AChangeThatDoesNotFitAnOldSnapshotIsAConflict) {
  given(
      "CREATE DOMAIN code AS int; CREATE TABLE codes (code code); CREATE SEQUENCE s; CREATE VIEW v AS SELECT "
      "1 AS n");
  for (const auto& [other, own] : std::vector<std::pair<std::string, std::string>>{
           {"CREATE DOMAIN cents AS bigint; CREATE DOMAIN price AS cents",
            "ALTER DOMAIN price ADD CHECK (VALUE > 0)"},
           {"DROP TABLE codes", "DROP DOMAIN code"},
           {"CREATE OR REPLACE VIEW v AS SELECT 2 AS n", "COMMENT ON VIEW v IS 'newer'"}}) {
    migration("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    given(other);
    EXPECT_EQ(migration(own), "40001") << own;
    EXPECT_NE(migration("ROLLBACK; " + own), "40001") << own;
  }
  migration("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  given("DROP SEQUENCE s");
  EXPECT_EQ(migration("SAVEPOINT s; CREATE TABLE t (n int DEFAULT nextval('s'))"), "42704");
  EXPECT_EQ(migration("ROLLBACK TO s; CREATE TABLE t (n serial); INSERT INTO t VALUES (DEFAULT); COMMIT"),
            "COMMIT");
}

}  // namespace
}  // namespace tideline::sql_test
