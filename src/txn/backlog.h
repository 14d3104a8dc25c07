#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

#include "runtime/sync.h"

namespace tideline::txn {

// Keeps writers from outrunning clean-up in one kind of *chore*: rows that it must visit, such as erased
// ones, or pages full of earlier versions. While it is behind with chores that no snapshot holds back,
// sessions may add one for every two that it does. Transactions that leave none never wait. Thread-safe.
class ChoreQueue {
 public:
  // So that one huge DELETE does not hold its session's next statement up for minutes.
  static constexpr Duration kFirstPatience = 1s;

  // After each round of clean-up.
  void report_round(std::uint64_t chores_done, bool more_are_due);
  [[nodiscard]] bool behind() const { return behind_.load(std::memory_order_relaxed); }

  // For the chores of a session's last transaction. Hold no row. The session's `patience` doubles each time
  // that it runs out, so that large transactions cannot go on outrunning clean-up.
  void wait_for_turn(std::uint64_t chores, Duration& patience, const std::function<bool()>& is_interrupted);

 private:
  std::atomic<bool> behind_ = false;
  Mutex mutex_;  // Guards the rest.
  CondVar granted_more_;
  Instant caught_up_at_ = now();
  std::uint64_t asked_ = 0;
  std::uint64_t granted_ = 0;
  // Half of the next grant may be taken early, so that a few chores need not queue behind a huge
  // transaction's.
  std::uint64_t credit_ = 0;
  std::uint64_t borrowed_ = 0;
};

// Apart, so that a payment that erases a row does not wait behind a bulk update.
struct Backlog {
  ChoreQueue rows;
  ChoreQueue pages;
};

}  // namespace tideline::txn
