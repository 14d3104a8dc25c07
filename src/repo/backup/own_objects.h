#pragma once

#include "repo/backup/backup_list.h"
#include "repo/backup/manifest.h"

namespace tideline::repo {

// Looks, by listing, for a complete backup's pieces and its parent. If the unbroken log of `history` is not
// meant to cover the backup, it also looks for the log up to its end mark. Gives its plan.
[[nodiscard]] Result<BackupPlan> require_own_objects(Repository& repository, const BackupInfo& backup,
                                                     const std::vector<BackupInfo>& backups,
                                                     const History& history, const std::stop_token& stop);

}  // namespace tideline::repo
