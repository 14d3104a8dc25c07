// The two ways on for a shard that has met a fence: `tideline follow`, and this.
#pragma once

#include "cli/shard_link.h"

namespace tideline::cli {

// `promote` on a shard that stopped for a promotion which never finished. It begins a later term, and an
// ordinary election follows.
[[nodiscard]] Result<> pass_fence(const ShardLink& link, const ShardRecord& record, bool accept_data_loss);

}  // namespace tideline::cli
