// Backups that are kept for longer than the log: by hand, or by month.
#pragma once

#include <map>

#include "repo/backup/backup_list.h"

namespace tideline::repo {

// Makes every expiry spare a complete backup, those that it builds on, and the log up to their end marks.
[[nodiscard]] Result<BackupInfo> keep_backup(Repository& repository, const std::string& id,
                                             const std::stop_token& stop);
// An operator's word that the backup's folder is moved to cold storage, or that it no longer is.
[[nodiscard]] Result<> set_cold(Repository& repository, const std::string& id, bool is_cold,
                                const std::stop_token& stop);
[[nodiscard]] Result<> release_backup(Repository& repository, const std::string& id,
                                      const std::stop_token& stop);

// In UTC.
[[nodiscard]] std::chrono::year_month month_of(const BackupInfo& backup);

// The complete backups of the last `months` months that have any, so that no clock is asked. Within a month
// the full ones come first, and then the older.
using Months = std::map<std::chrono::year_month, std::vector<const BackupInfo*>>;
[[nodiscard]] Months last_months(const std::vector<BackupInfo>& backups, std::size_t months);

}  // namespace tideline::repo
