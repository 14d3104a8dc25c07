#pragma once

#include "node/parts/links.h"
#include "node/parts/standing.h"

namespace tideline {

// See Node::recover_record(). It fences every member first, so whatever etcd once held, nothing more is
// saved, and the best log among them holds all that was. An ordinary election follows.
[[nodiscard]] Result<ShardRecord> recover_shard_record(Standing& standing, Links& links, const Losses& losses,
                                                       bool accept_data_loss);

}  // namespace tideline
