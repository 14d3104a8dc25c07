#include "node/roles/standbys.h"

#include "support/support.h"

namespace tideline {
namespace {

constexpr Lsn kSaved{10 * kGiB};

Lsn behind(std::uint64_t bytes) { return Lsn(10 * kGiB - bytes); }
Lsn held(Lsn replayed, Lsn oldest_snapshot, Lsn saved_before = kSaved) {
  return held_back_to({.replayed = replayed, .oldest_snapshot = oldest_snapshot, .serving = true}, kSaved,
                      saved_before);
}

TEST(StandbysHold, LagAloneKeepsFewOldVersions) {
  EXPECT_EQ(held(behind(kMiB), behind(kMiB)), behind(kMiB));
  EXPECT_EQ(held(behind(kGiB), behind(kGiB)), behind(32 * kMiB));
  EXPECT_EQ(held(behind(kGiB), behind(kGiB), behind(300 * kMiB)), behind(300 * kMiB));
}

TEST(StandbysHold, OneThatIsAboutToServeCounts) {
  EXPECT_EQ(held_back_to({.replayed = behind(kMiB), .oldest_snapshot = behind(kMiB)}, kSaved, kSaved),
            behind(kMiB));
  EXPECT_EQ(held_back_to({.oldest_snapshot = kRebuilding}, kSaved, kSaved), Lsn::max());
}

TEST(StandbysHold, AQueryKeepsAllThatItNeeds) { EXPECT_EQ(held(behind(kMiB), behind(kGiB)), behind(kGiB)); }

}  // namespace
}  // namespace tideline
