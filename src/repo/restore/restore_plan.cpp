#include <algorithm>
#include <ranges>

#include "base/error_cause.h"
#include "repo/backup/manifest.h"
#include "repo/backup/verify_record.h"
#include "repo/restore/abandoned.h"
#include "repo/restore/end_witnesses.h"
#include "repo/restore/pin.h"
#include "repo/restore/restore.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kMaxNameLength = 200;
constexpr std::size_t kBatchesInAQuickPlan = 64;
constexpr std::size_t kBatchesInAQuickSearch = 16;
constexpr std::uint64_t kSlicesInAQuickPlan = 4096;

class Planner {
 public:
  Planner(Repository& repository, const RestoreTarget& target, Planning planning, EndWitnesses witnesses,
          LogSearch log, std::stop_token stop)
      : repository_(repository),
        target_(target),
        quick_(planning == Planning::kQuick),
        witnesses_(std::move(witnesses)),
        log_(std::move(log)),
        stop_(std::move(stop)) {}

  Result<RestorePlan> run() {
    plan_.archive_history = archive_.history();
    findings_ = TRY(read_findings(repository_, stop_));
    damaged_ = TRY(still_damaged(repository_, damaged_objects(findings_), stop_));
    archive_.distrust(damaged_);
    if (target_.name || target_.time)
      objects_unseen_ = !TRY(log_.find_lost_landmarks(quick_ ? kBatchesInAQuickSearch : kAnyNumber));
    plan_.target = TRY(resolve_among_histories());
    if (plan_.target == Lsn()) return fail(ErrorCode::kInvalid, "the target lies before the shard began");
    plan_.history = history_before(plan_.archive_history, plan_.target);
    TRY(choose_backups());
    plan_.doubts_used_folder = !std::ranges::all_of(backups_, &BackupInfo::exact);
    const auto seen_whole = archive_.require_quickly(plan_.replay_start, plan_.target,
                                                     quick_ ? kBatchesInAQuickPlan : kAnyNumber);
    if (!seen_whole && seen_whole.error().code == ErrorCode::kCorrupt) {
      if (const BackupInfo* last = plan_.backups.empty() ? nullptr : &plan_.backups.back();
          last != nullptr && last->outlives_log && TRY(last_position_of(*last)) < plan_.target) {
        return fail(ErrorCode::kInvalid,
                    "the log up to {0} has expired. Backup {1} outlives it, and restores up to {2}: "
                    "give --backup {1} and no target, or for a rollback --to-lsn {2}",
                    plan_.target, last->id, TRY(last_position_of(*last)));
      }
      return fail(ErrorCode::kCorrupt,
                  "{}; put it back, or restore to a position before the gap with --to-lsn",
                  seen_whole.error().message);
    }
    if (!TRY(seen_whole) || objects_unseen_) {
      plan_.warnings.emplace_back(
          "a dry run of this size does not look for every object; the restore does, before it writes");
    }
    plan_.last_commit = TRY(log_.last_commit(plan_.target, plan_.replay_start));
    return std::move(plan_);
  }

 private:
  bool usable(const BackupInfo& backup) const { return backup.restorable_on(archive_.history()); }

  Result<std::optional<Lsn>> pinned_end_of(const BackupInfo& backup) const {
    return pinned_log_end(backup, TRY(named_pins(repository_, stop_)), archive_.history());
  }
  Result<Lsn> last_position_of(const BackupInfo& backup) const {
    return TRY(pinned_end_of(backup)).value_or(backup.end);
  }

  Result<Lsn> resolve() {
    return target_.lsn             ? resolve_position(*target_.lsn)
           : target_.time          ? log_.end_of_time(*target_.time, hint_for(*target_.time))
           : target_.name          ? resolve_name(*target_.name)
           : target_.before_commit ? resolve_commit(*target_.before_commit)
                                   : resolve_end();
  }

  // Times, names and positions can also mean a place in a history that was given up.
  Result<Lsn> resolve_among_histories() {
    Result<Lsn> target = resolve();
    const bool to_end = !target_.lsn && !target_.time && !target_.name && !target_.before_commit;
    // A backup's own end mark names its history too.
    const auto ends_there = [&](const BackupInfo& backup) {
      return backup.id == target_.backup && backup.end == target_.lsn;
    };
    if (to_end || target_.timeline.number != 0 || std::ranges::any_of(backups_, ends_there)) return target;
    if (!target && target.error().code != ErrorCode::kInvalid && target.error().code != ErrorCode::kNotFound)
      return target;
    for (AbandonedHistory& other : TRY(abandoned_histories(repository_, archive_, stop_))) {
      if (!TRY(may_mean(other, target))) continue;
      if (!target) {
        target.error().message += fmt::format(". It may lie in another history: {}", other.describe());
      } else if (target_.time) {
        target =
            fail(ErrorCode::kInvalid,
                 "at {} the shard held commits that it no longer has: {}. Add that option for the shard as "
                 "it was then, or --timeline {} for it without them",
                 format_time(*target_.time), other.describe(), name_of(archive_.history().newest()));
      } else {
        plan_.warnings.push_back(fmt::format("another history has this target too: {}", other.describe()));
      }
    }
    if (target && target_.time) TRY(require_not_given_up(*target_.time, *target));
    return target;
  }

  // For histories that only the other repository holds.
  Result<> require_not_given_up(WallTime time, Lsn target) {
    for (const Landmarks::GivenUp& span :
         TRY(Landmarks::read(repository_, archive_.history(), stop_)).given_up) {
      if (span.first > time || span.last <= TRY(log_.last_time(target))) continue;
      return fail(
          ErrorCode::kInvalid,
          "at {} the shard held commits that it gave up from {} on, and that this repository lacks. Add "
          "--timeline {} for the shard without them",
          format_time(time), span.fork, name_of(archive_.history().newest()));
    }
    return {};
  }

  Result<bool> may_mean(AbandonedHistory& other, const Result<Lsn>& target) {
    if (target_.time) {
      if (other.first_time > *target_.time) return false;
      return !target || other.last_time > TRY(log_.last_time(*target));
    }
    if (target_.name) {
      const auto points = other.log.restore_points(target_.name);
      if (!points && is_about_contents(points.error())) return false;
      return !TRY(points).empty() && points->rbegin()->first > other.fork;
    }
    const Lsn position = target_.lsn.value_or(target_.before_commit.value_or(Lsn()));
    return other.fork < position && position <= other.log.end();
  }

  Result<> confirm_end(Lsn end) const {
    Result<> confirmed = target_.timeline.number == 0 ? witnesses_.confirm_newest(archive_, end)
                                                      : witnesses_.confirm_end(archive_, end);
    if (confirmed) confirmed = witnesses_.confirm_intact(archive_, end, target_.timeline.number == 0);
    if (confirmed) return {};
    return fail(ErrorCode::kCorrupt, "{}. Put it back, or restore what is left with --to-lsn {}",
                confirmed.error().message, end);
  }

  // Lost log may have used the name too.
  Result<Lsn> resolve_name(const std::string& name) {
    TRY(confirm_end(end_));
    return log_.restore_point(name);
  }

  // For a backup that outlives the log. Nothing if none of this history's later log has expired.
  Result<std::optional<Lsn>> end_of_remaining_log(const BackupInfo& backup) {
    const std::optional<Lsn> pinned = TRY(pinned_end_of(backup));
    if (!pinned) {
      plan_.warnings.push_back(
          fmt::format("backup {} outlives the log, so the target is its end mark", backup.id));
      return backup.end;
    }
    const Lsn cut = std::min(end_, TRY(archive_.expired_before()));
    if (TRY(archive_.reach(*pinned, cut)) >= cut) return std::nullopt;
    plan_.warnings.push_back(fmt::format(
        "the target is the end of the log that is pinned with backup {}; later log has expired", backup.id));
    return pinned;
  }

  Result<Lsn> resolve_end() {
    if (const auto named = std::ranges::find(backups_, target_.backup, &BackupInfo::id);
        named != backups_.end() && named->outlives_log && named->end != Lsn()) {
      if (const std::optional<Lsn> end = TRY(end_of_remaining_log(*named))) {
        plan_.later_log_expired = true;
        return *end;
      }
    }
    // A complete backup proves that the archive once reached its end mark.
    Lsn end = end_;
    for (const BackupInfo& backup : backups_) {
      if (usable(backup)) end = std::max(end, backup.end);
    }
    TRY(archive_.require(end_, end));
    TRY(confirm_end(end));
    if (const auto stray = TRY(archive_.at_or_after(end))) {
      plan_.warnings.push_back(
          fmt::format("the log from {} to {} was still being uploaded, so what lies "
                      "past it is left out",
                      end, stray->start));
    } else if (const auto& newest = archive_.history().entries().back(); newest.start >= end) {
      plan_.warnings.push_back(fmt::format("timeline {} began at {}, and none of it was archived",
                                           newest.timeline.number, newest.start));
    }
    return end;
  }

  Result<Lsn> resolve_position(Lsn position) {
    if (position > end_) {
      return fail(ErrorCode::kInvalid, "the archive ends at {}, before {}; choose an earlier target", end_,
                  position);
    }
    return log_.boundary(position);  // If it is expired, or in a gap, later steps say which.
  }

  Result<Lsn> resolve_commit(Lsn position) {
    const auto commit = TRY(log_.last_commit(TRY(resolve_position(position))));
    if (commit && commit->position == position) return commit->start;
    return fail(ErrorCode::kInvalid, "the archive has no commit at {}; take its position from `tideline log`",
                position);
  }

  // A backup's end only hints at where to look: it was timed by the clock of whichever node took it.
  Lsn hint_for(WallTime time) const {
    Lsn hint;
    bool previous_is_earlier = true;
    for (const BackupInfo& backup : backups_) {
      if (!usable(backup)) continue;
      const bool is_earlier = backup.ended_at <= time;
      if (std::exchange(previous_is_earlier, is_earlier) && is_earlier) hint = std::max(hint, backup.end);
    }
    return hint;
  }

  Result<const BackupInfo*> named_backup() {
    const auto backup = std::ranges::find(backups_, target_.backup, &BackupInfo::id);
    if (backup != backups_.end() && backup->damaged) return fail(ErrorCode::kCorrupt, "{}", backup->failure);
    if (backup == backups_.end() || backup->state != BackupState::kComplete) {
      return fail(ErrorCode::kNotFound, "there is no complete backup {}; see `backup list`", target_.backup);
    }
    for (const BackupInfo* link : listed_chain(*backup, backups_)) TRY(link->require_in_place());
    if (!usable(*backup)) {
      return fail(ErrorCode::kInvalid, "backup {} lies on an abandoned timeline; add --timeline {}",
                  backup->id, backup->timeline.number);
    }
    if (backup->end > plan_.target) {
      return fail(ErrorCode::kInvalid,
                  "backup {} restores only from its end mark {} on, and the target is {}", backup->id,
                  backup->end, plan_.target);
    }
    return &*backup;
  }

  Result<> use_backup(const BackupInfo& backup) {
    if (const BackupInfo* link = unreadable_link(backup, backups_))
      return fail(ErrorCode::kCorrupt, "{}", link->failure);
    std::vector<BackupInfo> links;
    for (const auto& [id, plan, exact] :
         TRY(trusted_chain(repository_, backup.id, stop_, quick_ ? kSlicesInAQuickPlan : kAnyNumber))) {
      const auto link = std::ranges::find(backups_, id, &BackupInfo::id);
      if (link == backups_.end()) {
        return fail(ErrorCode::kCorrupt, "backup {} does not lead back to a full one", backup.id);
      }
      if (const auto key = damaged_in_backup(damaged_, id))
        return fail(ErrorCode::kCorrupt, "{} is damaged", *key);
      links.push_back(*link);
      plan_.page_bytes = std::max(plan_.page_bytes, plan.page_count * kPageBytes);
      objects_unseen_ = objects_unseen_ || (quick_ && plan.slice_count() > kSlicesInAQuickPlan);
    }
    if (links.back().id != backup.id) {
      plan_.warnings.push_back(fmt::format(
          "backup {} is an incremental of 0.3.0 or earlier, which may lack pages; the log stands in for it",
          backup.id));
    }
    plan_.replay_start = links.back().start.value_or(Lsn());
    plan_.backups = std::move(links);
    return {};
  }

  // No restore notices a change that an incremental lacks, and the finding does not say which one it was.
  Result<> require_no_doubt(const BackupInfo& backup) const {
    for (const Finding& finding : findings_) {
      if (finding.check.kind != Check::Kind::kIncrementals || backup.parent.empty()) continue;
      return fail(ErrorCode::kCorrupt, "an incremental lacks a change, as {} says", finding.report);
    }
    return {};
  }

  // None, if the archive alone will do.
  Result<> choose_backups() {
    if (!target_.backup.empty()) return use_backup(*TRY(named_backup()));
    std::optional<Lsn> earliest;
    std::optional<Error> loss;
    for (const BackupInfo& backup : std::views::reverse(backups_)) {
      if (backup.damaged) plan_.warnings.push_back(fmt::format("passed over a backup: {}", backup.failure));
      if (!usable(backup)) continue;
      earliest = std::min(earliest.value_or(Lsn::max()), backup.end);
      if (backup.end > plan_.target) continue;
      Result<> used = require_no_doubt(backup);
      if (used) used = use_backup(backup);
      if (used || !is_about_contents(used.error())) return used;
      plan_.warnings.push_back(fmt::format("passed over backup {}: {}", backup.id, used.error().message));
      if (!loss) loss = used.error();
    }
    const auto from_zero = [](const ArchiveIndex::Stream& stream) { return stream.name.first == Lsn(); };
    const bool has_expired = target_.timeline.number != 0 && TRY(archive_.expired_before()) > Lsn();
    if (TRY(archive_.covering(Lsn())) ||
        (!earliest && !has_expired && std::ranges::any_of(archive_.streams(), from_zero)))
      return {};
    if (loss)
      return fail(loss->code, loss->cause, "{}; put it back, since no other backup reaches the target",
                  loss->message);
    for (const BackupInfo& backup : backups_) {
      if (backup.damaged && backup.start <= plan_.target)
        return fail(ErrorCode::kCorrupt, "no backup that can be read reaches the target, but {} may: {}",
                    backup.id, backup.failure);
    }
    if (!earliest && has_expired) {
      return fail(
          ErrorCode::kNotFound,
          "no complete backup lies on timeline {}, and its first log is gone, so it cannot be restored",
          target_.timeline.number);
    }
    if (!earliest) {
      return fail(ErrorCode::kNotFound,
                  "the repository has no complete backup, and its log does not begin at "
                  "position 0; take one with `tideline backup create`");
    }
    return fail(ErrorCode::kInvalid,
                "the target {} is before the earliest restorable position, {}; choose a later one",
                plan_.target, *earliest);
  }

  Repository& repository_;
  const RestoreTarget& target_;
  const bool quick_;
  const EndWitnesses witnesses_;
  const std::vector<BackupInfo>& backups_ = witnesses_.backups;
  LogSearch log_;
  ArchiveIndex& archive_ = log_.archive();
  const Lsn end_ = log_.end();
  const std::stop_token stop_;
  RestorePlan plan_;
  std::vector<Finding> findings_;
  std::set<std::string> damaged_;  // As verifications found.
  bool objects_unseen_ = false;
};

}  // namespace

Result<> check_restore_point_name(std::string_view name) {
  const auto is_control = [](unsigned char c) { return c < ' ' || c == 0x7F; };
  if (!name.empty() && name.size() <= kMaxNameLength && std::ranges::none_of(name, is_control)) return {};
  return fail(ErrorCode::kInvalid, "a restore point's name has 1 to {} bytes and no control characters",
              kMaxNameLength);
}

Result<RestorePlan> plan_restore(Repository& repository, const RestoreTarget& target,
                                 const std::stop_token& stop, Planning planning) {
  const std::array given{target.lsn.has_value(), target.time.has_value(), target.name.has_value(),
                         target.before_commit.has_value()};
  if (std::ranges::count(given, true) > 1) {
    return fail(ErrorCode::kInvalid, "give only one of --to-lsn, --to-time, --to-name and --before-commit");
  }
  if (target.name) TRY(check_restore_point_name(*target.name));
  if (!target.backup.empty()) TRY(check_backup_id(target.backup));
  TRY(repository.connect(stop));
  EndWitnesses witnesses = TRY(EndWitnesses::read(repository, stop));
  return Planner(repository, target, planning, std::move(witnesses),
                 TRY(LogSearch::open(repository, target.timeline, stop)), stop)
      .run();
}

}  // namespace tideline::repo
