#pragma once

#include "node/parts/status.h"
#include "repair/plan.h"
#include "repair/rewind.h"
#include "runtime/sync.h"

namespace tideline {

struct RewindSummary {
  bool diverged = false;
  std::string source;
  Lsn fork;
  std::uint64_t discarded_log_bytes = 0;
  std::uint64_t pages = 0;
};

// Whether a node with these damaged pages could fetch just those, and so need no resync.
[[nodiscard]] bool may_be_mended(std::span<const PageId> pages, const ShardRecord& record);
// Under `pause` nobody would take over from it.
[[nodiscard]] bool primary_mends_itself(const ShardRecord& record);

// Which repair a node is asked for, how far it has got, and what its last rejoin took. Thread-safe.
class Repairs {
 public:
  std::atomic<ResyncCause> resync_wanted = ResyncCause::kNone;
  // A new request compares every page, since those that an earlier one did may have been damaged since.
  std::atomic<bool> resync_is_new = false;
  std::atomic<bool> is_stuck = false;  // See Leaper::kStuck. The next turn takes it up.
  CopyProgress copy_progress;
  std::atomic<std::uint64_t> mendings = 0;

  void begin_rejoin();
  // Keeps the costliest method since then.
  void note_repair(RejoinMethod method, std::uint64_t bytes_copied);
  [[nodiscard]] Rejoin finish_rejoin() const;

  // Ends a resync that was asked for, and keeps the reason for whoever asked.
  void give_up_resync(Error why);
  [[nodiscard]] std::optional<Error> take_resync_failure();

  [[nodiscard]] RewindSummary last_rewind() const;
  void set_last_rewind(RewindSummary summary);

 private:
  mutable Mutex mutex_;
  Instant rejoin_began_ GUARDED_BY(mutex_) = now();
  Rejoin rejoin_ GUARDED_BY(mutex_);
  RewindSummary last_rewind_ GUARDED_BY(mutex_);
  std::optional<Error> resync_failure_ GUARDED_BY(mutex_);
};

}  // namespace tideline
