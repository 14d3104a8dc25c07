#include "repo/archive/leftover.h"

#include <algorithm>
#include <cmath>

namespace tideline::repo {
namespace {

// The logarithm of the rate follows the slack at once, and its sum over time. With the sum alone the rate
// would swing, since strain is a queue. journal/order-on-links.md has the figures.
constexpr double kGainAtOnce = 1.5;
constexpr double kGainEachSecond = 0.7;
constexpr double kMostStrain = 2;  // One stall of another cause must not undo seconds of learning.
constexpr Duration kLongestNap = 20ms;

}  // namespace

double LeftoverRate::use(const Crowding& crowding, double seconds) {
  const double slack = 1 - std::min(crowding.strain, kMostStrain);
  usual_ = std::max(usual_ * std::exp(kGainEachSecond * slack * seconds), crowding.least_bytes_per_second);
  return std::max(usual_ * std::exp(kGainAtOnce * slack), crowding.least_bytes_per_second);
}

void Leftover::wait_to_send(std::uint64_t bytes, const std::stop_token& stop) {
  const std::lock_guard lock(mutex_);
  for (bool waited = false;; waited = true) {
    const Crowding crowding = read_();
    const Instant at = now();
    const double seconds = to_seconds(at - std::exchange(reckoned_at_, at));
    const double rate = rate_.use(crowding, waited ? std::min(seconds, to_seconds(kLongestNap)) : 0);
    owed_bytes_ = std::max(owed_bytes_ - rate * seconds, 0.0);
    if (owed_bytes_ == 0) break;
    const auto rest = std::chrono::ceil<Duration>(std::chrono::duration<double>(owed_bytes_ / rate));
    if (!sleep_for(std::min(rest, kLongestNap), stop)) return;
  }
  owed_bytes_ = static_cast<double>(bytes);
}

}  // namespace tideline::repo
