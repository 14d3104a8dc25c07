// The epoch of a primary's last change of members or rollback, kept by its machine outside the data folder.
// If no standby heard of that change, and the repository is away, nothing else shows that etcd and the folder
// predate it.
#pragma once

#include "node/parts/links.h"
#include "shard/record.h"

namespace tideline {

// A machine that cannot keep it only warns.
void store_members_mark(Links& links, const ShardRecord& changed);

// Zero if this machine knows of none.
[[nodiscard]] std::uint64_t read_members_mark(const ShardRecord& record, const Config& config);

}  // namespace tideline
