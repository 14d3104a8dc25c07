#pragma once

#include "node/roles/following/following_node.h"

namespace tideline {

// A winner that lacks pages cannot finish its replay while their repository is away. A whole node can, so it
// takes over.
class StuckLeaderWatch {
 public:
  explicit StuckLeaderWatch(const FollowingNode& node) : node_(node) {}

  void relieve_if_stuck(const NodeReport& leader, Lsn timeline_start);

 private:
  const FollowingNode& node_;
  Lsn leader_replayed_;
  Instant leader_moved_at_ = now();
};

}  // namespace tideline
