#pragma once

#include "node/parts/links.h"
#include "node/parts/standing.h"
#include "runtime/task.h"

namespace tideline {

// Verifies the repository every `verify_interval`: on a standby, or on the only node of a shard. The nodes
// agree through the repository alone, by its last report and its readers' leases.
[[nodiscard]] Task start_verify_duty(Standing& standing, Links& links, RepositoryLink& link);

}  // namespace tideline
