// Fills a follower's folder from the repository, and knows which folders then hold the same pages.
#pragma once

#include "node/parts/links.h"
#include "node/parts/repairs.h"
#include "node/parts/storage.h"
#include "repo/backup/manifest.h"
#include "repo/restore/restore.h"

namespace tideline {

// To the archive's end, or else as near to `delay` ago as the backups allow.
[[nodiscard]] Result<repo::RestorePlan> plan_fill(repo::Repository& repository, Duration delay,
                                                  const std::stop_token& stop);
// Replaces whatever the folder holds. Requires that the instance is closed.
[[nodiscard]] Result<> fill_from_archive(Storage& storage, Links& links, Repairs& repairs,
                                         const std::shared_ptr<repo::Repository>& repository,
                                         const repo::RestorePlan& plan, const std::stop_token& stop);

// Each backup leaves other free pages blank (I1), so only nodes with the same source hold the same pages.
struct FolderFill {
  std::string source;        // Empty for a folder that is still as the shard's last primary left it.
  repo::Mark blanks_before;  // A blank page may have been in use before here.

  // For a folder whose pages are being replaced. It equals no other, and cannot be rewound.
  [[nodiscard]] static FolderFill unknown();
  // Only what happened since the shard last began to follow counts: a promotion makes all folders equal.
  [[nodiscard]] static FolderFill of(const Path& data_dir, const ShardRecord& record);
  [[nodiscard]] Result<> store(const Path& data_dir, const ShardRecord& record) const;
};

// For the claim of a node with that folder. The first to lead after a promotion is the others' measure.
void note_leaders_fill(ShardRecord& claim, const Path& data_dir);

// The record's. To a folder whose free pages may not be its primary's, the promotion was a restore.
[[nodiscard]] Breaks breaks_for_folder(const Control& control, const ShardRecord& record,
                                       const History& primary);

}  // namespace tideline
