// Lets only so many sessions sort, group or hash at once as the budget has room for. With thousands at once,
// each would have too little memory even to spill with.
#pragma once

#include <list>

#include "runtime/sync.h"
#include "sql/expr/context.h"

namespace tideline::sql {

// A holder may be idle, or waiting for a lock that a waiter has. So whenever no turn has changed hands for a
// while, the first in line goes ahead without one being free. Thread-safe.
class Turns {
 public:
  explicit Turns(const MemoryBudget& budget);

  // A session's operators share one turn. Each enter() needs its leave(), even if it throws for a cancel.
  void enter(Overseer& session);
  void leave(MemoryAccount& session) noexcept;

 private:
  struct Waiter {
    CondVar wake;
    bool served = false;
  };

  void take(Overseer& session);
  void serve_first();

  Mutex mutex_;        // Guards all below.
  std::int64_t free_;  // Negative after some have gone ahead.
  std::list<Waiter*> line_;
  Instant moved_at_;
};

}  // namespace tideline::sql
