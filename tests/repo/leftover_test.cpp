#include "repo/archive/leftover.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tideline::repo {
namespace {

// An archive and a backup share a link, on which the backup's many connections would win.
TEST(Leftover, TakesWhatAnotherFlowLeavesAndKeepsItsQueueShort) {
  constexpr double kLink = 450e6;
  constexpr double kSlackBytes = 256e6;
  constexpr double kTickSeconds = 0.01;
  LeftoverRate backup(32e6);
  double queue = 0;
  for (const double log_rate : {300e6, 100e6, 380e6}) {
    double sent = 0;
    double longest_queue = 0;
    for (int tick = 0; tick < 6000; ++tick) {
      const double rate = std::min(
          kLink, backup.use({.strain = queue / kSlackBytes, .least_bytes_per_second = 16e6}, kTickSeconds));
      queue = std::max(0.0, queue + (log_rate + rate - kLink) * kTickSeconds);
      sent += rate * kTickSeconds;
      longest_queue = std::max(longest_queue, queue);
    }
    EXPECT_GT(sent, 0.9 * 60 * (kLink - log_rate)) << log_rate;
    EXPECT_LT(longest_queue, 2.5 * kSlackBytes) << log_rate;
  }
}

TEST(Leftover, NeverStops) {
  LeftoverRate backup(32e6);
  for (int second = 0; second < 1000; ++second)
    (void)backup.use({.strain = 9, .least_bytes_per_second = 16e6}, 1);
  EXPECT_EQ(backup.use({.strain = 9, .least_bytes_per_second = 16e6}, 1), 16e6);
  EXPECT_GT(backup.use({.strain = 0, .least_bytes_per_second = 16e6}, 0), 32e6);
}

}  // namespace
}  // namespace tideline::repo
