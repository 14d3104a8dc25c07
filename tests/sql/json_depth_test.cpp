// No function builds JSON that could not be read again.
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

using JsonDepthTest = EngineTest;

TEST_F(JsonDepthTest, NoBuilderPassesTheLimit) {
  given(R"(CREATE TABLE deep AS SELECT n, (repeat('{"a":', n) || 1 || repeat('}', n))::jsonb AS j
           FROM generate_series(999, 1000) n)");
  for (const std::string_view wrapped :
       {"jsonb_path_query_array(j, 'strict $')", "jsonb_build_array(j)", "json_build_array(j)",
        "json_build_object('a', j)", "to_json(ARRAY[j])", "array_to_json(ARRAY[j])", "row_to_json(ROW(j))",
        "json_agg(j)", "jsonb_agg(j)", "json_object_agg('a', j)", "j || '1'", "jsonb_set('[1]', '{0}', j)"}) {
    EXPECT_EQ(sql(fmt::format("SELECT ({})::text::jsonb IS NULL FROM deep WHERE n = 999", wrapped)), "f")
        << wrapped;
    EXPECT_EQ(sql(fmt::format("SELECT ({}) IS NULL FROM deep WHERE n = 1000", wrapped)), "54001") << wrapped;
  }
}

}  // namespace
}  // namespace tideline::sql_test
