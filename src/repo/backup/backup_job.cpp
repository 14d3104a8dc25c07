#include "repo/backup/backup_job.h"

#include <algorithm>
#include <set>

#include "base/logging.h"
#include "repo/archive/archive_index.h"
#include "repo/archive/pulse.h"
#include "repo/backup/known_damage.h"
#include "runtime/backoff.h"
#include "runtime/fault.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

// Whether the same backup might succeed later, or on another node.
bool is_passing(ErrorCode code) {
  return code == ErrorCode::kStopped || code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout;
}

std::unexpected<Error> abandoned() {
  return fail(ErrorCode::kConflict, "a forced failover discarded log that it needs; take a new backup");
}

// Looks until `look` gives true, or for `patience`. Time within a look does not count, nor that before
// `progress` last rose: a repository that is away holds up the archiver too.
Result<bool> await(Duration patience, const Lsn& progress, const std::stop_token& stop,
                   const std::function<Result<bool>()>& look) {
  Duration waited{};
  for (Backoff pause(2ms, 200ms);;) {
    const Lsn before = progress;
    if (TRY(look())) return true;
    if (progress > before) waited = {};
    if (waited > patience) return false;
    const Duration sleep = pause.next();
    waited += sleep;
    if (!sleep_for(sleep, stop)) return fail(ErrorCode::kStopped, "stopped");
  }
}

// The nodes put a missing history back, such as that of log which went into a repository just begun anew.
Result<History> archived_history(Repository& repository, Duration patience, const std::stop_token& stop) {
  Result<History> history;
  TRY(await(patience, Lsn(), stop, [&] {
    const auto archive = ArchiveIndex::open_timeline(repository, 0, stop);
    history = archive ? Result<History>(archive->history()) : fail(archive.error());
    return history || history.error().code != ErrorCode::kNotFound;
  }));
  return history;
}

// Once earlier copies are stale: the manifest may have gone into one of them.
Result<> confirm_manifest(Repository& repository, const BackupFolder& folder, const std::stop_token& stop) {
  TRY(repository.confirm_current(stop));
  const bool is_missing = !TRY(folder.outcome()) && TRY(folder.plan());
  if (is_missing) return fail(ErrorCode::kUnavailable, "an older copy has taken the repository's place");
  return repository.confirm_current(stop);
}

}  // namespace

BackupJob::BackupJob(std::shared_ptr<Repository> repository, BackupSource source,
                     const BackupOptions& options, BackupRequest request)
    : repository_(std::move(repository)),
      patient_(repository_->patient(options.patience)),
      source_(std::move(source)),
      options_(options),
      request_(std::move(request)),
      folder_(*patient_, request_.id, stop_),
      thread_(start_task("backup", [this](const std::stop_token& shutdown) { run(shutdown); })) {}

BackupProgress BackupJob::progress() const {
  const std::lock_guard lock(mutex_);
  BackupProgress progress = progress_;
  progress.bytes_done = counters_.read;
  progress.bytes_total = counters_.total;
  return progress;
}

Result<BackupProgress> BackupJob::wait(const std::stop_token& stop) const {
  if (std::unique_lock lock(mutex_); !changed_.wait(lock, stop, [&] { return progress_.finished(); })) {
    return fail(ErrorCode::kStopped, "stopped");
  }
  return progress();
}

void BackupJob::cancel() {
  cancelled_ = true;
  ending_.request_stop();
}

void BackupJob::enter(Phase phase, std::string failure, std::string entry) {
  const std::lock_guard lock(mutex_);
  progress_.phase = phase;
  progress_.failure = std::move(failure);
  progress_.entry = std::move(entry);
  changed_.notify_all();
}

// Once it has a lease, the job itself waits for the repository. Before that, another node may have more luck.
void BackupJob::note_cause(ErrorCode code) {
  const std::lock_guard lock(mutex_);
  if (code == ErrorCode::kDiskFull) progress_.cause = BackupProgress::Cause::kRepositoryFull;
  if (code == ErrorCode::kUnavailable && leases_.empty())
    progress_.cause = BackupProgress::Cause::kRepositoryAway;
}

void BackupJob::run(const std::stop_token& shutdown) {
  const OnStop on_shutdown(shutdown, [this] { ending_.request_stop(); });
  report_info("backup.started", "backup {} runs on this node", request_.id);
  const Result<std::vector<Pulse>> pulses = read_pulses(*repository_, stop_);
  if (pulses && !pulses->empty()) {
    if (const auto ahead = pulses->back().time - wall_now(); ahead > options_.lease / kRenewalsPerLease)
      behind_primary_ = ahead;
    if (const auto refusal = refusal_of_a_copy(*pulses)) return enter(Phase::kFailed, *refusal);
  }
  Result<Outcome> outcome = pulses ? attempt() : fail(pulses.error());
  if (!outcome) note_cause(outcome.error().code);

  const BackupFolder folder(*repository_, request_.id, shutdown);
  const bool for_good = !outcome && (cancelled_ || !is_passing(outcome.error().code));
  if (for_good) {
    // The manifest may have landed after all; then it stands.
    const Outcome failed{.failure = cancelled_ ? kCancelledFailure : outcome.error().message};
    outcome = folder.give_up(failed.failure);
    if (!outcome) outcome = folder.outcome().value_or(std::nullopt).value_or(failed);
  } else if (!outcome) {
    if (const auto decided = folder.outcome(); decided && *decided) outcome = **decided;
  }

  if (outcome && outcome->complete() && source_.outdate_copies) {
    Result<> stands = source_.outdate_copies(shutdown);
    if (stands) stands = confirm_manifest(*repository_, folder, shutdown);
    if (!stands) outcome = fail(stands.error());
  }

  if (!outcome) {
    const std::string why = stop_.stop_requested() ? "its node stopped serving" : outcome.error().message;
    report_warning("backup.interrupted", "backup {} was interrupted: {}", request_.id, why);
    enter(Phase::kInterrupted, why);
  } else if (outcome->complete()) {
    (void)folder.remove_leases();
    report_info("backup.complete", "backup {} is complete, from {} to {}", request_.id,
                outcome->plan.start.position, outcome->end.position);
    enter(Phase::kComplete, {}, entry_of(info_of(request_.id, *outcome)));
  } else {
    report_warning("backup.failed", "backup {} failed: {}", request_.id, outcome->failure);
    enter(Phase::kFailed, outcome->failure);
  }
}

// A copy of the shard writes nothing, not even a failure: its scheduled backups have the original's ids.
std::optional<std::string> BackupJob::refusal_of_a_copy(const std::vector<Pulse>& pulses) const {
  const auto is_refused = [&](const Pulse& pulse) {
    if (pulse.admitted) return false;
    const auto own = source_.pages->begin(request_.at_least);
    return own && own->history == pulse.history;
  };
  return std::ranges::any_of(pulses, is_refused) ? conflict_among(pulses) : std::nullopt;
}

Result<Outcome> BackupJob::attempt() {
  if (auto connected = repository_->connect_to_write(stop_); !connected) {
    // The archiver may be about to create it.
    if (connected.error().code == ErrorCode::kNotFound) connected.error().code = ErrorCode::kUnavailable;
    return fail(connected.error());
  }
  if (auto decided = TRY(folder_.outcome())) return *std::move(decided);
  // The lease comes before the choice of a start and a parent, so expiry cannot take them.
  TRY(renew_lease(stop_));
  const Task keeper = start_task("backup-lease", [this](const auto& stop) { keep_lease(stop); });
  TRY(fault_point("backup.after_lease"));
  const bool has_pieces = !TRY(folder_.stored_pieces(0)).empty();
  const auto earlier = TRY(folder_.plan());
  // They were read before the start that a new plan would choose.
  if (has_pieces && !earlier) return fail(ErrorCode::kConflict, "it was given up while its node was stalled");
  // A copy that this misses will see the lease.
  if (!earlier && TRY(folder_.contents()).is_copy)
    return fail(ErrorCode::kConflict, "a backup of that name is on its way from the other repository");
  const BackupPlan plan = earlier ? *earlier : TRY(begin());
  TRY(fault_point("backup.after_plan"));
  const Outcome manifest = TRY(copy(plan));
  TRY(fault_point("backup.before_manifest"));
  Outcome standing = TRY(folder_.propose(manifest));
  TRY(fault_point("backup.after_manifest"));
  if (standing.complete() && !TRY(folder_.plan())) standing.failure = "it expired while its node was stalled";
  return standing;
}

Result<BackupPlan> BackupJob::begin() {
  const BackupPlan plan = TRY(make_plan());
  if (!plan.parent.empty()) {
    const auto marked = patient_->put(folder_.key(BackupFolder::kExact), {}, stop_);
    if (!marked && marked.error().code != ErrorCode::kExists) return fail(marked.error());
  }
  return folder_.propose(plan);
}

Result<BackupPlan> BackupJob::make_plan() {
  Lsn at_least = request_.at_least;
  if (source_.confirmed_saved) at_least = std::max(at_least, TRY(source_.confirmed_saved(stop_)));
  const std::vector<BackupInfo> backups = TRY(list_backups(*patient_, stop_));
  History archived = TRY(archived_history(*patient_, options_.archive_patience, stop_));
  // The archive's history may be newer than a lagging standby's, or else be a copy's.
  if (const CopyStart own = TRY(source_.pages->begin(request_.at_least));
      archived.fork_from(own.history) < own.replay_start) {
    archived = own.history;
  }
  const BackupInfo* newest = nullptr;
  for (const BackupInfo& backup : backups) {
    if (!backup.restorable_on(archived)) continue;
    newest = &backup;
    // A lagging standby must not start in log that expiry may already be removing.
    at_least = std::max(at_least, backup.end);
  }
  const CopyStart start = TRY(source_.pages->begin(at_least));
  BackupPlan plan{
      .started_at = began_,
      .start = Mark::on(start.history, start.replay_start),
      .page_count = start.page_count,
      .slice_pages = std::clamp<std::uint64_t>(options_.piece_bytes / kPageBytes, 1, kMaxSlicePages)};
  if (!request_.incremental || newest == nullptr || !newest->restorable_on(start.history)) return plan;
  // A rollback may have restored that one, and so have blanked pages that are alive in any older backup.
  const auto is_newer_and_damaged = [&](const BackupInfo& backup) {
    return backup.damaged && (backup.start ? backup.start > newest->start : backup.id > newest->id);
  };
  if (std::ranges::any_of(backups, is_newer_and_damaged) || unreadable_link(*newest, backups) != nullptr)
    return plan;
  auto chain = whole_chain(*patient_, newest->id, stop_);
  if (const Result<> sound = chain ? TRY(KnownDamage::read(*patient_, stop_)).spares(*chain) : Result<>();
      !sound)
    chain = fail(sound.error());
  if (!chain && is_about_contents(chain.error())) {
    report_warning("backup.parent_damaged", "backup {} will be a full one, since {}", request_.id,
                   chain.error().message);
    return plan;
  }
  if (!std::ranges::all_of(TRY(chain), &BackupLink::exact)) return plan;
  const BackupPlan& parent = chain->back().plan;
  plan.parent = newest->id;
  plan.since = parent.start.position;
  plan.page_count = std::max(plan.page_count, parent.page_count);
  plan.slice_pages = parent.slice_pages;
  return plan;
}

Result<Outcome> BackupJob::copy(const BackupPlan& plan) {
  const History first_history = TRY(source_.pages->begin(plan.start.position)).history;
  if (!plan.start.lies_on(first_history)) return abandoned();
  // Its restore left pages blank that were free by then, and the log from an earlier start may edit them.
  // An incremental would take them from its parent, even if it starts at the rollback's very target.
  // Only the last rollback is recorded, and that may have been undone. So any earlier timeline may be one.
  const std::uint64_t restored = source_.restored_timeline ? source_.restored_timeline() : 0;
  for (const auto& [timeline, start] : first_history.entries()) {
    const bool outlived = plan.parent.empty() ? start > plan.start.position : start >= plan.start.position;
    if (timeline.number <= restored && outlived)
      return fail(ErrorCode::kConflict, "the shard was rolled back while it ran; take a new backup");
  }

  Result<> checkpointed;
  Task checkpoint;
  if (request_.checkpoint_spread > 0s) {
    checkpoint = start_task("backup-spread", [&](const std::stop_token& stop) {
      checkpointed = source_.checkpoint(request_.checkpoint_spread, stop);
    });
  }
  const OnStop end_checkpoint(stop_, [source = checkpoint.get_stop_source()] { source.request_stop(); });

  enter(Phase::kCopying);
  const PageCopy::Copied copied =
      TRY(PageCopy{*patient_, source_, options_, counters_}.run(request_, plan, first_history, stop_));
  const std::vector<Piece>& pieces = copied.pieces;
  Lsn end = std::max(plan.start.position, copied.end.position);
  if (checkpoint.joinable()) {
    enter(Phase::kCheckpointing);
    checkpoint.join();
    TRY(checkpointed);
  }

  enter(Phase::kAwaitingArchive);
  const BackupFolder::Contents stored = TRY(folder_.contents());
  const bool exact = !plan.parent.empty() && stored.begun_exact && !stored.run_by_two_releases;
  Outcome manifest{.plan = plan, .pieces_nonce = Outcome::new_nonce(exact), .bytes_read = counters_.read};
  for (const Piece& piece : pieces) {
    end = std::max(end, piece.mark);
    manifest.stored_bytes += piece.stored_bytes;
  }
  const History history = TRY(source_.pages->begin(end)).history;
  const auto off_history = [&](const Piece& piece) {
    return history.timeline_until(piece.mark).id != piece.timeline_id;
  };
  if (!plan.start.lies_on(history) || !copied.end.lies_on(history) ||
      std::ranges::any_of(pieces, off_history))
    return abandoned();
  manifest.end = Mark::on(history, end);
  TRY(fault_point("backup.after_pieces"));
  TRY(await_archive(history, plan.start.position, end));
  TRY(folder_.require_stored(pieces));
  TRY(whole_chain(*patient_, plan.parent, stop_));
  TRY(patient_->put(folder_.pieces_key(manifest.pieces_nonce), encode_pieces(pieces), stop_));
  manifest.ended_at = wall_now();
  return manifest;
}

// Asks the repository itself, not an archiver, whether it has the log (I13).
Result<> BackupJob::await_archive(const History& history, Lsn from, Lsn to) {
  // Where the archiver is at hand, it need not wait for its chunk to fill.
  const Task hurry = start_task("backup-hurry", [this](const std::stop_token& stop) {
    if (source_.hurry_archive) source_.hurry_archive(stop);
  });
  Lsn end;
  const auto look = [&]() -> Result<bool> {
    ArchiveIndex archive = TRY(ArchiveIndex::open(*patient_, history, stop_));
    end = TRY(archive.end());
    if (end >= to) TRY(archive.require(from, to));
    return end >= to;
  };
  if (TRY(await(options_.archive_patience, end, stop_, look))) return {};
  return fail(ErrorCode::kTimeout, "the archive stays at {}, short of the end mark {}; see `tideline status`",
              end, to);
}

Result<> BackupJob::renew_lease(const std::stop_token& stop) {
  // Where this node's clock and the primary's differ, a reader may agree with either.
  const std::set<WallTime::duration> offsets = {0s, behind_primary_};
  for (const WallTime::duration offset : offsets) {
    const LeaseName lease{wall_now() + offset + std::chrono::ceil<WallTime::duration>(options_.lease),
                          began_};
    TRY(repository_->put(folder_.key(lease.to_string()), Bytes(bytes_of(counters_.stored.load())) + '\0',
                         stop));
    leases_.push_back(folder_.key(lease.to_string()));
  }
  // Two of each stay, so that a listing which overlaps a renewal sees one.
  for (; leases_.size() > 2 * offsets.size(); leases_.erase(leases_.begin()))
    TRY(repository_->remove(leases_.front(), stop));
  return {};
}

void BackupJob::keep_lease(const std::stop_token& stop) {
  const BackupFolder folder(*repository_, request_.id, stop);
  while (sleep_for(options_.lease / kRenewalsPerLease, stop)) {
    if (const auto decided = folder.outcome(); decided && *decided) {
      ending_.request_stop();
      return;
    }
    // A lapse is safe: expiry writes the backup's outcome before it takes anything from it.
    (void)renew_lease(stop);
  }
}

}  // namespace tideline::repo
