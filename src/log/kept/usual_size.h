#pragma once

#include <atomic>

#include "log/record.h"
#include "runtime/task.h"

namespace tideline {

// The size of the largest record that was read lately. Only a guess, so races do no harm. Internal to the
// log.
class UsualSize {
 public:
  [[nodiscard]] std::size_t get() const { return usual_.load(std::memory_order_relaxed); }

  // So many records were read, of at most this size.
  void note(std::size_t records, std::size_t largest) {
    const std::size_t bytes = std::min((largest + kStep - 1) / kStep * kStep, kMostValueRecordBytes);
    raise_to(usual_, bytes);
    raise_to(largest_, bytes);
    if (counted_.fetch_add(records, std::memory_order_relaxed) + records < kPeriodRecords) return;
    counted_ = 0;
    usual_ = std::max(largest_.exchange(0), bytes);
  }

 private:
  static constexpr std::size_t kStep = 32;
  // Under a steady mix of sizes, about one record in so many is larger than the guess.
  static constexpr std::size_t kPeriodRecords = 1024;

  std::atomic<std::size_t> usual_ = kMostValueRecordBytes;
  std::atomic<std::size_t> largest_ = 0;  // In this period.
  std::atomic<std::size_t> counted_ = 0;
};

}  // namespace tideline
