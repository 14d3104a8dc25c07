// Sessions, sleeping, and the search for deadlocks.
#include "txn/waits.h"

#include <algorithm>
#include <unordered_set>

#include "runtime/backoff.h"
#include "runtime/sync.h"
#include "runtime/wait_times.h"

namespace tideline::txn {
namespace {

constexpr Duration kFirstDeadlockCheck = 20ms;
constexpr Duration kLongestSleep = 1s;
constexpr Duration kLongestRespite = 10s;

// A cycle's victim is one of its members that rank highest. A request for a strong table lock comes before a
// payment, which it may itself have let into the cycle by standing aside.
int rank_as_victim(const Waiter& waiter) {
  if (!waiter.wanted) return 0;
  if (waiter.gives_way) return 2;
  return is_strong(waiter.wanted->mode) ? 1 : 0;
}

}  // namespace

void Waits::add(Waiter& waiter) {
  const std::lock_guard lock(mutex_);
  sessions_.push_back(&waiter);
}

void Waits::remove(Waiter& waiter) {
  unlock_all_advisory(waiter);
  const std::lock_guard lock(mutex_);
  std::erase(sessions_, &waiter);
  for (auto& [number, table] : tables_) std::erase(table.holders, &waiter);
}

Result<> Waits::sleep_until(std::unique_lock<Mutex>& lock, Waiter& waiter, const Ready& ready) {
  const Instant start = now();
  const Instant gives_up =
      waiter.limits.lock_timeout > Duration() ? start + waiter.limits.lock_timeout : kNever;
  Backoff interval(kFirstDeadlockCheck, kLongestSleep);
  Instant next_check = start + interval.next();
  Instant woke = start;
  for (bool overdue = false; !ready(overdue);) {
    TRY(check_interrupt(waiter));
    if (overdue && waits_for_itself(waiter, Courtesy::kNone)) {
      if (!waiter.gives_way) ++deadlocks_;
      return fail(ErrorCode::kDeadlock, "deadlock detected");
    }
    // A search passes many waiters, under the lock. If each began another before all had done theirs, nobody
    // else would get the lock again.
    if (overdue) {
      const Duration if_all_search = (now() - woke) * std::ssize(sessions_);
      next_check = now() + std::max(interval.next(), std::min(2 * if_all_search, kLongestRespite));
    }
    if (now() >= gives_up) return fail(ErrorCode::kLockTimeout, "canceling statement due to lock timeout");
    const Instant slept_at = now();
    waiter.wake.wait_until(lock, std::min({next_check, gives_up, waiter.limits.deadline, waiter.alarm}));
    TaskWaits::add_lock_wait(now() - slept_at);
    overdue = std::exchange(waiter.asked_to_search, false) || now() >= next_check;
    if (!overdue) {
      ++waiter.wakings;
      continue;
    }
    if (waiter.on_delay) {
      lock.unlock();
      waiter.on_delay();
      lock.lock();
    }
    woke = now();
  }
  return {};
}

std::vector<const Waiter*> Waits::blockers(const Waiter& waiter, Courtesy courtesy) const {
  std::vector<const Waiter*> found;
  if (waiter.queue) {
    const RowHolder& holder = (*waiter.queue)->holder;
    const Waiter* owner = holder.lane->owner.load();
    // The first in line stays in the queue for a moment after it has taken the row.
    if (holder.may_still_hold() && owner != &waiter) found.push_back(owner);
  }
  if (waiter.wanted) add_table_blockers(waiter, courtesy, found);
  if (waiter.wanted_advisory) add_advisory_blockers(waiter, *waiter.wanted_advisory, courtesy, found);
  return found;
}

bool Waits::waits_for_itself(const Waiter& waiter, Courtesy courtesy) const {
  std::unordered_set<const Waiter*> reached;
  for (std::vector<const Waiter*> open = {&waiter}; !open.empty();) {
    const Waiter* next = open.back();
    open.pop_back();
    for (const Waiter* blocker : blockers(*next, courtesy)) {
      if (blocker == &waiter) return true;
      // Its own search ends any such cycle, but does not see one that runs through the order of a queue.
      if (courtesy == Courtesy::kNone && rank_as_victim(*blocker) > rank_as_victim(waiter)) {
        blocker->asked_to_search = true;
        blocker->wake.notify_one();
        continue;
      }
      if (reached.insert(blocker).second) open.push_back(blocker);
    }
  }
  return false;
}

void Waits::cancel(Waiter& waiter) {
  const std::lock_guard lock(mutex_);
  waiter.cancelled.store(true);
  waiter.wake.notify_one();
}

void Waits::stop() {
  const std::lock_guard lock(mutex_);
  stopped_.store(true);
  for (Waiter* waiter : sessions_) waiter->wake.notify_one();
}

Result<> Waits::check_running() const {
  if (stopped_.load()) return fail(ErrorCode::kStopped, "this node is stopping or has changed its role");
  return {};
}

Result<> Waits::check_interrupt(const Waiter& waiter) const {
  TRY(check_running());
  if (waiter.cancelled.load()) return fail(ErrorCode::kCancelled, "canceling statement due to user request");
  if (waiter.limits.deadline != kNever && now() >= waiter.limits.deadline) {
    return fail(ErrorCode::kTimeout, "canceling statement due to statement timeout");
  }
  return {};
}

Lsn Waits::oldest_snapshot(Lsn now) const {
  const std::lock_guard lock(mutex_);
  for (const Waiter* waiter : sessions_) now = std::min(now, waiter->oldest_snapshot.load());
  return now;
}

std::vector<Activity> Waits::activity() const {
  const std::lock_guard lock(mutex_);
  std::vector<Activity> all;
  for (const Waiter* waiter : sessions_) {
    Activity& one = all.emplace_back();
    one.session = waiter->session;
    one.transaction = static_cast<std::uint64_t>(waiter->transaction.load());
    one.oldest_snapshot = waiter->oldest_snapshot.load();
    for (const Waiter* blocker : blockers(*waiter, Courtesy::kToEarlier))
      one.waits_for.push_back(blocker->session);
    one.waits_for_row = waiter->queue && !one.waits_for.empty();
  }
  return all;
}

}  // namespace tideline::txn
