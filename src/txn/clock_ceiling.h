// A time in the chronicle that the primary's clock has not passed.
//
// After a crash, the next primary's clock may be behind, and stamp commits with times that lie before the
// crash. A read of such a time would show those later commits. The ceiling is saved like any page, so every
// successor has it, and refuses the times up to there.
#pragma once

#include <atomic>

#include "runtime/sync.h"
#include "txn/chronicle.h"

namespace tideline::txn {

// For one tenure. Thread-safe.
class ClockCeiling {
 public:
  // How far it is set ahead of the clock. A successor that never heard that clock refuses as much too many.
  static constexpr WallTime::duration kLead = std::chrono::seconds(10);

  // `shown_until` is what the successor knows of the last primary's clock in other ways, if anything.
  ClockCeiling(PageCache& cache, Space& space, WallTime began_at, WallTime shown_until)
      : cache_(cache), space_(space), began_at_(began_at), shown_until_(shown_until) {}

  // Raises it if less than half the lead is left. The first call notes what an earlier primary may have
  // shown.
  [[nodiscard]] Result<> renew(WallTime time = wall_now());
  // For a clock that went back, once the times that it passes again have been noted.
  [[nodiscard]] Result<> lower_for(WallTime time);
  // What must be saved before an answer about `time` leaves. Usually that is nothing.
  [[nodiscard]] Result<Lsn> cover(WallTime time);
  // The same for any answer, since it may tell the time.
  [[nodiscard]] Lsn cover_answer();

 private:
  [[nodiscard]] Result<WallTime> inherit() REQUIRES(mutex_);
  [[nodiscard]] WallTime ceiling_for(WallTime time) const;
  [[nodiscard]] Result<> store(WallTime ceiling) REQUIRES(mutex_);

  PageCache& cache_;
  Space& space_;
  const WallTime began_at_;
  const WallTime shown_until_;

  Mutex mutex_;
  std::atomic<WallTime> ceiling_{};        // Zero until this tenure has stored it.
  std::atomic<Lsn> stored_at_{};           // Where that is in the log.
  std::atomic<WallTime> saved_ceiling_{};  // Every successor finds this one or a later one.
};

}  // namespace tideline::txn
