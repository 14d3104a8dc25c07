// Whether etcd's record is the newest that there ever was. A change of the record would make one that has
// gone back in time look current, so these come first.
#pragma once

#include "node/parts/links.h"
#include "node/parts/standing.h"

namespace tideline {

// Before an election. Fails unless rivals are ruled out, and if the archive shows saved writes that no member
// in `probed` has. An operator has declared the disks of `lost` lost.
[[nodiscard]] Result<> check_record_is_current(Standing& standing, Links& links, const ShardRecord& record,
                                               Reports probed, const std::stop_token& stop,
                                               const Names& lost = {});

}  // namespace tideline
