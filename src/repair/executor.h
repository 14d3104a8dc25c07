// Carries out a RepairPlan. After any failure or crash, plan again, with this primary or a later one: the
// control state says what is left to do.
#pragma once

#include "repair/data_folder.h"
#include "repair/page_copier.h"
#include "repair/plan.h"
#include "repair/rewind.h"

namespace tideline {

// Call its three steps in order, with the cache closed. Where the plan says `log_first`, the log may
// receive during the second. kCorrupt means that this node is damaged.
class Repair {
 public:
  // A resync marks its progress once in each `mark_interval`, which is what an interruption costs it.
  Repair(DataFolder& folder, PrimaryFacts primary, const RepairPlan& plan, CopyProgress& progress,
         Duration mark_interval = 2s)
      : folder_(folder),
        primary_(std::move(primary)),
        plan_(plan),
        progress_(progress),
        mark_interval_(mark_interval) {}

  // `before_dropping_log` runs if log that the node shares with the primary cannot be kept.
  [[nodiscard]] Result<> prepare_log(const std::function<void()>& before_dropping_log,
                                     const std::stop_token& stop);
  // The sources follow a recorded timeline. It may be tried again.
  [[nodiscard]] Result<> copy_pages(Sources sources, const std::stop_token& stop);
  // The node is then sound, and serves once replay is consistent.
  [[nodiscard]] Result<> finish();

  [[nodiscard]] std::size_t diverged_pages() const { return diverged_.size(); }

 private:
  struct Stretch {
    Lsn start;
    Lsn end;
  };
  struct Copied {
    Lsn replay_start;
    Lsn consistency_point;
    std::uint64_t page_count = 0;
  };

  [[nodiscard]] Result<std::optional<Stretch>> log_to_keep(const std::stop_token& stop) const;
  [[nodiscard]] Result<> cut_before_rewind(const std::stop_token& stop);
  [[nodiscard]] Result<> resume_rewind();
  // A log that is not kept starts anew at `new_start`.
  [[nodiscard]] Result<> set_log_aside(std::optional<Stretch> kept, Lsn new_start);
  [[nodiscard]] Result<> take_back_beside_log(Sources sources, const std::stop_token& stop);
  [[nodiscard]] Result<> resync(Sources sources, const std::stop_token& stop);
  [[nodiscard]] Result<CopyStart> begin_copy(Sources sources, Lsn at_least);
  [[nodiscard]] Result<> sync_copy(PageCopier& copier, Lsn replay_start, Lsn at_least);

  DataFolder& folder_;
  const PrimaryFacts primary_;
  RepairPlan plan_;
  CopyProgress& progress_;
  const Duration mark_interval_;
  std::vector<PageId> diverged_;
  Copied copied_;
};

// The whole of a plan that copies no pages. Requires that no cache holds anything past the fork.
[[nodiscard]] Result<> cut_log(DataFolder& folder, const History& history, bool keep_discarded);

}  // namespace tideline
