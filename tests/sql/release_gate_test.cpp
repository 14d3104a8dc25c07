// What a shard may store while it can still have members of 0.4.0, and who can end that time.
#include "sql/catalog/store.h"
#include "sql/engine_fixture.h"

namespace tideline::sql_test {
namespace {

class ReleaseGateTest : public EngineTest {
 protected:
  ReleaseGateTest()
      : EngineTest({.shut_out_last_release = [this](bool) -> Result<> {
          if (has_old_member) return fail(ErrorCode::kUnavailable, "n2 runs 0.4.0");
          is_finished = true;
          return {};
        }}) {
    // The catalog of a shard that 0.4.0 has founded has no rule of case.
    txn::Transaction transaction(*node.database);
    transaction.begin();
    tideline::must(transaction.erase_key(tideline::must(transaction.latest_snapshot()), kObjectTree,
                                         Bytes(1, static_cast<char>(ObjectKind::kCasing))));
    tideline::must(transaction.commit());
  }

  bool has_old_member = false;
  bool is_finished = false;
};

TEST_F(ReleaseGateTest, HoldsAViewWithAConstantOfANewType) {
  has_old_member = true;
  given("CREATE TABLE payments (id int, at timestamp)");
  expect({{"CREATE VIEW late AS SELECT id FROM payments WHERE at::time > '17:00'", "55000"},
          {"CREATE VIEW late AS SELECT id FROM payments WHERE at > '2027-01-04 17:00'", "CREATE VIEW"}});
}

TEST_F(ReleaseGateTest, AStatementThatIsDeniedDoesNotFinishTheUpgrade) {
  given("CREATE USER visitor; CREATE USER payer IN ROLE pg_write_all_data");
  TestSession visitor(node, "visitor");
  TestSession payer(node, "payer");
  for (const std::string_view text :
       {"CREATE PUBLICATION p", "CREATE TYPE pair AS (a int)", "CREATE MATERIALIZED VIEW v AS SELECT 1",
        "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "CREATE AGGREGATE a(int) (SFUNC = f, STYPE = int)"})
    EXPECT_EQ(payer(text), "42501") << text;
  EXPECT_EQ(visitor("CREATE TEMP TABLE t (n int)"), "42501");
  EXPECT_EQ(visitor("SELECT pg_logical_emit_message(true, 'a', 'b')"), "42501");
  EXPECT_FALSE(is_finished);
  EXPECT_EQ(payer("CREATE TEMP TABLE t (n int)"), "CREATE TABLE");
  EXPECT_TRUE(is_finished);
}

}  // namespace
}  // namespace tideline::sql_test
