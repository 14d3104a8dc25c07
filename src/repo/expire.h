#pragma once

#include <string>
#include <vector>

#include "repo/backup_list.h"

namespace tideline::repo {

struct Expiry {
  std::vector<BackupInfo> kept;
  std::vector<BackupInfo> removed;
  Lsn log_kept_from;
  std::uint64_t log_objects_removed = 0;
  std::uint64_t bytes_removed = 0;
};

// Keeps the newest `keep` complete backups (at least 1), the running ones, those that they build on,
// and all the log that any of these needs. Safe beside backups, and safe to interrupt.
[[nodiscard]] Result<Expiry> expire(Repository& repository, std::size_t keep, bool dry_run,
                                    const std::stop_token& stop);

}  // namespace tideline::repo
