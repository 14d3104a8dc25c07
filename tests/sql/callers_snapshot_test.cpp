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

}  // namespace
}  // namespace tideline::sql_test
