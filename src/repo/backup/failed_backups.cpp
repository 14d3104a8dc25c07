#include "repo/backup/failed_backups.h"

#include <map>

#include "repo/backup/manifest.h"
#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr Duration kThreeRenewals = 3 * BackupOptions().lease / kRenewalsPerLease;
constexpr Duration kLookEvery = 200ms;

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
  // It counts its looks, since what holds one up may hold up the renewals too.
  for (Duration waited{}; renewed.size() < watched.size() && waited < kThreeRenewals; waited += kLookEvery) {
    if (!sleep_for(kLookEvery, stop)) return fail(ErrorCode::kStopped, "stopped");
    TRY(fault_point("expire.watches_leases"));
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
