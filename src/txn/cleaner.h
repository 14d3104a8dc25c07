// Clean-up: follows each lane behind its writers, and never looks at a row that nobody wrote.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "runtime/sync.h"
#include "runtime/task.h"
#include "tree/space_return.h"
#include "txn/database.h"
#include "txn/meta.h"
#include "txn/sweeper.h"
#include "txn/untidy_trees.h"

namespace tideline::txn {

struct Primary;

// Every step may be repeated, so after a restart it starts again at each lane's first page.
class Cleaner {
 public:
  Cleaner(Database::Parts& database, Primary& primary, const Meta& meta);

  // Follows all lanes some way. True if that achieved anything. Thread-safe.
  [[nodiscard]] Result<bool> run_round();
  [[nodiscard]] Lsn horizon() const { return recorded_horizon_.load(); }

 private:
  // A page whose records have all been carried out, but that readers may still consult.
  struct SpentPage {
    PageNumber page;
    PageNumber next;
    TransactionId last_writer;
  };
  struct Progress {
    VersionRef at;
    TransactionId transaction{};  // Whose records `at` is among; zero if they need nothing.
    TransactionId newest{};       // The last whose status was passed.
    bool committed = false;
    std::optional<TransactionId> too_new;  // Whose status `at` is, if that is why it stopped.

    // Short of the lane's end, no earlier transaction of it is left.
    [[nodiscard]] TransactionId first_left() const { return too_new.value_or(newest); }
  };
  // A lane is followed twice. Deciding only undoes aborted writes, and waits for no snapshot.
  enum class Pass : bool { kSettle, kDecide };
  struct LaneState {
    Progress settling;
    Progress deciding;
    VersionRef end;  // For this round.
    std::deque<SpentPage> spent;
    Instant wiped_at = now();  // Or when its first page was last freed.
    VersionRef wiped_to;       // Nothing before it is left to wipe.
  };
  struct Turn {
    LaneState* lane;
    Pass pass;
    [[nodiscard]] Progress& progress() const {
      return pass == Pass::kSettle ? lane->settling : lane->deciding;
    }
  };
  struct PageToFree {
    std::uint16_t record_offset;
    Owner owner;
    PageNumber page;
  };

  void run_in_background(const std::stop_token& stop);
  Result<bool> run_round_and_return_space();
  Lsn choose_horizon();
  Result<> record_horizon();
  Result<> follow_lanes();
  // Gives whether that pass of the lane has more to do in this round.
  Result<bool> follow_page(const Turn& turn);
  Result<> free_if_due(const Progress& progress, const RecordBatch::Entry& entry);
  Result<> free_listed_pages(PageNumber version_page);
  Result<> announce(TransactionId first_unsettled, TransactionId first_undecided);
  Result<> free_spent_pages();
  Result<> wipe_settled(LaneState& lane);
  Result<> tidy_postponed_leaves();

  Database::Parts& database_;
  Primary& primary_;
  std::atomic<Lsn> recorded_horizon_;

  Mutex mutex_;  // Guards the rest, for a whole round.
  Lsn saved_;
  Lsn horizon_;
  bool progressed_ = false;
  bool has_backlog_ = false;
  std::vector<LaneState> lanes_;
  // Each raising of `settled`, until every snapshot is new enough to know of it.
  std::deque<std::pair<Lsn, TransactionId>> announcements_;
  // The same for some raisings of `decided`.
  std::deque<std::pair<Lsn, TransactionId>> decisions_;
  TransactionId ended_behind_horizon_{};
  std::uint64_t chores_done_ = 0;  // In this round.
  std::uint64_t pages_spent_ = 0;  // Likewise.
  TransactionId logged_settled_;
  TransactionId logged_decided_;
  TransactionId settled_for_all_{};
  std::deque<std::pair<Instant, Lsn>> log_ends_;  // Sampled, to bound the standbys' hold in time.
  std::vector<PageToFree> to_free_;
  RecordBatch batch_;
  RowSweeper sweeper_;
  UntidyTrees untidy_trees_;
  bool tidying_failed_ = false;
  Instant next_tidying_;
  SpaceReturn space_return_;

  Task thread_;
};

}  // namespace tideline::txn
