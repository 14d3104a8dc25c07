#pragma once

#include "node/roles/following/repair_choice.h"
#include "repair/executor.h"

namespace tideline {

// Carries repairs out: it cuts the log, rewinds, resyncs, or catches up by pages.
class RepairRun {
 public:
  RepairRun(const FollowingNode& node, LeaderLink& link, RepairChoice& choice)
      : node_(node), link_(link), choice_(choice) {}

  // Repairs until none is needed. It leaves the link connected, and the log under its primary's history.
  [[nodiscard]] Result<> prepare();
  // Requires that the link is not connected.
  [[nodiscard]] Result<> repair(const RepairPlan& plan);

 private:
  [[nodiscard]] Result<bool> share_origin();
  [[nodiscard]] Result<> follow_rollback(const RepairPlan& plan);
  [[nodiscard]] Result<> while_preparing(const std::function<Result<>()>& work);
  [[nodiscard]] Result<> cut();
  [[nodiscard]] Result<> discard_tail(const History& history);
  void begin_rewind(Lsn fork);
  [[nodiscard]] bool forgoes_resync(const Error& error) const;
  [[nodiscard]] Result<> copy(Repair& repair, const std::stop_token& stop);
  [[nodiscard]] Result<> copy_unless_needed(Repair& repair);
  [[nodiscard]] Result<> copy_while_streaming(Repair& repair);

  const FollowingNode& node_;
  LeaderLink& link_;
  RepairChoice& choice_;
  bool primary_is_damaged_ = false;  // It had no sound copy of a page that the last repair asked for.
};

// Marks the node unusable if the outcome shows damage.
[[nodiscard]] Result<> or_give_up(Service& service, Result<> outcome);

}  // namespace tideline
