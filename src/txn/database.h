// A transactional, ordered store of byte keys and byte values in many trees. See transaction.h.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "runtime/clock.h"
#include "tree/ids.h"
#include "txn/moment.h"

namespace tideline {
class PageCache;
}

namespace tideline::txn {

inline constexpr std::size_t kMaxValueBytes = 512 * kMiB;
inline constexpr std::size_t kMaxWriters = 4096;  // Open transactions that have written.

// Trees that exist from the start. A commit that wrote to one changes the catalog version.
inline constexpr std::uint32_t kCatalogTrees = 16;
constexpr TreeId catalog_tree(std::uint32_t index) { return make_tree_id(16 + index, 16 + index); }
constexpr bool is_catalog_tree(TreeId tree) {
  return serial_of(tree) - serial_of(catalog_tree(0)) < kCatalogTrees;
}

struct DatabaseOptions {
  // Standbys hold clean-up back by at most this much time and log. Past either, their older queries
  // fail with kSnapshotTooOld.
  Duration standby_hold_time = 10min;
  std::uint64_t standby_hold_bytes = 16 * kGiB;
  // How long Transaction::go_back_to() can reach a moment, as far as the disks have room.
  Duration history_window{};
  // How long a request for a strong table lock first holds others back. See Waits::stand_aside().
  Duration table_lock_patience = 250ms;
  // Asked before each write is logged, so it must be cheap; refuses with kDiskFull. Commits
  // never ask, and clean-up asks the log. `frees_space` marks dropping a tree, or erasing or locking a row.
  std::function<Result<>(bool frees_space)> admit_write;
  // How far the log would outlive the loss of every node, and a request that it soon be all. See LeapGuard.
  std::function<Lsn()> archived = [] { return Lsn::max(); };
  std::function<void()> hurry_archive = [] {};
  // Off, only clean_up() does the work.
  bool background_clean_up = true;
};

// What one Transaction object is doing.
struct Activity {
  std::uint64_t session = 0;             // As given to its constructor.
  std::uint64_t transaction = 0;         // Zero until it writes; from then on it holds clean-up back.
  Lsn oldest_snapshot;                   // Holds clean-up back; Lsn::max() without one.
  std::vector<std::uint64_t> waits_for;  // Sessions.
  bool waits_for_row = false;
};

struct DatabaseStatistics {
  std::uint64_t commits, rollbacks, lock_waits, deadlocks;
  Lsn horizon;          // Versions that were replaced up to here may be gone.
  Duration read_delay;  // How long a standby that lags makes a new query wait.
};

// Lives as long as its cache, first read-only and then perhaps as a primary. Thread-safe. To stop:
// interrupt() this and the cache, destroy every Transaction, then this, then the cache.
class Database {
 public:
  // Touches no page. Transactions may start once the pages are consistent.
  Database(PageCache& cache, DatabaseOptions options);
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;
  ~Database();

  // Call after PageCache::start_writing(). Formats empty pages, and from then on takes every
  // unfinished transaction in the log for aborted. Does not wait for anything to be saved.
  [[nodiscard]] Result<> start_writing();
  [[nodiscard]] bool writable() const;
  // False on a standby until its first primary's formatting has been replayed; until then
  // snapshots fail with kUnavailable.
  [[nodiscard]] Result<bool> formatted() const;
  // Fails lock waits and Transaction::check_interrupt() with kStopped, now and later.
  void interrupt();

  // What a standby tells its primary: no snapshot here is or will be older.
  [[nodiscard]] Lsn oldest_snapshot() const;
  // The same, but where no snapshot forbids it, as late as one of these: the first if snapshots were taken
  // lately. New ones then wait until replay is there. One caller at a time.
  [[nodiscard]] Lsn let_go_until(Lsn if_read, Lsn if_unread);
  // For that caller: whether no snapshot is held, and none was taken lately.
  [[nodiscard]] bool unread() const;
  // The least of what the serving standbys told; Lsn::max(), as at first, when there are none.
  // Space is reused only behind it, so pass it on every few milliseconds under load.
  void set_standby_horizon(Lsn oldest);

  // Makes writers wait so that they log no more than this; zero for no limit. Call it as often, from one
  // task.
  void limit_log_rate(double bytes_per_second);

  // On a primary: the start of a record. A commit that is logged after this returns has no notes before it.
  [[nodiscard]] Lsn start_of_open_notes() const;
  [[nodiscard]] bool has_logged_notes() const;  // Since it became the primary.

  // Does all the clean-up that saved and the snapshots allow now.
  [[nodiscard]] Result<> clean_up();

  // Only a primary with a history window knows.
  [[nodiscard]] std::optional<HistoryStart> history_start() const;
  [[nodiscard]] std::vector<Activity> activity() const;
  [[nodiscard]] DatabaseStatistics statistics() const;
  [[nodiscard]] PageCache& cache() const;
  [[nodiscard]] const DatabaseOptions& options() const;

  struct Parts;
  [[nodiscard]] Parts& parts() const { return *parts_; }

 private:
  std::unique_ptr<Parts> parts_;
};

}  // namespace tideline::txn
