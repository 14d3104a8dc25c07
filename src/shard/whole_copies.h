// A standby that is being rebuilt saves writes, but cannot lead. So a shard survives the loss of its
// primary's disk only while another member has all pages too.
#pragma once

#include "shard/election.h"

namespace tideline {

// Whether it is the recorded primary's process, and leads. A node that only campaigns is not.
[[nodiscard]] bool is_primary(const ShardRecord& record, const NodeReport& node);

// Before `name` is removed or barred: kConflict unless two whole copies remain, or it makes no difference. A
// barred member is no such copy, and neither is one that `reports` lack.
[[nodiscard]] Result<> require_two_whole_copies(const ShardRecord& record, Reports reports,
                                                const std::string& name);

}  // namespace tideline
