#pragma once

#include <atomic>
#include <limits>
#include <stop_token>

#include "redo/section_builder.h"

namespace tideline {

// Replay for pages that nobody reads meanwhile, as in a restore. It sorts the log's edits by page and applies
// them as the base's pages stream past, so that the disk sees no scattered reads or writes.
struct BulkReplay {
  // The pages to start from. Each holds every change up to `position`, and none is past `to`.
  struct Base {
    std::uint64_t page_count = 0;
    std::uint64_t slice_pages = 1;  // It is read in multiples of this.
    Lsn position;
    BaseReader read;
  };
  // Finding a stretch of log is quick. Loading it is not, and many are loaded at once.
  struct Stretch {
    Lsn end;
    // Gives verified records, which stay valid until this task reads more log or base.
    std::function<Result<ByteView>()> load;
  };

  Base base;
  // Of the log from a position on, and not past `to`. One call at a time.
  std::function<Result<Stretch>(Lsn)> find_stretch;
  Lsn to;
  PageFiles& files;
  SliceProgress kept;  // What `files` hold at first. Its slices are the base's, if it has any.
  // Called now and then, for a later run to carry on from. What it says holds once `files` are synced.
  std::function<Result<>(const SliceProgress&)> store_progress;
  std::uint64_t noting_bytes;  // The least work that is worth such a call.
  Path scratch;                // A folder that it makes and removes, on the disk of `files`.
  std::uint64_t memory_bytes;  // Besides what loading takes.
  std::size_t threads;
  std::atomic<std::uint64_t>& bytes_done;  // Gains the base's size and the log's.
  Urgency urgency = Urgency::kBulk;
  std::uint64_t max_scratch_bytes = std::numeric_limits<std::uint64_t>::max();

  // Leaves every page in `files` as it was at `to`, not yet synced. kCorrupt if the base does not fit the
  // log.
  [[nodiscard]] Result<> run(const std::stop_token& stop) const;
};

}  // namespace tideline
