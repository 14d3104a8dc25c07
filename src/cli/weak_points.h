// What stands between a shard that works now and one that would survive the next fault.
#pragma once

#include "cli/shard_link.h"

namespace tideline::cli {

// Has every node rehearse. Empty while some node does not serve, since that is the problem to mend first.
[[nodiscard]] Names weak_points(const ShardLink& link, const Survey& survey);

}  // namespace tideline::cli
