// Functions that meet partitions.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using PartitionRoutineTest = EngineTest;

TEST_F(PartitionRoutineTest, ARowPassesForItsParentsOnlyIfNoOverloadTakesIt) {
  given(R"(CREATE TABLE p (a int) PARTITION BY LIST (a); CREATE TABLE p1 PARTITION OF p DEFAULT;
           INSERT INTO p VALUES (1); CREATE FUNCTION f(x p) RETURNS int LANGUAGE sql AS 'SELECT 1')");
  EXPECT_EQ(sql("SELECT f(p1) FROM p1"), "1");
  given("CREATE FUNCTION f(x anyelement) RETURNS int LANGUAGE sql AS 'SELECT 2'");
  EXPECT_EQ(sql("SELECT f(p1) FROM p1"), "2");
}

TEST_F(PartitionRoutineTest, AWriteCannotAddATriggerThatItWouldSkip) {
  given(R"(CREATE TABLE p (a int) PARTITION BY LIST (a); CREATE TABLE p1 PARTITION OF p DEFAULT;
           CREATE FUNCTION veto() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
           CREATE FUNCTION guard() RETURNS int LANGUAGE plpgsql AS
             'BEGIN CREATE TRIGGER t BEFORE INSERT ON p FOR EACH ROW EXECUTE FUNCTION veto(); RETURN 1; END')");
  EXPECT_EQ(sql("INSERT INTO p SELECT guard()"), "55006");
}

}  // namespace
}  // namespace tideline::sql_test
