// What a client hears when a procedure fails after it has committed.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class PartialCallTest : public EngineTest {
 protected:
  PartialCallTest() {
    given(R"(CREATE TABLE paid (n int); CREATE TABLE fees (n int); INSERT INTO fees VALUES (0);
             CREATE PROCEDURE pay(saves bool, afterwards text) LANGUAGE plpgsql AS $$BEGIN
               INSERT INTO paid VALUES (1);
               IF saves THEN COMMIT; ELSE ROLLBACK; END IF;
               PERFORM FROM fees; RAISE NOTICE 'halfway'; EXECUTE afterwards;
             END$$)");
  }

  TestSession other{node};
};

TEST_F(PartialCallTest, ALostRaceDoesNotInviteARetryOfWhatIsSaved) {
  sql.on_notice = [&] { other("UPDATE fees SET n = n + 1"); };
  expect({{"SET default_transaction_isolation = 'repeatable read'", "SET"},
          {"CALL pay(false, 'UPDATE fees SET n = 0')", "40001"},
          {"CALL pay(true, 'UPDATE fees SET n = 0')", "40003"}});
  EXPECT_TRUE(sql.error.detail.contains("40001"));
  expect({{"TABLE paid", "1"}, {"CALL pay(false, 'UPDATE fees SET n = 0')", "40001"}});
}

TEST_F(PartialCallTest, NorDoesACancelOrATimeout) {
  EXPECT_EQ(other("SELECT pg_try_advisory_lock(5)"), "t");
  expect({{"SET lock_timeout = 1", "SET"}, {"CALL pay(true, 'SELECT pg_advisory_lock(5)')", "40003"}});
  sql.on_notice = [&] { sql.session->cancel(); };
  expect({{"CALL pay(false, 'SELECT pg_sleep(60)')", "57014"},
          {"CALL pay(true, 'SELECT pg_sleep(60)')", "40003"}});
}

TEST_F(PartialCallTest, NorDoesTheEndOfItsSession) {
  sql.on_notice = [&] { other(fmt::format("SELECT pg_terminate_backend({})", sql.session->id())); };
  EXPECT_EQ(sql("CALL pay(true, 'SELECT pg_sleep(60)')"), "08007");
  EXPECT_EQ(sql.error.severity, "FATAL");
}

TEST_F(PartialCallTest, ItsOwnErrorsKeepTheirCodes) {
  expect({{"CALL pay(true, 'SELECT 1 / 0')", "22012"}, {"TABLE paid", "1"}});
}

TEST_F(PartialCallTest, ItsCommitCountsUntilItsSync) {
  ASSERT_TRUE(sql.session->parse("", "CALL pay(true, 'UPDATE fees SET n = 1')", {}));
  EXPECT_EQ(sql.execute(""), "CALL");
  EXPECT_TRUE(sql.session->has_just_committed());
  sql.session->cancel();
  EXPECT_EQ(sql.answer(sql.session->sync()), "40003");
  expect({{"TABLE paid", "1"}, {"TABLE fees", "0"}});
}

}  // namespace
}  // namespace tideline::sql_test
