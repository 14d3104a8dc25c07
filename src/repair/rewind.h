// The repairs that keep the old log until the pages are in place; executor.h chooses among them. They run
// with the node's cache closed and nobody else using the log.
#pragma once

#include <atomic>
#include <map>
#include <set>
#include <stop_token>

#include "log/kept/transfer.h"
#include "log/log.h"
#include "pages/source.h"
#include "repair/plan.h"
#include "txn/successor.h"

namespace tideline {

class DataFolder;

struct CopyProgress {
  std::atomic<std::uint64_t> bytes_total = 0;
  std::atomic<std::uint64_t> bytes_done = 0;
  std::atomic<std::uint64_t> bytes_copied = 0;  // Neither equal pages nor empty ones count.
};

// Where a repair gets pages, and who confirms that positions are saved, and under which history. Standbys are
// asked that only at the start, since the slowest would hold up every batch.
struct Sources {
  Sources(PageSource& one) : pages(one), witness(one) {}  // NOLINT(google-explicit-constructor)
  Sources(PageSource& standbys, PageSource& primary) : pages(standbys), witness(primary) {}
  PageSource& pages;
  PageSource& witness;
  AskAboutKept kept;  // Optional.
};

// As much of a source as taking pages back needs.
class PagesOfOneMoment : public PageSource {
 public:
  Result<std::vector<PageRange>> changed_since(Lsn /*since*/) override { return only_reads(); }
  Result<std::vector<Digest>> digest(PageRange /*range*/) override { return only_reads(); }

 private:
  static std::unexpected<Error> only_reads() {
    return fail(ErrorCode::kUnsupported, "pages of the past can only be read");
  }
};

struct RewindPlan {
  Lsn fork;
  std::uint64_t discarded_log_bytes = 0;
  std::vector<PageId> pages;  // Changed past the fork and possibly on disk; sorted.
};

// Whether a rewind must copy the patched pages, and drop the patches. They belong to their redo pointer, so
// they go whenever that goes back, as it does if the log starts anew. It takes a rollback or an accepted
// loss.
[[nodiscard]] bool patches_diverged(const ControlState& state, Lsn fork);

// After a failover, the node's log tells the pages and the lost commits. After a rollback, see pages_past.h.
enum class Fork : bool { kFailover, kRollback };
[[nodiscard]] inline Fork fork_kind(const RepairPlan& plan) {
  return plan.follows_rollback ? Fork::kRollback : Fork::kFailover;
}

// Changes no page and no log.
[[nodiscard]] Result<RewindPlan> plan_rewind(Control& control, Log& log, const History& target,
                                             Fork kind = Fork::kFailover, const std::stop_token& stop = {});

// The sources must follow a recorded timeline. On success the log has adopted the source's history and
// the condition is sound; the node serves once replay is consistent. kCorrupt: the node is damaged.
// kNotFound: it lacks the log to tell what differs. Either way only resync can help.
[[nodiscard]] Result<RewindPlan> rewind(DataFolder& folder, Sources sources, CopyProgress& progress,
                                        const std::stop_token& stop, Fork kind = Fork::kFailover);

// For a sound node under the source's history that is far behind: copies the pages that changed since its
// redo pointer, and moves that pointer on. A log that ends before the plan's `log_from` starts anew, there at
// the latest. Gives false, and does nothing, if the plan proves wrong. If interrupted, the node is still
// sound, and replay will do.
[[nodiscard]] Result<bool> catch_up_by_pages(DataFolder& folder, Sources sources, const RepairPlan& plan,
                                             CopyProgress& progress, const std::stop_token& stop);

// Sets aside the commits past `fork`, for `tideline discarded`. rewind() does this itself.
[[nodiscard]] Result<> keep_discarded_log(DataFolder& folder, Lsn fork);

// The same before a resync, whose log may be damaged or no longer reach back to `fork`. It lists no rows, and
// commits only from `list_from` on.
[[nodiscard]] Result<> note_discarded_log(DataFolder& folder, Lsn fork, Lsn list_from);

struct DiscardedCommit {
  Lsn position;
  WallTime time;
  std::uint64_t transaction;
  Bytes summary;  // CommitPayload::summary.
};
struct Discarded {
  Lsn fork;
  Timeline timeline;
  std::uint64_t log_bytes = 0;
  std::vector<DiscardedCommit> commits;
  std::uint64_t unlisted_bytes = 0;  // The first of those, whose commits are unknown.
  // The new history gives their serial numbers to other trees. Not stored.
  std::map<std::uint32_t, std::optional<txn::Successor>> created_trees;
};
// kNotFound if the node never discarded anything.
[[nodiscard]] Result<Discarded> read_discarded(const Path& data_dir);

}  // namespace tideline
