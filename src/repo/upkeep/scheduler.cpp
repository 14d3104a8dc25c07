#include "repo/upkeep/scheduler.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/logging.h"
#include "repo/archive/claim.h"
#include "repo/archive/refill.h"
#include "repo/backup/failed_backups.h"
#include "repo/backup/kept_marks.h"
#include "repo/store/names.h"
#include "repo/store/patience.h"
#include "repo/upkeep/expire.h"
#include "runtime/backoff.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr Duration kLookEvery = 1s;
constexpr Duration kSlowestRetry = 1min;
constexpr Duration kFirstRetry = 200ms;
constexpr Duration kLongestSilentRetry = 2500ms;
// A backup that fails for good is taken anew this often; then it waits for its next turn.
constexpr int kAttemptsPerTurn = 3;
constexpr Duration kPatienceForSecond = 5s;
constexpr const char* kTakenAgain = "-r";
constexpr std::size_t kNonceBytes = 3;
constexpr int kQuietFailures =
    6;  // Of expiry, which gives way to a restore or a backup that is just starting.

class PrimaryScheduler final : public Scheduler {
 public:
  PrimaryScheduler(std::shared_ptr<Repository> repository, BackupRunner& runner, Policy policy,
                   Delegate delegate)
      : repository_(std::move(repository)),
        runner_(runner),
        delegate_(std::move(delegate)),
        policy_(std::move(policy)),
        thread_(start_task("scheduler", [this](const std::stop_token& stop) { run(stop); })) {}

  std::string expiry_failure() const override {
    const std::lock_guard lock(mutex_);
    return expiry_failure_;
  }

 private:
  void run(const std::stop_token& stop) {
    for (Backoff retry(kFirstRetry, kSlowestRetry); !stop.stop_requested();) {
      options_ = policy_.schedule();
      every_ = std::chrono::ceil<std::chrono::seconds>(options_.every);
      if (every_ == 0s) {
        sleep_for(kLookEvery, stop);
        continue;
      }
      const WallTime turn = current_turn();
      const auto done = take_turn(turn, stop);
      if (done) retry.reset();
      const Duration pause = done ? std::min<Duration>(kLookEvery, turn + every_ - wall_now()) : retry.next();
      if (!done && pause > kLongestSilentRetry && !stop.stop_requested()) {
        report_warning("schedule.delayed", "{}", done.error().message);
      }
      sleep_for(pause, stop);
    }
  }

  // When the latest backup fell due.
  WallTime current_turn() const {
    const WallTime first(std::chrono::floor<std::chrono::seconds>(options_.at));
    return first + (wall_now() - first) / every_ * every_;
  }

  Result<> take_turn(WallTime turn, const std::stop_token& stop) {
    if (turn == finished_turn_) return {};
    const Overview seen = TRY(overview(*repository_, stop));
    const std::string prefix = time_name(turn) + kScheduledSuffix;
    bool complete = false;
    // One does not count if it was rolled back, or was taken while a clock was ahead, as a later one for an
    // earlier turn shows.
    std::set<std::string> spent;
    for (const BackupInfo& backup : seen.backups) {
      if (!backup.scheduled() || backup.state != BackupState::kComplete) continue;
      if (backup.id.starts_with(prefix)) spent.insert(backup.id);
      if (!backup.restorable_on(seen.history)) continue;
      complete = backup.id.starts_with(prefix) || (complete && backup.id > prefix);
    }
    const std::string stem = complete ? prefix : stem_for(prefix, seen, stop);
    for (int attempt = 1; attempt <= kAttemptsPerTurn && !complete; ++attempt) {
      const BackupRequest request{.id = attempt == 1 ? stem : fmt::format("{}-{}", stem, attempt),
                                  .incremental = chain_length(seen) < options_.full_every,
                                  .max_rate = options_.max_rate};
      if (spent.contains(request.id)) continue;
      // What failed on another node may be that node's own trouble.
      const BackupProgress progress = TRY(take(request, delegate_ && attempt == 1, stop));
      if (progress.phase == BackupProgress::Phase::kInterrupted) {
        return fail(ErrorCode::kUnavailable, "backup {} is interrupted: {}", request.id, progress.failure);
      }
      if (progress.failure == kCancelledFailure) break;
      complete = progress.phase == BackupProgress::Phase::kComplete;
      // It may have failed for lack of room, which the archive needs too. A copy of the shard removes
      // nothing.
      if (!complete && sole_pulse(*repository_, stop))
        (void)remove_pieces_of_failed_backups(*repository_, stop);
      if (progress.cause == BackupProgress::Cause::kRepositoryFull)
        (void)expire_old_backups(Duration(), stop);
      // The other attempts wait until the repository lets them in, as after a change of credentials.
      if (const Result<> open = complete ? Result<>() : check_writable(*repository_, stop);
          !open && open.error().code != ErrorCode::kDiskFull)
        return fail(open.error());
    }
    if (complete) TRY(note_expiry(expire_old_backups(Duration::max(), stop)));
    finished_turn_ = turn;
    stem_.clear();
    return {};
  }

  // What a turn's ids begin with. It goes by the backups that the turn has, so that any primary carries them
  // on.
  std::string stem_for(const std::string& prefix, const Overview& seen, const std::stop_token& stop) {
    const std::string again = prefix + kTakenAgain;
    bool is_begun = false;
    for (const BackupInfo& backup : std::views::reverse(seen.backups)) {
      if (backup.id.starts_with(again)) return backup.id.substr(0, again.size() + 2 * kNonceBytes);
      is_begun |= backup.id.starts_with(prefix) && backup.state != BackupState::kComplete;
    }
    if (is_begun) return prefix;
    if (!stem_.starts_with(prefix))
      stem_ = second_may_have(prefix, stop) ? again + random_hex(kNonceBytes) : prefix;
    return stem_;
  }

  bool second_may_have(const std::string& prefix, const std::stop_token& stop) const {
    if (!policy_.second) return false;
    const std::stop_source over;
    const OnStop on_stop(stop, [&] { over.request_stop(); });
    const Task timer = stop_after(kPatienceForSecond, over);
    const auto ids = list_backup_ids(*policy_.second, over.get_token());
    const auto marks = mark_names(*policy_.second, over.get_token());
    const auto names_turn = [&](const std::string& name) { return name.contains(prefix); };
    return !ids || !marks || std::ranges::any_of(*ids, names_turn) || std::ranges::any_of(*marks, names_turn);
  }

  Result<> expire_old_backups(Duration longest_grace, const std::stop_token& stop) {
    auto keep = TRY(policy_.retention(stop));
    if (!keep) return {};
    keep->grace = std::min(keep->grace, longest_grace);
    const Expiry expiry = TRY(expire(*repository_, *keep, false, stop));
    if (expiry.still_full) return fail(ErrorCode::kDiskFull, "the repository is full, even after expiry");
    report_info("backup.expired", "expired {} backups, and the log before {}", expiry.removed.size(),
                expiry.log_kept_from);
    return {};
  }

  Result<> note_expiry(Result<> outcome) {
    failed_expiries_ = outcome ? 0 : failed_expiries_ + 1;
    const bool lasts =
        !outcome && (outcome.error().code == ErrorCode::kDenied || failed_expiries_ > kQuietFailures);
    const std::lock_guard lock(mutex_);
    expiry_failure_ = lasts ? outcome.error().message : "";
    return outcome;
  }

  Result<BackupProgress> take(const BackupRequest& request, bool elsewhere, const std::stop_token& stop) {
    if (elsewhere) {
      auto ended = delegate_(request, stop);
      if (stop.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
      if (ended && ended->phase != BackupProgress::Phase::kInterrupted) return ended;
    }
    TRY(runner_.start(request));
    return runner_.wait(request.id, stop);
  }

  // How many backups a restore from the newest would read.
  static std::size_t chain_length(const Overview& seen) {
    std::size_t length = 0;
    std::optional<std::string> wanted;
    for (const BackupInfo& backup : std::views::reverse(seen.backups)) {
      if (!backup.restorable_on(seen.history) || wanted.value_or(backup.id) != backup.id) continue;
      wanted = backup.parent;
      ++length;
    }
    return length;
  }

  const std::shared_ptr<Repository> repository_;
  BackupRunner& runner_;
  const Delegate delegate_;
  const Policy policy_;
  ScheduleOptions options_;
  std::chrono::seconds every_{};
  WallTime finished_turn_;
  std::string stem_;         // Of the turn under way.
  int failed_expiries_ = 0;  // In a row.
  mutable Mutex mutex_;
  std::string expiry_failure_;  // Guarded by mutex_.
  Task thread_;
};

}  // namespace

std::unique_ptr<Scheduler> Scheduler::start(std::shared_ptr<Repository> repository, BackupRunner& runner,
                                            Policy policy, Delegate delegate) {
  return std::make_unique<PrimaryScheduler>(std::move(repository), runner, std::move(policy),
                                            std::move(delegate));
}

}  // namespace tideline::repo
