// A new repository restores nothing before its first backup ends, and the old one nothing after it was left.
#pragma once

#include "cli/shard_link.h"

namespace tideline::cli {

// For one who is about to begin `repo` empty. Fails if the shard's last repository may still be there, since
// a second repository would then leave no such span.
[[nodiscard]] Result<> refuse_needless_span(const ShardLink& link, const std::string& shard_id);

}  // namespace tideline::cli
