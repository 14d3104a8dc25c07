// Sleeping on a word. std::atomic::wait has no deadline, and yields the processor before it sleeps.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <cstdint>
#include <ctime>

#include "base/clock.h"

namespace tideline {

// Returns when woken, when `word` is not `expected`, at the deadline, or for no reason.
inline void futex_wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected,
                       Instant deadline = kNever) {
  const auto nanoseconds = deadline.time_since_epoch().count();
  const timespec until{nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000};
  syscall(SYS_futex, &word, FUTEX_WAIT_BITSET_PRIVATE, expected, deadline == kNever ? nullptr : &until,
          nullptr, FUTEX_BITSET_MATCH_ANY);
}

// Uses only the address, so the word may be gone by now.
inline void futex_wake(const std::atomic<std::uint32_t>* word, int count = INT_MAX) {
  syscall(SYS_futex, word, FUTEX_WAKE_PRIVATE, count);
}

inline void spin_pause() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

}  // namespace tideline
