// Which of a ShardKit's certificates belong to machines that have left the shard.
#pragma once

#include "cli/shard_kit.h"

namespace tideline::cli {

// Call it before a node's certificate is overwritten, since a machine may go on holding that one.
[[nodiscard]] Result<> note_certificate(const ShardKit& kit, const std::string& node);

// Has the shard refuse them, and gives the names of the nodes that it had not refused yet.
[[nodiscard]] Result<Names> revoke_former_nodes(const ShardChoice& shard, const ShardLink& link);

}  // namespace tideline::cli
