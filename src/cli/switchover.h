#pragma once

#include "cli/shard_link.h"

namespace tideline::cli {

// Whether that primary can drain for so long.
[[nodiscard]] Result<> check_drain(const NodeView& primary, Duration drain);

// Gives the new primary's name. An empty `to` means the best standby. `stop` calls a drain off.
[[nodiscard]] Result<std::string> switch_over(const ShardLink& link, const NodeView& primary,
                                              const std::string& to, Duration drain,
                                              const std::stop_token& stop = {});

}  // namespace tideline::cli
