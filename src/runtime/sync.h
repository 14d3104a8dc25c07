// The standard library's locks block a whole thread. These have the same interfaces, and block one task.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <stop_token>
#include <utility>

#include "runtime/clock.h"
#include "runtime/futex.h"
#include "runtime/guarded_by.h"

namespace tideline {

class CAPABILITY("mutex") Mutex {
 public:
  void lock() ACQUIRES() NOT_ANALYSED {
    if (!try_lock()) lock_slow();
  }
  bool try_lock() ACQUIRES_IF(true) {
    std::uint32_t state = kFree;
    return state_.compare_exchange_strong(state, kHeld, std::memory_order_acquire);
  }
  void unlock() RELEASES() {
    const auto* address = &state_;  // The next owner may destroy the mutex.
    if (state_.exchange(kFree, std::memory_order_release) == kAwaited) futex_wake(address, 1);
  }

 private:
  static constexpr std::uint32_t kFree = 0;
  static constexpr std::uint32_t kHeld = 1;
  static constexpr std::uint32_t kAwaited = 2;

  void lock_slow();

  std::atomic<std::uint32_t> state_ = kFree;
};

// Holds a Mutex for its scope, and may let go meanwhile. Unlike with the standard library's guards, the
// linter sees what it holds, so a class whose fields are GUARDED_BY a mutex uses this one.
class SCOPED_CAPABILITY MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) ACQUIRES(mutex) : held_(mutex) {}
  ~MutexLock() RELEASES() {}  // NOLINT(modernize-use-equals-default): the annotation needs a body.
  void lock() ACQUIRES() { held_.lock(); }
  void unlock() RELEASES() { held_.unlock(); }

 private:
  std::unique_lock<Mutex> held_;
};

// Calls `action` when a stop is requested. Destruction waits for a call under way, so the action must not
// destroy its own OnStop.
template <class Action>
class OnStop {
 public:
  OnStop(const std::stop_token& stop, Action action)
      : action_(std::move(action)), callback_(stop, Relay{this}) {}
  OnStop(const OnStop&) = delete;
  OnStop& operator=(const OnStop&) = delete;
  ~OnStop() {
    if (std::uint32_t state = kArmed; state_.compare_exchange_strong(state, kOver)) return;
    while (state_.load() == kRunning) futex_wait(state_, kRunning);
  }

 private:
  static constexpr std::uint32_t kArmed = 0;
  static constexpr std::uint32_t kRunning = 1;
  static constexpr std::uint32_t kOver = 2;

  struct Relay {
    void operator()() const {
      if (std::uint32_t state = kArmed; !owner->state_.compare_exchange_strong(state, kRunning)) return;
      owner->action_();
      owner->state_.store(kOver);
      futex_wake(&owner->state_);
    }
    OnStop* owner;
  };

  Action action_;
  std::atomic<std::uint32_t> state_ = kArmed;
  std::stop_callback<Relay> callback_;
};

// Like std::condition_variable_any. The waits that take a predicate return its last value.
class CondVar {
 public:
  void notify_one() { notify(1); }
  void notify_all() { notify(INT_MAX); }

  template <class Guard>
  void wait(Guard& lock) {
    wait_until(lock, kNever);
  }
  template <class Guard>
  void wait_for(Guard& lock, Duration at_most) {
    wait_until(lock, deadline_in(at_most));
  }
  template <class Guard>
  void wait_until(Guard& lock, Instant deadline) {
    sleep(lock, {}, deadline);
  }

  template <class Guard, class Predicate>
  void wait(Guard& lock, Predicate holds) NOT_ANALYSED {
    while (!holds()) wait(lock);  // The linter cannot tell that `lock` holds what `holds` requires.
  }
  template <class Guard, class Predicate>
  bool wait_for(Guard& lock, Duration at_most, Predicate holds) {
    return wait_until(lock, deadline_in(at_most), std::move(holds));
  }
  template <class Guard, class Predicate>
  bool wait_until(Guard& lock, Instant deadline, Predicate holds) {
    return wait_until(lock, std::stop_token(), deadline, std::move(holds));
  }

  template <class Guard, class Predicate>
  bool wait(Guard& lock, const std::stop_token& stop, Predicate holds) {
    return wait_until(lock, stop, kNever, std::move(holds));
  }
  template <class Guard, class Predicate>
  bool wait_for(Guard& lock, const std::stop_token& stop, Duration at_most, Predicate holds) {
    return wait_until(lock, stop, deadline_in(at_most), std::move(holds));
  }
  template <class Guard, class Predicate>
  bool wait_until(Guard& lock, const std::stop_token& stop, Instant deadline, Predicate holds) NOT_ANALYSED {
    while (!holds()) {
      if (stop.stop_requested() || (deadline != kNever && now() >= deadline)) return false;
      sleep(lock, stop, deadline);
    }
    return true;
  }

 private:
  void notify(int count) {
    if (sleepers_.load() == 0) return;
    const auto* address = &notices_;
    ++notices_;
    futex_wake(address, count);
  }

  template <class Guard>
  void sleep(Guard& lock, const std::stop_token& stop, Instant deadline) NOT_ANALYSED {
    ++sleepers_;
    const std::uint32_t seen = notices_.load();
    lock.unlock();
    {
      const OnStop on_stop(stop, [this] { notify_all(); });
      futex_wait(notices_, seen, deadline);
    }
    --sleepers_;
    lock.lock();
  }

  std::atomic<std::uint32_t> notices_ = 0;
  std::atomic<std::uint32_t> sleepers_ = 0;
};

}  // namespace tideline
