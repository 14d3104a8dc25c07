// Which errors a handler may catch.
#include "runtime/fault.h"
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class CaughtErrorTest : public EngineTest {
 protected:
  CaughtErrorTest() {
    given("CREATE TABLE t (id int PRIMARY KEY, x text); INSERT INTO t VALUES (1, '20260105')");
  }

  void given_forgiving(std::string_view head, std::string_view body) {
    given(fmt::format(
        "CREATE FUNCTION {} LANGUAGE plpgsql AS $$BEGIN {}; EXCEPTION WHEN OTHERS THEN RETURN NULL; END$$",
        head, body));
  }
};

TEST_F(CaughtErrorTest, NotTheRefusalOfAnIndex) {
  given_forgiving("day(x text) RETURNS date IMMUTABLE", "RETURN x::date");
  expect(
      {{"SELECT day(x), day('never') FROM t", "2026-01-05|NULL"}, {"CREATE INDEX ON t (day(x))", "0A000"}});
}

TEST_F(CaughtErrorTest, NotTheRefusalOfAWriteInASchemaChange) {
  given("CREATE TABLE kept (x text)");
  given_forgiving("converted(x text) RETURNS int", "INSERT INTO public.kept VALUES (x); RETURN x::int");
  expect({{"ALTER TABLE t ALTER x TYPE int USING converted(x)", "0A000"},
          {"CREATE MATERIALIZED VIEW v AS SELECT converted('1')", "0A000"},
          {"SELECT x FROM t", "20260105"}});
}

TEST_F(CaughtErrorTest, InAnIndexOnlyWhatFollowsFromTheRow) {
  given(R"(CREATE USER clerk; GRANT ALL ON t TO clerk;
           CREATE FUNCTION parsed(x text) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT x::numeric::int';
           REVOKE ALL ON FUNCTION parsed FROM PUBLIC)");
  given_forgiving("number(x text) RETURNS int IMMUTABLE", "RETURN parsed(x)");
  expect({{"CREATE UNIQUE INDEX ON t (number(x))", "CREATE INDEX"},
          {"INSERT INTO t VALUES (2, 'two'), (3, 'NaN')", "INSERT 0 2"}});
  EXPECT_EQ(TestSession(node, "clerk")("INSERT INTO t VALUES (4, '20260105')"), "42501");
}

TEST_F(CaughtErrorTest, AWriterBesideABuildDoesNotTakeARefusalForAMissingEntry) {
  given(R"(CREATE FUNCTION early(x text) RETURNS bool IMMUTABLE LANGUAGE sql AS
           $$SELECT timestamptz '2026-01-01 00:00' < '2026-01-01 00:00+00'$$)");
  TestSession writer(node);
  std::string answer;
  const ArmedFault armed("index.before_batch", [&]() -> Result<> {
    if (answer.empty()) answer = writer("SET TimeZone = 'Asia/Tokyo'; DELETE FROM t");
    return {};
  });
  given("CREATE INDEX CONCURRENTLY ON t (early(x))");
  EXPECT_EQ(answer, "0A000");
}

TEST_F(CaughtErrorTest, WhateverAFunctionHasRaised) {
  given_forgiving("raises(code text) RETURNS int", "RAISE 'closed' USING ERRCODE = code");
  expect(
      {{"SELECT raises('57ABC'), raises('XX001'), raises('58030'), raises('0A000')", "NULL|NULL|NULL|NULL"},
       {"SELECT raises('57014')", "57014"},
       {"DO $$BEGIN RAISE 'closed' USING ERRCODE = '57P01'; END$$", "57P01"}});
  EXPECT_EQ(sql.error.severity, "ERROR");
}

}  // namespace
}  // namespace tideline::sql_test
