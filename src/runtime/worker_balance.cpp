#include "runtime/worker_balance.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace tideline {
namespace {

constexpr double kWantedBusy = 0.7;
constexpr double kToleratedDifference = 0.2;
constexpr Duration kAveragedTime = 40ms;
constexpr Duration kClosingDelay = 100ms;

}  // namespace

WorkerBalance::WorkerBalance(std::size_t workers, Instant time)
    : meters_(workers), open_(std::min(workers, kFewestOpen)), reviewed_at_(time), all_needed_at_(time) {}

void WorkerBalance::review_now(Instant time) {
  Instant last = reviewed_at_;
  if (time - last < kReviewGap || !reviewed_at_.compare_exchange_strong(last, time)) return;
  const double seconds = to_seconds(time - last);
  const double weight = std::min(seconds / to_seconds(kAveragedTime), 1.0);
  double all_busy = 0;
  for (Meter& meter : meters_) {
    Duration awake = meter.awake;
    if (awake < Duration()) awake += time.time_since_epoch();
    const double share =
        std::clamp(to_seconds(awake - meter.awake_at_review.exchange(awake)) / seconds, 0.0, 1.0);
    meter.busy = std::lerp(meter.busy.load(), share, weight);
    all_busy += meter.busy;
  }
  const auto needed = static_cast<std::size_t>(std::ceil(all_busy / kWantedBusy));
  const std::size_t wanted = std::min(std::max(needed, kFewestOpen), meters_.size());
  if (wanted < open() && time - all_needed_at_.load() < kClosingDelay) return;
  open_ = wanted;
  all_needed_at_ = time;
}

std::optional<std::size_t> WorkerBalance::relieve(std::size_t worker, std::size_t tasks) {
  const double busy = meters_[worker].busy;
  if (busy < kWantedBusy) return std::nullopt;
  const std::span<Meter> candidates = std::span(meters_).first(open());
  const auto idlest =
      std::ranges::min_element(candidates, {}, [](const Meter& one) { return one.busy.load(); });
  if (busy - idlest->busy < kToleratedDifference) return std::nullopt;
  const double share = busy / static_cast<double>(std::max<std::size_t>(tasks, 2));
  meters_[worker].busy = busy - share;
  idlest->busy = idlest->busy + share;
  return idlest - candidates.begin();
}

}  // namespace tideline
