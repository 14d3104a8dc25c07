// Whether etcd's record is the newest that there ever was. A change of the record would make one that has
// gone back in time look current, so these come first.
#pragma once

#include "node/parts/links.h"
#include "node/parts/standing.h"

namespace tideline {

// Fails if a member has seen a later record.
[[nodiscard]] Result<> check_against_members(const ShardRecord& record, Reports probed);

// Also fails if the archive shows saved writes that no member in `probed` has, or if a Doubt remains.
// If the only unheard member's disk is declared `lost`, no other can be an older one, and none is needed.
[[nodiscard]] Result<> check_record_is_current(Standing& standing, Links& links, const ShardRecord& record,
                                               Reports probed, const std::stop_token& stop,
                                               const Names& lost = {});

// Whether the members that have not answered yet must be waited for, lest they pass for absent.
[[nodiscard]] bool silence_matters(const Links& links, const ShardRecord& record, Reports probed,
                                   const NodeReport& own);

}  // namespace tideline
