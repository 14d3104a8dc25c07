// On a primary: lists the log's commits in the chronicle, and holds clean-up back for those of the window.
#pragma once

#include <atomic>

#include "log/record.h"
#include "log/retention.h"
#include "runtime/sync.h"
#include "runtime/task.h"
#include "txn/chronicle.h"
#include "txn/clock_ceiling.h"
#include "txn/moment.h"
#include "txn/transaction.h"

namespace tideline::txn {

struct Primary;

// What a new primary knows of the time before it.
struct Succession {
  using Visit = std::function<Result<>(const Record&)>;

  // What an earlier primary's clock showed when it last said so, and how long it may have run on in silence.
  struct LastWord {
    WallTime time;
    Duration silence{};
  };

  std::uint32_t shard_mark = 0;  // Tells a restored shard from its source.
  Timeline last_loss;            // The newest break that may have given up commits.
  Lsn last_cut;          // Where the log was cut though clients had seen more of it, as by a rollback.
  WallTime shown_until;  // The last primary's clock may have come so far.
  std::function<Result<>(Lsn from, Lsn until, const Visit&)> each_archived;
  std::function<Result<LastWord>(Duration patience, const std::stop_token&)> last_word = [](auto...) {
    return LastWord();
  };
};

// Before Database::start_writing().
void set_succession(Database& database, Succession succession);
// On a primary: what must be saved before an answer leaves that may tell the time. See ClockCeiling.
[[nodiscard]] Lsn cover_clock(Database& database);

// It reads the log behind the writers, so a commit does no work for it. Thread-safe.
class HistoryWindow {
 public:
  HistoryWindow(Database::Parts& database, Primary& primary);

  // Lists all commits so far, and forgets those that have left the window.
  [[nodiscard]] Result<> run_round();
  // Whether the chronicle has all unclear times up to now. If not, a round adds them.
  [[nodiscard]] bool has_noted_unclear_times();
  [[nodiscard]] Lsn cover_clock() { return ceiling_ ? ceiling_->cover_answer() : Lsn(); }
  [[nodiscard]] Result<Lsn> cover_time(WallTime time) { return ceiling_ ? ceiling_->cover(time) : Lsn(); }
  // Clean-up must stay behind this.
  [[nodiscard]] Lsn hold() const;
  [[nodiscard]] std::optional<HistoryStart> start() const;

 private:
  struct ClockReading {
    Instant before = now();
    WallTime showed = wall_now();
    Instant after = now();
  };

  void run_in_background(const std::stop_token& stop);
  Result<> move_ceiling();
  [[nodiscard]] bool is_off() const;
  [[nodiscard]] std::uint64_t affordable_bytes() const;
  Result<> list_new_commits() REQUIRES(mutex_);
  [[nodiscard]] bool has_log_from(Lsn from) const REQUIRES(mutex_);
  Result<> each_record(Lsn from, Lsn until, const Succession::Visit& visit) REQUIRES(mutex_);
  void watch_clock() REQUIRES(clock_mutex_);
  Result<> follow_predecessor(const Stretch& open) REQUIRES(mutex_);
  [[nodiscard]] std::optional<UnclearTimes> passed_again(const Succession::LastWord& word,
                                                         WallTime last_commit) const;
  void await_last_word(WallTime last_commit, const std::stop_token& stop);
  Result<> store_clock_steps(const Stretch& open) REQUIRES(mutex_);
  Result<> extend(Stretch open, const Snapshot::View& present) REQUIRES(mutex_);
  Result<> close(Stretch stretch, std::span<const ListedCommit> commits, const Snapshot::View& present)
      REQUIRES(mutex_);
  Result<> forget_old_stretches() REQUIRES(mutex_);

  Database::Parts& database_;
  Primary& primary_;
  const Chronicle chronicle_;
  std::atomic<Lsn> oldest_base_{};  // Zero holds all, until the chronicle has been read.
  std::atomic<Lsn> read_to_{};      // The open stretch has no commit before this.

  Mutex mutex_;
  std::optional<Stretch> open_ GUARDED_BY(mutex_);  // As stored. Empty until that is known.
  Lsn whole_from_ GUARDED_BY(mutex_);               // No later stretch follows a gap.
  WallTime short_until_ GUARDED_BY(mutex_);
  bool archive_failed_ GUARDED_BY(mutex_) = false;
  Retention::Hold unlisted_log_ GUARDED_BY(mutex_);

  const WallTime began_at_ = wall_now();
  const Lsn began_from_;
  std::atomic<bool> follows_predecessor_ = false;
  std::optional<ClockCeiling> ceiling_;  // Only with a window, and with the task that renews it.

  Mutex clock_mutex_;
  ClockReading clock_ GUARDED_BY(clock_mutex_);
  std::vector<UnclearTimes> clock_steps_ GUARDED_BY(clock_mutex_);  // Not yet stored.

  mutable Mutex start_mutex_;  // So that a report never waits for a round.
  std::optional<HistoryStart> start_ GUARDED_BY(start_mutex_);

  Task late_word_ GUARDED_BY(mutex_);
  Task thread_;
};

}  // namespace tideline::txn
