#include "node/parts/concerns.h"

#include <gmock/gmock.h>

namespace tideline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Timeline kTimeline{1, 7};
constexpr WallTime kTaken(1000h);

class Concerns : public testing::Test {
 protected:
  Concerns() {
    seen_.overview = {.history = History().branch(kTimeline, Lsn()), .archive_end = Lsn(100)};
    seen_.overview.backups.push_back({.id = "good",
                                      .state = repo::BackupState::kComplete,
                                      .start = Lsn(10),
                                      .end = Lsn(20),
                                      .timeline = kTimeline,
                                      .started_at = kTaken,
                                      .ended_at = kTaken});
  }

  std::vector<std::string_view> after(std::chrono::hours time) const {
    std::vector<std::string_view> names;
    for (const Concern& concern : concerns_about(seen_, config_, kTaken + time))
      names.push_back(concern.name());
    return names;
  }

  repo::Inspection seen_;
  Config config_;
};

TEST_F(Concerns, AScheduleMayMissOneTurnButNotTwo) {
  config_.backup_at = DailyTime{};
  seen_.overview.backups.push_back({.id = "bad", .started_at = kTaken + 48h, .failure = "no room"});
  EXPECT_THAT(after(48h), IsEmpty());
  EXPECT_THAT(after(50h), ElementsAre("backup_overdue"));
  EXPECT_THAT(concerns_about(seen_, config_, kTaken + 50h).front().text, testing::HasSubstr("no room"));
}

TEST_F(Concerns, BackupsThatWereNeverVerifiedAreNoticed) {
  EXPECT_THAT(after(48h), IsEmpty());
  EXPECT_THAT(after(96h), ElementsAre("verification_old"));
  seen_.verification = {.time = kTaken, .passed = true};
  EXPECT_THAT(after(96h), IsEmpty());
}

}  // namespace
}  // namespace tideline
