#include "node/roles/standbys.h"

#include "support/support.h"

namespace tideline {
namespace {

Lsn behind(std::uint64_t bytes) { return Lsn(10 * kGiB - bytes); }
constexpr Instant kNow = Instant() + 1h;
PositionTrail trail(std::uint64_t rate) {
  PositionTrail saved(kLongestUsualLag);
  for (int ago = 20; ago >= 0; --ago) saved.note(kNow - ago * 1s, behind(ago * rate));
  return saved;
}
Lsn held(const StandbyProgress& standby, std::uint64_t rate = 0) {
  return held_back_to(standby, trail(rate), kNow);
}
StandbyProgress silent(Lsn replayed, Lsn oldest_snapshot) {
  return {.replayed = replayed, .oldest_snapshot = oldest_snapshot, .serving = true};
}

TEST(StandbysHold, LagAloneKeepsFewOldVersions) {
  EXPECT_EQ(held(silent(behind(kMiB), behind(kMiB))), behind(kMiB));
  EXPECT_EQ(held(silent(behind(kGiB), behind(kGiB))), behind(32 * kMiB));
  EXPECT_EQ(held(silent(behind(4 * kGiB), behind(4 * kGiB)), 300 * kMiB), behind(300 * kMiB));
  EXPECT_EQ(kept_for_lag(trail(0), kNow, kLongestUsualLag), behind(32 * kMiB));
  EXPECT_EQ(kept_for_lag(trail(300 * kMiB), kNow, kLongestUsualLag), behind(3000 * kMiB));
}

TEST(StandbysHold, OneThatServesIsTakenAtItsWord) {
  StandbyProgress standby{.replayed = behind(4 * kGiB),
                          .oldest_snapshot = behind(4 * kGiB),
                          .serving = true,
                          .present = true,
                          .limps = true};
  EXPECT_EQ(held(standby, 300 * kMiB), behind(4 * kGiB));
  standby.oldest_snapshot = behind(kGiB);
  EXPECT_EQ(held(standby, 300 * kMiB), behind(kGiB));
}

TEST(StandbysHold, OneThatIsAboutToServeCounts) {
  EXPECT_EQ(held({.replayed = behind(kMiB), .oldest_snapshot = behind(kMiB)}), behind(kMiB));
  EXPECT_EQ(held({.oldest_snapshot = kRebuilding}), Lsn::max());
}

TEST(StandbysHold, AQueryKeepsAllThatItNeeds) {
  EXPECT_EQ(held(silent(behind(kMiB), behind(kGiB))), behind(kGiB));
}

}  // namespace
}  // namespace tideline
