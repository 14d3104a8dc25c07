// What is said about a backup that is kept for long, in kept/<its start>-<kind>-<its id>.
//
// Each mark holds a copy of the manifest. It lies outside backups/, which may go into cold storage. So a
// backup with a mark stays listed while its folder is away.
#pragma once

#include "repo/backup/backup_list.h"

namespace tideline::repo {

enum class KeptMark : std::uint8_t {
  kByHand = 1,  // The backup's own folder says so too, so that no single loss releases it.
  kOutlivesLog = 2,
  // Goes with that one, unless 0.5.0 stored it. Alone it lists no backup, and is for a copy on its way.
  kWillOutliveLog = 3,
  kCold = 4,  // An operator's word that its folder may be out of the repository.
};

[[nodiscard]] std::string key_of(KeptMark mark, const BackupInfo& backup);
// For a backup that lists as complete. It may be repeated.
[[nodiscard]] Result<> store_mark(Repository& repository, KeptMark mark, const BackupInfo& backup,
                                  const std::stop_token& stop);
// Stores BackupInfo::log_pinned_before. It may be repeated.
[[nodiscard]] Result<> mark_pinned_log(Repository& repository, const BackupInfo& backup,
                                       const std::stop_token& stop);
[[nodiscard]] Result<> remove_mark(Repository& repository, KeptMark mark, const BackupInfo& backup,
                                   const std::stop_token& stop);
// For list_backups().
[[nodiscard]] Result<> apply_marks(Repository& repository, std::vector<BackupInfo>& backups,
                                   const std::stop_token& stop);
// Of those names, the keys of expiry's own marks whose backups are not among `backups`.
[[nodiscard]] std::vector<std::string> spent_marks(const std::vector<std::string>& names,
                                                   const std::vector<BackupInfo>& backups);
// They change whenever a mark does.
[[nodiscard]] Result<std::vector<std::string>> mark_names(Repository& repository,
                                                          const std::stop_token& stop);

}  // namespace tideline::repo
