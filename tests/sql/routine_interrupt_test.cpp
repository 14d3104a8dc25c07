// Timeouts and cancels around functions and procedures.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using RoutineInterruptTest = EngineTest;

TEST_F(RoutineInterruptTest, ACallThatHasCommittedIsNotCancelledByItsSync) {
  given(R"(CREATE TABLE paid (n int);
           CREATE PROCEDURE pay() LANGUAGE plpgsql AS 'BEGIN INSERT INTO paid VALUES (1); COMMIT; END')");
  ASSERT_TRUE(sql.session->parse("", "CALL pay()", {}));
  EXPECT_EQ(sql.execute(""), "CALL");
  sql.session->cancel();
  EXPECT_TRUE(sql.session->has_just_committed());
  EXPECT_TRUE(sql.session->sync());
  EXPECT_EQ(sql("TABLE paid"), "1");
}

TEST_F(RoutineInterruptTest, AFormulaHeedsThePresentLockTimeout) {
  given(R"(CREATE FUNCTION pay() RETURNS void SET lock_timeout = 1 LANGUAGE plpgsql
             AS 'BEGIN PERFORM pg_advisory_xact_lock(5); END'; SET statement_timeout = '20s')");
  TestSession holder(node);
  EXPECT_EQ(holder("SELECT pg_try_advisory_lock(5)"), "t");
  expect({{"SELECT pay()", "55P03"},
          {"DO 'BEGIN SET LOCAL lock_timeout = 1; PERFORM pg_advisory_xact_lock(5); END'", "55P03"},
          {"SET statement_timeout = 300", "SET"},
          {R"(DO $$BEGIN BEGIN SET LOCAL lock_timeout = 1; PERFORM FROM pg_roles; RAISE 'undone';
                   EXCEPTION WHEN OTHERS THEN END; PERFORM pg_advisory_xact_lock(5); END$$)",
           "57014"}});
}

TEST_F(RoutineInterruptTest, EachTransactionOfAProcedureHasItsOwnTimeout) {
  expect({{"SET transaction_timeout = '3s'", "SET"},
          {"DO 'BEGIN FOR i IN 1..31 LOOP PERFORM pg_sleep(0.1); COMMIT; END LOOP; END'", "DO"},
          {"SET statement_timeout = 300", "SET"},
          {"DO 'BEGIN SET statement_timeout = 0; LOOP COMMIT; END LOOP; END'", "57014"}});
}

}  // namespace
}  // namespace tideline::sql_test
