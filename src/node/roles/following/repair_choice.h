#pragma once

#include "node/roles/following/leader_link.h"

namespace tideline {

// Gathers the facts for repair/plan.h, and so decides what the data folder needs before it can follow.
class RepairChoice {
 public:
  RepairChoice(const FollowingNode& node, LeaderLink& link) : node_(node), link_(link) {}

  [[nodiscard]] Result<RepairPlan> choose();
  // Gives a plan if copying the changed pages beats replaying the missed log, which arrives meanwhile.
  [[nodiscard]] std::optional<RepairPlan> weigh(RepairFacts known, const std::stop_token& stop);

  [[nodiscard]] RepairFacts facts() const;
  // A timeline that etcd has not told of may have come with a loss of data.
  [[nodiscard]] ShardRecord record_or_worst_case() const;

  // An operator asked for a resync, but the disk has room for it only once the missed log is replayed and
  // gone.
  [[nodiscard]] bool resync_waits() const;
  [[nodiscard]] Result<> make_room_for_resync(const std::stop_token& stop);
  [[nodiscard]] bool caught_up_for_resync() const { return caught_up_for_resync_; }

 private:
  [[nodiscard]] bool must_catch_up_before_resync() const;
  [[nodiscard]] bool may_have_missed_rollback() const;
  [[nodiscard]] bool knows_timeline() const;

  const FollowingNode& node_;
  LeaderLink& link_;
  bool catches_up_first_ = false;
  bool caught_up_for_resync_ = false;
};

}  // namespace tideline
