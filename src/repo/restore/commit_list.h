#pragma once

#include <functional>
#include <vector>

#include "repo/restore/log_search.h"

namespace tideline::repo {

struct CommitQuery {
  std::optional<WallTime> since;
  std::optional<WallTime> until;
  Lsn from;  // These two bound the commits' positions.
  Lsn to = Lsn::max();
  bool only_large = false;  // A promise that `wanted` takes no others, so that most chunks need not be read.
  std::size_t limit = 0;
  std::function<Result<bool>(const ArchivedCommit&)> wanted;
  std::function<void(std::uint64_t done_bytes, std::uint64_t total_bytes)> on_progress;
  std::function<void(const Gap&)> on_gap;  // Log in the range that the archive has lost. Optional.
};

// The newest commits that fit, oldest first. Log that the archive lacks is passed over.
[[nodiscard]] Result<std::vector<ArchivedCommit>> list_commits(Repository& repository, LogSearch& log,
                                                               const CommitQuery& query,
                                                               const std::stop_token& stop);

}  // namespace tideline::repo
