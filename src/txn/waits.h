// All waiting for other transactions: row, table and advisory locks, and the search for deadlocks.
//
// A row's lock is its header, so taking and releasing one costs nothing here. A weak table lock is
// only listed by its holder, unless a strong one is about. The mutex is for those that must wait.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "runtime/latch.h"
#include "runtime/sync.h"
#include "txn/lanes.h"
#include "txn/transaction.h"

namespace tideline::txn {

struct TableLock {
  std::uint64_t table;
  LockMode mode;
  auto operator<=>(const TableLock&) const = default;
};

// A transaction that was seen to hold a row.
struct RowHolder {
  RowHolder() = default;
  // Call this under the leaf's latch.
  RowHolder(Lane& its_lane, TransactionId its_id)
      : lane(&its_lane), id(its_id), releases(its_lane.releases) {}

  [[nodiscard]] bool may_still_hold() const {
    return lane->active.load() == id && lane->releases.load() == releases;
  }

  Lane* lane = nullptr;
  TransactionId id{};
  std::uint32_t releases = 0;
};

struct Waiter;

// Only the first waits for the holder; the others wait to be first. So a release wakes one thread.
struct RowQueue {
  TreeId tree;
  Bytes key;
  RowHolder holder;
  std::deque<Waiter*> waiters;
};

// A session's hold on an advisory lock, or its place in the queue.
struct AdvisoryClaim {
  [[nodiscard]] bool granted() const { return count > 0; }

  Waiter* owner = nullptr;
  AdvisoryLock lock;
  bool jumps_queue = false;
  std::uint64_t count = 0;
};

// A session, as others see it.
struct Waiter {
  std::uint64_t session = 0;
  std::atomic<Lsn> oldest_snapshot = Lsn::max();
  std::atomic<TransactionId> transaction{};
  std::atomic<bool> cancelled = false;
  WaitLimits limits;               // Its own thread's.
  std::function<void()> on_delay;  // Likewise.

  mutable Latch table_latch;
  std::vector<TableLock> table_locks;              // Changed by its own thread, under table_latch.
  std::set<TableLock> many_table_locks;            // Likewise: those past the first few, to be found quickly.
  std::vector<AdvisoryLock> transaction_advisory;  // Its own thread's, as is the next.
  std::set<AdvisoryLock> session_advisory;

  // Its own thread sets these, under the mutex of Waits.
  std::optional<std::list<RowQueue>::iterator> queue;
  std::optional<TableLock> wanted;
  std::list<Waiter*>::iterator place;  // In that table's queue.
  bool holds_wanted_table = false;     // In another mode.
  bool gives_way = false;  // A deadlock only makes its statement begin again. Set before `wanted`.
  std::optional<AdvisoryLock> wanted_advisory;
  mutable CondVar wake;
  mutable bool asked_to_search = false;  // By one that has left a possible deadlock to it. Under the mutex.
  Instant alarm = kNever;                // Its own thread's, as is the next.
  std::uint64_t wakings = 0;             // Other than to search for a deadlock.

  // While it wants a strong table lock, it either bars newcomers for a time, or stands aside until some
  // holders have gone and its rest is over. Under the mutex of Waits.
  Duration patience{};
  Instant changes_at = kNever;  // When its patience or its rest ends.
  bool stands_aside = false;
  Instant rests_until;
  std::vector<Waiter*> stands_aside_for;
  std::atomic<std::uint32_t> stood_aside_for = 0;  // In how many such lists this session is.
};

// A table that somebody waits for, or holds in a strong mode.
struct ContendedTable {
  std::list<Waiter*> queue;  // In the order of arrival.
  // Includes all that hold it while `strong` > 0, since newcomers then pass through the queue.
  std::vector<Waiter*> holders;
  std::size_t strong = 0;  // Held or barring.
  Instant searched_at;
  // When the first in the queue looks at the `changes_at` of all. If each woke for its own, a payment that
  // needs the mutex would wait behind them all.
  Instant review_at = kNever;
};

class Waits {
 public:
  explicit Waits(Duration table_lock_patience) : first_patience_(table_lock_patience) {}

  void add(Waiter& waiter);
  void remove(Waiter& waiter);

  // Returns when the row is worth another look. The waiter may then be first in the row's queue,
  // and keeps that place for another call, until leave_queue().
  [[nodiscard]] Result<> wait_for_row(Waiter& waiter, TreeId tree, ByteView key, RowHolder holder);
  void leave_queue(Waiter& waiter);
  // Call after the lane's `active` or `releases` has changed.
  void rows_released(Lane& lane);

  [[nodiscard]] Result<> lock_table(Waiter& waiter, TableLock lock, Duration patience);
  [[nodiscard]] Duration first_patience() const { return first_patience_; }
  void release_tables(Waiter& waiter, std::size_t keep);
  [[nodiscard]] std::vector<ListedTableLock> table_locks() const;

  [[nodiscard]] Result<bool> lock_advisory(Waiter& waiter, const AdvisoryLock& lock, bool waits);
  bool unlock_advisory(Waiter& waiter, const AdvisoryLock& lock);
  void unlock_all_advisory(Waiter& waiter);
  void release_advisory(Waiter& waiter, std::size_t keep) {
    while (waiter.transaction_advisory.size() > keep) release_last_advisory(waiter);
  }
  [[nodiscard]] std::vector<ListedAdvisoryLock> advisory_locks() const;

  void cancel(Waiter& waiter);
  void stop();
  [[nodiscard]] Result<> check_running() const;
  [[nodiscard]] Result<> check_interrupt(const Waiter& waiter) const;

  // The least of `now` and every session's snapshots.
  [[nodiscard]] Lsn oldest_snapshot(Lsn now) const;
  [[nodiscard]] std::vector<Activity> activity() const;
  [[nodiscard]] std::uint64_t wait_count() const { return waits_.load(); }
  [[nodiscard]] std::uint64_t deadlock_count() const { return deadlocks_.load(); }

 private:
  // Whether those who are merely earlier in a table's queue count as being in the way. kToNearest leaves
  // out those for whom one of the others waits too.
  enum class Courtesy : std::uint8_t { kNone, kToNearest, kToEarlier };

  void dequeue(Waiter& waiter);  // With the mutex held.
  // Sleeps until `ready`, with the checks that every wait needs.
  using Ready = std::function<bool(bool overdue)>;
  Result<> sleep_until(std::unique_lock<Mutex>& lock, Waiter& waiter, const Ready& ready);
  Result<> wait_for_table(Waiter& waiter, TableLock lock, Duration patience);
  void bar_newcomers(Waiter& waiter, Duration patience);
  void set_next_change(Waiter& waiter, Instant time);
  void review_queue(std::uint64_t table);
  void stand_aside(Waiter& waiter);
  void stop_standing_aside_for(Waiter& waiter, Waiter& holder);
  void bar_again_if_rested(Waiter& waiter);
  void after_table_release(TableLock released);
  void count_strong(std::uint64_t table, int change);
  void search_holders(std::uint64_t table) const;
  // Stops when `visit` gives true, and then gives that.
  template <class Visit>
  bool any_table_blocker(const Waiter& waiter, Courtesy courtesy, Visit visit) const;
  [[nodiscard]] std::vector<const Waiter*> blockers(const Waiter& waiter, Courtesy courtesy) const;
  void add_table_blockers(const Waiter& waiter, Courtesy courtesy, std::vector<const Waiter*>& found) const;
  void add_advisory_blockers(const Waiter& waiter, const AdvisoryLock& lock, Courtesy courtesy,
                             std::vector<const Waiter*>& found) const;
  void release_last_advisory(Waiter& waiter);
  void drop_claim(const Waiter& waiter, const AdvisoryLock& lock);  // With the mutex held.
  [[nodiscard]] bool waits_for_itself(const Waiter& waiter, Courtesy courtesy) const;
  std::atomic<std::uint32_t>& strong_locks(std::uint64_t table) const;

  const Duration first_patience_;
  std::atomic<bool> stopped_ = false;
  mutable std::array<std::atomic<std::uint32_t>, 1024> strong_locks_{};  // Held or barring, by hash.

  alignas(64) mutable Mutex mutex_;
  std::vector<Waiter*> sessions_;
  std::list<RowQueue> row_queues_;
  mutable std::map<std::uint64_t, ContendedTable> tables_;
  std::map<AdvisoryKey, std::vector<AdvisoryClaim>> advisory_;  // Each in the order of arrival.
  std::size_t advisory_claims_ = 0;
  std::atomic<std::uint64_t> waits_ = 0;
  std::atomic<std::uint64_t> deadlocks_ = 0;
};

}  // namespace tideline::txn
