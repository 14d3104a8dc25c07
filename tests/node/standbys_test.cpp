#include "node/roles/standbys.h"

#include "support/support.h"

namespace tideline {
namespace {

constexpr Lsn kSaved{10 * kGiB};

Lsn behind(std::uint64_t bytes) { return Lsn(10 * kGiB - bytes); }
Lsn held(Lsn replayed, Lsn oldest_snapshot, std::uint64_t rate = 0) {
  return held_back_to({.replayed = replayed, .oldest_snapshot = oldest_snapshot}, kSaved, rate);
}

TEST(StandbysHold, LagAloneKeepsFewOldVersions) {
  EXPECT_EQ(held(behind(kMiB), behind(kMiB)), behind(kMiB));
  EXPECT_EQ(held(behind(kGiB), behind(kGiB)), behind(32 * kMiB));
  EXPECT_EQ(held(behind(kGiB), behind(kGiB), 300 * kMiB), behind(300 * kMiB));
}

TEST(StandbysHold, AQueryKeepsAllThatItNeeds) { EXPECT_EQ(held(behind(kMiB), behind(kGiB)), behind(kGiB)); }

}  // namespace
}  // namespace tideline
