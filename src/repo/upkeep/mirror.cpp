#include "repo/upkeep/mirror.h"

#include <algorithm>
#include <ranges>

#include "base/logging.h"
#include "repo/archive/claim.h"
#include "repo/archive/landmarks.h"
#include "repo/archive/refill.h"
#include "repo/backup/kept_marks.h"
#include "repo/backup/manifest.h"
#include "repo/restore/abandoned.h"
#include "repo/restore/pin.h"
#include "repo/restore/reader_lease.h"
#include "repo/upkeep/long_keep.h"
#include "repo/upkeep/object_copy.h"

namespace tideline::repo {
namespace {

constexpr Duration kLongestRest = 10min;
constexpr Duration kRestForEachName = 100ms;  // While a backup runs, since a round reads every manifest.

// The pin is all that tells of a former second. No primary changes its settings, so that one has no log of
// the present timeline.
Result<> may_pass_pin_on(Repository& first, const Repository& second, const History& history,
                         const std::stop_token& stop) {
  if (TRY(TRY(ArchiveIndex::open(first, history, stop)).end()) >= history.entries().back().start) return {};
  return require_no_former_second(first, second.url(), stop);
}

// One look at both repositories, and the copies that follow from it.
class Round {
 public:
  Round(Repository& source, std::shared_ptr<Repository> target, const History& history,
        const Mirror::Options& options, const std::stop_token& stop)
      : source_(source),
        target_(std::move(target)),
        history_(history),
        options_(options),
        stop_(stop),
        copy_(source, *target_, options.leftover, stop) {}

  // Whether nothing is left to wait for.
  Result<bool> run(bool is_first, std::optional<Lsn>& end_at_release) {
    TRY(look());
    if (options_.months) TRY(copy_pins_for_originals(source_, *target_, stop_));
    if (is_first) TRY(note(tell_of_abandoned()));
    TRY(Landmarks::copy_times(source_, *target_, history_, stop_));
    if (end_ == Lsn()) return false;
    TRY(copy_marks());
    const std::optional<Pin> pin = TRY(pin_for_other(source_, target_->url(), stop_));
    if (!pin) TRY(may_pass_pin_on(source_, *target_, history_, stop_));
    // The target has had its chance at every backup before here. That must outlast a round that is cut short.
    const Lsn passed = pin ? std::min(pin->from, newest_shared_start()) : Lsn();
    const bool is_released = pin && pin->is_released();
    if (!is_released && (!pin || pin->from != passed))
      TRY(move_pin_for_other(source_, passed, target_->url(), stop_));
    const Lsn from = std::max(floor_, passed);

    std::vector<const BackupInfo*> lacking;
    const std::set<std::string> old = old_ones_to_keep(passed);
    basis_ = lacking_basis();
    for (const BackupInfo& backup : backups_) {
      const bool wanted = backup.restorable_on(history_)
                              ? is_due(backup, from) || old.contains(backup.id) || &backup == basis_
                              : backup.kept_by_hand && backup.abandoned_by(history_);
      if ((wanted || target_has_lost(backup)) && twin_of(backup) == nullptr) lacking.push_back(&backup);
    }
    // Years of old ones must not hold up those that restore the present.
    std::ranges::stable_partition(lacking, [&](const BackupInfo* backup) { return is_due(*backup, from); });
    tell(lacking);
    for (const Gap& gap : TRY(lost_between(*target_log_, from, end_))) TRY(note(copy_log(gap)));

    const bool lacked_none = lacking.empty();  // Else another round is to find the copies there.
    Lsn needed = Lsn::max();
    for (const BackupInfo* backup : std::vector(lacking)) {
      // Log of an abandoned history must not pass for the target's newest.
      const bool has_log =
          backup->abandoned_by(history_) ? history_.entries().back().start < end_ : backup->end <= end_;
      const Result<> copied = has_log ? copy_chain(*backup) : Result<>();
      if (!copied) TRY(note(fail(copied.error().context(fmt::format("copying backup {}", backup->id)))));
      if (has_log && copied) std::erase(lacking, backup);
      if (!has_log || (!copied && copied.error().code == ErrorCode::kConflict))
        needed = std::min(needed, *backup->start);
      tell(lacking);
    }

    // Expiry cuts only at a backup's start, so the pin need not move more often.
    Lsn reached;
    for (const BackupInfo& backup : backups_) {
      if (!backup.start || backup.damaged) continue;
      if (!backup.ended_at) needed = std::min(needed, *backup.start);
      if (backup.restorable_on(history_) && backup.end <= end_) reached = std::max(reached, *backup.start);
    }
    // One that was released comes back only once the target has caught up.
    if (is_released) {
      if (!end_at_release) end_at_release = TRY(TRY(ArchiveIndex::open(source_, history_, stop_)).end());
      if (needed != Lsn::max() || end_ < end_at_release) return false;
    }
    if (const Lsn place = std::min(needed, reached); is_released || place != passed)
      TRY(move_pin_for_other(source_, place, target_->url(), stop_));
    end_at_release.reset();
    // One that is just starting has no position yet.
    const auto has_ended = [](const BackupInfo& backup) { return backup.ended_at.has_value(); };
    return lacked_none && needed == Lsn::max() && std::ranges::all_of(backups_, has_ended);
  }

  [[nodiscard]] const Result<>& trouble() const { return trouble_; }

 private:
  Result<> look() {
    TRY(source_.connect_to_write(stop_));
    TRY(target_->connect_to_write(stop_));
    // A copy of the shard must move no pin.
    TRY(require_admitted(source_, history_, stop_));
    TRY(require_admitted(*target_, history_, stop_));
    backups_ = TRY(list_backups(source_, stop_));
    held_ = TRY(list_backups(*target_, stop_));
    TRY(open_logs(history_));
    floor_ = end_ = TRY(target_log_->end());
    for (const ArchiveIndex::Stream& stream : target_log_->streams())
      floor_ = std::min(floor_, stream.name.first);
    floor_ = std::max(floor_, TRY(target_log_->expired_before()));
    return {};
  }

  // Their log is not copied, but a restore to one of their times must know of them.
  Result<> tell_of_abandoned() {
    for (const AbandonedHistory& other : TRY(abandoned_histories(source_, *source_log_, stop_))) {
      if (other.first_time > other.last_time) continue;
      TRY(target_->put(Landmarks::GivenUp{other.fork, other.first_time, other.last_time}.key(history_), {},
                       stop_));
    }
    return {};
  }

  // What is wrong with one backup or chunk does not end the round.
  Result<> note(const Result<>& outcome) {
    if (outcome || (!is_about_contents(outcome.error()) && outcome.error().code != ErrorCode::kConflict &&
                    outcome.error().code != ErrorCode::kExists))
      return outcome;
    if (trouble_) trouble_ = outcome;
    return {};
  }

  void tell(const std::vector<const BackupInfo*>& lacking) const {
    WallTime oldest = wall_now();
    for (const BackupInfo* backup : lacking) oldest = std::min(oldest, backup->ended_at.value_or(oldest));
    options_.on_lacking(lacking.size(), oldest);
  }

  [[nodiscard]] const BackupInfo* twin_of(const BackupInfo& backup) const {
    const auto twin = std::ranges::find_if(held_, [&](const BackupInfo& other) {
      return other.id == backup.id && other.state == BackupState::kComplete && other.start == backup.start &&
             other.started_at == backup.started_at && !other.is_lost();
    });
    return twin == held_.end() ? nullptr : &*twin;
  }

  [[nodiscard]] bool target_has_lost(const BackupInfo& backup) const {
    return backup.state == BackupState::kComplete && std::ranges::any_of(held_, [&](const BackupInfo& other) {
             return other.id == backup.id && other.started_at == backup.started_at && other.is_lost();
           });
  }

  // A rollback can abandon every backup that the target has. Its log then leads on from none, until it gets
  // this one with the log in between.
  [[nodiscard]] const BackupInfo* lacking_basis() const {
    const auto has_its_log = [&](const BackupInfo& backup) {
      return backup.restorable_on(history_) && !backup.outlives_log;
    };
    if (!options_.months || std::ranges::any_of(held_, has_its_log)) return nullptr;
    const auto newest = std::ranges::find_if(backups_.rbegin(), backups_.rend(), has_its_log);
    return newest == backups_.rend() ? nullptr : &*newest;
  }

  // After a rollback, the pin's position may be of another history. Or the target may be an old copy.
  [[nodiscard]] Lsn newest_shared_start() const {
    Lsn start;
    for (const BackupInfo& backup : backups_) {
      if (backup.restorable_on(history_) && twin_of(backup) != nullptr)
        start = std::max(start, *backup.start);
    }
    return start;
  }

  // What the target's expiry has taken must not come back. Backups of an idle shard share one start.
  [[nodiscard]] bool is_due(const BackupInfo& backup, Lsn from) const {
    return backup.start >= from && !backup.outlives_log &&
           std::ranges::none_of(held_, [&](const BackupInfo& other) {
             return other.restorable_on(history_) && other.start == backup.start &&
                    other.started_at > backup.ended_at;
           });
  }

  [[nodiscard]] std::set<std::string> old_ones_to_keep(Lsn passed) const {
    std::set<std::string> ids;
    if (!options_.months) return ids;
    std::vector<BackupInfo> both = held_;
    for (const BackupInfo& backup : backups_) {
      if (backup.kept_by_hand || (backup.outlives_log && backup.start >= passed)) ids.insert(backup.id);
      if (backup.restorable_on(history_)) both.push_back(backup);
    }
    const Months covered = last_months(held_, held_.size());
    for (const auto& [month, candidates] : last_months(both, *options_.months)) {
      if (!covered.contains(month)) ids.insert(candidates.front()->id);
    }
    return ids;
  }

  Result<> open_logs(const History& history) {
    source_log_ = TRY(ArchiveIndex::open(source_, history, stop_));
    target_log_ = TRY(ArchiveIndex::open(*target_, history, stop_));
    return {};
  }

  Result<History> history_of(const BackupInfo& backup) const {
    if (!backup.abandoned_by(history_)) return history_;
    const ArchiveIndex archive = TRY(
        ArchiveIndex::open_timeline(source_, backup.timeline.number, stop_, id_prefix_of(backup.timeline)));
    return archive.history();
  }

  Result<> copy_log(const Gap& gap) {
    TRY(copy_.copy_log(*source_log_, *target_log_, floor_, gap));
    target_log_ = TRY(ArchiveIndex::open(*target_, source_log_->history(), stop_));
    return {};
  }

  Result<> copy_chain(const BackupInfo& backup) {
    const std::vector<const BackupInfo*> chain = listed_chain(backup, backups_);
    if (!chain.back()->parent.empty())
      return fail(ErrorCode::kCorrupt, "it does not lead back to a full one");
    if (const BackupInfo* link = unreadable_link(backup, backups_))
      return fail(ErrorCode::kCorrupt, "{}", link->failure);
    // The target's expiry then leaves the parents, the log and the arriving pieces alone.
    const auto lease = TRY(ReaderLease::take(target_, chain.back()->start.value_or(Lsn()), stop_));
    held_ = TRY(list_backups(*target_, stop_));
    floor_ = std::max(floor_, TRY(target_log_->expired_before()));
    for (const BackupInfo* link : std::views::reverse(chain)) {
      if (twin_of(*link) == nullptr) TRY(copy_one(*link));
    }
    return copy_marks();
  }

  Result<> copy_one(const BackupInfo& backup) {
    TRY(backup.require_in_place());
    const auto namesake = std::ranges::find(held_, backup.id, &BackupInfo::id);
    if (namesake != held_.end() && !namesake->moved_away &&
        (namesake->state == BackupState::kComplete || namesake->damaged)) {
      return fail(ErrorCode::kExists,
                  "{} holds {} backup of that name; take a full backup, so that none builds on this one",
                  target_->url(), namesake->damaged ? "a damaged" : "another");
    }
    // With the last byte before it, so that even a backup without log of its own has a chunk at its end mark.
    const Lsn start = replay_start_of(backup, backups_);
    const Lsn before(std::max<std::uint64_t>(start.offset(), 1) - 1);
    TRY(open_logs(TRY(history_of(backup))));
    const Lsn until = &backup == basis_ ? std::max(backup.end, floor_) : backup.end;
    for (const Gap& gap : TRY(target_log_->gaps(before, until))) TRY(copy_log(gap));
    TRY(target_log_->require(start, until));
    const bool outlives_log = &backup != basis_ && (start < floor_ || backup.abandoned_by(history_));
    if (outlives_log) TRY(store_mark(*target_, KeptMark::kWillOutliveLog, backup, stop_));
    TRY(copy_.copy_backup(backup.id));
    if (outlives_log) TRY(store_mark(*target_, KeptMark::kOutlivesLog, backup, stop_));
    held_.emplace_back(backup).kept_by_hand = false;
    report_info("backup.copied", "backup {} is in {} too", backup.id, target_->url());
    return {};
  }

  Result<> copy_marks() const {
    if (!options_.months) return {};
    for (const BackupInfo& backup : backups_) {
      const BackupInfo* twin = twin_of(backup);
      if (backup.kept_by_hand && twin != nullptr && !twin->kept_by_hand)
        TRY(store_mark(*target_, KeptMark::kByHand, *twin, stop_));
      if (backup.damaged && twin != nullptr) TRY(copy_spoiled_mark(backup.id));
    }
    return {};
  }

  // The copy may have arrived after the target was vetted, and before the source's vetting came to it.
  Result<> copy_spoiled_mark(const std::string& id) const {
    const BackupFolder folder(source_, id, stop_);
    if (!TRY(folder.contents()).is_spoiled) return {};
    const Result<> stored = target_->put(folder.key(BackupFolder::kSpoiled),
                                         fmt::format("so says its original in {}", source_.url()), stop_);
    return !stored && stored.error().code == ErrorCode::kExists ? Result<>() : stored;
  }

  Repository& source_;
  const std::shared_ptr<Repository> target_;
  const History& history_;
  const Mirror::Options& options_;
  const std::stop_token stop_;
  const ObjectCopy copy_;
  std::vector<BackupInfo> backups_;  // The source's.
  std::vector<BackupInfo> held_;     // The target's.
  std::optional<ArchiveIndex> source_log_;
  std::optional<ArchiveIndex> target_log_;
  Lsn floor_;  // Where the target's log begins.
  Lsn end_;
  const BackupInfo* basis_ = nullptr;  // See lacking_basis().
  Result<> trouble_;
};

Result<> find_or_begin(Repository& first, Repository& second, const History& history,
                       const std::stop_token& stop) {
  const Result<> found = second.connect(stop);
  if (found || found.error().code != ErrorCode::kNotFound) return found;
  const auto may_be_for_it = [&](const Pin& pin) {
    return pin.is_for(second.url()) || (pin.is_for_other() && pin.holder.empty());
  };
  if (std::ranges::any_of(TRY(pins_and_releases(first, stop)), may_be_for_it)) {
    return fail(ErrorCode::kNotFound, "{}, or begin a new one with `tideline backup init --second`",
                found.error().message);
  }
  TRY(require_key_for_new_second(first.is_encrypted(), second.is_encrypted()));
  TRY(first.connect_to_write(stop));
  TRY(may_pass_pin_on(first, second, history, stop));
  TRY(second.create(stop));
  return move_pin_for_other(first, Lsn(), second.url(), stop);
}

}  // namespace

Result<> Mirror::catch_up(const Options& options, const std::stop_token& stop) {
  std::vector<std::string> names = TRY(list_backup_ids(*source_, stop));
  std::ranges::move(TRY(mark_names(*source_, stop)), std::back_inserter(names));
  // An old copy may have taken the target's place.
  std::ranges::move(TRY(list_backup_ids(*target_, stop)), std::back_inserter(names));
  for (const Pin& pin : TRY(named_pins(*source_, stop))) names.push_back(pin.name());
  if (names == settled_ && now() < settled_until_) return last_;
  settled_.reset();
  Round round(*source_, target_, history_, options, stop);
  const bool is_done = TRY(round.run(!has_told_of_abandoned_, end_at_release_));
  has_told_of_abandoned_ = true;
  settled_until_ =
      now() + (is_done ? kLongestRest : std::min<Duration>(kRestForEachName * std::ssize(names), 1min));
  settled_ = std::move(names);
  return last_ = round.trouble();
}

Result<> require_paired(Repository& second, const std::string& first_url, const std::stop_token& stop) {
  for (const Pin& pin : TRY(pins_and_releases(second, stop))) {
    if (!pin.is_for_other() || pin.holder.empty() || pin.is_for(first_url)) continue;
    return fail(ErrorCode::kConflict,
                "{} goes with {}. If this shard is a copy, give it a `second_repo` of its own. If it is the "
                "original, and its `repo` has changed, run `tideline backup init --second`",
                second.url(), pin.holder);
  }
  return {};
}

Result<> require_no_former_second(Repository& first, const std::string& second_url,
                                  const std::stop_token& stop) {
  for (const Pin& pin : TRY(list_pins(first, stop))) {
    if (!pin.is_for_former_other(second_url)) continue;
    return fail(ErrorCode::kConflict,
                "{} may still need log from {}. Make that the `second_repo` again until it has caught up. If "
                "that is gone for good, accept a gap with `tideline backup unpin {} "
                "--without-second-repository`, and take a backup",
                first.url(), pin.holder.empty() ? "its former second" : pin.holder, pin.name());
  }
  return {};
}

Result<> require_key_for_new_second(bool first_has_key, bool second_has_key) {
  if (!first_has_key || second_has_key) return {};
  return fail(ErrorCode::kInvalid,
              "the first repository is encrypted, so the second needs a key too; make one with `openssl rand "
              "-hex 32`, and name its file in second_repo_key_file");
}

Result<> found_second(Repository& first, Repository& second, const History& history,
                      const std::stop_token& stop) {
  Result<> found = find_or_begin(first, second, history, stop);
  if (!found) (void)await_other(first, second.url(), stop);  // The caller tries again.
  return found;
}

}  // namespace tideline::repo
