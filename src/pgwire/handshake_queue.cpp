#include "pgwire/handshake_queue.h"

#include <utility>

#include "runtime/workers.h"

namespace tideline::pgwire {
namespace {

// On a busy node each task waits tens of milliseconds for its worker. If every turn lasted that long, the
// whole node would take only a few dozen logins a second, and a pool would time out while it fills.
constexpr Duration kLongestTurn = 2ms;

}  // namespace

// The turn passes on once its holder has got a worker, behind the requests that were waiting there. So
// handshakes go as fast as the workers have time for them, but at least one begins in each kLongestTurn.
void HandshakeQueue::await_turn() {
  const Turn turn;
  MutexLock lock(mutex_);
  const std::optional<Turn> previous = std::exchange(newest_[worker_number()], turn);
  lock.unlock();
  if (previous) {
    (void)previous->began.get();
    (void)previous->has_worker.wait_until(now() + kLongestTurn);
  }
  turn.began.keep(true);
  await_worker_();
  turn.has_worker.keep(true);
}

}  // namespace tideline::pgwire
