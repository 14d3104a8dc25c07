// Small cases in which a statement must mean what it does in PostgreSQL, or be refused.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using MeaningTest = EngineTest;

TEST_F(MeaningTest, APreparedStatementReadsItsLiteralsOnce) {
  const std::string query = "SELECT date '03/04/2024', timestamptz '2024-01-01' AT TIME ZONE 'UTC'";
  given("SET DateStyle = DMY; PREPARE due AS " + query);
  EXPECT_EQ(sql(query), "2024-04-03|2024-01-01 00:00:00");
  given("SET DateStyle = MDY; SET TimeZone = 'Asia/Tokyo'");
  EXPECT_EQ(sql("EXECUTE due"), "2024-04-03|2024-01-01 00:00:00");
  EXPECT_EQ(sql(query), "2024-03-04|2023-12-31 15:00:00");
}

TEST_F(MeaningTest, AParameterIsTestedByItsDomain) {
  given("CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0); PREPARE amount (positive) AS SELECT $1");
  expect({{"EXECUTE amount (1)", "1"}, {"EXECUTE amount (-1)", "23514"}, {"EXECUTE amount (NULL)", "23502"}});
  const std::array oid{static_cast<std::uint32_t>(std::stoul(sql("SELECT 'positive'::regtype::oid")))};
  ASSERT_TRUE(sql.session->parse("bound", "SELECT $1", oid));
  EXPECT_EQ(sql.execute("bound", {"-1"}), "23514");
}

TEST_F(MeaningTest, AnOpenCursorGuardsItsTables) {
  given("CREATE TABLE queue (n int NOT NULL); CREATE VIEW waiting AS SELECT * FROM queue");
  for (const std::string change :
       {"TRUNCATE queue", "DROP TABLE queue CASCADE", "ALTER TABLE queue ADD m int"}) {
    given("BEGIN; DECLARE c CURSOR FOR SELECT * FROM waiting; SAVEPOINT s");
    EXPECT_EQ(sql(change), "55006");
    given("ROLLBACK TO s; CLOSE c; " + change + "; ROLLBACK");
  }
}

TEST_F(MeaningTest, APrimaryKeyKeepsNullsDistinct) {
  given("CREATE TABLE queue (n int NOT NULL); CREATE UNIQUE INDEX one ON queue (n) NULLS NOT DISTINCT");
  EXPECT_EQ(sql("ALTER TABLE queue ADD PRIMARY KEY USING INDEX one"), "42P16");
}

TEST_F(MeaningTest, AnAbbreviationChangesItsMeaningByTheLocalClock) {
  expect({{"SELECT timestamptz '2014-10-26 00:30 MSK'", "2014-10-25 20:30:00+00"},
          {"SELECT timestamptz '2014-10-26 02:30 MSK'", "2014-10-25 23:30:00+00"},
          {"SELECT timestamptz '2011-03-27 12:00 MSK'", "2011-03-27 08:00:00+00"},
          {"SELECT timestamp '2014-10-26 00:30' AT TIME ZONE 'MSK'", "2014-10-25 20:30:00+00"},
          {"SELECT timestamptz '2014-10-25 22:30Z' AT TIME ZONE 'MSK'", "2014-10-26 01:30:00"}});
}

TEST_F(MeaningTest, WhatOnlyPostgresqlRunsIsCalledUnsupported) {
  given(R"(CREATE TABLE fee (n int); CREATE VIEW fees AS SELECT * FROM fee; CREATE DOMAIN small AS int;
           CREATE TYPE side AS ENUM ('debit'))");
  for (const char* text : {"CREATE RECURSIVE VIEW v (d) AS SELECT 1 UNION SELECT d FROM v",
                           "SELECT 1; LOCK fees", "ALTER TABLE fees ALTER n SET DEFAULT 0",
                           "CREATE INDEX ON fee ((n::small))", "DELETE FROM fee RETURNING (SELECT old.n)",
                           "WITH RECURSIVE r AS (WITH r AS (SELECT 1) SELECT * FROM r) SELECT * FROM r",
                           "SET default_toast_compression = pglz"})
    EXPECT_EQ(sql(text), "0A000") << text;
}

}  // namespace
}  // namespace tideline::sql_test
