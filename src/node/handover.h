// Planned and forced changes of primary.
#pragma once

#include "node/context.h"

namespace tideline {

// See Node::switchover(). One caller at a time.
[[nodiscard]] Result<std::string> hand_over(Context& node, const std::string& to);

// Before a primary stops without a successor: lets commits finish, and archives them.
void wind_down(Context& node);

[[nodiscard]] Result<FailoverPlan> plan_forced_failover(Context& node);
// Accepts a loss only where the plan shows that one is possible.
[[nodiscard]] Result<> force_failover(Context& node, bool accept_data_loss);

// The error for an operation that needs the primary.
[[nodiscard]] Error not_primary(const Context& node);

}  // namespace tideline
