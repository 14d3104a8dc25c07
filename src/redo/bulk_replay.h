#pragma once

#include <atomic>
#include <limits>
#include <stop_token>

#include "log/source.h"
#include "redo/zone_builder.h"

namespace tideline {

// Replay for pages that nobody reads meanwhile, as in a restore. It sorts the log's edits by page and applies
// them as the base's pages stream past, so that the disk sees no scattered reads or writes.
struct BulkReplay {
  // The pages to start from. Each holds every change up to `from`, and none is past `to`.
  struct Base {
    std::uint64_t page_count = 0;
    std::uint64_t slice_pages = 1;     // It is read in multiples of this.
    std::function<BaseReader()> open;  // A reader for one thread.
  };

  Base base;
  LogSource& log;
  Lsn from;
  Lsn to;
  PageFiles& files;  // Empty at first.
  Path scratch;      // A folder that it makes and removes, on the disk of `files`.
  std::uint64_t memory_bytes;
  std::size_t threads;
  std::atomic<std::uint64_t>& bytes_done;  // Gains the base's size and the log's.
  std::uint64_t max_scratch_bytes = std::numeric_limits<std::uint64_t>::max();

  // Leaves every page in `files` as it was at `to`, not yet synced. kCorrupt if the base does not fit the
  // log.
  [[nodiscard]] Result<> run(const std::stop_token& stop) const;
};

}  // namespace tideline
