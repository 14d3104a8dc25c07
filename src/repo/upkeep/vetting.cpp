#include "repo/upkeep/vetting.h"

#include <ranges>

#include "base/logging.h"
#include "repo/archive/claim.h"
#include "repo/backup/manifest.h"
#include "repo/backup/spoiled_backups.h"
#include "repo/backup/verify_record.h"
#include "repo/store/vetted_mark.h"

namespace tideline::repo {
namespace {

// The expiry of 0.4.0 marked a backup, took its log and pages, and took its plan last. Later releases go by
// the plan. A marked backup that is still whole stays, since this may be a copy that was sent no removals.
Result<> finish_old_expiry(Repository& repository, const History& history, const std::stop_token& stop) {
  ArchiveIndex archive = TRY(ArchiveIndex::open(repository, history, stop));
  const Lsn cut = TRY(archive.expired_before());
  const std::vector<BackupInfo> backups = TRY(list_backups(repository, stop));
  for (const BackupInfo& backup : std::views::reverse(backups)) {
    if (backup.kept_by_hand || backup.outlives_log || backup.refusal || !backup.start) continue;
    const BackupFolder folder(repository, backup.id, stop);
    if (!TRY(folder.contents()).has_expirys_mark) continue;
    const auto whole = [&]() -> Result<> {
      TRY(whole_chain(repository, backup.id, stop));
      return backup.restorable_on(history) ? archive.require(*backup.start, std::max(cut, backup.end))
                                           : Result<>();
    }();
    if (whole) continue;
    if (!is_about_contents(whole.error())) return whole;
    // A key that may not delete leaves it to an expiry with another.
    if (TRY(repository.tidy(std::array{folder.key(BackupFolder::kPlan)}, stop)) != Removal::kDenied)
      report_info("backup.expired", "ended backup {}, which an earlier expiry had removed in part",
                  backup.id);
  }
  return {};
}

Result<> mark_spoiled_backups(Repository& repository, PageSource& live, const History& history,
                              const std::stop_token& stop) {
  const std::vector<BackupInfo> backups = TRY(list_backups(repository, stop));
  if (std::ranges::count(backups, BackupState::kRunning, &BackupInfo::state) > 0)
    return fail(ErrorCode::kConflict, "a backup runs, which an earlier release may have begun");
  for (const BackupInfo& backup : backups) {
    // No rollback came before the first timeline. One that is not exact is never restored from.
    if (!backup.restorable_on(history) || backup.timeline.number == 1 || !backup.exact || backup.moved_away)
      continue;
    const Result<bool> spoiled = mark_if_spoiled(repository, backup, live, stop);
    // A backup that is damaged, cold or just expiring cannot be restored as it is.
    if (!spoiled && !is_about_contents(spoiled.error())) return fail(spoiled.error());
    if (spoiled.value_or(false)) {
      report_error("backup.spoiled",
                   "backup {} in {} lacks saved changes, and is no longer used; take a full backup",
                   backup.id, repository.url());
    }
  }
  return {};
}

}  // namespace

Result<> vet_repository(Repository& repository, PageSource& live, bool was_rolled_back,
                        const std::stop_token& stop) {
  TRY(repository.connect(stop));
  if (TRY(is_vetted(repository, stop))) return {};
  TRY(repository.connect_to_write(stop));
  const History history = TRY(live.begin(Lsn())).history;
  TRY(require_admitted(repository, history, stop));  // A copy of the shard must leave it alone.
  TRY(seal_plain_findings(repository, stop));
  TRY(finish_old_expiry(repository, history, stop));
  if (was_rolled_back) TRY(mark_spoiled_backups(repository, live, history, stop));
  if (TRY(repository.store().has(kVettedKey, stop)))  // It is damaged.
    TRY(repository.tidy(std::array{std::string(kVettedKey)}, stop));
  return repository.put(kVettedKey, {}, stop);
}

}  // namespace tideline::repo
