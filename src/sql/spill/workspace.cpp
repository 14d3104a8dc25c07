#include "sql/spill/workspace.h"

#include <algorithm>

#include "base/ids.h"
#include "log/log.h"
#include "log/tightest_disk.h"
#include "runtime/net.h"
#include "sql/error.h"

namespace tideline::sql {

TemporaryFile::TemporaryFile(Workspace& workspace) : counted_in_(&workspace) {
  // Connections may have half of the descriptors, and these a quarter.
  if (++workspace.open_files_ > affordable_connections() / 2) {
    throw SqlError("53000", "too many temporary files are open")
        .with_hint("Close cursors and end transactions, or raise the node's limit on open files.");
  }
  const Path path = workspace.directory_ / ("spill-" + random_hex(8));
  file_ = must(File::open(path, {.write = true, .create = true, .exclusive = true}));
  must(remove_file(path));
}

void Workspace::require_disk_space() const {
  const DiskSpace space = must(disk_space(directory_));
  // Well clear of the log's reserve, so that no query makes the node refuse writes.
  const std::uint64_t reserve = with_reserve(space, LogOptions().reserve_bytes).reserve_bytes;
  if (space.free_bytes < std::max(std::min(space.total_bytes / 20, 2 * kGiB), reserve / 2 * 3)) {
    throw SqlError(sqlstate::kDiskFull, "too little disk space is left for the statement's temporary files")
        .with_hint("Free space on the node's disk, or run the statement on another node.");
  }
}

HelperTokens::HelperTokens(Workspace& workspace, std::size_t wanted) : workspace_(workspace) {
  std::size_t idle = workspace.idle_helpers_.load();
  do {
    count_ = std::min(idle, wanted);
  } while (!workspace.idle_helpers_.compare_exchange_weak(idle, idle - count_));
}

bool MemoryGrant::grow(std::uint64_t bytes) {
  constexpr std::uint64_t kLeastBytes = 256 * kKiB;  // With less, spilling would save nothing.
  constexpr std::uint64_t kBytesWithoutTurn = 64 * kKiB;
  if (bytes > kBytesWithoutTurn && session_.memory != nullptr && !std::exchange(uses_turn_, true))
    workspace_.turns_.enter(session_);
  if (bytes <= kLeastBytes) {
    charge_.resize(std::min(2 * bytes + kKiB, kLeastBytes));
    return true;
  }
  return bytes <= workspace_.bytes_each_ &&
         charge_.try_add(std::min(bytes + std::min(bytes / 2, kMiB), workspace_.bytes_each_) - granted());
}

}  // namespace tideline::sql
