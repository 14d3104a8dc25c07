// What a rollback does to the shard record, and in which order the standbys follow it.
#pragma once

#include "shard/losses.h"

namespace tideline {

// As after a forced failover to `leader`, whose log has yet to be copied. The members in `lost` leave.
[[nodiscard]] Result<ShardRecord> with_rollback(ShardRecord record, const std::string& leader,
                                                const Break& rollback, const Names& lost, bool all_archived);

// Whether a standby should let another take its pages back first. Writes wait for the first, and the rest can
// then copy from that one. One that has yet to begin counts only while it is `early`.
[[nodiscard]] bool another_rewinds_first(const ShardRecord& record, const std::string& self, Reports others,
                                         bool early);

}  // namespace tideline
