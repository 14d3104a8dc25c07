#pragma once

#include <atomic>

#include "node/common/waiting.h"
#include "node/config/config.h"
#include "runtime/steal.h"
#include "runtime/task.h"
#include "shard/health.h"

namespace tideline {

// Finds out whether a standby's machine could do what its primary does. A standby's own work is a fraction of
// that, and reads hardly a page, so only a trial shows it.
class LoadTrial {
 public:
  explicit LoadTrial(const Config& config) : config_(config) {}

  // Call it often, from one task. It never waits for the disk. `place` is this node's among the members,
  // which take turns.
  void observe(const Load& primary, std::size_t place);
  // It stands while no primary is heard.
  [[nodiscard]] bool too_weak() const { return lacks_cores_ || failed_; }

 private:
  const Config& config_;
  bool lacks_cores_ = false;
  StealGauge steal_;
  Spell untried_;
  double tried_transfers_ = 0;
  Instant tried_at_;
  std::atomic<bool> trying_ = false;
  std::atomic<bool> failed_ = false;
  Task trial_;
};

}  // namespace tideline
