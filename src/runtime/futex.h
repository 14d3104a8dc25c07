// Sleeping on a word. Every wait that is not for a file or a socket ends up here.
#pragma once

#include <atomic>
#include <climits>
#include <cstdint>

#include "runtime/clock.h"

namespace tideline {

// Returns when woken, when `word` is not `expected`, at the deadline, or for no reason.
void futex_wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected, Instant deadline = kNever);

// Uses only the address, so the word may be gone by now.
void futex_wake(const std::atomic<std::uint32_t>* word, int count = INT_MAX);

// While it lives, the wake-ups that this task causes are put off: to its end, or until the task sleeps on a
// word. So nobody wakes only to find a lock held, and a worker wakes once for all of its tasks.
class WakeBatch {
 public:
  WakeBatch();
  WakeBatch(const WakeBatch&) = delete;
  WakeBatch& operator=(const WakeBatch&) = delete;
  ~WakeBatch();
};

inline void spin_pause() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

}  // namespace tideline
