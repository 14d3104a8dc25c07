// Whether the shard would survive the loss of any one node. Each node asks the others over the paths that an
// election would take, and applies the rules of elections and of the sync set to their answers.
#pragma once

#include <span>
#include <string>

#include "shard/election.h"

namespace tideline {

// What one node found. Nothing is claimed or promised for it.
struct Rehearsal {
  std::string name;
  bool as_primary = false;
  // On the primary: the standby whose loss would stop commits, and why. On another node: why it could not
  // take over. Empty if there is no such thing.
  std::string weakness;
};

// `reached` are the reports that `self` got, its own included.
[[nodiscard]] Rehearsal rehearse(const ShardRecord& record, const std::string& self, Reports reached);

// The losses that the shard would not survive, each with its next step.
[[nodiscard]] Names fatal_losses(std::span<const Rehearsal> all);

// A node's reason for waiting, without the advice that holds only if the shard has really lost its primary.
[[nodiscard]] std::string_view cause_in(std::string_view reason);

}  // namespace tideline
