#pragma once

#include <functional>

#include "pages/merger.h"
#include "pages/pages.h"
#include "pages/patches.h"
#include "runtime/task.h"

namespace tideline {

// Moves the redo pointer (I4). In the background it goes over the dirty frames in steps. Each shelves those
// that have changed little, writes the others, spills the pending edits, syncs, and records the oldest change
// that is still only in a frame. Writers only mark their frame: nothing is queued for the checkpointer and
// nobody waits for it under a latch (I5). Requests run beside the steps.
class Checkpointer {
 public:
  Checkpointer(Control& control, const Log& log, FrameTable& table, PageFiles& files, PageWriter& writer,
               Loader& loader, Merger& merger, const CachePosition& position, const PageOptions& options);

  // See PageCache.
  [[nodiscard]] Result<> move_redo_pointer(const std::stop_token& stop);
  [[nodiscard]] Result<> checkpoint(Duration spread, const std::stop_token& stop);
  // For the end of a gap's fill. Makes the writes so far durable, the news that their pending edits are gone,
  // and the missed edits.
  [[nodiscard]] Result<> record_writes(const std::stop_token& stop);
  // Reads the patch files that fall to these pages, which only a restart would otherwise do. If one is
  // damaged, all pages are written, and no file counts.
  [[nodiscard]] Result<> mend_patches(PageRange range, const std::stop_token& stop);
  // Waits until replay may go on from `position`, and gives how far. No bound holds while steps fail.
  [[nodiscard]] Lsn admit_replay(Lsn position, const std::stop_token& stop) const;
  // Ends the steps. One may be waiting for a standby, or for the patch files.
  void interrupt() {
    thread_.request_stop();
    patches_.interrupt();
  }
  [[nodiscard]] const Watermark& redo() const { return redo_; }
  [[nodiscard]] std::uint64_t completed() const { return completed_; }

 private:
  // Waits until this share of the writes is due; false to give up.
  using Pace = std::function<bool(double share)>;
  // Whether a step cleans the frame of this page, which has been dirty since then.
  using Takes = std::function<bool(PageId, Lsn since)>;
  enum class Patches : bool { kSpill, kDrop };

  [[nodiscard]] Lsn late_from() const;
  [[nodiscard]] Lsn late_step_end() const;
  [[nodiscard]] Urgency urgency() const;
  Result<> write(std::vector<PageId> pages, Lsn goal, const Pace& pace, const std::stop_token& stop);
  Result<> write_everything(Lsn goal, const Pace& pace, const std::stop_token& stop);
  Result<> step(const Takes& takes, const Pace& pace, const std::stop_token& stop);
  Result<std::unique_lock<Mutex>> await_turn_to_record(const std::stop_token& stop);
  Result<> spill(Lsn redo, Lsn goal, const std::stop_token& stop);
  // In that turn.
  Result<> record(Lsn redo, Lsn goal, Patches patches, const std::stop_token& stop);
  void run_continuously(const std::stop_token& stop);

  Control& control_;
  const Log& log_;
  FrameTable& table_;
  PageFiles& files_;
  PageWriter& writer_;
  Loader& loader_;
  PendingEdits& pending_;
  Merger& merger_;
  const CachePosition& position_;
  const PageOptions options_;
  Mutex record_mutex_;
  PatchFiles patches_;  // Guarded by record_mutex_.
  Watermark redo_;
  std::atomic<bool> failing_ = false;
  std::atomic<std::uint64_t> completed_ = 0;
  std::atomic<std::uint64_t> fills_ = 0;  // Calls of record_writes().
  Task thread_;
};

}  // namespace tideline
