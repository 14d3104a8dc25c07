#pragma once

#include "node/parts/links.h"
#include "node/parts/repairs.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"

namespace tideline {

// What a running node would rewind to follow the recorded primary. Changes nothing.
[[nodiscard]] Result<RewindSummary> plan_node_rewind(Storage& storage, Standing& standing, Links& links,
                                                     Repairs& repairs, const std::stop_token& stop);

}  // namespace tideline
