// Fills a follower's folder from the repository.
#pragma once

#include "node/parts/repairs.h"
#include "node/parts/storage.h"
#include "repo/restore/restore.h"

namespace tideline {

// To the archive's end, or else as near to `delay` ago as the backups allow.
[[nodiscard]] Result<repo::RestorePlan> plan_fill(repo::Repository& repository, Duration delay,
                                                  const std::stop_token& stop);
// Replaces whatever the folder holds. Requires that the instance is closed.
[[nodiscard]] Result<> fill_from_archive(Storage& storage, Repairs& repairs, const Config& config,
                                         const std::shared_ptr<repo::Repository>& repository,
                                         const repo::RestorePlan& plan, const std::stop_token& stop);

// Each backup leaves other free pages blank (I1), so only nodes with the same source hold the same pages.
struct Fill {
  std::string source;  // Empty for a folder that no backup filled.
  Lsn blanks_before;   // A blank page may have been in use before here.
};
[[nodiscard]] Fill filled_from(const Path& data_dir);
// The position never falls.
[[nodiscard]] Result<> note_fill(const Path& data_dir, const std::string& source, Lsn blanks_before);

[[nodiscard]] bool predates_promotion(const History& history, const ShardRecord& record);
// See ShardRecord::restored_timeline. A promotion counts too, for a folder with another source than its
// leader's.
[[nodiscard]] std::uint64_t restored_timeline_for(const Control& control, const ShardRecord& record);

}  // namespace tideline
