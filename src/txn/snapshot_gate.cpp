#include "txn/snapshot_gate.h"

#include <algorithm>
#include <utility>

namespace tideline::txn {
namespace {

constexpr Duration kReadersReturnWithin = 10s;
constexpr Duration kPollGap = 10ms;
constexpr int kPollsWhenStuck = 200;  // Counted, not timed, since the whole process may have stood still.

}  // namespace

Lsn SnapshotGate::let_go_until(Lsn if_read, Lsn if_unread) {
  if (passed_.exchange(false)) unread_from_ = now() + kReadersReturnWithin;
  const Lsn applied = cache_.applied();
  const Lsn wanted = waits_.oldest_snapshot(std::max(applied, now() < unread_from_ ? if_read : if_unread));
  // It falls under a new primary, whose log may be shorter after an accepted loss.
  const Lsn before = std::min(let_go_.load(), if_unread);
  let_go_ = before;
  time_replay(applied);
  if (wanted <= std::max(before, applied)) return wanted;
  let_go_ = wanted;
  // A session that this second look misses will see that store.
  const Lsn oldest = waits_.oldest_snapshot(wanted);
  let_go_ = std::max(before, oldest);
  return oldest;
}

void SnapshotGate::time_replay(Lsn applied) {
  const Lsn goal = let_go_;
  const Instant time = now();
  if (applied >= goal) {
    trial_ = {};
  } else if (applied >= trial_.goal) {
    trial_ = {goal, time, trial_.goal == Lsn() ? Duration() : time - trial_.began};
  }
  delay_ = trial_.goal == Lsn() ? Duration() : std::max(trial_.last_took, time - trial_.began);
}

bool SnapshotGate::unread() const {
  return !passed_ && now() >= unread_from_ && waits_.oldest_snapshot(Lsn::max()) == Lsn::max();
}

bool SnapshotGate::can_reach(Lsn goal, Lsn applied) const {
  Log& log = cache_.log();
  return log.saved().get() >= std::min(goal, applied + kMaxRecordBytes) && log.admit();
}

// Replay that stands still for lack of log or of room may do so for good, and must not hold reads up.
Result<> SnapshotGate::pass(const Waiter& waiter) {
  if (!passed_.load(std::memory_order_relaxed)) passed_ = true;
  const Lsn goal = let_go_;
  int polls = 0;
  for (Lsn applied = cache_.applied(); applied < std::min(goal, let_go_.load());) {
    if (applied == stuck_at_.load() && !can_reach(goal, applied)) break;
    TRY(waits_.check_interrupt(waiter));
    sleep_for(kPollGap);
    const Lsn before = std::exchange(applied, cache_.applied());
    polls = applied == before ? polls + 1 : 0;
    if (polls == kPollsWhenStuck) stuck_at_ = applied;
  }
  return {};
}

}  // namespace tideline::txn
