#include "repo/backup/backup_list.h"

#include <algorithm>
#include <tuple>

#include "base/error_cause.h"
#include "repo/archive/archive_index.h"
#include "repo/archive/pulse.h"
#include "repo/backup/kept_marks.h"
#include "repo/backup/manifest.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kListThreads = 32;
constexpr std::uint64_t kSlicesWorthListing = 1000;

void apply_plan(const BackupPlan& plan, BackupInfo& info) {
  info.parent = plan.parent;
  info.start = plan.start.position;
  info.timeline = plan.start.timeline;
  info.start_timeline = plan.start.timeline.number;
  info.started_at = plan.started_at;
}

// False for a folder that holds no backup any more.
Result<bool> describe(Repository& repository, BackupInfo& info, const std::stop_token& stop) {
  const BackupFolder folder(repository, info.id, stop);
  // Leases first: a backup drops them only after it has written its outcome.
  const BackupFolder::Contents contents = TRY(folder.contents());
  if (contents.expired) return false;
  info.kept_by_hand = contents.kept_by_hand;
  const std::optional<LeaseName>& lease = contents.lease;
  const auto outcome = folder.outcome();
  if (outcome && *outcome && (*outcome)->complete()) {
    apply_plan((*outcome)->plan, info);
    // A run that slept through its own expiry may have written a manifest afterwards.
    if (!contents.has_plan && !TRY(folder.plan())) {
      return fail(ErrorCode::kCorrupt, "{} is missing from the repository", folder.key(BackupFolder::kPlan));
    }
    if (contents.is_spoiled) TRY(folder.require_unspoiled());
    info = info_of(info.id, **outcome);
    info.kept_by_hand = contents.kept_by_hand;
    return true;
  }

  if (lease) info.started_at = lease->began;
  const auto plan = TRY(folder.plan());
  if (plan) apply_plan(*plan, info);
  const auto failed = TRY(outcome);
  if (!plan && !lease) return false;
  if (!failed && !lease && contents.has_piece_list) {
    return fail(ErrorCode::kCorrupt, "{} is missing from the repository", folder.key(BackupFolder::kOutcome));
  }
  if (plan && plan->slice_count() <= kSlicesWorthListing) {
    for (const Piece& piece : TRY(folder.stored_pieces(plan->slice_count())))
      info.bytes += piece.stored_bytes;
  } else if (lease) {
    info.bytes =
        Decoder(repository.get(folder.key(lease->to_string()), stop).value_or(Bytes())).get<std::uint64_t>();
  }
  if (failed) {
    info.ended_at = failed->ended_at;
    info.failure = failed->failure;
  } else if (lease && lease->holds()) {
    info.state = BackupState::kRunning;
  } else {
    info.failure = "it was interrupted, and nothing has carried it on";
  }
  return true;
}

bool is_refusal(const Result<bool>& read) {
  return !read && (read.error().code == ErrorCode::kDenied || read.error().code == ErrorCode::kIo ||
                   read.error().code == ErrorCode::kUnsupported);
}

// Without an id for a folder that holds no backup any more. One that cannot be read spoils only itself.
Result<BackupInfo> entry_for(Repository& repository, const std::string& id, const std::stop_token& stop) {
  BackupInfo info{.id = id};
  auto present = describe(repository, info, stop);
  if (is_refusal(present)) {
    // It is this backup's own only if it comes on both sides of a sound answer.
    TRY(repository.connect(stop));
    present = describe(repository, info = {.id = id}, stop);
  }
  if (present) return *present ? info : BackupInfo();
  if (is_refusal(present)) {
    info.refusal = present.error();
  } else if (present.error().code != ErrorCode::kCorrupt) {
    return fail(present.error());
  } else if (TRY(BackupFolder(repository, id, stop).contents()).expired) {
    return BackupInfo();  // Expiry came between two looks.
  }
  info.damaged = true;
  info.description_is_cold = failed_for(ErrorCause::kColdStorage, present);
  info.failure = present.error().message;
  return info;
}

// Expiry keeps the chunk that reaches its cut. The first log may stay too, for a possible original.
Result<bool> has_hole_before(Lsn cut, ArchiveIndex& archive) {
  const std::optional<Chunk> kept = TRY(archive.covering(Lsn(cut.offset() - 1)));
  return !kept || (kept->start != Lsn() && !TRY(archive.covering(Lsn(kept->start.offset() - 1))));
}

}  // namespace

Result<> BackupInfo::require_in_place() const {
  if (!moved_away) return {};
  if (said_to_be_cold)
    return fail(ErrorCode::kCorrupt, ErrorCause::kColdStorage, "{}/{} {}", kBackupsFolder, id,
                kInColdStorage);
  return fail(ErrorCode::kCorrupt,
              "{0}/{1} is missing from the repository. If you moved it to cold storage, say so with "
              "`tideline backup keep {1} --cold`",
              kBackupsFolder, id);
}

std::vector<const BackupInfo*> listed_chain(const BackupInfo& backup,
                                            const std::vector<BackupInfo>& backups) {
  std::vector<const BackupInfo*> chain = {&backup};
  while (!chain.back()->parent.empty() && chain.size() <= backups.size()) {
    const auto parent = std::ranges::find(backups, chain.back()->parent, &BackupInfo::id);
    if (parent == backups.end()) break;
    chain.push_back(&*parent);
  }
  return chain;
}

Lsn replay_start_of(const BackupInfo& backup, const std::vector<BackupInfo>& backups) {
  Lsn start = backup.start.value_or(Lsn());
  bool child_is_exact = true;
  for (const BackupInfo* link : listed_chain(backup, backups)) {
    if (!std::exchange(child_is_exact, link->exact)) start = link->start.value_or(start);
  }
  return start;
}

const BackupInfo* unreadable_link(const BackupInfo& backup, const std::vector<BackupInfo>& backups) {
  for (const BackupInfo* link : listed_chain(backup, backups)) {
    if (link->refusal || (link->damaged && !link->start)) return link;
  }
  return nullptr;
}

Result<> require_no_refusal(const std::vector<BackupInfo>& backups) {
  for (const BackupInfo& backup : backups) {
    if (backup.refusal) return fail(*backup.refusal);
  }
  return {};
}

BackupInfo info_of(std::string id, const Outcome& manifest) {
  BackupInfo info{.id = std::move(id), .state = BackupState::kComplete};
  apply_plan(manifest.plan, info);
  info.exact = manifest.exact();
  info.end = manifest.end.position;
  info.timeline = manifest.end.timeline;
  info.ended_at = manifest.ended_at;
  info.bytes = manifest.stored_bytes;
  info.bytes_read = manifest.bytes_read;
  return info;
}

std::string_view name_of(BackupState state) {
  switch (state) {
    case BackupState::kRunning:
      return "running";
    case BackupState::kComplete:
      return "complete";
    case BackupState::kFailed:
      break;
  }
  return "failed";
}

Result<std::vector<std::string>> list_backup_ids(Repository& repository, const std::stop_token& stop) {
  std::vector<std::string> ids = TRY(repository.list(kBackupsFolder, stop)).folders;
  std::erase_if(ids, [](const std::string& id) { return !check_backup_id(id); });
  return ids;
}

Result<std::vector<BackupInfo>> list_backups(Repository& repository, const std::stop_token& stop) {
  const std::vector<std::string> ids = TRY(list_backup_ids(repository, stop));
  std::vector<BackupInfo> backups(ids.size());
  TRY(parallel_for("backup-list", kListThreads, ids.size(), [&](std::size_t index) -> Result<> {
    backups[index] = TRY(entry_for(repository, ids[index], stop));
    return {};
  }));
  std::erase_if(backups, [](const BackupInfo& info) { return info.id.empty(); });
  TRY(apply_marks(repository, backups, stop));
  std::ranges::sort(backups, {}, [](const BackupInfo& info) {
    return std::tuple(!info.start, info.start_timeline, info.start, info.started_at,
                      std::string_view(info.id));
  });
  return backups;
}

Result<Overview> overview(Repository& repository, const std::stop_token& stop) {
  TRY(repository.connect(stop));
  Overview seen;
  std::vector<Pulse> pulses;
  const auto look_at_archive = [&]() -> Result<> {
    ArchiveIndex archive = TRY(ArchiveIndex::open_timeline(repository, 0, stop));
    seen.history = archive.history();
    seen.archive_end = TRY(archive.end());
    // A restore to the last commit's own time would need proof that no other shares it.
    seen.last_time = std::max(TRY(archive.time_before(seen.archive_end)) - 1us, WallTime());
    const auto from_zero = [](const ArchiveIndex::Stream& stream) { return stream.name.first == Lsn(); };
    if (std::ranges::none_of(archive.streams(), from_zero)) return {};
    const auto first = TRY(archive.covering(Lsn()));
    const Lsn cut = TRY(archive.expired_before());
    seen.from_beginning = cut == Lsn() || (first && !TRY(has_hole_before(cut, archive)));
    if (first) seen.first_time = first->latest;
    return {};
  };
  // Side by side, since each is several round trips.
  TRY(parallel_for("overview", 3, 3, [&](std::size_t part) -> Result<> {
    if (part == 0) seen.backups = TRY(list_backups(repository, stop));
    if (part == 1) pulses = TRY(read_pulses(repository, stop));
    return part == 2 ? look_at_archive() : Result<>();
  }));
  // A backup may have completed after the archive's end was seen.
  const auto is_ahead = [&](const BackupInfo& backup) {
    return backup.state == BackupState::kComplete && backup.end > seen.archive_end;
  };
  if (std::ranges::any_of(seen.backups, is_ahead)) TRY(look_at_archive());
  // The first log may stay for such a backup alone.
  if (std::ranges::any_of(seen.backups, &BackupInfo::outlives_log)) seen.from_beginning = false;
  seen.conflict = conflict_among(pulses);
  const auto pulse = std::ranges::find(pulses, seen.history, &Pulse::history);
  if (pulse != pulses.end() && pulse->saved <= seen.archive_end)
    seen.last_time = std::max(seen.last_time, pulse->time);
  return seen;
}

}  // namespace tideline::repo
