// A standby that missed a rollback by 0.5.0 may lack saved changes, and so may the backups that it helped
// with. Their pages pass every checksum, and the log that would tell may have expired. But the running shard
// can tell: a page that last changed before a backup began must be at that same position in the backup.
#pragma once

#include "pages/source.h"
#include "repo/backup/backup_list.h"

namespace tideline::repo {

// Reads all of a complete backup's own pages. If one lacks a change that `live` has, it marks the backup,
// which then lists as damaged, and says so. The backup must lie on the history of `live`.
[[nodiscard]] Result<bool> mark_if_spoiled(Repository& repository, const BackupInfo& backup, PageSource& live,
                                           const std::stop_token& stop);

}  // namespace tideline::repo
