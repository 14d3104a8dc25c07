#include "repo/backup/own_objects.h"

#include <algorithm>

#include "repo/archive/archive_index.h"
#include "repo/archive/pulse.h"

namespace tideline::repo {
namespace {

Result<> require_own_log(Repository& repository, const BackupInfo& backup,
                         const std::vector<BackupInfo>& backups, const History& history,
                         const std::stop_token& stop) {
  const bool abandoned = backup.abandoned_by(history);
  if (!abandoned && (!backup.outlives_log || !backup.restorable_on(history))) return {};
  ArchiveIndex archive = TRY(abandoned ? ArchiveIndex::open_timeline(repository, backup.timeline.number, stop,
                                                                     id_prefix_of(backup.timeline))
                                       : ArchiveIndex::open(repository, history, stop));
  return archive.require(replay_start_of(backup, backups), backup.end);
}

}  // namespace

Result<BackupPlan> require_own_objects(Repository& repository, const BackupInfo& backup,
                                       const std::vector<BackupInfo>& backups, const History& history,
                                       const std::stop_token& stop) {
  // First, since cold pieces must not hide its loss.
  TRY(require_own_log(repository, backup, backups, history, stop));
  TRY(backup.require_in_place());
  BackupPlan plan = TRY(BackupFolder(repository, backup.id, stop).whole_manifest()).plan;
  if (plan.parent.empty()) return plan;
  // One that is listed answers for itself.
  const auto parent = std::ranges::find(backups, plan.parent, &BackupInfo::id);
  if (parent == backups.end() || (parent->state != BackupState::kComplete && !parent->damaged))
    TRY(BackupFolder(repository, plan.parent, stop).manifest());
  return plan;
}

}  // namespace tideline::repo
