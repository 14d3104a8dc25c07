// The table locks of waits.h.
#include <algorithm>
#include <ranges>
#include <shared_mutex>

#include "runtime/task.h"
#include "txn/waits.h"

namespace tideline::txn {
namespace {

// A session's first locks are looked through; the rest are also in a set.
constexpr std::size_t kFewLocks = 32;
// While nobody bars a table, its holders are known only by a search, which a look for deadlocks repeats.
constexpr Duration kSearchInterval = 10ms;
constexpr Duration kReviewInterval = 2ms;
constexpr Duration kRest = 4 * kMostPatience;

bool conflict(TableLock one, TableLock other) {
  if (one.table != other.table) return false;
  const auto [weaker, stronger] = std::minmax(one.mode, other.mode);
  return stronger == LockMode::kExclusive ||
         (stronger == LockMode::kBlockRowLocks && weaker != LockMode::kRead) ||
         (stronger == LockMode::kBlockWrites && weaker == LockMode::kWrite);
}

template <class Test>
bool any_lock_on(const Waiter& holder, std::uint64_t table, Test test) {
  const auto fits = [&](TableLock held) { return held.table == table && test(held); };
  if (std::ranges::any_of(holder.table_locks | std::views::take(kFewLocks), fits)) return true;
  const std::set<TableLock>& many = holder.many_table_locks;
  return !many.empty() && std::any_of(many.lower_bound({table, LockMode::kRead}),
                                      many.upper_bound({table, LockMode::kExclusive}), fits);
}

bool holds_against(const Waiter& holder, TableLock wanted) {
  const std::shared_lock lock(holder.table_latch);
  return any_lock_on(holder, wanted.table, [&](TableLock held) { return conflict(held, wanted); });
}

bool holds_any(const Waiter& holder, std::uint64_t table) {
  return holds_against(holder, {table, LockMode::kExclusive});
}

void list_lock(Waiter& waiter, TableLock lock) {
  const std::lock_guard guard(waiter.table_latch);
  if (waiter.table_locks.size() >= kFewLocks) waiter.many_table_locks.insert(lock);
  waiter.table_locks.push_back(lock);
}

TableLock strike_last_lock(Waiter& waiter) {
  const std::lock_guard guard(waiter.table_latch);
  const TableLock lock = waiter.table_locks.back();
  waiter.table_locks.pop_back();
  if (waiter.table_locks.size() >= kFewLocks) waiter.many_table_locks.erase(lock);
  return lock;
}

}  // namespace

std::atomic<std::uint32_t>& Waits::strong_locks(std::uint64_t table) const {
  return strong_locks_[(table ^ table >> 32) % strong_locks_.size()];
}

Result<> Waits::lock_table(Waiter& waiter, TableLock lock, Duration patience) {
  if (any_lock_on(waiter, lock.table, [&](TableLock held) { return held == lock; })) return {};
  if (!is_strong(lock.mode)) {
    // A strong locker counts itself and then looks at our list, so one of us sees the other.
    list_lock(waiter, lock);
    if (strong_locks(lock.table).load() == 0) return {};
    release_tables(waiter, waiter.table_locks.size() - 1);
  }
  return wait_for_table(waiter, lock, patience == Duration() ? first_patience_ : patience);
}

template <class Visit>
bool Waits::any_table_blocker(const Waiter& waiter, Courtesy courtesy, Visit visit) const {
  const TableLock wanted = *waiter.wanted;
  const ContendedTable& table = tables_.at(wanted.table);
  if (table.strong == 0) {
    if (!is_strong(wanted.mode)) return false;
    if (now() >= table.searched_at + kSearchInterval) search_holders(wanted.table);
  }
  for (const Waiter* holder : table.holders) {
    if (holder != &waiter && holds_against(*holder, wanted) && visit(holder)) return true;
  }
  if (courtesy == Courtesy::kNone) return false;
  for (auto place = waiter.place; place != table.queue.begin();) {
    const Waiter* earlier = *--place;
    if (earlier->stands_aside || !conflict(*earlier->wanted, wanted)) continue;
    if (waiter.holds_wanted_table && holds_against(waiter, *earlier->wanted)) continue;
    if (visit(earlier)) return true;
    const bool awaits_the_rest =
        earlier->wanted->mode == LockMode::kExclusive && !earlier->holds_wanted_table;
    if (awaits_the_rest && courtesy == Courtesy::kToNearest) break;
  }
  return false;
}

Result<> Waits::wait_for_table(Waiter& waiter, TableLock lock, Duration patience) {
  count_step();
  std::unique_lock guard(mutex_);
  ContendedTable& table = tables_[lock.table];
  waiter.wanted = lock;
  waiter.holds_wanted_table = holds_any(waiter, lock.table);
  waiter.place = table.queue.insert(table.queue.end(), &waiter);
  if (is_strong(lock.mode)) bar_newcomers(waiter, patience);
  const auto blocked = [&](Courtesy courtesy) {
    return any_table_blocker(waiter, courtesy, [](const Waiter*) { return true; });
  };
  // Letting earlier waiters go first keeps a strong lock from starving, but must not deadlock.
  auto granted = sleep_until(guard, waiter, [&](bool overdue) {
    if (now() >= table.review_at) review_queue(lock.table);
    waiter.alarm = table.queue.front() == &waiter ? table.review_at : kNever;
    if (waiter.stands_aside) return false;
    if (!blocked(Courtesy::kToNearest)) return true;
    return overdue && !blocked(Courtesy::kNone) && waits_for_itself(waiter, Courtesy::kToNearest);
  });
  while (!waiter.stands_aside_for.empty()) stop_standing_aside_for(waiter, *waiter.stands_aside_for.back());
  if (waiter.stands_aside) bar_newcomers(waiter, waiter.patience);
  waiter.alarm = waiter.changes_at = kNever;
  waiter.wanted.reset();
  const bool was_first = table.queue.front() == &waiter;
  table.queue.erase(waiter.place);
  if (table.queue.empty()) table.review_at = kNever;
  if (was_first && table.review_at != kNever) table.queue.front()->wake.notify_one();
  if (!granted) {
    if (is_strong(lock.mode)) count_strong(lock.table, -1);
    after_table_release(lock);
    return granted;
  }
  list_lock(waiter, lock);
  if (std::ranges::count(table.holders, &waiter) == 0) table.holders.push_back(&waiter);
  if (table.strong == 0 && table.queue.empty()) tables_.erase(lock.table);
  return {};
}

void Waits::search_holders(std::uint64_t number) const {
  ContendedTable& table = tables_.at(number);
  table.holders.clear();
  for (Waiter* session : sessions_) {
    if (holds_any(*session, number)) table.holders.push_back(session);
  }
  table.searched_at = now();
}

void Waits::count_strong(std::uint64_t table, int change) {
  strong_locks(table) += change;
  if (std::size_t& strong = tables_.at(table).strong; std::exchange(strong, strong + change) == 0)
    search_holders(table);
}

void Waits::bar_newcomers(Waiter& waiter, Duration patience) {
  count_strong(waiter.wanted->table, 1);
  waiter.stands_aside = false;
  waiter.patience = patience;
  set_next_change(waiter, now() + patience);
}

void Waits::set_next_change(Waiter& waiter, Instant time) {
  waiter.changes_at = time;
  ContendedTable& table = tables_.at(waiter.wanted->table);
  if (time >= table.review_at) return;
  table.review_at = time;
  table.queue.front()->wake.notify_one();
}

void Waits::review_queue(std::uint64_t number) {
  ContendedTable& table = tables_.at(number);
  const Instant time = now();
  Instant next = kNever;
  for (Waiter* waiter : table.queue) {
    if (time >= waiter->changes_at)
      waiter->stands_aside ? bar_again_if_rested(*waiter) : stand_aside(*waiter);
    next = std::min(next, waiter->changes_at);
  }
  table.review_at = std::max(next, now() + kReviewInterval);
  table.queue.front()->wake.notify_one();  // Another may have been awake first.
  after_table_release({number, LockMode::kExclusive});
}

// Behind an audit that runs for an hour, a queued DROP INDEX would stop all payments for that hour. So it
// lets them pass until the holders that outlasted its patience have gone. It then has twice the
// patience, so that short holders who overlap cannot starve it. Long ones can: at its most patient it rests
// between tries, so that the table is open most of the time.
void Waits::stand_aside(Waiter& waiter) {
  for (Waiter* other : tables_.at(waiter.wanted->table).holders) {
    // Before the look, so that a holder that is leaving either is not seen or sees this.
    ++other->stood_aside_for;
    if (other != &waiter && holds_against(*other, *waiter.wanted)) {
      waiter.stands_aside_for.push_back(other);
    } else {
      --other->stood_aside_for;
    }
  }
  if (waiter.stands_aside_for.empty()) {
    set_next_change(waiter, now() + waiter.patience);  // Only earlier waiters are in the way.
    return;
  }
  waiter.stands_aside = true;
  waiter.rests_until = now() + (waiter.patience >= kMostPatience ? kRest : Duration());
  waiter.changes_at = kNever;
  count_strong(waiter.wanted->table, -1);
}

void Waits::stop_standing_aside_for(Waiter& waiter, Waiter& holder) {
  if (std::erase(waiter.stands_aside_for, &holder) == 0) return;
  --holder.stood_aside_for;
  if (!waiter.stands_aside_for.empty()) return;
  bar_again_if_rested(waiter);
  if (waiter.stands_aside) set_next_change(waiter, waiter.rests_until);
}

void Waits::bar_again_if_rested(Waiter& waiter) {
  if (waiter.stands_aside && waiter.stands_aside_for.empty() && now() >= waiter.rests_until)
    bar_newcomers(waiter, std::min(2 * waiter.patience, kMostPatience));
}

void Waits::release_tables(Waiter& waiter, std::size_t keep) {
  while (waiter.table_locks.size() > keep) {
    const TableLock lock = strike_last_lock(waiter);
    if (strong_locks(lock.table).load() == 0 && waiter.stood_aside_for.load() == 0) continue;
    std::unique_lock guard(mutex_);
    const auto found = tables_.find(lock.table);
    if (found == tables_.end()) continue;
    ContendedTable& table = found->second;
    if (!holds_any(waiter, lock.table)) std::erase(table.holders, &waiter);
    for (auto queued = table.queue.begin(); queued != table.queue.end() && waiter.stood_aside_for > 0;
         ++queued) {
      if (!holds_against(waiter, *(*queued)->wanted)) stop_standing_aside_for(**queued, waiter);
    }
    if (is_strong(lock.mode)) count_strong(lock.table, -1);
    after_table_release(lock);
    guard.unlock();
    count_step();
  }
}

// Wakes none that a holder or an earlier waiter keeps out: that one's release, failure or standing aside
// comes here too.
void Waits::after_table_release(TableLock released) {
  const ContendedTable& table = tables_.at(released.table);
  std::set<TableLock> earlier;
  std::map<LockMode, bool> held_against;
  const auto must_wait = [&](const Waiter& waiter) {
    if (waiter.holds_wanted_table) return false;
    const TableLock wanted = *waiter.wanted;
    if (std::ranges::any_of(earlier, [&](TableLock first) { return conflict(first, wanted); })) return true;
    const auto [known, is_new] = held_against.try_emplace(wanted.mode);
    if (is_new)
      known->second = any_table_blocker(waiter, Courtesy::kNone, [](const Waiter*) { return true; });
    return known->second;
  };
  for (Waiter* waiter : table.queue) {
    if (waiter->stands_aside) continue;
    if (conflict(*waiter->wanted, released) && !must_wait(*waiter)) waiter->wake.notify_one();
    earlier.insert(*waiter->wanted);
  }
  if (table.strong == 0 && table.queue.empty()) tables_.erase(released.table);
}

std::vector<ListedTableLock> Waits::table_locks() const {
  const std::lock_guard guard(mutex_);
  std::vector<ListedTableLock> all;
  for (const Waiter* waiter : sessions_) {
    if (waiter->wanted) all.push_back({waiter->session, waiter->wanted->table, waiter->wanted->mode, false});
    const std::shared_lock latch(waiter->table_latch);
    for (const TableLock held : waiter->table_locks)
      all.push_back({waiter->session, held.table, held.mode, true});
  }
  return all;
}

void Waits::add_table_blockers(const Waiter& waiter, Courtesy courtesy,
                               std::vector<const Waiter*>& found) const {
  any_table_blocker(waiter, courtesy, [&](const Waiter* blocker) {
    found.push_back(blocker);
    return false;
  });
}

}  // namespace tideline::txn
