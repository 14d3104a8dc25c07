#include "txn/clock_ceiling.h"

#include <algorithm>

#include "pages/pages.h"

namespace tideline::txn {

Result<> ClockCeiling::renew(WallTime time) {
  const MutexLock lock(mutex_);
  if (cache_.log().saved().get() >= stored_at_.load()) saved_ceiling_ = ceiling_.load();
  if (time + kLead / 2 <= ceiling_.load()) return {};
  TRY(cache_.log().admit_clean_up());
  const WallTime before = ceiling_.load() == WallTime() ? TRY(inherit()) : ceiling_.load();
  return store(std::max(before, ceiling_for(time)));
}

Result<> ClockCeiling::lower_for(WallTime time) {
  const MutexLock lock(mutex_);
  if (ceiling_.load() <= std::max(time, wall_now()) + 3 * kLead) return {};
  TRY(cache_.log().admit_clean_up());
  return store(ceiling_for(time));
}

// A raise that came in good time may still be unsaved when the clock gets there, if saving has stalled.
Result<Lsn> ClockCeiling::cover(WallTime time) {
  if (time <= saved_ceiling_.load()) return Lsn();
  if (time > ceiling_.load()) TRY(renew(time));
  return stored_at_.load();
}

// Reads of the present go on when the disk is too full for a raise.
Lsn ClockCeiling::cover_answer() {
  const Result<Lsn> covered = cover(wall_now());
  return covered ? *covered : stored_at_.load();
}

// What is known of the clock is more exact than the ceiling, unless that was raised later.
Result<WallTime> ClockCeiling::inherit() {
  const Chronicle chronicle(cache_);
  const WallTime inherited = TRY(chronicle.clock_ceiling());
  if (inherited >= began_at_ && inherited - kLead > shown_until_)
    TRY(chronicle.put_unclear(space_, cache_.applied(), {began_at_, inherited}));
  return inherited;
}

// The shard's record keeps the time of an earlier stop. Past that time, the ceiling must look raised later.
WallTime ClockCeiling::ceiling_for(WallTime time) const {
  return (time + kLead > shown_until_ ? std::max(time, shown_until_ + 1us) : time) + kLead;
}

Result<> ClockCeiling::store(WallTime ceiling) {
  saved_ceiling_ = std::min(saved_ceiling_.load(), ceiling);
  TRY(Chronicle(cache_).put_clock_ceiling(space_, ceiling));
  stored_at_ = cache_.applied();  // First, so that whoever sees the ceiling waits for it.
  ceiling_ = ceiling;
  return {};
}

}  // namespace tideline::txn
