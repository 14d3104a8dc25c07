#pragma once

#include "cli/shard_link.h"

namespace tideline::cli {

// Gives the new primary's name. An empty `to` means the best standby.
[[nodiscard]] Result<std::string> switch_over(const ShardLink& link, const NodeView& primary,
                                              const std::string& to, Duration drain);

}  // namespace tideline::cli
