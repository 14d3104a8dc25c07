#pragma once

#include <atomic>

#include "node/parts/status.h"
#include "runtime/sync.h"

namespace tideline {

// What a node that follows a repository shares with its other threads.
class Following {
 public:
  std::atomic<bool> ignores_delay = false;  // While it is being promoted.

  [[nodiscard]] FollowStatus status() const {
    const MutexLock lock(mutex_);
    return status_;
  }
  void set(FollowStatus status) {
    const MutexLock lock(mutex_);
    status_ = std::move(status);
  }

 private:
  mutable Mutex mutex_;
  FollowStatus status_ GUARDED_BY(mutex_);
};

}  // namespace tideline
