#include "runtime/sync.h"

namespace tideline {

NOT_ANALYSED void Mutex::lock_slow() {
  constexpr int kSpins = 100;  // Most holds end sooner than a sleep would begin.
  for (int tries = 0; tries < kSpins && state_.load(std::memory_order_relaxed) != kAwaited; ++tries) {
    if (state_.load(std::memory_order_relaxed) == kFree && try_lock()) return;
    spin_pause();
  }
  while (state_.exchange(kAwaited, std::memory_order_acquire) != kFree) futex_wait(state_, kAwaited);
}

}  // namespace tideline
