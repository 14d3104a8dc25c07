// Nodes of 0.5.0 and earlier do not guard the shard's second whole copy, so the command does it for them.
// Commands that run at once learn of each other through a list in etcd, of the standbys that they take away.
#pragma once

#include <functional>

#include "cli/shard_link.h"

namespace tideline::cli {

// Whether it answers, and runs such a release.
[[nodiscard]] bool is_older(const NodeView& node);

using GuardedStep = std::function<Result<>()>;

// Runs `step`, which tells `asked` to remove or bar `leaving`, if that is safe. See shard/whole_copies.h.
[[nodiscard]] Result<> guard_older_nodes(const ShardLink& link, const Survey& survey,
                                         const std::string& asked, const std::string& leaving,
                                         const GuardedStep& step);

// The same for a resync. Such a node drops its log if it lags, and is then no copy until the resync ends.
[[nodiscard]] Result<> guard_resync_of_older_node(const ShardLink& link, const Survey& survey,
                                                  const std::string& name, const GuardedStep& step);

}  // namespace tideline::cli
