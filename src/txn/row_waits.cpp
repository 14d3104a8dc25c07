// The queues for rows, of waits.h.
#include <algorithm>

#include "runtime/futex.h"
#include "txn/waits.h"

namespace tideline::txn {
namespace {

// A hot row is usually held for less time than it takes to sleep and be woken.
constexpr Duration kSpinTime = 20us;

bool released_soon(const RowHolder& holder) {
  for (const Instant until = now() + kSpinTime; now() < until; spin_pause()) {
    if (!holder.may_still_hold()) return true;
  }
  return false;
}

}  // namespace

Result<> Waits::wait_for_row(Waiter& waiter, TreeId tree, ByteView key, RowHolder holder) {
  TRY(check_interrupt(waiter));
  const bool next_in_line = waiter.queue || !holder.lane->has_waiters.load();
  if (next_in_line && released_soon(holder)) return {};

  std::unique_lock lock(mutex_);
  ++waits_;
  if (!waiter.queue) {
    auto queue = std::ranges::find_if(
        row_queues_, [&](const RowQueue& each) { return each.tree == tree && each.key == key; });
    if (queue == row_queues_.end()) queue = row_queues_.insert(queue, {tree, Bytes(key), holder, {}});
    queue->waiters.push_back(&waiter);
    waiter.queue = queue;
  }
  RowQueue& queue = **waiter.queue;
  auto woken = sleep_until(lock, waiter, [&](bool) {
    if (queue.waiters.front() != &waiter) return false;
    // Whoever becomes first behind the same holder goes on waiting, and so keeps its place and its timers.
    if (!holder.may_still_hold()) return true;
    queue.holder = holder;
    holder.lane->has_waiters.store(true);
    return !holder.may_still_hold();
  });
  // Before the mutex is released, or the others in a cycle could take themselves for victims too.
  if (!woken) dequeue(waiter);
  return woken;
}

void Waits::leave_queue(Waiter& waiter) {
  if (!waiter.queue) return;
  const std::lock_guard lock(mutex_);
  dequeue(waiter);
}

void Waits::dequeue(Waiter& waiter) {
  const auto queue = *waiter.queue;
  waiter.queue.reset();
  const bool was_first = queue->waiters.front() == &waiter;
  queue->waiters.erase(std::ranges::find(queue->waiters, &waiter));
  if (queue->waiters.empty()) {
    row_queues_.erase(queue);
  } else if (was_first) {
    queue->waiters.front()->wake.notify_one();
  }
}

void Waits::rows_released(Lane& lane) {
  if (!lane.has_waiters.load()) return;
  const std::lock_guard lock(mutex_);
  lane.has_waiters.store(false);
  for (const RowQueue& queue : row_queues_) {
    if (queue.holder.lane == &lane) queue.waiters.front()->wake.notify_one();
  }
}

}  // namespace tideline::txn
