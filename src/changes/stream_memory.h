// What streams of changes hold of `query_memory`: see C7 in README.md.
#pragma once

#include <functional>
#include <list>

#include "runtime/sync.h"
#include "sql/memory.h"

namespace tideline::changes {

class StreamCharge;

// One for all the streams of a node. Thread-safe.
class StreamPool {
  friend class StreamCharge;

  Mutex mutex_;
  std::size_t held_bytes_ GUARDED_BY(mutex_) = 0;
  std::list<const StreamCharge*> line_ GUARDED_BY(mutex_);  // The first goes on without room.
};

// One stream's access to it. Without a pool, anything is allowed.
struct StreamAccount {
  StreamPool* pool = nullptr;
  const sql::MemoryBudget* budget = nullptr;
  sql::MemoryAccount* session = nullptr;
  std::function<void()> pause;  // Called again and again during a wait. It may throw.
};

// The memory for one purpose of one stream.
class StreamCharge {
 public:
  static constexpr std::size_t kUnaskedBytes = kMiB;

  explicit StreamCharge(StreamAccount account) : account_(std::move(account)), charge_(account_.session) {}
  StreamCharge(const StreamCharge&) = delete;
  StreamCharge& operator=(const StreamCharge&) = delete;
  ~StreamCharge() { release(); }

  // For a holder that can do with less. Shrinking is never refused.
  [[nodiscard]] bool try_resize(std::size_t bytes);
  // Gives back what it has, and waits until there is room or it is first in line.
  void await(std::size_t bytes);
  void release();

 private:
  void leave_line();

  const StreamAccount account_;
  sql::MemoryCharge charge_;
  bool is_in_line_ = false;
};

}  // namespace tideline::changes
