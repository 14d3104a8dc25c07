#pragma once

#include "node/context.h"

namespace tideline {

// What a running node would rewind to follow the recorded primary. Changes nothing.
[[nodiscard]] Result<RewindSummary> plan_node_rewind(Context& node, const std::stop_token& stop);

}  // namespace tideline
