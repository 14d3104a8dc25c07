#include "txn/waits.h"

#include <algorithm>
#include <shared_mutex>
#include <unordered_set>

#include "base/futex.h"

namespace tideline::txn {
namespace {

// A hot row is usually held for less time than it takes to sleep and be woken.
constexpr Duration kSpinTime = 20us;
constexpr Duration kFirstDeadlockCheck = 20ms;
constexpr Duration kLongestSleep = 1s;

bool is_strong(LockMode mode) { return mode >= LockMode::kBlockWrites; }

bool conflict(TableLock one, TableLock other) {
  if (one.table != other.table) return false;
  const auto [weaker, stronger] = std::minmax(one.mode, other.mode);
  return stronger == LockMode::kExclusive ||
         (stronger == LockMode::kBlockWrites && weaker == LockMode::kWrite);
}

bool holds_against(const Waiter& holder, TableLock wanted) {
  const std::shared_lock lock(holder.table_latch);
  return std::ranges::any_of(holder.table_locks, [&](TableLock held) { return conflict(held, wanted); });
}

void note_lock(Waiter& waiter, TableLock lock) {
  const std::lock_guard guard(waiter.table_latch);
  waiter.table_locks.push_back(lock);
}

bool released_soon(const RowHolder& holder) {
  for (const Instant until = now() + kSpinTime; now() < until; spin_pause()) {
    if (!holder.may_still_hold()) return true;
  }
  return false;
}

}  // namespace

void Waits::add(Waiter& waiter) {
  const std::lock_guard lock(mutex_);
  sessions_.push_back(&waiter);
}

void Waits::remove(Waiter& waiter) {
  const std::lock_guard lock(mutex_);
  std::erase(sessions_, &waiter);
}

template <class Ready>
Result<> Waits::sleep_until(std::unique_lock<std::mutex>& lock, Waiter& waiter, Ready ready) {
  const Instant start = now();
  const Instant gives_up =
      waiter.limits.lock_timeout > Duration() ? start + waiter.limits.lock_timeout : kNever;
  Duration interval = kFirstDeadlockCheck;
  Instant next_check = start + interval;
  for (bool overdue = false; !ready(overdue);) {
    TRY(check_interrupt(waiter));
    if (overdue && waits_for_itself(waiter, Courtesy::kNone)) {
      ++deadlocks_;
      return fail(ErrorCode::kDeadlock, "deadlock detected");
    }
    if (now() >= gives_up) return fail(ErrorCode::kLockTimeout, "canceling statement due to lock timeout");
    waiter.wake.wait_until(lock, std::min({next_check, gives_up, waiter.limits.deadline, waiter.bars_until}));
    overdue = now() >= next_check;
    if (overdue) {
      interval = std::min(2 * interval, kLongestSleep);
      next_check = now() + interval;
    }
  }
  return {};
}

Result<> Waits::wait_for_row(Waiter& waiter, TreeId tree, ByteView key, RowHolder holder) {
  TRY(check_interrupt(waiter));
  const bool next_in_line = waiter.queue || !holder.lane->has_waiters.load();
  if (next_in_line && released_soon(holder)) return {};

  std::unique_lock lock(mutex_);
  ++waits_;
  if (!waiter.queue) {
    auto queue = std::ranges::find_if(
        row_queues_, [&](const RowQueue& each) { return each.tree == tree && each.key == key; });
    if (queue == row_queues_.end()) queue = row_queues_.insert(queue, {tree, Bytes(key), holder, {}});
    queue->waiters.push_back(&waiter);
    waiter.queue = queue;
  }
  RowQueue& queue = **waiter.queue;
  const bool first = queue.waiters.front() == &waiter;
  if (first) queue.holder = holder;
  auto woken = sleep_until(lock, waiter, [&](bool) {
    if (!first) return queue.waiters.front() == &waiter;
    holder.lane->has_waiters.store(true);
    return !holder.may_still_hold();
  });
  // Before the mutex is released, or the others in a cycle could take themselves for victims too.
  if (!woken) dequeue(waiter);
  return woken;
}

void Waits::leave_queue(Waiter& waiter) {
  if (!waiter.queue) return;
  const std::lock_guard lock(mutex_);
  dequeue(waiter);
}

void Waits::dequeue(Waiter& waiter) {
  const auto queue = *waiter.queue;
  waiter.queue.reset();
  const bool was_first = queue->waiters.front() == &waiter;
  queue->waiters.erase(std::ranges::find(queue->waiters, &waiter));
  if (queue->waiters.empty()) {
    row_queues_.erase(queue);
  } else if (was_first) {
    queue->waiters.front()->wake.notify_one();
  }
}

void Waits::rows_released(Lane& lane) {
  if (!lane.has_waiters.load()) return;
  const std::lock_guard lock(mutex_);
  lane.has_waiters.store(false);
  for (const RowQueue& queue : row_queues_) {
    if (queue.holder.lane == &lane) queue.waiters.front()->wake.notify_one();
  }
}

std::atomic<std::uint32_t>& Waits::strong_locks(std::uint64_t table) const {
  return strong_locks_[(table ^ table >> 32) % strong_locks_.size()];
}

Result<> Waits::lock_table(Waiter& waiter, TableLock lock) {
  if (std::ranges::find(waiter.table_locks, lock) != waiter.table_locks.end()) return {};
  if (!is_strong(lock.mode)) {
    // A strong locker counts itself and then looks at our notes, so one of us sees the other.
    note_lock(waiter, lock);
    if (strong_locks(lock.table).load() == 0) return {};
    release_tables(waiter, waiter.table_locks.size() - 1);
  }
  return wait_for_table(waiter, lock);
}

Result<> Waits::wait_for_table(Waiter& waiter, TableLock lock) {
  std::unique_lock guard(mutex_);
  waiter.wanted = lock;
  if (is_strong(lock.mode)) bar_newcomers(waiter, first_patience_);
  table_queue_.push_back(&waiter);
  // Letting earlier waiters go first keeps a strong lock from starving, but must not deadlock.
  auto granted = sleep_until(guard, waiter, [&](bool overdue) {
    if (!waiter.stands_aside_for.empty()) return false;
    if (blockers(waiter, Courtesy::kToEarlier).empty()) return true;
    if (overdue && blockers(waiter, Courtesy::kNone).empty() &&
        waits_for_itself(waiter, Courtesy::kToEarlier))
      return true;
    if (now() >= waiter.bars_until) stand_aside(waiter);
    return false;
  });
  while (!waiter.stands_aside_for.empty()) stop_standing_aside_for(waiter, *waiter.stands_aside_for.back());
  waiter.bars_until = kNever;
  waiter.wanted.reset();
  std::erase(table_queue_, &waiter);
  if (granted) {
    note_lock(waiter, lock);
  } else {
    if (is_strong(lock.mode)) --strong_locks(lock.table);
    wake_table_waiters(lock);
  }
  return granted;
}

void Waits::bar_newcomers(Waiter& waiter, Duration patience) {
  ++strong_locks(waiter.wanted->table);
  waiter.patience = patience;
  waiter.bars_until = now() + patience;
}

// Behind an audit that runs for an hour, a queued DROP INDEX would stop all payments for that hour. So it
// lets them pass until the holders that outlasted its patience have gone. It then has twice the
// patience, so that holders who overlap cannot starve it.
void Waits::stand_aside(Waiter& waiter) {
  for (Waiter* other : sessions_) {
    // Before the look, so that a holder that is leaving either is not seen or sees this.
    ++other->stood_aside_for;
    if (other != &waiter && holds_against(*other, *waiter.wanted)) {
      waiter.stands_aside_for.push_back(other);
    } else {
      --other->stood_aside_for;
    }
  }
  if (waiter.stands_aside_for.empty()) {
    waiter.bars_until = now() + waiter.patience;  // Only earlier waiters are in the way.
    return;
  }
  waiter.bars_until = kNever;
  --strong_locks(waiter.wanted->table);
  wake_table_waiters(*waiter.wanted);
}

void Waits::stop_standing_aside_for(Waiter& waiter, Waiter& holder) {
  if (std::erase(waiter.stands_aside_for, &holder) == 0) return;
  --holder.stood_aside_for;
  if (waiter.stands_aside_for.empty()) bar_newcomers(waiter, 2 * waiter.patience);
}

void Waits::release_tables(Waiter& waiter, std::size_t keep) {
  while (waiter.table_locks.size() > keep) {
    const TableLock lock = waiter.table_locks.back();
    {
      const std::lock_guard guard(waiter.table_latch);
      waiter.table_locks.pop_back();
    }
    if (strong_locks(lock.table).load() == 0 && waiter.stood_aside_for.load() == 0) continue;
    const std::lock_guard guard(mutex_);
    if (is_strong(lock.mode)) --strong_locks(lock.table);
    for (Waiter* queued : table_queue_) {
      if (conflict(*queued->wanted, lock) && !holds_against(waiter, *queued->wanted))
        stop_standing_aside_for(*queued, waiter);
    }
    wake_table_waiters(lock);
  }
}

void Waits::wake_table_waiters(TableLock released) {
  for (Waiter* waiter : table_queue_) {
    if (conflict(*waiter->wanted, released)) waiter->wake.notify_one();
  }
}

std::vector<const Waiter*> Waits::blockers(const Waiter& waiter, Courtesy courtesy) const {
  std::vector<const Waiter*> found;
  if (waiter.queue) {
    const RowHolder& holder = (*waiter.queue)->holder;
    const Waiter* owner = holder.lane->owner.load();
    // The first in line stays in the queue for a moment after it has taken the row.
    if (holder.may_still_hold() && owner != &waiter) found.push_back(owner);
  }
  if (!waiter.wanted) return found;
  if (!is_strong(waiter.wanted->mode) && strong_locks(waiter.wanted->table).load() == 0) return found;
  for (const Waiter* other : sessions_) {
    if (other != &waiter && holds_against(*other, *waiter.wanted)) found.push_back(other);
  }
  for (const Waiter* earlier : table_queue_) {
    if (earlier == &waiter || courtesy == Courtesy::kNone) break;
    if (earlier->stands_aside_for.empty() && conflict(*earlier->wanted, *waiter.wanted) &&
        !holds_against(waiter, *earlier->wanted)) {
      found.push_back(earlier);
    }
  }
  return found;
}

bool Waits::waits_for_itself(const Waiter& waiter, Courtesy courtesy) const {
  std::unordered_set<const Waiter*> reached;
  for (std::vector<const Waiter*> open = {&waiter}; !open.empty();) {
    const Waiter* next = open.back();
    open.pop_back();
    for (const Waiter* blocker : blockers(*next, courtesy)) {
      if (blocker == &waiter) return true;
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
  }
  return all;
}

}  // namespace tideline::txn
