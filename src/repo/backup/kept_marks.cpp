#include "repo/backup/kept_marks.h"

#include <algorithm>

#include "repo/archive/archive_index.h"
#include "repo/archive/pulse.h"
#include "repo/backup/manifest.h"
#include "repo/store/names.h"

namespace tideline::repo {
namespace {

constexpr const char* kKeptFolder = "kept";
constexpr std::size_t kNumbersLength = 2 * 16 + 1;
constexpr std::uint64_t kKindOfPinnedLog = 0x1'0000'0000;  // Plus the timeline.

// All that the list shows.
Outcome manifest_for(const BackupInfo& backup) {
  return {.ended_at = backup.ended_at.value_or(WallTime()),
          .plan = {.started_at = backup.started_at,
                   .parent = backup.parent,
                   .start = {backup.start.value_or(Lsn()), {backup.start_timeline, 0}}},
          .end = {backup.end, backup.timeline},
          .pieces_nonce = Outcome::new_nonce(backup.exact),
          .stored_bytes = backup.bytes,
          .bytes_read = backup.bytes_read};
}

struct MarkName {
  Lsn start;
  std::uint64_t kind;
  std::string id;

  [[nodiscard]] bool is(KeptMark mark) const { return kind == std::to_underlying(mark); }
  [[nodiscard]] bool outlives_log() const {
    return is(KeptMark::kOutlivesLog) || is(KeptMark::kWillOutliveLog);
  }
  [[nodiscard]] std::uint64_t log_pinned_before() const { return kind - std::min(kind, kKindOfPinnedLog); }
};

std::string key_of_kind(std::uint64_t kind, const BackupInfo& backup) {
  return fmt::format("{}/{}-{}", kKeptFolder, numbered_name<2>({backup.start.value_or(Lsn()).offset(), kind}),
                     backup.id);
}

std::optional<MarkName> parse(std::string_view name) {
  const auto numbers = numbers_in<2>(name.substr(0, kNumbersLength));
  if (!numbers || name.size() <= kNumbersLength) return std::nullopt;
  return MarkName{Lsn(numbers->front()), numbers->back(), std::string(name.substr(kNumbersLength + 1))};
}

// Of a backup that was complete, and whose folder no longer shows that. Its log and its parents must stay,
// for when it is fetched back or put right.
Result<> recall(Repository& repository, const std::string& mark_name, BackupInfo& backup,
                const std::stop_token& stop) {
  const Result<Bytes> stored = repository.get(fmt::format("{}/{}", kKeptFolder, mark_name), stop);
  const Result<Outcome> manifest = stored ? Outcome::decode(*stored) : fail(stored.error());
  if (!manifest && !is_about_contents(manifest.error())) return fail(manifest.error());
  if (!manifest) {
    if (!std::exchange(backup.damaged, true)) backup.failure = manifest.error().message;
    return {};
  }
  BackupInfo told = info_of(backup.id, *manifest);
  told.kept_by_hand = backup.kept_by_hand;
  told.outlives_log = backup.outlives_log;
  told.moved_away = !backup.damaged;
  if (backup.damaged && !backup.description_is_cold) {
    told.state = BackupState::kFailed;
    told.damaged = true;
    told.failure = backup.failure;
  }
  backup = std::move(told);
  return {};
}

// Expiry takes the mark before the last of the folder.
Result<bool> has_expired(Repository& repository, const std::string& id, const std::string& mark_name,
                         const std::stop_token& stop) {
  return TRY(BackupFolder(repository, id, stop).contents()).expired ||
         std::ranges::count(TRY(mark_names(repository, stop)), mark_name) == 0;
}

Result<bool> has_no_log_left(Repository& repository, const BackupInfo& backup, const std::stop_token& stop) {
  Result<ArchiveIndex> archive = ArchiveIndex::open_timeline(repository, 0, stop);
  if (archive && backup.abandoned_by(archive->history())) {
    archive =
        ArchiveIndex::open_timeline(repository, backup.timeline.number, stop, id_prefix_of(backup.timeline));
    if (!archive && archive.error().code == ErrorCode::kNotFound) return true;
  }
  if (!archive) return is_about_contents(archive.error()) ? Result<bool>(false) : fail(archive.error());
  const std::vector<Gap> gaps = TRY(archive->gaps(Lsn(backup.end.offset() - 1), backup.end));
  return !gaps.empty() && !gaps.front().cold;
}

// While a reader ran, the expiry of 0.5.0 took a backup and its log, and left its only mark.
Result<> drop_those_that_0_5_expired(Repository& repository, std::vector<BackupInfo>& backups,
                                     const std::vector<std::string>& names, const std::stop_token& stop) {
  for (BackupInfo& backup : backups) {
    const auto is_its = [&](const std::string& name) {
      return parse(name).value_or(MarkName()).id == backup.id;
    };
    if (backup.moved_away && backup.outlives_log && std::ranges::count_if(names, is_its) == 1 &&
        TRY(has_no_log_left(repository, backup, stop)))
      backup.id.clear();
  }
  std::erase_if(backups, [](const BackupInfo& backup) { return backup.id.empty(); });
  return {};
}

}  // namespace

std::string key_of(KeptMark mark, const BackupInfo& backup) {
  return key_of_kind(std::to_underlying(mark), backup);
}

Result<> mark_pinned_log(Repository& repository, const BackupInfo& backup, const std::stop_token& stop) {
  if (backup.log_pinned_before == 0) return {};
  return repository.put(key_of_kind(kKindOfPinnedLog + backup.log_pinned_before, backup), {}, stop);
}

Result<> store_mark(Repository& repository, KeptMark mark, const BackupInfo& backup,
                    const std::stop_token& stop) {
  Result<> stored = repository.put(key_of(mark, backup), manifest_for(backup).encode(), stop);
  if (!stored && stored.error().code != ErrorCode::kExists) return stored;
  if (mark != KeptMark::kByHand || backup.moved_away) return {};
  const BackupFolder folder(repository, backup.id, stop);
  if (TRY(folder.contents()).kept_by_hand) return {};
  return repository.put(folder.key(BackupFolder::kKept), {}, stop);
}

Result<> remove_mark(Repository& repository, KeptMark mark, const BackupInfo& backup,
                     const std::stop_token& stop) {
  if (mark == KeptMark::kByHand)
    TRY(repository.remove(BackupFolder(repository, backup.id, stop).key(BackupFolder::kKept), stop));
  return repository.remove(key_of(mark, backup), stop);
}

Result<std::vector<std::string>> mark_names(Repository& repository, const std::stop_token& stop) {
  std::vector<std::string> names;
  for (auto& object : TRY(repository.list(kKeptFolder, stop)).objects)
    names.push_back(std::move(object.name));
  return names;
}

std::vector<std::string> spent_marks(const std::vector<std::string>& names,
                                     const std::vector<BackupInfo>& backups) {
  std::vector<std::string> keys;
  for (const std::string& name : names) {
    const std::optional<MarkName> mark = parse(name);
    if (mark && (mark->outlives_log() || mark->is(KeptMark::kCold) || mark->log_pinned_before() != 0) &&
        std::ranges::count(backups, mark->id, &BackupInfo::id) == 0)
      keys.push_back(fmt::format("{}/{}", kKeptFolder, name));
  }
  return keys;
}

Result<> apply_marks(Repository& repository, std::vector<BackupInfo>& backups, const std::stop_token& stop) {
  const std::vector<std::string> names = TRY(mark_names(repository, stop));
  for (const std::string& name : names) {
    const std::optional<MarkName> mark = parse(name);
    if (!mark) continue;
    const bool was_complete = mark->is(KeptMark::kByHand) || mark->is(KeptMark::kOutlivesLog);
    auto backup = std::ranges::find(backups, mark->id, &BackupInfo::id);
    if (backup == backups.end()) {
      if (!was_complete || TRY(has_expired(repository, mark->id, name, stop))) continue;
      backup = backups.insert(backup, {.id = mark->id, .start = mark->start});
    }
    // An id can come again.
    if (backup->start.value_or(mark->start) != mark->start || backup->state == BackupState::kRunning)
      continue;
    const bool is_unknown = backup->damaged ? !backup->refusal : !backup->ended_at;
    if (was_complete && is_unknown) TRY(recall(repository, name, *backup, stop));
    backup->kept_by_hand |= mark->is(KeptMark::kByHand);
    backup->outlives_log |= mark->outlives_log();
    backup->log_pinned_before = std::max(backup->log_pinned_before, mark->log_pinned_before());
    backup->said_to_be_cold |= mark->is(KeptMark::kCold);
  }
  TRY(drop_those_that_0_5_expired(repository, backups, names, stop));
  for (BackupInfo& backup : backups) {
    backup.may_be_cold = backup.outlives_log;
    if (!backup.moved_away || backup.outlives_log) continue;
    backup.state = BackupState::kFailed;
    backup.damaged = true;
    backup.failure = fmt::format("{}/{} is missing from the repository", kBackupsFolder, backup.id);
  }
  for (const BackupInfo& backup : backups) {
    if (backup.outlives_log || backup.state != BackupState::kComplete) continue;
    for (const BackupInfo* link : listed_chain(backup, backups))
      backups[link - backups.data()].may_be_cold = false;
  }
  return {};
}

}  // namespace tideline::repo
