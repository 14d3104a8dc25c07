#pragma once

#include <atomic>

#include "pages/pages.h"
#include "txn/waits.h"

namespace tideline::txn {

// A standby that lags lets its primary clean up past where it has replayed to, or every node's pages would
// grow as fast as it falls behind. A snapshot from before there would be overtaken, so new ones wait.
class SnapshotGate {
 public:
  SnapshotGate(PageCache& cache, Waits& waits) : cache_(cache), waits_(waits) {}

  // See Database::let_go_until(). One caller at a time.
  [[nodiscard]] Lsn let_go_until(Lsn if_read, Lsn if_unread);
  // For the same caller.
  [[nodiscard]] bool unread() const;
  // About how long a new snapshot would wait. For any thread.
  [[nodiscard]] Duration delay() const { return delay_; }
  // For a waiter that has published its oldest snapshot, and is about to take it.
  [[nodiscard]] Result<> pass(const Waiter& waiter);

 private:
  [[nodiscard]] bool can_reach(Lsn goal, Lsn applied) const;
  void time_replay(Lsn applied);

  PageCache& cache_;
  Waits& waits_;
  std::atomic<Lsn> let_go_{};
  std::atomic<Lsn> stuck_at_{};
  std::atomic<bool> passed_ = false;
  Instant unread_from_;
  // The wait of an imagined snapshot, which is taken anew whenever the last one has passed.
  struct Trial {
    Lsn goal;
    Instant began;
    Duration last_took{};
  } trial_;
  std::atomic<Duration> delay_{};
};

}  // namespace tideline::txn
