// Nodes of 0.5.0 and earlier do not guard the shard's second whole copy, so the command does it for them.
#pragma once

#include "cli/shard_link.h"

namespace tideline::cli {

// Before `asked` is told to remove or bar `leaving`. See shard/whole_copies.h.
[[nodiscard]] Result<> check_copies_for_older_node(const Survey& survey, const std::string& asked,
                                                   const std::string& leaving);

// Such a node drops its log if it lags, and is then no copy until the resync ends.
[[nodiscard]] Result<> check_resync_of_older_node(const Survey& survey, const std::string& name);

}  // namespace tideline::cli
