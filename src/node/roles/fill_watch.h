#pragma once

#include "node/parts/links.h"
#include "node/parts/repairs.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"

namespace tideline {

// If this node lacks pages and their repository stays away or damaged, it gets them from a whole member: as
// primary it hands over to that one, and as standby it resyncs.
[[nodiscard]] Task start_fill_watch(Storage& storage, Standing& standing, Links& links, Repairs& repairs,
                                    std::function<Result<std::string>(const std::string& to)> switchover);

}  // namespace tideline
