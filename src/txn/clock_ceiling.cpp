#include "txn/clock_ceiling.h"

#include <algorithm>

#include "pages/pages.h"

namespace tideline::txn {

Result<> ClockCeiling::renew() {
  const WallTime time = wall_now();
  if (time + kLead / 2 <= ceiling_.load()) return {};
  const MutexLock lock(mutex_);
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

// Reads go on when the disk is too full for a raise.
Lsn ClockCeiling::cover_answer() {
  if (wall_now() > ceiling_.load()) (void)renew();
  return overdue_raise_.load();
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
  TRY(Chronicle(cache_).put_clock_ceiling(space_, ceiling));
  if (wall_now() > ceiling_.load()) overdue_raise_ = cache_.applied();
  ceiling_ = ceiling;
  return {};
}

}  // namespace tideline::txn
