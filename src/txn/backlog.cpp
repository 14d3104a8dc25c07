#include "txn/backlog.h"

#include <algorithm>
#include <utility>

#include "runtime/wait_times.h"

namespace tideline::txn {
namespace {

constexpr Duration kLongestBurst = 1s;
constexpr Duration kCancelCheckGap = 50ms;

}  // namespace

void ChoreQueue::report_round(std::uint64_t chores_done, bool more_are_due) {
  const std::lock_guard lock(mutex_);
  if (!more_are_due) caught_up_at_ = now();
  behind_ = now() - caught_up_at_ >= kLongestBurst;
  const std::uint64_t grant = chores_done / 2;
  const std::uint64_t repaid = std::min(grant, std::exchange(borrowed_, 0));
  credit_ = grant / 2;
  // What nobody used of the last grant lapses.
  granted_ = behind_ ? std::min(granted_, asked_) + grant - repaid : asked_;
  granted_more_.notify_all();
}

void ChoreQueue::wait_for_turn(std::uint64_t chores, Duration& patience,
                               const std::function<bool()>& is_interrupted) {
  if (!behind()) patience = kFirstPatience;
  if (chores == 0 || !behind()) return;
  const Waiting waiting(Wait::kTurn);
  std::unique_lock lock(mutex_);
  if (borrowed_ + chores <= credit_) {
    borrowed_ += chores;
    return;
  }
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
