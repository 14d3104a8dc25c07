// A machine that comes back on an older disk can take the shard's own etcd back with it. So before any node
// but a record's savers may save a write, three witnesses among the members and the repository store a
// *notice* of that record's generation. With one of them unheard and one on an older disk, one still tells.
#pragma once

#include "shard/record.h"

namespace tideline {

inline constexpr std::size_t kNoticeWitnesses = 3;

// The members that may come to save writes without a notice.
[[nodiscard]] Names savers_of(const ShardRecord& record);

// Whether a witness's newest notice, or zero, is of a change that `record` does not show.
[[nodiscard]] bool is_open(std::uint64_t notice, const ShardRecord& record);

// `etcd_hosts` are the members of the shard's own etcd, which go by the names of their machines' nodes.
[[nodiscard]] bool needs_notice(const ShardRecord& record, const ShardRecord& next, const Names& etcd_hosts);

}  // namespace tideline
