#include "repo/expire.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "repo/archive_index.h"
#include "repo/claim.h"
#include "repo/landmarks.h"
#include "repo/manifest.h"
#include "repo/reader_lease.h"
#include "repo/refill.h"
#include "repo/restore.h"
#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kRemovalThreads = 32;
constexpr std::size_t kRemovalsAtOnce = 1000;
constexpr Duration kPatienceForStarters = 5s;
constexpr std::chrono::hours kAbandonedUploadAge(6);

// Expiry is the remedy for a full repository, so it must get on without writing.
template <class T>
bool lacks_room(const Result<T>& outcome) {
  return !outcome && outcome.error().code == ErrorCode::kDiskFull;
}

class Expirer {
 public:
  Expirer(Repository& repository, bool dry_run, std::stop_token stop)
      : repository_(repository), dry_run_(dry_run), stop_(std::move(stop)) {}

  Result<Expiry> run(const Keep& keep) {
    const std::optional<Pulse> primary = TRY(sole_pulse(repository_, stop_));
    const std::vector<std::string> ids = TRY(list_backup_ids(repository_, stop_));
    TRY(decide(keep));
    // Children go first, so that no complete backup ever lacks its parent.
    std::vector<std::string> doomed;
    for (const BackupInfo& backup : std::views::reverse(expiry_.removed)) doomed.push_back(backup.id);
    for (const std::string& id : ids) {
      if (!listed_.contains(id) && TRY(is_leftover(id))) doomed.push_back(id);
    }
    TRY(fault_point("expire.before_marks"));
    for (const std::string& id : doomed) TRY(mark(id));
    TRY(fault_point("expire.after_marks"));
    // A reader that this misses will see the marks.
    if (const auto held = TRY(held_by_readers(repository_, false, stop_));
        held && *held < expiry_.log_kept_from) {
      return fail(ErrorCode::kConflict, "a restore or a verification has just begun; try again");
    }
    if (primary) spare_log(primary->members_need, "a replica");
    TRY(remove_log());
    TRY(fault_point("expire.after_log"));
    for (const std::string& id : doomed) TRY(remove_backup(id));
    if (unrecorded_cut_) {
      const Result<> recorded =
          TRY(ArchiveIndex::open_timeline(repository_, 0, stop_)).record_expiry(*unrecorded_cut_);
      expiry_.still_full = lacks_room(recorded);  // A bucket may take minutes to see that it has room.
      if (!expiry_.still_full) TRY(recorded);
    }
    if (!dry_run_) TRY(repository_.store().sweep(wall_now() - kAbandonedUploadAge, stop_));
    expiry_.bytes_removed = bytes_removed_;
    expiry_.log_objects_removed = log_objects_removed_;
    expiry_.versions_retained = bytes_retained_ > 0;
    return std::move(expiry_);
  }

 private:
  // A backup that has lost an object must not push out one that is whole.
  Result<bool> counts(const BackupInfo& backup, const History& history) {
    if (!backup.restorable_on(history)) return false;
    const auto plan = plan_restore(repository_, {.lsn = backup.end, .backup = backup.id}, stop_);
    if (!plan && (plan.error().code == ErrorCode::kCorrupt || plan.error().code == ErrorCode::kNotFound ||
                  plan.error().code == ErrorCode::kInvalid)) {
      return false;
    }
    TRY(plan);
    return true;
  }

  // Until every running backup has said what it needs.
  Result<std::vector<BackupInfo>> list_settled() {
    for (const Instant deadline = now() + kPatienceForStarters; now() < deadline; sleep_for(50ms, stop_)) {
      std::vector<BackupInfo> backups = TRY(list_backups(repository_, stop_));
      const auto starting = [](const BackupInfo& b) { return b.state == BackupState::kRunning && !b.start; };
      if (std::ranges::none_of(backups, starting)) return backups;
    }
    return fail(ErrorCode::kConflict, "a backup is just starting; try again in a moment");
  }

  // Makes a backup that lists as failed stay so: its node may only have been stalled. False if it won.
  Result<bool> fence(const std::string& id) {
    if (dry_run_) return true;
    const auto standing = BackupFolder(repository_, id, stop_).propose_failure("its lease ran out");
    return !TRY(standing).complete();
  }

  // A lease from the future says nothing by itself, but a node that lives renews it.
  Result<bool> runs_by_a_fast_clock(const std::string& id) {
    const BackupFolder folder(repository_, id, stop_);
    const auto before = TRY(folder.contents()).lease;
    if (!before || before->until < wall_now()) return false;
    for (const Instant deadline = now() + BackupOptions().lease; now() < deadline;) {
      if (!sleep_for(200ms, stop_)) return fail(ErrorCode::kStopped, "stopped");
      const auto lease = TRY(folder.contents()).lease;
      if (!lease || lease->until != before->until) return true;
    }
    return false;
  }

  void spare_log(Lsn from, std::string_view user) {
    if (from >= expiry_.log_kept_from) return;
    expiry_.log_kept_from = from;
    expiry_.spared.push_back(fmt::format("{} needs the log from {} on", user, from));
  }

  // The window is a second condition, so that a clock which is ahead cannot empty the repository.
  Result<const BackupInfo*> oldest_to_keep(const std::vector<BackupInfo>& backups, const Keep& keep,
                                           WallTime window_start) {
    const History history = TRY(ArchiveIndex::open_timeline(repository_, 0, stop_)).history();
    const BackupInfo* oldest = nullptr;
    std::size_t counted = 0;
    for (const BackupInfo& backup : std::views::reverse(backups)) {
      if (!TRY(counts(backup, history))) continue;
      oldest = &backup;
      if (!keep.window || backup.scheduled()) ++counted;
      if (counted >= keep.backups && backup.started_at <= window_start) return oldest;
    }
    return keep.window ? nullptr : oldest;
  }

  Result<> decide(const Keep& keep) {
    const std::vector<BackupInfo> earlier = TRY(list_backups(repository_, stop_));
    const WallTime window_start =
        keep.window ? wall_now() - std::chrono::ceil<WallTime::duration>(*keep.window) : WallTime::max();
    const BackupInfo* oldest_kept = TRY(oldest_to_keep(earlier, keep, window_start));
    held_ = TRY(held_by_readers(repository_, !dry_run_, stop_)).value_or(Lsn::max());
    std::set<std::string> outdated;
    for (const BackupInfo& backup : earlier) {
      if (oldest_kept == nullptr || &backup == oldest_kept) break;
      if (backup.start.value_or(Lsn()) >= held_ || backup.started_at > window_start) continue;
      if (backup.state == BackupState::kComplete || backup.damaged) outdated.insert(backup.id);
    }

    // A backup that this second listing misses will see those that the first one showed. It then
    // starts after them, and builds on none that is older.
    const std::vector<BackupInfo> backups = TRY(list_settled());
    std::set<std::string> needed;
    for (const BackupInfo& backup : backups) {
      listed_.insert(backup.id);
      bool failed = backup.state == BackupState::kFailed && !backup.damaged;
      if (failed && !backup.ended_at && TRY(runs_by_a_fast_clock(backup.id))) failed = false;
      const Result<bool> fenced = failed && !backup.ended_at ? fence(backup.id) : true;
      if (lacks_room(fenced)) {
        failed = false;  // It stays until the next time, like one that runs.
      } else if (!TRY(fenced)) {
        return fail(ErrorCode::kConflict, "backup {} has just completed; try again", backup.id);
      }
      if (failed || outdated.contains(backup.id)) continue;
      for (auto link = std::ranges::find(backups, backup.id, &BackupInfo::id);
           link != backups.end() && needed.insert(link->id).second;) {
        link = std::ranges::find(backups, link->parent, &BackupInfo::id);
      }
    }
    expiry_.log_kept_from = oldest_kept == nullptr ? Lsn() : oldest_kept->start.value_or(Lsn());
    spare_log(held_, "a running restore or verification");
    for (const BackupInfo& backup : backups) {
      const bool kept = needed.contains(backup.id);
      (kept ? expiry_.kept : expiry_.removed).push_back(backup);
      if (kept) expiry_.log_kept_from = std::min(expiry_.log_kept_from, backup.start.value_or(Lsn::max()));
    }
    return {};
  }

  Result<bool> is_leftover(const std::string& id) {
    const auto contents = TRY(BackupFolder(repository_, id, stop_).contents());
    if (contents.expired) return held_ == Lsn::max();  // It may have been marked just as a reader began.
    if (contents.lease || contents.has_plan) return false;
    // Some servers go on listing a folder whose objects are all behind delete markers.
    const BackupFolder folder(repository_, id, stop_);
    if (TRY(repository_.list(folder.path(), stop_)).objects.empty() &&
        TRY(repository_.list(folder.key(BackupFolder::kPages), stop_)).objects.empty())
      return false;
    const Result<bool> fenced = fence(id);
    return lacks_room(fenced) ? false : fenced;
  }

  Result<> mark(const std::string& id) {
    if (dry_run_) return {};
    const BackupFolder folder(repository_, id, stop_);
    const Result<> marked = repository_.put(folder.key(BackupFolder::kExpired), {}, stop_);
    // A manifest without its plan does not count either.
    return lacks_room(marked) ? repository_.remove(folder.key(BackupFolder::kPlan), stop_) : marked;
  }

  Result<> remove_all(const std::vector<std::string>& keys) {
    if (dry_run_) return {};
    const std::size_t groups = (keys.size() + kRemovalsAtOnce - 1) / kRemovalsAtOnce;
    return parallel_for("expire", kRemovalThreads, groups, [&](std::size_t group) -> Result<> {
      TRY(fault_point("expire.object"));
      const auto rest = std::span(keys).subspan(group * kRemovalsAtOnce);
      bytes_retained_ +=
          TRY(repository_.remove_all(rest.first(std::min(rest.size(), kRemovalsAtOnce)), stop_));
      return {};
    });
  }

  Result<> remove_backup(const std::string& id) {
    const BackupFolder folder(repository_, id, stop_);
    std::vector<std::string> keys;
    for (const std::string& path : {folder.key(BackupFolder::kPages), folder.path()}) {
      for (const auto& [name, bytes] : TRY(repository_.list(path, stop_)).objects) {
        if (name == BackupFolder::kExpired) continue;
        bytes_removed_ += bytes;
        if (name != BackupFolder::kOutcome) keys.push_back(fmt::format("{}/{}", path, name));
      }
    }
    TRY(remove_all(keys));
    TRY(remove_all({folder.key(BackupFolder::kOutcome)}));
    return remove_all({folder.key(BackupFolder::kExpired)});
  }

  Result<> remove_log() {
    ArchiveIndex archive = TRY(ArchiveIndex::open_timeline(repository_, 0, stop_));
    // The chunks from the confirmed position on are what the archive's end is found by.
    const Lsn cut = std::min(expiry_.log_kept_from, TRY(archive.confirmed()));
    if (const Result<> recorded = dry_run_ ? Result<>() : archive.record_expiry(cut); lacks_room(recorded)) {
      unrecorded_cut_ = cut;  // Only `backup verify` needs it, to tell expired log from lost log.
    } else {
      TRY(recorded);
    }
    for (const ArchiveIndex::Stream& stream : std::views::reverse(archive.streams())) {
      if (stream.name.first >= cut) continue;
      // The newest one's history says which timeline is the last.
      const bool needed = &stream == &archive.streams().front() || stream.usable_end >= cut;
      if (!TRY(remove_chunks(archive, stream, cut)) || needed) continue;
      // In order of name, which puts the history last.
      for (const auto& object : TRY(repository_.list(stream.name.folder(), stop_)).objects) {
        TRY(remove_all({stream.name.folder() + '/' + object.name}));
      }
    }
    const auto first_kept = TRY(archive.covering(cut == Lsn() ? cut : Lsn(cut.offset() - 1)));
    return dry_run_ ? Result<>()
                    : Landmarks::remove_before(repository_, first_kept ? first_kept->start : cut, stop_);
  }

  // Whether none is left.
  Result<bool> remove_chunks(ArchiveIndex& archive, const ArchiveIndex::Stream& stream, Lsn cut) {
    std::vector<Lsn> batches = TRY(archive.batches(stream));
    std::atomic<bool> emptied = std::erase_if(batches, [&](Lsn batch) { return batch >= cut; }) == 0;
    TRY(parallel_for("expire", kRemovalThreads, batches.size(), [&](std::size_t index) -> Result<> {
      std::vector<std::string> keys;
      for (const Chunk& chunk : TRY(list_chunks(repository_, stream.name, batches[index], stop_))) {
        if (chunk.end >= cut) {
          emptied = false;
          break;
        }
        keys.push_back(chunk.key);
        bytes_removed_ += chunk.stored_bytes;
      }
      log_objects_removed_ += keys.size();
      return remove_all(keys);
    }));
    return emptied.load();
  }

  Repository& repository_;
  const bool dry_run_;
  const std::stop_token stop_;
  std::set<std::string> listed_;
  Lsn held_;  // By readers.
  std::optional<Lsn> unrecorded_cut_;
  Expiry expiry_;
  std::atomic<std::uint64_t> bytes_removed_ = 0;
  std::atomic<std::uint64_t> bytes_retained_ = 0;
  std::atomic<std::uint64_t> log_objects_removed_ = 0;
};

}  // namespace

Result<Expiry> expire(Repository& repository, Keep keep, bool dry_run, const std::stop_token& stop) {
  if (keep.backups == 0)
    return fail(ErrorCode::kInvalid, "the last complete backup is never expired; keep 1 or more");
  const Result<> writable = dry_run ? check_writable(repository, stop) : repository.connect_to_write(stop);
  if (!dry_run || !lacks_room(writable)) TRY(writable);
  return Expirer(repository, dry_run, stop).run(keep);
}

}  // namespace tideline::repo
