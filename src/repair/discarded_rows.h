#pragma once

#include "repair/rewind.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {

// A transaction may have written before the fork and committed past it.
inline constexpr std::uint64_t kRowsLookBack = 4 * kMiB;

// As DiscardedRows, but at once, and for commits that were saved. The node's own pages may then be far past
// them, so it starts from those of the fork.
[[nodiscard]] Result<> list_saved_rows(Discarded& discarded, LogSource& log, Lsn look_from,
                                       PageSource& at_fork, std::uint64_t memory_bytes);

// Replays the node's own log onto copies of its pages, and puts a listing of each discarded commit's rows
// (txn::CommitRow) in place of its summary under `discarded/`. That reads all log from the redo pointer on,
// so it runs beside the rejoin. Where it fails, or the process ends first, the summaries stay.
class DiscardedRows {
 public:
  DiscardedRows() = default;
  DiscardedRows(const DiscardedRows&) = delete;
  DiscardedRows& operator=(const DiscardedRows&) = delete;
  ~DiscardedRows() { await_listing(); }

  // Returns once the log may be cut. One caller at a time.
  void begin(const Control& control, Log& log, Discarded discarded);
  // From any thread. Before anything of another timeline reaches the page files or the patches.
  void await_pages() const { await(Stage::kReplaying); }
  // From any thread. Before the log is closed or dropped, or the listing is read.
  void await_listing() const { await(Stage::kIdle); }
  // In place of that, before the log restarts. It must not be closed before the listing has ended.
  void outlast_restart();

 private:
  enum class Stage : std::uint8_t { kCopyingPages, kReplaying, kIdle };
  void reach(Stage stage);
  void await(Stage stage) const;

  mutable Mutex mutex_;
  mutable CondVar reached_;
  Stage stage_ = Stage::kIdle;        // Guarded by mutex_.
  std::function<Result<>()> detach_;  // For the listing that runs. Guarded by mutex_.
  Task task_;
};

}  // namespace tideline
