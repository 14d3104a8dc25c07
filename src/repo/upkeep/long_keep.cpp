#include "repo/upkeep/long_keep.h"

#include <algorithm>

#include "repo/backup/kept_marks.h"
#include "repo/backup/manifest.h"

namespace tideline::repo {

// Expiry marks what it means to take, and then looks for these marks. So one of the two sees the other.
Result<BackupInfo> keep_backup(Repository& repository, const std::string& id, const std::stop_token& stop) {
  TRY(check_backup_id(id));
  TRY(repository.connect_to_write(stop));
  const std::vector<BackupInfo> backups = TRY(list_backups(repository, stop));
  const auto backup = std::ranges::find(backups, id, &BackupInfo::id);
  if (backup == backups.end() || backup->state != BackupState::kComplete) {
    return fail(ErrorCode::kNotFound, "{} has no complete backup {}; see `backup list`", repository.url(),
                id);
  }
  if (!backup->may_be_cold) TRY(whole_chain(repository, id, stop));
  TRY(store_mark(repository, KeptMark::kByHand, *backup, stop));
  for (const BackupInfo* link : listed_chain(*backup, backups)) {
    const BackupFolder folder(repository, link->id, stop);
    if (!TRY(repository.store().has(folder.key(BackupFolder::kExpired), stop)) &&
        (link->moved_away || TRY(folder.contents()).has_plan))
      continue;
    if (!backup->kept_by_hand) TRY(remove_mark(repository, KeptMark::kByHand, *backup, stop));
    return fail(ErrorCode::kConflict,
                "an expiry has begun to remove backup {}. If `backup list` still shows {} once that has "
                "ended, try again",
                link->id, id);
  }
  return *backup;
}

Result<> release_backup(Repository& repository, const std::string& id, const std::stop_token& stop) {
  TRY(check_backup_id(id));
  TRY(repository.connect_to_write(stop));
  for (const BackupInfo& backup : TRY(list_backups(repository, stop))) {
    if (backup.id == id && backup.kept_by_hand)
      return remove_mark(repository, KeptMark::kByHand, backup, stop);
  }
  return fail(ErrorCode::kNotFound, "no backup {} is kept by hand in {}; see `backup list`", id,
              repository.url());
}

Result<> set_cold(Repository& repository, const std::string& id, bool is_cold, const std::stop_token& stop) {
  TRY(check_backup_id(id));
  TRY(repository.connect_to_write(stop));
  for (const BackupInfo& backup : TRY(list_backups(repository, stop))) {
    if (backup.id != id) continue;
    if (!is_cold) return remove_mark(repository, KeptMark::kCold, backup, stop);
    if (backup.may_be_cold) return store_mark(repository, KeptMark::kCold, backup, stop);
    return fail(ErrorCode::kInvalid,
                "backup {}, or one that builds on it, does not outlive the log yet; leave it in place", id);
  }
  return fail(ErrorCode::kNotFound, "{} has no backup {}; see `backup list`", repository.url(), id);
}

std::chrono::year_month month_of(const BackupInfo& backup) {
  const std::chrono::year_month_day day(std::chrono::floor<std::chrono::days>(backup.started_at));
  return day.year() / day.month();
}

Months last_months(const std::vector<BackupInfo>& backups, std::size_t months) {
  Months found;
  for (const BackupInfo& backup : backups) {
    if (backup.state == BackupState::kComplete || (backup.outlives_log && backup.ended_at))
      found[month_of(backup)].push_back(&backup);
  }
  while (found.size() > months) found.erase(found.begin());
  for (auto& [month, candidates] : found)
    std::ranges::stable_partition(candidates,
                                  [](const BackupInfo* backup) { return backup->parent.empty(); });
  return found;
}

}  // namespace tideline::repo
