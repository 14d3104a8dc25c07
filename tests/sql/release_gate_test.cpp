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

}  // namespace
}  // namespace tideline::sql_test
