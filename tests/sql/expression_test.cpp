// What tests/differential cannot compare with PostgreSQL: limits, refusals, randomness and the
// shape of bound trees. The rest runs here too so that the sanitizers see it.
#include <gmock/gmock.h>

#include <set>

#include "sql/expression_fixture.h"
#include "sql/types/json.h"

namespace tideline::sql {
namespace {

using enum TypeId;

class ExpressionTest : public testing::Test {
 protected:
  ExpressionTest() {
    sql.add_column("n", kInt2, Value::integer(7));
    sql.add_column("code", {kVarchar, 7}, Value::bytes("ab"));
    sql.add_column("day", kDate, Value::integer(0));
    sql.add_column("absent", kText);
  }
  void expect(std::initializer_list<std::pair<std::string_view, std::string_view>> cases) {
    for (const auto& [text, expected] : cases) EXPECT_EQ(sql(text), expected) << text;
  }

  TestExpressions sql;
};

TEST_F(ExpressionTest, ArithmeticIsExactOrFails) {
  expect({{"n * 5000::smallint", "22003"},
          {"-9223372036854775808 / -1", "22003"},
          {"-9223372036854775808 % -1", "0"},
          {"9223372036854775807::numeric + 0.5", "9223372036854775807.5"},
          {"-(-9223372036854775808)::numeric", "9223372036854775808"},
          {"10.0 / 3", "3.3333333333333333"},
          {"(-2.345)::numeric(3,2)", "-2.35"},
          {"9.995::numeric(3,2)", "22003"},
          {"1e308::float8 * 10", "22003"},
          {"1e23::float8", "9.999999999999999e+22"},
          {"interval '1 mon' / 7", "4 days 06:51:25.6896"},
          {"interval '178956970 years' * 2", "22008"},
          {"day + interval '1 mon -1 day' - interval '1 us'", "2000-01-30 23:59:59.999999"},
          {"date '5874897-12-31' > timestamp '294276-12-31'", "t"}});
}

TEST_F(ExpressionTest, FunctionsCountCharactersAndPassNullOn) {
  expect({{"substr('żółć', 0, 3) || code || n", "żóab7"},
          {"code || absent || 'x'", "null"},
          {"lpad(code, 5, 'é-') || rtrim('aéé', 'é') || split_part('a,b,c', ',', -2)", "é-éabab"},
          {"md5(repeat('a', 3))", "47bce5c74f589f4867dbd57e9ca9f808"},
          {"'aXéb' ILIKE 'a%x_b' AND code !~ '^b'", "t"},
          {"n IN (1, 2, 3, 4, 5, 6, 7, 8, 9) AND n NOT IN (1, 2, 3, 4, 5, 6, 8, 9, 10)", "t"},
          {"n NOT IN (1, 2, 3, 4, 5, 6, 8, 9, NULL)", "null"},
          {"CASE n WHEN 7 THEN CASE code WHEN 'ab' THEN nullif(n, 8) END END", "7"},
          {"date_trunc('week', timestamptz '2024-03-10 12:00Z') AT TIME ZONE 'America/New_York'",
           "2024-03-03 19:00:00"}});
}

TEST_F(ExpressionTest, WhatPostgresHasAndWeLackIsRefusedByName) {
  for (const std::string_view text : {"sinh(2.0)", "gcd(2.5, 2)", "timeofday()", "ARRAY[[1]]",
                                      "substring('a', '(a|b)')", "code COLLATE \"en_US\"", "code ~ '\\yab'",
                                      "to_number('I', 'RN')", "code SIMILAR TO 'a'", "current_time"}) {
    EXPECT_EQ(sql(text), "0A000") << text;
  }
  expect({{"no_such(1)", "42883"}, {"length(1)", "42883"}, {"1::no_such", "42704"}});
}

TEST_F(ExpressionTest, LimitsAreMetBeforeTheWorkIsDone) {
  std::string nested = "true";
  for (int level = 0; level < 60; ++level) nested = fmt::format("({} BETWEEN false AND true)", nested);
  const std::string brackets(kMaxJsonDepth + 2, '[');
  expect({{"length(repeat('x', 16777216))", "16777216"},
          {"repeat('x', 16777216) || 'y'", "54000"},
          {"repeat('xy', 2147483647)", "54000"},
          {"lpad('', 2147483647, repeat('x', 1000))", "54000"},
          {"('[' || repeat('1e131071,', 200) || '1]')::jsonb", "54000"},
          {"1e1000000000", "22003"},
          {nested, "54001"},
          {"'" + brackets + "'::json", "54001"}});
}

TEST_F(ExpressionTest, RandomValuesNeverRepeatOrOverlap) {
  const ExprPtr bytes =
      fold_constants(sql.bind("gen_random_bytes(1000) || gen_random_bytes(1000)"), sql.environment);
  std::set<std::uint64_t> words;
  for (int i = 0; i < 200; ++i) {
    const ByteView drawn = sql.evaluate(*bytes).as_bytes();
    for (std::size_t at = 0; at < drawn.size(); at += 8) words.insert(load<std::uint64_t>(&drawn[at]));
  }
  EXPECT_EQ(words.size(), 200 * 250);
  EXPECT_THAT(sql("gen_random_uuid()"), testing::MatchesRegex(".{8}-.{4}-4.{3}-[89ab].{3}-.{12}"));
  expect({{"gen_random_bytes(0)", "39000"}, {"gen_random_bytes(1025)", "39000"}});
}

TEST_F(ExpressionTest, ComparisonsLeaveColumnsBareForThePlanner) {
  for (const std::string_view text :
       {"n = 5000000000", "code < 'x'", "code::text = $1", "n IN (1, 5000000000)"}) {
    EXPECT_EQ(sql.bind(text)->args[0]->kind, ExprKind::kColumn) << text;
  }
  EXPECT_EQ(sql.bind("n = 1.5")->args[0]->kind, ExprKind::kCast);
}

TEST_F(ExpressionTest, ParametersTakeTheTypeThatTheirPlaceAsksFor) {
  sql.bind("n = $1 AND code = ANY ($2) AND now() - $3::interval > $4 AND $5");
  EXPECT_THAT(sql.parameters.types,
              testing::ElementsAre(kInt2, array_of(kText), kInterval, kTimestampTz, kBool));
  sql.parameters.may_grow = false;
  EXPECT_EQ(sql("$6"), "42P02");
}

// The catalog stores expressions as this text.
TEST_F(ExpressionTest, DeparsedTextBindsToTheSameTree) {
  for (const std::string_view text :
       {"-n - -1 > 0.50 * (n + 2)", "code IN ('a''b', E'\\\\') AND NOT code LIKE 'x!%' ESCAPE '!'",
        "day > timestamptz '2024-01-01 00:00+05'", "CASE n WHEN 1 THEN 'NaN'::float8 ELSE 0.1 END",
        "coalesce(nullif(code, ''), 'é')::char(2) IS NOT DISTINCT FROM 'a'",
        "current_timestamp(3) - interval '1' year", "extract(year FROM day) BETWEEN 1 AND 1e3",
        "(n > 1) IS NOT TRUE", "'\\x00'::bytea", "substring(code FROM 2) || n", "day AT TIME ZONE 'UTC'",
        "1.5::numeric(4,2)", "(ARRAY[n])[1] = ANY ('{1}')", "-2147483648"}) {
    const ExprPtr bound = sql.bind(text);
    for (const bool pretty : {false, true}) {
      const std::string written = deparse(*bound, sql.names, pretty);
      EXPECT_TRUE(same_expr(*fold_constants(sql.bind(written), sql.environment),
                            *fold_constants(bound, sql.environment)))
          << text << " as " << written;
    }
  }
}

}  // namespace
}  // namespace tideline::sql
