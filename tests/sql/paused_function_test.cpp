// A set-returning function in SQL whose last query waits for its caller to read on.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class PausedFunctionTest : public EngineTest {
 protected:
  PausedFunctionTest() {
    given(R"(CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2), (3);
      CREATE FUNCTION claim() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED')");
  }
};

TEST_F(PausedFunctionTest, LocksOnlyTheRowsThatAreRead) {
  expect({{"BEGIN; SAVEPOINT s; SELECT claim() LIMIT 1", "1"}});
  // This session ends with the function paused.
  EXPECT_EQ(TestSession(node)("BEGIN; DECLARE c CURSOR FOR SELECT claim(); FETCH c"), "2");
  EXPECT_EQ(TestSession(node)("SELECT claim()"), "2;3");
}

TEST_F(PausedFunctionTest, LendsItsOwnersRightsOnlyToItsOwnQuery) {
  given(R"(CREATE ROLE clerk LOGIN;
    CREATE FUNCTION who() RETURNS SETOF text SECURITY DEFINER LANGUAGE sql AS 'SELECT current_user::text || id FROM jobs')");
  EXPECT_EQ(TestSession(node, "clerk")("SELECT who() || current_user LIMIT 2"), "admin1clerk;admin2clerk");
  given("REVOKE EXECUTE ON FUNCTION who FROM PUBLIC");
  EXPECT_EQ(TestSession(node, "clerk")("SELECT who()"), "42501");
}

TEST_F(PausedFunctionTest, PausesUnderASavepointThatIsNewerThanItsCursor) {
  expect({{"BEGIN; DECLARE c CURSOR FOR SELECT claim(); SAVEPOINT s; FETCH c", "1"}});
  EXPECT_EQ(TestSession(node)("SELECT claim()"), "2;3");
  expect({{"ROLLBACK TO s; FETCH c", "2"}});
  EXPECT_EQ(TestSession(node)("SELECT claim()"), "1;3");
  EXPECT_EQ(TestSession(node)("SET lock_timeout = 1; TRUNCATE jobs"), "55P03");
}

TEST_F(PausedFunctionTest, FailsOnceARollbackHasTakenItsTable) {
  expect({{R"(BEGIN; DECLARE c CURSOR FOR SELECT claim(); SAVEPOINT s;
              TRUNCATE jobs; INSERT INTO jobs VALUES (7), (8); FETCH c)",
           "7"},
          {"ROLLBACK TO s; FETCH ALL c", "40001"}});
}

TEST_F(PausedFunctionTest, FailsIfItsTableChangedWhileARollbackLeftItUnlocked) {
  given("BEGIN; DECLARE c CURSOR FOR SELECT claim(); SAVEPOINT s; FETCH c; ROLLBACK TO s");
  EXPECT_EQ(TestSession(node)("TRUNCATE jobs"), "TRUNCATE TABLE");
  expect({{"FETCH c", "40001"}});
}

}  // namespace
}  // namespace tideline::sql_test
