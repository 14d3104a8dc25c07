// Room on a disk is told as a position in the log, but a little log can make many pages, such as pages of
// zeros. So the pages that take disk space are counted too. Internal to this folder.
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>

#include "base/bytes.h"
#include "base/ids.h"
#include "runtime/sync.h"

namespace tideline {

// Thread-safe.
class PageGrowth {
 public:
  void add(std::uint64_t bytes, Lsn log_end) {
    const std::uint64_t before = total_.fetch_add(bytes);
    if ((before + bytes) / kStepBytes == before / kStepBytes) return;
    const std::lock_guard lock(mutex_);
    steps_.push_back(steps_.empty() ? log_end : std::max(log_end, steps_.back()));
    if (steps_.size() > kMostSteps) steps_.pop_front();
  }
  // When positions start to mean other log.
  void forget_positions() {
    const std::lock_guard lock(mutex_);
    steps_.clear();
  }

  [[nodiscard]] std::uint64_t total() const { return total_; }
  // How much of the total came after the log was at `position`.
  [[nodiscard]] std::uint64_t since(Lsn position) const {
    const std::lock_guard lock(mutex_);
    return (steps_.end() - std::ranges::upper_bound(steps_, position)) * kStepBytes;
  }

 private:
  static constexpr std::uint64_t kStepBytes = 256 * kKiB;
  static constexpr std::size_t kMostSteps = 64 * kGiB / kStepBytes;

  std::atomic<std::uint64_t> total_ = 0;
  mutable Mutex mutex_;
  std::deque<Lsn> steps_;  // Where the log ended at each. Guarded by mutex_.
};

}  // namespace tideline
