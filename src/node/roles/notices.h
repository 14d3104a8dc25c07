// Gives the notices of shard/notice.h.
#pragma once

#include "node/parts/links.h"
#include "node/parts/standing.h"

namespace tideline {

// Whether some of etcd can fail together with nodes, while the rest goes on. Only then are notices worth
// their price, which is that two members cannot change roles without the repository.
[[nodiscard]] bool wants_notices(const Config& config);

// Gives one of `record`, which etcd has just given. Those that an operator has declared `lost` are excused as
// witnesses. One that fails is not taken back, since that could close a rival's.
[[nodiscard]] Result<> give_notice(Links& links, const ShardRecord& record, const Names& lost,
                                   const std::stop_token& stop);

// The same, if it is needed before `next` replaces `record`.
[[nodiscard]] Result<> give_notice(Links& links, const ShardRecord& record, const ShardRecord& next,
                                   const std::stop_token& stop, const Names& lost = {});

// Once `stored` has replaced `before`: tells the witnesses of may_leave_voters_behind() that the change took
// effect, if they answer. A shard of one or two members always tells another, or else the repository.
void announce_members(Links& links, const ShardRecord& before, const ShardRecord& stored,
                      const std::stop_token& stop);

// Has an old witness store the epoch of `record`, as this node does: a member that is no newcomer, or else
// the repository of a node that saves alone. Every election on an earlier record hears one of the two.
[[nodiscard]] Result<> tell_old_witness(Standing& standing, Links& links, const ShardRecord& record,
                                        Duration patience, const std::stop_token& stop);

// Has this node store a notice, and those of `others` that answer within `patience`.
void spread_notice(Links& links, const std::vector<Member>& others, std::uint64_t notice, Duration patience);

}  // namespace tideline
