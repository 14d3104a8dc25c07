// Gives the notices of shard/notice.h.
#pragma once

#include "node/parts/links.h"

namespace tideline {

// Those that an operator has declared lost by now. They are excused as witnesses.
using LostMembers = std::function<Names()>;

// Before `next` replaces `record`, which etcd has just given. After a failure, read the record again.
[[nodiscard]] Result<> give_notice(
    Links& links, const ShardRecord& record, const ShardRecord& next, const std::stop_token& stop,
    const LostMembers& lost = [] { return Names(); });

// Has this node store a notice, and those of `others` that answer within `patience`.
void spread_notice(Links& links, const std::vector<Member>& others, std::uint64_t generation,
                   Duration patience);

}  // namespace tideline
