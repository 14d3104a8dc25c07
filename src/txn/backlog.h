#pragma once

#include <atomic>
#include <cstdint>

#include "runtime/sync.h"

namespace tideline::txn {

// Keeps writers from outrunning clean-up. A *chore* is a row that clean-up must visit, such as an erased one.
// While clean-up is behind with chores that no snapshot holds back, sessions may add one for every two that
// it does. Transactions that leave none never wait. Thread-safe.
class Backlog {
 public:
  // After each round of clean-up.
  void report_round(std::uint64_t chores_done, bool more_are_due);
  [[nodiscard]] bool behind() const { return behind_.load(std::memory_order_relaxed); }

  // For the chores of a session's last transaction. Hold no row.
  void wait_for_turn(std::uint64_t chores);

 private:
  std::atomic<bool> behind_ = false;
  Mutex mutex_;  // Guards the rest.
  CondVar granted_more_;
  Instant caught_up_at_ = now();
  std::uint64_t asked_ = 0;
  std::uint64_t granted_ = 0;
};

}  // namespace tideline::txn
