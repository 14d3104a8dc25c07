#include "txn/backlog.h"

#include <algorithm>

#include "runtime/wait_times.h"

namespace tideline::txn {
namespace {

constexpr Duration kLongestBurst = 1s;
constexpr Duration kCancelCheckGap = 50ms;

}  // namespace

void Backlog::report_round(std::uint64_t chores_done, bool more_are_due) {
  const std::lock_guard lock(mutex_);
  if (!more_are_due) caught_up_at_ = now();
  behind_ = now() - caught_up_at_ >= kLongestBurst;
  // What nobody used of the last grant lapses.
  granted_ = behind_ ? std::min(granted_, asked_) + chores_done / 2 : asked_;
  granted_more_.notify_all();
}

void Backlog::wait_for_turn(std::uint64_t chores, Duration& patience,
                            const std::function<bool()>& is_interrupted) {
  if (!behind()) patience = kFirstPatience;
  if (chores == 0 || !behind()) return;
  const Waiting waiting(Wait::kTurn);
  std::unique_lock lock(mutex_);
  const std::uint64_t turn = asked_ += chores;
  const Instant runs_out_at = now() + patience;
  while (!granted_more_.wait_for(lock, kCancelCheckGap, [&] { return granted_ >= turn || !behind(); })) {
    if (now() < runs_out_at && !is_interrupted()) continue;
    if (now() >= runs_out_at) patience *= 2;
    granted_ += chores;
    return;
  }
}

}  // namespace tideline::txn
