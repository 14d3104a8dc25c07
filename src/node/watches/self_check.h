#pragma once

#include "node/parts/links.h"
#include "node/parts/standing.h"
#include "node/parts/status.h"
#include "runtime/sync.h"
#include "runtime/task.h"
#include "shard/rehearsal.h"

namespace tideline {

// Among NodeStatus::certificate_ends.
inline constexpr const char* kAuthorityInEtcd = "authority in the running etcd";

// Watches what a node needs only later: the rights to its files, certificates that last, and peers that
// would let it take over. Thread-safe.
class SelfCheck {
 public:
  SelfCheck(Standing& standing, Links& links);

  // Call it whenever they are loaded, since a renewed file does not help before that.
  void note_certificates(const Config& config);
  // kUnavailable unless the node serves under a recorded primary.
  [[nodiscard]] Result<Rehearsal> rehearse(const std::stop_token& stop);
  void describe(NodeStatus& status) const;

 private:
  void look(const std::stop_token& stop);

  Standing& standing_;
  Links& links_;
  mutable Mutex mutex_;  // Guards the next six.
  std::map<std::string, WallTime> certificate_ends_;
  std::optional<WallTime> etcd_authority_end_;
  std::string unusable_file_;
  std::optional<Rehearsal> rehearsal_;
  bool was_weak_ = false;
  Instant in_touch_at_ = now();
  Task task_;
};

}  // namespace tideline
