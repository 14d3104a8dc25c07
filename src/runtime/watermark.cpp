#include "runtime/watermark.h"

#include <algorithm>
#include <array>

#include "runtime/futex.h"
#include "runtime/sync.h"

namespace tideline {

struct Watermark::Waiter {
  static constexpr std::uint32_t kReleased = 1;
  static constexpr std::uint32_t kStopRequested = 2;

  void signal(std::uint32_t what) {
    const auto* address = &signals;  // The waiter may be gone once it sees the signal.
    signals.fetch_or(what, std::memory_order_release);
    futex_wake(address, 1);
  }

  Lsn target;
  std::atomic<std::uint32_t> signals = 0;
  Waiter* next = nullptr;
};

void Watermark::raise(Lsn to) {
  Lsn current = value_.load();
  while (current < to && !value_.compare_exchange_weak(current, to)) {
  }
  if (current < to && lowest_awaited_.load() <= to) wake_satisfied();
}

void Watermark::close() {
  closed_.store(true);
  wake_satisfied();
}

void Watermark::wake_satisfied() const {
  const WakeBatch wakes;
  Waiter* satisfied = nullptr;
  {
    const std::lock_guard lock(mutex_);
    const Lsn reached = closed() ? Lsn::max() : get();
    Lsn lowest = Lsn::max();
    Waiter** last = &satisfied;
    std::erase_if(waiters_, [&](Waiter* waiter) {
      if (waiter->target > reached) {
        lowest = std::min(lowest, waiter->target);
        return false;
      }
      *std::exchange(last, &waiter->next) = waiter;
      return true;
    });
    lowest_awaited_.store(lowest);
  }
  while (satisfied != nullptr) std::exchange(satisfied, satisfied->next)->signal(Waiter::kReleased);
}

bool Watermark::wait(Lsn target, Instant deadline, const std::stop_token& stop) const {
  if (get() >= target) return true;
  if (hurry_) hurry_(target);
  Waiter self{.target = target};
  {
    const std::lock_guard lock(mutex_);
    // Announce first and look second; raise() does the opposite, so one sees the other.
    lowest_awaited_.store(std::min(lowest_awaited_.load(), target));
    if (get() >= target || closed()) return get() >= target;
    waiters_.push_back(&self);
  }
  const OnStop on_stop(stop, [&] { self.signal(Waiter::kStopRequested); });
  while (self.signals.load() == 0 && (deadline == kNever || now() < deadline)) {
    futex_wait(self.signals, 0, deadline);
  }
  if ((self.signals.load() & Waiter::kReleased) == 0) {
    const std::lock_guard lock(mutex_);
    if (std::erase(waiters_, &self) != 0) return get() >= target;
  }
  for (std::uint32_t seen = self.signals.load(); (seen & Waiter::kReleased) == 0;
       seen = self.signals.load()) {
    futex_wait(self.signals, seen);
  }
  return get() >= target;
}

}  // namespace tideline
