#include "repo/store/pace.h"

#include "runtime/clock.h"
#include "support/support.h"

namespace tideline::repo {
namespace {

// The size of each transfer, on a disk that takes `delay` for one.
std::vector<std::size_t> steps_of(std::size_t size, Pace pace, Duration delay) {
  std::vector<std::size_t> steps;
  std::size_t done = 0;
  must(transfer_in_steps(size, pace, [&](std::size_t offset, std::size_t bytes) -> Result<> {
    EXPECT_EQ(offset, std::exchange(done, done + bytes));
    steps.push_back(bytes);
    sleep_for(delay);
    return {};
  }));
  EXPECT_EQ(done, size);
  return steps;
}

TEST(Pace, GivingWayTriesShortTransfersButKeepsUpOnASlowDisk) {
  using Steps = std::vector<std::size_t>;
  EXPECT_EQ(steps_of(2 * kMiB + 1, Pace::kFlatOut, 0s), (Steps{kMiB, kMiB, 1}));
  EXPECT_EQ(steps_of(4 * kMiB, Pace::kGiveWay, 2ms),
            (Steps{128 * kKiB, kMiB, kMiB, kMiB, 128 * kKiB, 768 * kKiB}));
}

}  // namespace
}  // namespace tideline::repo
