// What every client's connection has in common, and what all of them share.
#pragma once

#include "gateway/nodes.h"

namespace tideline::gateway {

// Counts light tasks, which nobody can join.
class TaskGroup {
 public:
  [[nodiscard]] Result<> start(std::function<void()> body) {
    change(1);
    const Result<> started = start_light_task([this, body = std::move(body)]() mutable {
      std::exchange(body, nullptr)();  // What it owns goes before it is counted out.
      change(-1);
    });
    if (!started) change(-1);
    return started;
  }
  void await_all() {
    MutexLock lock(mutex_);
    ended_.wait(lock, [this]() REQUIRES(mutex_) { return running_ == 0; });
  }

 private:
  void change(int by) {
    const MutexLock lock(mutex_);
    running_ += by;
    if (running_ == 0) ended_.notify_all();
  }

  Mutex mutex_;
  CondVar ended_;
  int running_ GUARDED_BY(mutex_) = 0;
};

struct Counters {
  std::atomic<std::uint64_t> waiting = 0;
  std::atomic<std::uint64_t> logins = 0;
  std::atomic<std::uint64_t> refused = 0;
  std::atomic<std::uint64_t> relayed = 0;
  std::atomic<std::uint64_t> moves = 0;
  std::atomic<std::uint64_t> moves_with_receipt = 0;
  std::atomic<std::uint64_t> unmoved = 0;
  std::atomic<Duration::rep> paused = 0;
};

struct Commons {
  const Options& options;
  pgwire::MemoryBudget& budget;
  Nodes& nodes;
  TaskGroup& tasks;
  Counters& counters;
};

// These are for any thread.
class Passage {
 public:
  virtual ~Passage() = default;

  // Gives up a link that is of no use under this primary.
  virtual void heed_primary(const Target& primary) = 0;
  virtual void leave_if_reading_from(const Address& /*node*/) {}
  // Called again and again during a drain.
  virtual void close_when_at_rest() {}
  // It may wait, unless the secret is another.
  virtual void cancel_if_matches(std::uint32_t /*session_id*/, std::uint32_t /*secret*/) {}
};

}  // namespace tideline::gateway
