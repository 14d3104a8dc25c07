#pragma once

#include <functional>
#include <map>
#include <optional>

#include "runtime/promise.h"
#include "runtime/task.h"

namespace tideline::pgwire {

// Lets TLS handshakes begin in the order in which they came to a worker. One takes as long as dozens of
// payments, and after a failover thousands come at once. Side by side they would all end late, and stop those
// who pay. Thread-safe.
class HandshakeQueue {
 public:
  // `await_worker` returns once the requests that were waiting for the caller's worker have had it.
  explicit HandshakeQueue(std::function<void()> await_worker = yield_task)
      : await_worker_(std::move(await_worker)) {}

  // Returns when the caller may compute its handshake, which it must do before it next waits. No turn is held
  // across a wait for a client, so a slow client delays nobody.
  void await_turn();

 private:
  struct Turn {
    Promise<bool> began;
    Promise<bool> has_worker;
  };

  const std::function<void()> await_worker_;
  Mutex mutex_;
  // For each worker, since in a common line all would stand still while the next one's worker computes.
  std::map<std::size_t, std::optional<Turn>> newest_ GUARDED_BY(mutex_);
};

}  // namespace tideline::pgwire
