#include "repo/upkeep/expire.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/error_cause.h"
#include "repo/archive/archive_index.h"
#include "repo/archive/claim.h"
#include "repo/archive/landmarks.h"
#include "repo/archive/refill.h"
#include "repo/backup/failed_backups.h"
#include "repo/backup/kept_marks.h"
#include "repo/backup/known_damage.h"
#include "repo/backup/manifest.h"
#include "repo/restore/pin.h"
#include "repo/restore/reader_lease.h"
#include "repo/runs/run.h"
#include "repo/upkeep/grace.h"
#include "repo/upkeep/long_keep.h"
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

// The pin for the other repository names a backup by its start. If a rollback has since abandoned that
// backup, the other repository may lack all that followed the last one before it. If there is no such backup,
// nothing says in which history the position lies.
Lsn place_on(const History& history, const Pin& pin, const std::vector<BackupInfo>& backups) {
  if (!pin.is_for_other() || pin.is_released()) return pin.from;
  Lsn place;
  bool is_on_history = false;
  for (const BackupInfo& backup : backups) {
    if (backup.start == pin.from && backup.abandoned_by(history)) return place;
    if (!backup.restorable_on(history)) continue;
    place = std::min(*backup.start, pin.from);
    is_on_history |= backup.start == pin.from;
  }
  return is_on_history ? pin.from : Lsn();
}

bool is_for_a_former_other(const Pin& pin, const Keep& keep) {
  if (!keep.other || !pin.is_for_other() || pin.is_for(*keep.other)) return false;
  return !pin.is_released() || (!keep.other->empty() && pin.next_other != keep.other);
}

class Expirer {
 public:
  Expirer(Repository& repository, Duration grace, bool dry_run, std::stop_token stop)
      : repository_(repository),
        dry_run_(dry_run),
        stop_(std::move(stop)),
        grace_(repository, grace, dry_run, stop_) {}

  Result<Expiry> run(const Keep& keep) {
    const std::optional<Pulse> primary = TRY(sole_pulse(repository_, stop_));
    const std::vector<std::string> ids = TRY(list_backup_ids(repository_, stop_));
    const std::vector<std::string> marks = TRY(mark_names(repository_, stop_));
    TRY(decide(keep));
    // Children go first, so that no complete backup ever lacks its parent.
    std::vector<std::string> doomed;
    for (const BackupInfo& backup : std::views::reverse(expiry_.removed)) doomed.push_back(backup.id);
    for (const std::string& id : ids) {
      if (!listed_.contains(id) && TRY(is_leftover(id))) doomed.push_back(id);
    }
    TRY(fault_point("expire.before_marks"));
    TRY(mark_those_that_outlive_log());
    // A process learns by its first removal that the bucket has versions. If it ends then, those stay for
    // good.
    if (repository_.is_s3() && !dry_run_) (void)repository_.remove("trial-of-expiry", stop_);
    TRY(condemn(doomed));
    TRY(fault_point("expire.after_marks"));
    // A reader that this misses will see that the plans are gone.
    if (const auto held = TRY(held_by_readers(repository_, false, stop_));
        held && *held < expiry_.log_kept_from) {
      return fail(ErrorCode::kConflict, "a restore or a verification has just begun; try again");
    }
    if (primary) {
      spare_log(primary->members_need, "a replica");
      // A slot that this pulse does not cover yet begins after every backup that was listed.
      const Lsn slots_need = TRY(sole_pulse(repository_, stop_)).value_or(*primary).slots_need;
      spare_log(std::min(primary->slots_need, slots_need), "a present or future replication slot");
    } else if (TRY(Tally::was_begun(repository_.store(), stop_))) {
      spare_log(Lsn(), "the primary's pulse is missing, and so perhaps a replica");
    }
    TRY(fault_point("expire.before_log"));
    TRY(remove_log());
    TRY(fault_point("expire.after_log"));
    // A backup that is on its way from the other repository may have its mark already.
    if (held_ == Lsn::max()) TRY(remove_all(spent_marks(marks, expiry_.kept)));
    for (const std::string& id : doomed) TRY(remove_backup(id));
    if (!unmarked_.empty()) TRY(mark_those_that_outlive_log());
    TRY(grace_.tidy());
    if (unrecorded_cut_) {
      const Result<> recorded = TRY(open_same_archive()).record_expiry(*unrecorded_cut_);
      expiry_.still_full |= lacks_room(recorded);  // A bucket may take minutes to see that it has room.
      if (!lacks_room(recorded)) TRY(recorded);
    }
    if (!dry_run_) {
      TRY(repository_.store().sweep(wall_now() - kAbandonedUploadAge, stop_));
      TRY(sweep_pulses(repository_, stop_));
      TRY(Tally::sweep(repository_.store(), stop_));
    }
    expiry_.bytes_removed = bytes_removed_;
    expiry_.log_objects_removed = log_objects_removed_;
    expiry_.versions_retained = bytes_retained_ > 0;
    return std::move(expiry_);
  }

 private:
  // A backup that has lost an object must not push out one that is whole.
  Result<bool> counts(const BackupInfo& backup, ArchiveIndex& archive, const KnownDamage& damage) {
    if (!backup.restorable_on(archive.history()) || backup.moved_away) return false;
    const auto whole = [&]() -> Result<> {
      const std::vector<BackupLink> chain = TRY(trusted_chain(repository_, backup.id, stop_));
      TRY(damage.spares(chain));
      for (const BackupLink& link : chain) {
        const auto contents = TRY(BackupFolder(repository_, link.id, stop_).contents());
        if (contents.expired || !contents.has_plan) return fail(ErrorCode::kNotFound, "it has expired");
      }
      return archive.require(chain.back().plan.start.position, backup.end);
    }();
    if (backup.may_be_cold && failed_for(ErrorCause::kColdStorage, whole)) return true;
    if (!whole && (whole.error().code == ErrorCode::kCorrupt || whole.error().code == ErrorCode::kNotFound))
      return false;
    TRY(whole);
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
    const BackupFolder folder(repository_, id, stop_);
    const auto standing = folder.propose_failure(kLapsed);
    if (!lacks_room(standing)) return !TRY(standing).complete();
    for (const Piece& piece : TRY(folder.stored_pieces(0))) bytes_removed_ += piece.stored_bytes;
    return !TRY(folder.give_up(kLapsed)).complete();
  }

  // What to keep was chosen from the first listing, so the second must bear it out.
  static Result<> require_unchanged(const std::vector<BackupInfo>& earlier,
                                    const std::vector<BackupInfo>& later) {
    for (const BackupInfo& backup : earlier) {
      if (backup.state != BackupState::kComplete && !backup.damaged) continue;
      const auto same = std::ranges::find(later, backup.id, &BackupInfo::id);
      if (same == later.end() || same->state != backup.state || same->damaged != backup.damaged ||
          same->parent != backup.parent || same->start != backup.start) {
        return fail(ErrorCode::kConflict, "backup {} changed while expiry looked at it; try again",
                    backup.id);
      }
    }
    return {};
  }

  // Its choices are positions, which mean something else after a rollback.
  Result<ArchiveIndex> open_same_archive() const {
    ArchiveIndex archive = TRY(ArchiveIndex::open_timeline(repository_, 0, stop_));
    if (archive.history().fork_from(history_) >= archived_) return archive;
    return fail(ErrorCode::kConflict, "the shard went back while expiry ran; try again");
  }

  void spare_log(Lsn from, std::string_view user) {
    if (from >= expiry_.log_kept_from) return;
    expiry_.log_kept_from = from;
    expiry_.spared.push_back(fmt::format("{} needs the log from {} on", user, from));
  }

  Result<bool> has_grace(const std::string& subject, std::string_view name) {
    const std::optional<WallTime> end = TRY(grace_.end_for(subject));
    if (end) {
      expiry_.spared.push_back(fmt::format(
          "{} is of an earlier timeline, and has a grace until {}; see --grace", name, format_time(*end)));
    }
    return end.has_value();
  }

  // The window is a second condition, so that a clock which is ahead cannot empty the repository.
  Result<const BackupInfo*> oldest_to_keep(const std::vector<BackupInfo>& backups, const Keep& keep,
                                           WallTime window_start, ArchiveIndex& archive,
                                           const KnownDamage& damage) {
    bool any_counts = false;
    std::size_t counted = 0;
    for (const BackupInfo& backup : std::views::reverse(backups)) {
      if (unreadable_link(backup, backups) != nullptr || !TRY(counts(backup, archive, damage))) continue;
      any_counts = true;
      if (!keep.window || backup.scheduled()) ++counted;
      if (counted >= keep.backups && backup.started_at <= window_start) return &backup;
    }
    if (keep.window || !any_counts) return nullptr;
    // There are fewer than were asked for, so none goes: a broken one may yet be put right.
    const auto may_need_any_log = [](const BackupInfo& backup) { return backup.damaged && !backup.start; };
    if (std::ranges::any_of(backups, may_need_any_log)) return nullptr;
    return &*std::ranges::find_if(backups, [](const BackupInfo& backup) {
      return backup.state == BackupState::kComplete || backup.damaged;
    });
  }

  // The newest backup from which all of that span restores. Null if none is so old.
  Result<const BackupInfo*> first_with_log(const std::vector<BackupInfo>& backups, const Keep& keep,
                                           ArchiveIndex& archive, const KnownDamage& damage) {
    const WallTime span_start = wall_now() - std::chrono::ceil<WallTime::duration>(keep.log->span);
    std::size_t counted = 0;
    for (const BackupInfo& backup : std::views::reverse(backups)) {
      if (unreadable_link(backup, backups) != nullptr || !TRY(counts(backup, archive, damage))) continue;
      if (!keep.window || backup.scheduled()) ++counted;
      if (backup.outlives_log || (counted >= keep.log->backups && backup.ended_at <= span_start))
        return &backup;
    }
    return nullptr;
  }

  // By hand, by month or for a possible original, with those that they build on.
  Result<std::set<std::string>> kept_for_long(const std::vector<BackupInfo>& backups, std::size_t months,
                                              ArchiveIndex& archive, const KnownDamage& damage) {
    std::set<std::string> ids;
    const auto add = [&](const BackupInfo& backup) {
      for (const BackupInfo* link : listed_chain(backup, backups)) ids.insert(link->id);
    };
    for (const BackupInfo& backup : backups) {
      // Without its manifest, nothing says of which month it is.
      if (backup.kept_by_hand || (backup.outlives_log && backup.damaged && !backup.ended_at)) add(backup);
      const bool was_complete = backup.state == BackupState::kComplete || backup.damaged;
      if (was_complete && backup.timeline.number < first_own_timeline_) add(backup);
    }
    for (const auto& [month, candidates] : last_months(backups, months)) {
      std::size_t sound = 0;
      while (candidates.size() > 1 && sound < candidates.size() &&
             !TRY(counts(*candidates[sound], archive, damage)))
        ++sound;
      add(*candidates[sound < candidates.size() ? sound : 0]);
      // One that is moved away, or on its way back, may as well be lost. So it stays beside the sound one.
      for (const BackupInfo* passed_over : candidates | std::views::take(sound)) {
        if (passed_over->outlives_log) add(*passed_over);
      }
    }
    return ids;
  }

  // Before their log goes, or that would look lost. Without room it is tried again afterwards.
  Result<> mark_those_that_outlive_log() {
    if (dry_run_) return {};
    for (const BackupInfo& backup : std::exchange(unmarked_, {})) {
      Result<> marked = mark_pinned_log(repository_, backup, stop_);
      if (marked) marked = store_mark(repository_, KeptMark::kOutlivesLog, backup, stop_);
      if (marked) marked = store_mark(repository_, KeptMark::kWillOutliveLog, backup, stop_);
      if (!lacks_room(marked)) TRY(marked);
      if (!marked) unmarked_.push_back(backup);
    }
    expiry_.still_full = !unmarked_.empty();
    return {};
  }

  Result<> decide(const Keep& keep) {
    const std::vector<BackupInfo> earlier = TRY(list_backups(repository_, stop_));
    TRY(require_no_refusal(earlier));
    const WallTime window_start =
        keep.window ? wall_now() - std::chrono::ceil<WallTime::duration>(*keep.window) : WallTime::max();
    ArchiveIndex archive = TRY(ArchiveIndex::open_timeline(repository_, 0, stop_));
    history_ = archive.history();
    archived_ = TRY(archive.confirmed());
    const KnownDamage damage = TRY(KnownDamage::read(repository_, stop_));
    archive.distrust(damage.objects);
    const BackupInfo* oldest_kept = TRY(oldest_to_keep(earlier, keep, window_start, archive, damage));
    const BackupInfo* with_log = keep.log ? TRY(first_with_log(earlier, keep, archive, damage)) : oldest_kept;
    if (oldest_kept != nullptr) oldest_kept = with_log == nullptr ? nullptr : std::min(oldest_kept, with_log);
    held_ = TRY(held_by_readers(repository_, !dry_run_, stop_)).value_or(Lsn::max());
    std::vector<Pin> pins = TRY(pins_and_releases(repository_, stop_));
    for (const Pin& pin : pins | std::views::filter(&Pin::timeline_in_doubt)) {
      first_own_timeline_ = std::max(first_own_timeline_, pin.timeline_in_doubt());
      expiry_.spared.push_back("pin " + pin.describe());
    }
    std::erase_if(pins, std::mem_fn(&Pin::timeline_in_doubt));
    for (Pin& pin : pins)
      pin.from = is_for_a_former_other(pin, keep) ? Lsn() : place_on(archive.history(), pin, earlier);
    Lsn spared_from = held_;
    for (const Pin& pin : pins) spared_from = std::min(spared_from, pin.from);
    std::set<std::string> outdated;
    for (const BackupInfo& backup : earlier) {
      if (oldest_kept == nullptr || &backup == oldest_kept) break;
      if (backup.started_at > window_start) continue;
      if (backup.state != BackupState::kComplete && !backup.damaged) continue;
      // A copy of the shard begins a timeline, so only the backups of earlier ones can be the original's.
      if (backup.timeline != archive.history().newest() && TRY(has_grace(backup.id, "backup " + backup.id)))
        continue;
      if (backup.start.value_or(Lsn()) < spared_from) outdated.insert(backup.id);
    }

    // A backup that this second listing misses will see those that the first one showed. It then
    // starts after them, and builds on none that is older.
    TRY(fault_point("expire.between_listings"));
    const std::vector<BackupInfo> backups = TRY(list_settled());
    TRY(require_no_refusal(backups));
    TRY(require_unchanged(earlier, backups));
    const std::set<std::string> renewing = TRY(still_renewed(repository_, backups, stop_));
    std::set<std::string> needed;
    for (const BackupInfo& backup : backups) {
      listed_.insert(backup.id);
      const bool failed =
          backup.state == BackupState::kFailed && !backup.damaged && !renewing.contains(backup.id);
      if (failed && !backup.ended_at && !TRY(fence(backup.id)))
        return fail(ErrorCode::kConflict, "backup {} has just completed; try again", backup.id);
      if (failed || outdated.contains(backup.id)) continue;
      for (auto link = std::ranges::find(backups, backup.id, &BackupInfo::id);
           link != backups.end() && needed.insert(link->id).second;) {
        link = std::ranges::find(backups, link->parent, &BackupInfo::id);
      }
    }
    expiry_.log_kept_from = with_log == nullptr ? Lsn() : with_log->start.value_or(Lsn());
    for (const Pin& pin : pins) {
      spare_log(pin.from,
                fmt::format("the {} with pin {}",
                            pin.is_for_other() ? "other repository" : "restore on demand", pin.name()));
    }
    spare_log(held_, "a running restore or verification");
    const Lsn wanted_from = expiry_.log_kept_from;
    const std::set<std::string> for_long = TRY(kept_for_long(backups, keep.months, archive, damage));
    for (const BackupInfo& backup : backups) {
      const bool kept = needed.contains(backup.id) || for_long.contains(backup.id);
      (kept ? expiry_.kept : expiry_.removed).push_back(backup);
      if (kept && backup.damaged && !backup.start)
        expiry_.spared.push_back(fmt::format("backup {} cannot be read, and so is left alone", backup.id));
      if (needed.contains(backup.id) && backup.start && !backup.outlives_log &&
          (!keep.log || backup.start >= wanted_from || backup.state != BackupState::kComplete))
        expiry_.log_kept_from = std::min(expiry_.log_kept_from, replay_start_of(backup, backups));
    }
    if (with_log != nullptr && archive.history().entries().size() > 1 && TRY(archive.covering(Lsn())) &&
        TRY(has_grace(Grace::kFirstLog, "the first log")))
      expiry_.log_kept_from = Lsn();
    for (const BackupInfo& backup : expiry_.kept) {
      if ((backup.kept_by_hand || backup.outlives_log) && backup.end == Lsn())
        spare_log(backup.start.value_or(Lsn()), fmt::format("backup {}, whose mark is damaged,", backup.id));
    }
    for (BackupInfo& backup : expiry_.kept) {
      if (backup.end == Lsn() || replay_start_of(backup, backups) >= expiry_.log_kept_from) continue;
      own_logs_.push_back({replay_start_of(backup, backups), backup.end});
      if (std::exchange(backup.outlives_log, true)) continue;
      if (backup.timeline.number < first_own_timeline_) backup.log_pinned_before = first_own_timeline_;
      unmarked_.push_back(backup);
    }
    // A later timeline may have archived the last of that log.
    if (first_own_timeline_ != 0)
      own_logs_.push_back({Lsn(), end_before_timeline(first_own_timeline_, history_)});
    return {};
  }

  Result<bool> is_leftover(const std::string& id) {
    const BackupFolder folder(repository_, id, stop_);
    const auto contents = TRY(folder.contents());
    if (!contents.expired && (contents.lease || contents.has_plan)) return false;
    if (!TRY(is_provably_own(folder))) return false;
    // It may have been marked just as a reader began, or be on its way from the other repository.
    if (held_ != Lsn::max()) return false;
    return contents.expired ? true : fence(id);
  }

  // An object's checksum covers the shard's id and its own key.
  Result<bool> is_provably_own(const BackupFolder& folder) {
    for (const auto& object : std::views::reverse(TRY(folder.own_objects()))) {
      const auto read = repository_.get(object.name, stop_);
      if (read) return true;
      if (!is_about_contents(read.error())) return fail(read.error());
    }
    return false;
  }

  // Losing its plan ends a backup. The mark tells readers that this was meant.
  Result<> condemn(const std::vector<std::string>& ids) {
    if (dry_run_ || ids.empty()) return {};
    const auto key = [&](const std::string& id, const char* name) {
      return BackupFolder(repository_, id, stop_).key(name);
    };
    for (const std::string& id : ids) {
      const Result<> marked = repository_.put(key(id, BackupFolder::kExpired), {}, stop_);
      if (!lacks_room(marked)) TRY(marked);
      // A `backup keep` that this misses will see the mark.
      const auto backup = std::ranges::find(expiry_.removed, id, &BackupInfo::id);
      if (backup != expiry_.removed.end() &&
          TRY(repository_.store().has(key_of(KeptMark::kByHand, *backup), stop_))) {
        TRY(repository_.remove(key(id, BackupFolder::kExpired), stop_));
        return fail(ErrorCode::kConflict, "backup {} has just been kept by hand; try again", id);
      }
      if (const Result<ArchiveIndex> same = open_same_archive(); !same) {
        if (backup != expiry_.removed.end()) TRY(repository_.remove(key(id, BackupFolder::kExpired), stop_));
        return fail(same.error());
      }
      TRY(repository_.remove(key(id, BackupFolder::kPlan), stop_));
      // Or it would pass for one that was moved away.
      if (backup != expiry_.removed.end() && backup->outlives_log)
        TRY(remove_mark(repository_, KeptMark::kOutlivesLog, *backup, stop_));
    }
    return {};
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
    for (const auto& [key, bytes] : TRY(folder.own_objects())) {
      if (key == folder.key(BackupFolder::kExpired)) continue;
      if (key != folder.key(BackupFolder::kPlan))
        bytes_removed_ += bytes;  // Only a dry run still finds that.
      if (key != folder.key(BackupFolder::kOutcome)) keys.push_back(key);
    }
    TRY(remove_all(keys));
    TRY(remove_all({folder.key(BackupFolder::kOutcome)}));
    return remove_all({folder.key(BackupFolder::kExpired)});
  }

  Result<> remove_log() {
    ArchiveIndex archive = TRY(open_same_archive());
    // The chunks from the confirmed position on are what the archive's end is found by.
    Lsn cut = std::min(expiry_.log_kept_from, TRY(archive.confirmed()));
    // The last time that was logged before the cut is what shows that a later time is past it.
    if (const auto timed = TRY(archive.timed_chunk_by(cut))) cut = timed->usable_end;
    if (const Result<> recorded = dry_run_ ? Result<>() : archive.record_expiry(cut); lacks_room(recorded)) {
      unrecorded_cut_ = cut;  // Only `backup verify` needs it, to tell expired log from lost log.
    } else {
      TRY(recorded);
    }
    TRY(remove_runs(cut));
    for (const ArchiveIndex::Stream& stream : std::views::reverse(archive.streams())) {
      if (stream.name.first >= cut || stream.name.timeline.number < first_own_timeline_) continue;
      // The newest one's history says which timeline is the last.
      const bool needed = &stream == &archive.streams().front() || stream.usable_end >= cut;
      if (!TRY(remove_chunks(archive, stream, cut)) || needed) continue;
      // In order of name, which puts the history last.
      for (const auto& object : TRY(repository_.list(stream.name.folder(), stop_)).objects) {
        const std::string key = stream.name.folder() + '/' + object.name;
        if (StreamName::parse_end(object.name) || key == stream.name.history_key()) TRY(remove_all({key}));
      }
    }
    const auto first_kept = TRY(archive.covering(cut == Lsn() ? cut : Lsn(cut.offset() - 1)));
    if (dry_run_ || cut == Lsn() || first_own_timeline_ != 0) return {};
    return Landmarks::remove_before(repository_, first_kept ? first_kept->start : cut,
                                    first_kept ? first_kept->latest : WallTime(), stop_);
  }

  // Also those that reach past the cut: what was deleted must not outlive its log in them.
  Result<> remove_runs(Lsn cut) {
    const auto remove = [&](const RunObjects& objects) -> Result<> {
      for (const auto* kind : {&objects.heads, &objects.parts}) {
        std::vector<std::string> keys;
        for (const Listing::Object& object : *kind) {
          keys.push_back(object.name);
          bytes_removed_ += object.bytes;
        }
        TRY(remove_all(keys));
      }
      return {};
    };
    return visit_runs(repository_, cut, remove, stop_);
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
        // Also the one that ends at such a backup's start, which shows that the archive got there.
        const auto is_needed_by = [&](const OwnLog& log) {
          return chunk.start < log.to && chunk.end >= log.from;
        };
        if (std::ranges::any_of(own_logs_, is_needed_by)) {
          emptied = false;
          continue;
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
  Grace grace_;
  History history_;  // These two are as they were when it decided.
  Lsn archived_;
  std::set<std::string> listed_;
  Lsn held_;  // By readers.
  std::uint64_t first_own_timeline_ =
      0;  // Earlier ones may be those of an original, of which this shard is a copy.
  // Of the backups that outlive the log.
  struct OwnLog {
    Lsn from;
    Lsn to;
  };
  std::vector<OwnLog> own_logs_;
  std::vector<BackupInfo> unmarked_;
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
  // A timeline's last backup is outdated only once a later one is as old as the window, so that counts too.
  const Duration grace = keep.grace - std::min(keep.grace, keep.window.value_or(Duration()));
  return Expirer(repository, grace, dry_run, stop).run(keep);
}

}  // namespace tideline::repo
