#pragma once

#include "node/config/shard_settings.h"
#include "node/parts/links.h"
#include "node/parts/service.h"
#include "runtime/task.h"

namespace tideline {

// Runs repo::vet_repository() while this node leads, until that has succeeded.
[[nodiscard]] Task start_repository_vetting(Links& links, Service& service, WhichRepo which);

}  // namespace tideline
