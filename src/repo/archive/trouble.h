#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "runtime/clock.h"
#include "runtime/guarded_by.h"
#include "runtime/sync.h"

namespace tideline::repo {

// Why a safeguard that runs again and again does not work at present. Thread-safe.
class Trouble {
 public:
  explicit Trouble(std::string doing) : doing_(std::move(doing)) {}

  // The outcome of its latest run.
  void note(const Result<>& outcome) {
    const MutexLock lock(mutex_);
    if (!error_) since_ = now();
    error_ = outcome ? std::nullopt : std::optional(outcome.error().context(doing_));
  }
  [[nodiscard]] std::optional<Error> lasting(Duration at_least = {}) const {
    const MutexLock lock(mutex_);
    return now() - since_ >= at_least ? error_ : std::nullopt;
  }

 private:
  const std::string doing_;
  mutable Mutex mutex_;
  std::optional<Error> error_ GUARDED_BY(mutex_);
  Instant since_ GUARDED_BY(mutex_);
};

}  // namespace tideline::repo
