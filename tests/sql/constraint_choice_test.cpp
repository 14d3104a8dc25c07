// How long a choice by SET CONSTRAINTS lasts.
#include "sql/engine_fixture.h"
#include "sql/session/connection.h"

namespace tideline::sql_test {
namespace {

class ConstraintChoiceTest : public EngineTest {};

TEST_F(ConstraintChoiceTest, OutlastsASubscriptionsTruncation) {
  given(R"(CREATE TABLE t (n int); CREATE TABLE fired (n int);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO fired VALUES (new.n); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER noted AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
    ALTER TABLE t ENABLE ALWAYS TRIGGER noted)");
  dynamic_cast<Connection&>(*sql.session).runtime().settings.act_as_replica();
  const std::string writes =
      "INSERT INTO t VALUES (1); TRUNCATE t; INSERT INTO t VALUES (2); TABLE fired; ROLLBACK";
  EXPECT_EQ(sql("BEGIN;" + writes), "1");
  EXPECT_EQ(sql("BEGIN; SET CONSTRAINTS ALL IMMEDIATE;" + writes), "1;2");
  EXPECT_EQ(sql("BEGIN; SET CONSTRAINTS noted IMMEDIATE;" + writes), "1;2");
}

}  // namespace
}  // namespace tideline::sql_test
