// What a Database is made of.
#pragma once

#include <atomic>
#include <memory>

#include "txn/backlog.h"
#include "txn/cleaner.h"
#include "txn/commit_line.h"
#include "txn/database.h"
#include "txn/fates.h"
#include "txn/history_window.h"
#include "txn/lanes.h"
#include "txn/receipts.h"
#include "txn/sequences.h"
#include "txn/shared_rows.h"
#include "txn/snapshot_gate.h"
#include "txn/turnstile.h"
#include "txn/waits.h"
#include "txn/waypoints.h"

namespace tideline::txn {

// What only a primary has. Its snapshots take these values from here instead of the meta page.
struct Primary {
  std::unique_ptr<Space> space;
  std::unique_ptr<Lanes> lanes;
  std::unique_ptr<Receipts> receipts;
  std::unique_ptr<Fates> fates;
  Sequences sequences;
  Waypoints waypoints;
  Backlog backlog;
  Turnstile turnstile;
  SharedRows shared_rows;
  CommitLine commit_line;
  std::atomic<TransactionId> decided{};
  // Twice the catalog version, plus one while a commit that changes it is being logged.
  std::atomic<std::uint64_t> catalog_state = 0;
  std::atomic<Lsn> catalog_commit;
  std::atomic<Lsn> cleaning_to;  // No new snapshot may be older. It never falls.

  [[nodiscard]] Snapshot::View view(PageCache& cache) const;
};

struct Database::Parts {
  // Split up, so that sessions do not fight over one cache line.
  struct alignas(64) Counters {
    std::atomic<std::uint64_t> commits = 0;
    std::atomic<std::uint64_t> rollbacks = 0;
    std::atomic<int> stamping = 0;  // Commits that may have read the clock, and have no place in the log yet.
  };

  Parts(PageCache& its_cache, DatabaseOptions its_options)
      : cache(its_cache), options(std::move(its_options)), waits(options.table_lock_patience) {}

  [[nodiscard]] Counters& counters_of(TransactionId id) { return counters[lane_of(id) % counters.size()]; }
  [[nodiscard]] Result<> admit(bool frees_space) const {
    return options.admit_write ? options.admit_write(frees_space) : Result<>();
  }

  PageCache& cache;
  const DatabaseOptions options;
  std::atomic<Primary*> primary = nullptr;  // Set once.
  std::atomic<Lsn> standby_horizon = Lsn::max();
  // The memory that PastRows may yet take, beyond a little each.
  std::atomic<std::int64_t> past_rows_budget = 256 * kMiB;
  std::atomic<std::int64_t> read_sets_budget = 256 * kMiB;  // Likewise.
  Waits waits;
  SnapshotGate snapshot_gate{cache, waits};
  std::array<Counters, 64> counters;

  std::unique_ptr<Primary> owned_primary;
  // Set before `primary`. Last, as they run threads.
  Succession succession;
  std::unique_ptr<HistoryWindow> history;
  std::unique_ptr<Cleaner> cleaner;
};

}  // namespace tideline::txn
