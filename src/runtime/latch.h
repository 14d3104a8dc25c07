#pragma once

#include <atomic>
#include <cstdint>

namespace tideline {

// A four-byte reader-writer lock for short sections: it spins briefly, then sleeps. A waiting
// writer holds back new readers, so it must not be taken shared twice by one thread.
class Latch {
 public:
  void lock() {
    if (!try_lock()) lock_slow(true);
  }
  bool try_lock() {
    std::uint32_t state = state_.load(std::memory_order_relaxed);
    return (state & (kWriter | kReaders)) == 0 &&
           state_.compare_exchange_strong(state, (state | kWriter) & ~kWriterWaits,
                                          std::memory_order_acquire);
  }
  void unlock() {
    if ((state_.exchange(0, std::memory_order_release) & kSleepers) != 0) wake_all();
  }

  void lock_shared() {
    if (!try_lock_shared()) lock_slow(false);
  }
  bool try_lock_shared() {
    std::uint32_t state = state_.load(std::memory_order_relaxed);
    while ((state & (kWriter | kWriterWaits)) == 0) {
      if (state_.compare_exchange_weak(state, state + 1, std::memory_order_acquire)) return true;
    }
    return false;
  }
  void unlock_shared() {
    const std::uint32_t before = state_.fetch_sub(1, std::memory_order_release);
    if ((before & (kSleepers | kReaders)) == (kSleepers | 1)) {
      state_.fetch_and(~kSleepers, std::memory_order_relaxed);
      wake_all();
    }
  }

 private:
  static constexpr std::uint32_t kWriter = 1U << 31;
  static constexpr std::uint32_t kWriterWaits = 1U << 30;
  static constexpr std::uint32_t kSleepers = 1U << 29;
  static constexpr std::uint32_t kReaders = kSleepers - 1;

  void lock_slow(bool exclusive);
  void wake_all();

  std::atomic<std::uint32_t> state_ = 0;
};

}  // namespace tideline
