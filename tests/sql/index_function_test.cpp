// Nothing changes what the function of an index gives for a row.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

std::string function(std::string_view head, std::string_view body) {
  return fmt::format("CREATE OR REPLACE FUNCTION {} RETURNS text IMMUTABLE LANGUAGE plpgsql AS $${}$$", head,
                     body);
}

class IndexFunctionTest : public EngineTest {
 protected:
  IndexFunctionTest() {
    given(R"(CREATE TABLE t (x text); INSERT INTO t VALUES ('1.25'); SET enable_seqscan = off;
             CREATE TABLE prices (price numeric(10, 0), note text); CREATE TYPE state AS ENUM ('1.25');
             CREATE SCHEMA books; CREATE DOMAIN books.code AS text; CREATE DOMAIN iban AS books.code)");
    given(function("g(x text, more text = 'a')", "BEGIN RETURN x || more; END"));
  }

  const std::string replace_g = function("g(x text, more text = 'a')", "BEGIN RETURN 'new'; END");
  TestSession other{node};
};

TEST_F(IndexFunctionTest, WhatItsBodyNamesCannotChange) {
  struct Case {
    std::string body;
    std::vector<std::string> refused;
    std::string allowed;
  };
  for (const auto& [body, refused, allowed] : std::vector<Case>{
           {"BEGIN RETURN g(x); END",
            {function("g(x text, more text = 'b')", "BEGIN RETURN x || more; END")},
            "CREATE TABLE x (n int); DROP TABLE x"},
           {"DECLARE s state := x; r text; BEGIN SELECT s INTO r; RETURN r; END",
            {"ALTER TYPE state RENAME VALUE '1.25' TO 'open'", "ALTER TYPE state RENAME TO mood",
             "DROP TYPE state"},
            "ALTER TYPE state ADD VALUE 'first' BEFORE '1.25'"},
           {"DECLARE s state; BEGIN s := x || '!'; RETURN 'y'; EXCEPTION WHEN OTHERS THEN RETURN 'n'; END",
            {"ALTER TYPE state ADD VALUE '1.25!'"},
            "COMMENT ON TYPE state IS 'of a payment'"},
           {"DECLARE p prices.price%TYPE := x; BEGIN RETURN p; END",
            {"ALTER TABLE prices ALTER price TYPE numeric(10, 2)", "ALTER TABLE prices RENAME price TO cost",
             "DROP TABLE prices"},
            "ALTER TABLE prices DROP note"},
           {"DECLARE p prices%ROWTYPE; BEGIN p.price := x; RETURN p.price; END",
            {"ALTER TABLE prices ALTER price TYPE numeric(10, 2)", "ALTER TABLE prices SET SCHEMA books"},
            "CREATE INDEX ON prices (price); TRUNCATE prices"},
           {"DECLARE i iban; BEGIN i := x; RETURN 'y'; EXCEPTION WHEN check_violation THEN RETURN 'n'; END",
            {"ALTER DOMAIN iban ADD CHECK (VALUE = '')", "ALTER DOMAIN books.code ADD CHECK (VALUE = '')"},
            "ALTER DOMAIN iban SET DEFAULT ''; CREATE DOMAIN books.iban AS int"},
           {"DECLARE c books.code := x; BEGIN RETURN c; END",
            {"ALTER SCHEMA books RENAME TO ledgers"},
            "CREATE TABLE code (n int)"}}) {
    given(function("f(x text)", body) + "; CREATE INDEX by_f ON t (f(x))");
    for (const std::string& change : refused) {
      EXPECT_EQ(sql("BEGIN; " + change), "0A000") << change;
      given("ROLLBACK");
    }
    given(allowed + "; DROP INDEX by_f");
  }
}

TEST_F(IndexFunctionTest, NoNewTypeHidesOneThatItNames) {
  given(function("f(x text)", "DECLARE i iban := x; BEGIN RETURN i; END") +
        " SET search_path = books, public; CREATE INDEX ON t (f(x))");
  EXPECT_EQ(sql("CREATE DOMAIN books.iban AS numeric(10, 0)"), "0A000");
}

TEST_F(IndexFunctionTest, ItCannotReadTheClockThroughALiteral) {
  given(function("f(x text)", "BEGIN RETURN timestamptz '2027-01-01 00:00+00' < 'now'; END"));
  expect({{"SELECT count(f(x)) FROM t", "1"}, {"CREATE INDEX ON t (f(x))", "0A000"}});
}

TEST_F(IndexFunctionTest, AnOldSnapshotBuildsNoIndexWithAReplacedFunction) {
  given(function("f(x text)", "BEGIN RETURN g(x); END"));
  ASSERT_EQ(other("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  given(replace_g);
  EXPECT_EQ(other("CREATE INDEX ON t (f(x))"), "40001");
}

TEST_F(IndexFunctionTest, ABuildWaitsForAChangeOfWhatItsFunctionNeeds) {
  struct Case {
    std::string change;
    std::string body;
    std::string result;
  };
  given(function("h(n numeric)", "BEGIN RETURN 'old'; END"));
  for (const auto& [change, body, result] :
       std::vector<Case>{{replace_g, "BEGIN RETURN g(x); END", "new"},
                         {function("h(n int)", "BEGIN RETURN 'new'; END"), "BEGIN RETURN h(1); END", "new"},
                         {"ALTER TABLE prices ALTER price TYPE numeric(10, 1)",
                          "DECLARE p prices.price%TYPE := x; BEGIN RETURN p; END", "1.3"}}) {
    ASSERT_NE(other("BEGIN; " + change), "0A000");
    given(function("f(x text)", body));
    ASSERT_EQ(sql("SET lock_timeout = 1; CREATE INDEX ON t (f(x))"), "55P03") << change;
    auto built = blocked(sql, "CREATE INDEX ON t (f(x))");
    ASSERT_EQ(other("COMMIT"), "COMMIT");
    EXPECT_EQ(built.get(), "CREATE INDEX");
    EXPECT_EQ(sql(fmt::format("SELECT count(*) FROM t WHERE f(x) = '{}'", result)), "1") << change;
    given("DROP FUNCTION f CASCADE");
  }
}

}  // namespace
}  // namespace tideline::sql_test
