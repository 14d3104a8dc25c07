// Many shards at once.
#pragma once

#include "cli/shard_link.h"

namespace tideline::cli {

// With a `fleet`, each folder in it that has a shard's settings, in the order of their names. Otherwise the
// one shard of `choice`. Never empty.
[[nodiscard]] Result<std::vector<ShardLink>> open_shards(const ShardChoice& choice, const std::string& fleet);

// A line for each of these shards, and for each other one that shares an etcd with them.
[[nodiscard]] Json fleet_report(std::span<const ShardLink> links);
[[nodiscard]] std::string draw_fleet(const Json& lines);

}  // namespace tideline::cli
