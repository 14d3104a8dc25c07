#include "repo/failed_backups.h"

#include <map>

#include "repo/manifest.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr Duration kThreeRenewals = 3 * BackupOptions().lease / kRenewalsPerLease;

bool has_failed(const BackupInfo& backup) { return backup.state == BackupState::kFailed && !backup.damaged; }

}  // namespace

Result<std::set<std::string>> still_renewed(Repository& repository, const std::vector<BackupInfo>& backups,
                                            const std::stop_token& stop) {
  std::map<std::string, WallTime> watched;
  for (const BackupInfo& backup : backups) {
    if (!has_failed(backup) || backup.ended_at) continue;
    if (const auto lease = TRY(BackupFolder(repository, backup.id, stop).contents()).lease)
      watched[backup.id] = lease->until;
  }
  std::set<std::string> renewed;
  for (const Instant deadline = now() + kThreeRenewals;
       renewed.size() < watched.size() && now() < deadline;) {
    if (!sleep_for(200ms, stop)) return fail(ErrorCode::kStopped, "stopped");
    for (const auto& [id, until] : watched) {
      const auto lease = TRY(BackupFolder(repository, id, stop).contents()).lease;
      if (!lease || lease->until != until) renewed.insert(id);
    }
  }
  return renewed;
}

Result<> remove_pieces_of_failed_backups(Repository& repository, const std::stop_token& stop) {
  std::vector<BackupInfo> backups = TRY(list_backups(repository, stop));
  const std::set<std::string> renewed = TRY(still_renewed(repository, backups, stop));
  for (const BackupInfo& backup : backups) {
    if (has_failed(backup) && !renewed.contains(backup.id))
      TRY(BackupFolder(repository, backup.id, stop).give_up(kLapsed));
  }
  return {};
}

}  // namespace tideline::repo
