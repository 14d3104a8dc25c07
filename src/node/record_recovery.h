#pragma once

#include "node/context.h"

namespace tideline {

// See Node::recover_record(). It fences every member first, so whatever etcd once held, nothing more is
// saved, and the best log among them holds all that was. An ordinary election follows.
[[nodiscard]] Result<ShardRecord> recover_shard_record(Context& node, const Names& without);

}  // namespace tideline
