#include "shard/rollback.h"

#include "support/support.h"

namespace tideline {
namespace {

// n1 has rolled the shard back to 1000. n2 was down from before that, and n3 is current.
class AfterARollback : public testing::Test {
 protected:
  AfterARollback() {
    record_ =
        must(with_rollback(record_, "n1", {.kind = Break::Kind::kRollback, .timeline = {2, 22}}, {}, true));
    for (const Member& member : record_.members) {
      NodeReport& report = reports_.emplace_back();
      report.name = member.name;
      report.history = History().branch({1, 11}, Lsn());
      report.end = Lsn(member.name == "n2" ? 500 : 2000);
      report.sound = report.hears_primary = true;
    }
    reports_[0].history = reports_[0].history.branch({2, 22}, Lsn(1000));
  }

  ShardRecord record_ = ShardRecord::fresh("shard", {{.name = "n1"}, {.name = "n2"}, {.name = "n3"}});
  std::vector<NodeReport> reports_;
};

TEST_F(AfterARollback, NobodyWaitsForANodeThatHasYetToReachTheTarget) {
  EXPECT_FALSE(another_rewinds_first(record_, "n3", reports_, false));
  reports_[1].end = Lsn(1000);
  EXPECT_TRUE(another_rewinds_first(record_, "n3", reports_, false));
}

TEST_F(AfterARollback, NobodyWaitsForAResync) {
  reports_[1].end = Lsn(1000);
  reports_[1].copying = true;
  EXPECT_FALSE(another_rewinds_first(record_, "n3", reports_, false));
}

TEST_F(AfterARollback, AWinnerCountsOnNoNodeThatMissedIt) {
  record_.sync_set = {"n3"};
  reports_.pop_back();
  EXPECT_TRUE(starts_alone(record_, "n1", reports_, Mandate::kNone));
}

}  // namespace
}  // namespace tideline
