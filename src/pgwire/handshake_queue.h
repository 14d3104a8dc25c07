#pragma once

#include <deque>

#include "runtime/promise.h"

namespace tideline::pgwire {

// Lets TLS handshakes begin in the order in which they came. One takes as long as dozens of payments, and
// after a failover thousands come at once. Side by side they would all end late, and stop those who pay.
// Thread-safe.
class HandshakeQueue {
 public:
  // Returns when the caller may compute its handshake, which it must do before it next waits. No turn is held
  // across a wait for a client, so a slow client delays nobody.
  void await_turn();

 private:
  Mutex mutex_;
  std::deque<Promise<bool>> turns_ GUARDED_BY(mutex_);  // The first is the caller that has the turn.
};

}  // namespace tideline::pgwire
