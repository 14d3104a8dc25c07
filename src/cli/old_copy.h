// How a command learns from the nodes how far a repository has counted; see repo/store/tally.h.
#pragma once

#include "cli/shard_link.h"
#include "log/history.h"
#include "node/admin/client.h"
#include "repo/store/repository.h"

namespace tideline::cli {

// Of the repository of `place`, by a node's status. An address that the node does not have may be another
// name for its first or second, or a place that it has left. Either way that one's count decides.
[[nodiscard]] std::uint64_t count_in_status(const admin::Json& status, const Config& place, bool is_second);
// The same by what the nodes on this machine have stored, whether or not they run. Nothing if the settings
// are of no node.
[[nodiscard]] std::optional<std::uint64_t> count_on_disks(const ShardLink& link, const Config& place,
                                                          bool is_second);
// For a restore to the end of `archived`. Where no node is left, etcd may still know that it was given up.
[[nodiscard]] Result<> require_word_of_rollback(const ShardChoice& shard, repo::Repository& repository,
                                                const History& archived);

}  // namespace tideline::cli
