// Backups that list as failed: which of them really have, and getting their room back.
#pragma once

#include <set>

#include "repo/backup/backup_list.h"

namespace tideline::repo {

inline constexpr const char* kLapsed = "its lease ran out";

// Those of `backups` that list as failed only because two clocks differ. If any may, it waits for some
// seconds to see their leases renewed.
[[nodiscard]] Result<std::set<std::string>> still_renewed(Repository& repository,
                                                          const std::vector<BackupInfo>& backups,
                                                          const std::stop_token& stop);

// They go on listing as failed, until an expiry.
[[nodiscard]] Result<> remove_pieces_of_failed_backups(Repository& repository, const std::stop_token& stop);

}  // namespace tideline::repo
