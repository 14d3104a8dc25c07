#include "pgwire/handshake_queue.h"

#include "runtime/task.h"

namespace tideline::pgwire {

// The turn passes on only once its holder has got a worker, behind the requests that were waiting there. So
// at most one handshake waits for a worker, and handshakes go as fast as the workers have time for them.
void HandshakeQueue::await_turn() {
  const Promise<bool> turn;
  MutexLock lock(mutex_);
  turns_.push_back(turn);
  turns_.front().keep(true);
  lock.unlock();
  (void)turn.get();
  yield_task();
  lock.lock();
  turns_.pop_front();
  if (!turns_.empty()) turns_.front().keep(true);
}

}  // namespace tideline::pgwire
