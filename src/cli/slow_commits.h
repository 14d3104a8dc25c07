// Says what the primary's commits wait for, from its answer to the operation `commits`.
#pragma once

#include "cli/shard_link.h"

namespace tideline::cli {

// Null if there is no primary, or it does not say.
[[nodiscard]] Json ask_about_commits(const ShardLink& link, const Survey& survey);
// Such as "12,000 a second; 3 sessions wait, most for the disk of n1".
[[nodiscard]] std::string describe_commits(const Json& commits);
// With the next step, if they wait too long.
[[nodiscard]] std::optional<std::string> problem_with(const Json& commits);

}  // namespace tideline::cli
