#include "runtime/strand.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "base/result.h"

namespace tideline {
namespace {

class ThreadStrand final : public Strand {
 public:
  bool park(Instant deadline) override {
    const auto nanoseconds = deadline.time_since_epoch().count();
    const timespec until{nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000};
    for (std::uint32_t state = kAwake; state_.compare_exchange_strong(state, kAsleep); state = kAwake) {
      const long status = syscall(SYS_futex, &state_, FUTEX_WAIT_BITSET_PRIVATE, kAsleep,
                                  deadline == kNever ? nullptr : &until, nullptr, FUTEX_BITSET_MATCH_ANY);
      const bool late = status != 0 && errno != EAGAIN && errno != EINTR;
      if (state_.exchange(kAwake) == kUnparked) return true;
      if (late) return false;
    }
    state_.store(kAwake, std::memory_order_relaxed);
    return true;
  }

  void unpark() override {
    const auto* address = &state_;
    if (state_.exchange(kUnparked) == kAsleep) syscall(SYS_futex, address, FUTEX_WAKE_PRIVATE, 1);
  }

  void yield() override { sched_yield(); }

 private:
  static constexpr std::uint32_t kAwake = 0;
  static constexpr std::uint32_t kAsleep = 1;
  static constexpr std::uint32_t kUnparked = 2;

  std::atomic<std::uint32_t> state_ = kAwake;
};

thread_local Strand* running = nullptr;

}  // namespace

Strand& Strand::current() {
  if (running == nullptr) {
    thread_local ThreadStrand own;
    running = &own;
  }
  return *running;
}

void Strand::set_current(Strand* strand) { running = strand; }

std::size_t Strand::new_local_slot() {
  static std::atomic<std::size_t> taken = 0;
  return taken++;
}

}  // namespace tideline
