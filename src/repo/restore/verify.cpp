#include "repo/restore/verify.h"

#include <algorithm>
#include <mutex>

#include "base/error_cause.h"
#include "repo/archive/archive_index.h"
#include "repo/backup/manifest.h"
#include "repo/backup/own_objects.h"
#include "repo/restore/end_witnesses.h"
#include "repo/restore/incremental_check.h"
#include "repo/restore/pin.h"
#include "repo/restore/reader_lease.h"
#include "repo/restore/run_check.h"
#include "repo/runs/run.h"
#include "repo/store/stored_settings.h"
#include "runtime/fault.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kMaxThreads = 16;
constexpr std::size_t kMaxProblems = 1000;
constexpr std::size_t kChunksAtOnce = 1000;

// Where a backup is only kept for the record, cold storage is no fault.
Result<> unless_cold(const BackupInfo& backup, const Result<>& checked) {
  return backup.may_be_cold && failed_for(ErrorCause::kColdStorage, checked) ? Result<>() : checked;
}

bool lies_in(const std::string& folder, const BackupInfo& backup) {
  return (folder + '/').starts_with(fmt::format("{}/{}/", kBackupsFolder, backup.id));
}

bool may_be_cold(const std::string& folder, const std::string& name, const std::vector<BackupInfo>& backups) {
  const std::optional<ChunkName> chunk = ChunkName::parse(name);
  return std::ranges::any_of(backups, [&](const BackupInfo& backup) {
    return backup.may_be_cold &&
           (chunk ? chunk->start < backup.end && chunk->end >= backup.start : lies_in(folder, backup));
  });
}

bool is_refused(const std::string& folder, const std::vector<BackupInfo>& backups) {
  return std::ranges::any_of(
      backups, [&](const BackupInfo& backup) { return backup.refusal && lies_in(folder, backup); });
}

class Verifier {
 public:
  Verifier(std::shared_ptr<Repository> repository, const VerifyRequest& request, Progress& progress,
           std::stop_token stop)
      : repository_(std::move(repository)), request_(request), progress_(progress), stop_(std::move(stop)) {}

  Result<VerifyReport> run() {
    report_.time = wall_now();
    TRY(repository_->connect(stop_));
    auto lease = TRY(ReaderLease::take(repository_, Lsn(), stop_));
    record_.earlier = TRY(read_findings(*repository_, stop_));
    if (const Result<> ran = run_checks(lease); !ran) {
      if (stop_.stop_requested() || (report_.problems.empty() && !check_failure_)) return fail(ran.error());
      // What it has found stands. A check that was cut short must clear nothing.
      std::erase_if(record_.checks, [](const Check& check) { return check.passed; });
      record_.earlier.clear();
      report_.problems.push_back(fmt::format("the verification did not finish: {}", ran.error().message));
    }
    store_report();
    if (check_failure_) report_.problems.push_back(*check_failure_);
    return std::move(report_);
  }

 private:
  Result<> run_checks(std::unique_ptr<ReaderLease>& lease) {
    if (!request_.scheduled || !damaged_objects(record_.earlier).empty()) {
      begin({.kind = Check::Kind::kObjects, .whole = !request_.scheduled});
      TRY(request_.scheduled ? read_objects_found_damaged() : read_every_object());
    }
    TRY(fault_point("verify.after_objects"));
    begin({.kind = Check::Kind::kStructure, .whole = request_.target.timeline.number == 0});
    TRY(note(check_structure()));
    TRY(note(load_settings(*repository_, stop_)));
    TRY(note(check_runs_have_parts(*repository_, stop_)));
    if (!request_.scheduled && report_.problems.empty()) {
      begin({.kind = Check::Kind::kIncrementals, .whole = request_.target.timeline.number == 0});
      TRY(note(check_incrementals()));
    }
    const auto restored = restore_and_check(lease);
    TRY(remove_tree(request_.work_dir));
    TRY(note(restored));
    if (!restored && request_.scheduled && attempted_) TRY(find_what_spoiled(*attempted_));
    return {};
  }

  // What is noted from now on counts against this check.
  void begin(Check check) { record_.checks.push_back(std::move(check)); }

  // The same, for a check that may have been begun before.
  void resume(Check check) {
    const auto earlier = std::ranges::find(record_.checks, check.kind, &Check::kind);
    if (earlier == record_.checks.end()) return begin(std::move(check));
    std::rotate(earlier, earlier + 1, record_.checks.end());
  }

  // Damage goes into the report, and any other error to the caller.
  template <class T>
  Result<> note(const Result<T>& outcome, const std::string& object = {}) {
    if (outcome) return {};
    if (!is_about_contents(outcome.error())) return fail(outcome.error());
    const std::string& problem = outcome.error().message;
    const std::lock_guard lock(mutex_);
    Check& check = record_.checks.back();
    check.passed = false;
    report_.has_gap |= failed_for(ErrorCause::kArchiveGap, outcome);
    if (!object.empty()) check.damaged.insert(object);
    const auto known = [&](const std::string& other) { return problem.starts_with(other); };
    if (report_.problems.size() < kMaxProblems && std::ranges::none_of(report_.problems, known)) {
      report_.problems.push_back(problem);
    }
    return {};
  }

  Result<Listing> list_own(const std::string& folder) {
    Listing listing = TRY(repository_->list(folder, stop_));
    if (!folder.starts_with(kBackupsFolder)) return listing;
    std::erase_if(listing.objects, [&](const Listing::Object& object) {
      return !BackupFolder::names_own_object(folder + '/' + object.name);
    });
    std::erase_if(listing.folders, [&](const std::string& name) {
      return folder != kBackupsFolder && name != BackupFolder::kPages;
    });
    return listing;
  }

  Result<> read_every_object() {
    const std::vector<BackupInfo> backups = TRY(list_backups(*repository_, stop_));
    std::vector<std::string> folders = {kLogFolder, kBackupsFolder, kRunsFolder, kReportsFolder};
    for (std::size_t i = 0; i < folders.size(); ++i) {
      const Listing listing = TRY(list_own(folders[i]));
      for (const auto& object : listing.objects) progress_.total += object.bytes;
      for (const std::string& name : listing.folders) {
        // check_structure() names one that is refused.
        if (std::string inner = folders[i] + '/' + name; !is_refused(inner, backups))
          folders.push_back(std::move(inner));
      }
    }
    for (const std::string& folder : folders) {
      Listing listing = TRY(list_own(folder));
      std::erase_if(listing.objects, [&](const Listing::Object& object) {
        return listing.cold.contains(object.name) && may_be_cold(folder, object.name, backups);
      });
      for (Listing::Object& object : listing.objects) object.name = folder + '/' + object.name;
      TRY(read_objects(listing.objects));
    }
    report_.bytes_checked = progress_.done;
    return {};
  }

  // Each name is a whole key.
  Result<> read_objects(const std::vector<Listing::Object>& objects) {
    const std::size_t threads = std::min({objects.size(), cpu_count(), kMaxThreads});
    std::atomic<std::size_t> next = 0;
    report_.objects_checked += objects.size();
    return parallel_for("verify", threads, threads, [&](std::size_t) -> Result<> {
      Blob contents;
      Blob scratch;
      for (std::size_t i = next++; i < objects.size(); i = next++) {
        TRY(note(read_object(objects[i].name, contents, scratch), objects[i].name));
        progress_.done += objects[i].bytes;
      }
      return {};
    });
  }

  // Restores, expiry and `status` go by the objects that a finding names.
  Result<> find_what_spoiled(const RestorePlan& plan) {
    resume({.kind = Check::Kind::kObjects, .whole = false});
    for (const BackupInfo& backup : plan.backups)
      TRY(read_objects(TRY(BackupFolder(*repository_, backup.id, stop_).own_objects())));
    ArchiveIndex archive = TRY(ArchiveIndex::open(*repository_, plan.archive_history, stop_));
    std::vector<Listing::Object> chunks;
    for (Lsn position = plan.replay_start; position < plan.target;) {
      const auto chunk = TRY(archive.at_or_after(position));
      if (!chunk) break;
      position = chunk->usable_end;
      chunks.push_back({chunk->key, chunk->stored_bytes});
      if (chunks.size() == kChunksAtOnce) TRY(read_objects(std::exchange(chunks, {})));
    }
    return read_objects(chunks);
  }

  Result<> read_objects_found_damaged() {
    Blob contents;
    Blob scratch;
    for (const std::string& key : damaged_objects(record_.earlier))
      TRY(note(read_object(key, contents, scratch), key));
    return {};
  }

  Result<> read_object(const std::string& key, Blob& contents, Blob& scratch) {
    auto read = [&]() -> Result<> {
      if (!key.starts_with(kReportsFolder)) return repository_->get(key, contents, scratch, stop_);
      TRY(read_verification(*repository_, key, stop_));
      return {};
    }();
    // A lease, or something that expiry has just taken. What must exist is checked afterwards.
    if (!read && read.error().code == ErrorCode::kNotFound) return {};
    return read;
  }

  Result<ArchiveIndex> open_archive() const {
    const TimelineChoice& timeline = request_.target.timeline;
    return ArchiveIndex::open_timeline(*repository_, timeline.number, stop_, timeline.id_prefix);
  }

  Result<> check_structure() {
    const EndWitnesses witnesses = TRY(EndWitnesses::read(*repository_, stop_));
    const std::vector<BackupInfo>& backups = witnesses.backups;
    ArchiveIndex archive = TRY(open_archive());
    Lsn to = TRY(archive.end());
    const auto& streams = archive.streams();
    Lsn from = to;
    for (const ArchiveIndex::Stream& stream : streams) from = std::min(from, stream.name.first);
    from = std::max(from, TRY(archive.expired_before()));
    for (const BackupInfo& backup : backups) {
      if (backup.damaged) TRY(note(Result<>(fail(ErrorCode::kCorrupt, "{}", backup.failure))));
      if (backup.state != BackupState::kComplete) continue;
      TRY(note(unless_cold(backup, check_backup(backup, backups, archive.history()))));
      if (backup.outlives_log || !backup.restorable_on(archive.history())) continue;
      from = std::min(from, backup.start.value_or(Lsn()));
      to = std::max(to, backup.end);
    }
    TRY(check_pinned_log(backups, archive));
    // Of an abandoned history, a second repository may have been given only such a backup's own log.
    const auto named = std::ranges::find(backups, request_.target.backup, &BackupInfo::id);
    if (request_.target.timeline.number != 0 && named != backups.end() && named->outlives_log) return {};
    TRY(note(request_.target.timeline.number == 0 ? witnesses.confirm_newest(archive, to)
                                                  : witnesses.confirm_end(archive, to)));
    TRY(note(witnesses.confirm_intact(archive, to, request_.target.timeline.number == 0)));
    TRY(fault_point("verify.before_log"));
    const auto note_unless_expired = [&](const Result<>& found, Lsn until) -> Result<> {
      return found || TRY(has_expired_until(until, archive)) ? Result<>() : note(found);
    };
    for (const ArchiveIndex::Stream& stream : streams) {
      if (stream.usable_end <= from || TRY(archive.batches(stream)).empty()) continue;
      const auto history = repository_->get(stream.name.history_key(), stop_);
      TRY(note_unless_expired(history ? Result<>() : fail(history.error()), stream.usable_end));
    }
    while ((from = TRY(archive.reach(from, to))) < to) {
      const auto next = TRY(archive.at_or_after(from));
      const Lsn resumes = next ? next->start : to;
      TRY(note_unless_expired(archive.require(from, to), resumes));
      from = resumes;
    }
    return {};
  }

  Result<> check_pinned_log(const std::vector<BackupInfo>& backups, ArchiveIndex& archive) {
    const std::vector<Pin> pins = TRY(named_pins(*repository_, stop_));
    for (Lsn checked; const BackupInfo& backup : backups) {
      const std::optional<Lsn> end = pinned_log_end(backup, pins, archive.history());
      if (!end || *end <= checked) continue;
      TRY(note(archive.require(std::max(checked, backup.end), std::min(*end, TRY(archive.end())))));
      checked = *end;
    }
    return {};
  }

  // An expiry that looked for readers just before this one began may only now be taking its log. It takes the
  // backups first, so its word excuses no log that a backup still needs.
  Result<bool> has_expired_until(Lsn until, ArchiveIndex& archive) const {
    if (until > TRY(archive.expired_before())) return false;
    return std::ranges::none_of(TRY(list_backups(*repository_, stop_)), [&](const BackupInfo& backup) {
      return backup.restorable_on(archive.history()) && !backup.outlives_log && backup.start < until;
    });
  }

  Result<> check_backup(const BackupInfo& backup, const std::vector<BackupInfo>& backups,
                        const History& history) {
    const BackupFolder folder(*repository_, backup.id, stop_);
    const auto checked = require_own_objects(*repository_, backup, backups, history, stop_);
    if (checked) return {};
    if (backup.moved_away) return fail(checked.error());
    const BackupFolder::Contents left = TRY(folder.contents());
    return left.expired || (!left.has_plan && !left.has_outcome) ? Result<>() : fail(checked.error());
  }

  // No restore reads one that is not exact.
  Result<> check_incrementals() {
    const std::vector<BackupInfo> backups = TRY(list_backups(*repository_, stop_));
    const History history = TRY(open_archive()).history();
    for (const BackupInfo& backup : backups) {
      if (backup.parent.empty() || !backup.restorable_on(history)) continue;
      const std::vector<const BackupInfo*> chain = listed_chain(backup, backups);
      if (backup.outlives_log || (chain.size() > 1 && chain[1]->outlives_log)) continue;
      const Outcome manifest = TRY(BackupFolder(*repository_, backup.id, stop_).manifest());
      if (manifest.exact())
        TRY(note(check_against_log(repository_, backup.id, manifest.plan, history, stop_)));
    }
    return {};
  }

  Result<> require_room(const RestorePlan& plan) const {
    const Path folder = request_.work_dir.parent_path();
    const auto disk = disk_space(folder);
    const std::uint64_t pages = plan.backups.empty() ? plan.target.offset() : plan.page_bytes;
    if (disk && disk->free_bytes > pages + disk->total_bytes / 10) return {};
    return fail(ErrorCode::kDiskFull, "{} has no room for a copy of {} bytes; see verify_dir",
                folder.string(), pages);
  }

  Result<> restore_and_check(std::unique_ptr<ReaderLease>& lease) {
    auto planned = plan_restore(*repository_, request_.target, stop_);
    const bool is_named = request_.target.name || !request_.target.backup.empty();
    if (!planned && planned.error().code == ErrorCode::kNotFound && is_named && report_.problems.empty())
      planned.error().code = ErrorCode::kInvalid;  // Nothing is missing, so the name is wrong.
    if (!planned) resume({.kind = Check::Kind::kStructure});
    const RestorePlan& plan = attempted_.emplace(TRY(std::move(planned)));
    // A restore takes hours, in which expiry may have what it does not need.
    lease = TRY(ReaderLease::take(repository_, plan.needs_from(), stop_));
    if (request_.scheduled) TRY(require_room(plan));
    Check check{.kind = Check::Kind::kRestore,
                .subject = plan.backups.empty() ? "" : plan.backups.back().id,
                .reached = plan.target,
                .whole = request_.target.timeline.number == 0,
                .timeline = plan.history.newest().number};
    begin(check);
    TRY(restore(repository_, plan, request_.work_dir, request_.restore, progress_, stop_));
    report_.restored = plan;
    if (const Result<> same = check_pages_on_demand(repository_, plan, request_.work_dir, stop_); !same) {
      resume({.kind = Check::Kind::kStructure});  // The backup itself is good.
      TRY(note(same));
    }
    if (!request_.check) return {};
    const auto checked = request_.check(request_.work_dir);
    if (stop_.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
    check.kind = Check::Kind::kStatements;
    check.subject = fmt::format("{:08x}", request_.check_checksum);
    check.passed = checked.has_value();
    begin(std::move(check));
    if (!checked) check_failure_ = checked.error().message;
    return {};
  }

  void store_report() {
    record_.time = report_.time;
    record_.passed = report_.problems.empty() && !check_failure_;
    std::string& text = record_.details;
    if (!request_.shard.empty()) text = fmt::format("shard: {}\n", request_.shard);
    text += fmt::format("repository: {}\nobjects read: {}\n", repository_->url(), report_.objects_checked);
    if (const auto& plan = report_.restored) {
      text += fmt::format("restored: {} to {}\nchecks: {}\n",
                          plan->backups.empty() ? "the archive alone" : "backup " + plan->backups.back().id,
                          plan->target,
                          !request_.check  ? "none"
                          : check_failure_ ? "FAILED"
                                           : "passed");
      if (plan->last_commit) text += fmt::format("time reached: {}\n", format_time(plan->last_commit->time));
    }
    for (const std::string& problem : report_.problems) text += fmt::format("problem: {}\n", problem);
    // The repository may be read-only to whoever verifies it.
    const Result<std::string> stored = store_verification(*repository_, record_, stop_);
    report_.stored_as = stored.value_or("");
    if (!stored) report_.unstored_because = stored.error().message;
  }

  const std::shared_ptr<Repository> repository_;
  const VerifyRequest& request_;
  Progress& progress_;
  const std::stop_token stop_;
  Mutex mutex_;  // Guards report_.problems and the last check.
  VerificationRecord record_;
  VerifyReport report_;
  std::optional<RestorePlan> attempted_;
  std::optional<std::string> check_failure_;
};

}  // namespace

Result<VerifyReport> verify(const std::shared_ptr<Repository>& repository, const VerifyRequest& request,
                            Progress& progress, const std::stop_token& stop) {
  if (path_exists(request.work_dir)) {
    return fail(ErrorCode::kExists, "{} already exists; name a new folder", request.work_dir.string());
  }
  return Verifier(repository->patient(), request, progress, stop).run();
}

}  // namespace tideline::repo
