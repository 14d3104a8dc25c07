#include "changes/stream_memory.h"

#include <algorithm>

namespace tideline::changes {

bool StreamCharge::try_resize(std::size_t bytes) {
  const std::size_t counted = bytes - std::min(bytes, kUnaskedBytes);
  if (counted == charge_.bytes() || account_.pool == nullptr) return true;
  StreamPool& pool = *account_.pool;
  MutexLock lock(pool.mutex_);
  const std::size_t in_all = pool.held_bytes_ - charge_.bytes() + counted;
  if (counted > charge_.bytes() &&
      (std::cmp_greater(in_all, account_.budget->limit() / 4) || !charge_.try_add(counted - charge_.bytes())))
    return false;
  pool.held_bytes_ = in_all;
  lock.unlock();  // Giving memory back may trim the heap.
  charge_.force(counted);
  return true;
}

void StreamCharge::await(std::size_t bytes) {
  release();
  for (; !try_resize(bytes); account_.pause()) {
    const MutexLock lock(account_.pool->mutex_);
    if (!std::exchange(is_in_line_, true)) account_.pool->line_.push_back(this);
    if (account_.pool->line_.front() == this) return;
  }
  leave_line();
}

void StreamCharge::release() {
  (void)try_resize(0);
  leave_line();
}

void StreamCharge::leave_line() {
  if (!std::exchange(is_in_line_, false)) return;
  const MutexLock lock(account_.pool->mutex_);
  account_.pool->line_.remove(this);
}

}  // namespace tideline::changes
