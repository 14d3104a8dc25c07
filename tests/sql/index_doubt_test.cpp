// Which indexes of an earlier release nobody may use until they are rebuilt.
#include "sql/catalog/index_doubt.h"

#include "sql/engine_fixture.h"
#include "sql/session/connection.h"

namespace tideline::sql_test {
namespace {

class IndexDoubtTest : public EngineTest {
 protected:
  IndexDoubtTest() { given("CREATE TYPE leg AS (v numeric(10, 2), n int)"); }

  IndexDoubt doubt_of(std::string_view result) {
    given(fmt::format(R"(BEGIN; CREATE TABLE t (x text, pattern text);
      CREATE FUNCTION f(x text, pattern text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$DECLARE l leg; BEGIN l := ROW(1, 1); RETURN {}; END$$;
      CREATE INDEX ON t (f(x, pattern)))",
                      result));
    const CatalogPtr catalog = dynamic_cast<Connection&>(*sql.session).runtime().latest_catalog();
    given("ROLLBACK");
    Table table = *catalog->tables.begin()->second;
    table.indexes.at(0).vouched_for = false;
    find_doubts(table, *catalog);
    return table.indexes[0].doubt;
  }
};

TEST_F(IndexDoubtTest, APassedPatternOrAComparedRowMayHaveChangedItsMeaning) {
  for (const char* result :
       {"regexp_replace(lower(x), pattern, '*')", "x !~* pattern", "x ~ ('^' || pattern)",
        "substring(x FROM '^' || pattern)", "l = ROW(x::numeric, 1)", "(x::numeric, 1) <> l",
        "l IN (ROW(x::numeric, 1))", "l IS DISTINCT FROM (x::numeric, 1)"})
    EXPECT_EQ(doubt_of(result), IndexDoubt::kChangedMeaning) << result;
}

TEST_F(IndexDoubtTest, OtherFunctionsStayInUse) {
  for (const char* result : {"regexp_replace(concat(x, pattern), 'a{2}', x)", "x !~* 'a'",
                             "substring(x, 2, 3)", "x = concat(x, pattern)"})
    EXPECT_EQ(doubt_of(result), IndexDoubt::kSlight) << result;
}

}  // namespace
}  // namespace tideline::sql_test
