#include "node/roles/standbys.h"

#include "support/support.h"

namespace tideline {
namespace {

Lsn behind(std::uint64_t bytes) { return Lsn(10 * kGiB - bytes); }
Lsn held(const StandbyProgress& standby, std::uint64_t rate = 0) {
  const Instant at = Instant() + 1h;
  PositionTrail saved(kLongestUsualLag);
  for (int ago = 20; ago >= 0; --ago) saved.note(at - ago * 1s, behind(ago * rate));
  return held_back_to(standby, saved, at);
}
StandbyProgress serving(Lsn replayed, Lsn oldest_snapshot) {
  return {.replayed = replayed, .oldest_snapshot = oldest_snapshot, .serving = true, .present = true};
}
Lsn held(Lsn replayed, Lsn oldest_snapshot, std::uint64_t rate = 0) {
  return held(serving(replayed, oldest_snapshot), rate);
}

TEST(StandbysHold, LagAloneKeepsFewOldVersions) {
  EXPECT_EQ(held(behind(kMiB), behind(kMiB)), behind(kMiB));
  EXPECT_EQ(held(behind(kGiB), behind(kGiB)), behind(32 * kMiB));
  EXPECT_EQ(held(behind(4 * kGiB), behind(4 * kGiB), 300 * kMiB), behind(300 * kMiB));
}

TEST(StandbysHold, ASoundOneMayTrailAsFarAsFlowControlLetsIt) {
  StandbyProgress standby = serving(behind(kGiB), behind(kGiB));
  EXPECT_EQ(held(standby, 300 * kMiB), behind(kGiB));
  standby.limps = true;
  EXPECT_EQ(held(standby, 300 * kMiB), behind(300 * kMiB));
}

TEST(StandbysHold, OneThatIsAboutToServeCounts) {
  EXPECT_EQ(held({.replayed = behind(kMiB), .oldest_snapshot = behind(kMiB)}), behind(kMiB));
  EXPECT_EQ(held({.oldest_snapshot = kRebuilding}), Lsn::max());
}

TEST(StandbysHold, AQueryKeepsAllThatItNeeds) { EXPECT_EQ(held(behind(kMiB), behind(kGiB)), behind(kGiB)); }

}  // namespace
}  // namespace tideline
