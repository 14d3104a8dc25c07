#include "sql/spill/workspace.h"

#include <algorithm>

#include "base/ids.h"
#include "base/memory.h"
#include "sql/error.h"

namespace tideline::sql {

File Workspace::create_file() const {
  const Path path = directory_ / ("spill-" + random_hex(8));
  File file = must(File::open(path, {.write = true, .create = true, .exclusive = true}));
  must(remove_file(path));
  return file;
}

void Workspace::require_disk_space() const {
  const DiskSpace space = must(disk_space(directory_));
  if (space.free_bytes < std::min(space.total_bytes / 20, 2 * kGiB)) {
    throw SqlError(sqlstate::kDiskFull, "too little disk space is left for the statement's temporary files")
        .with_hint("Free space on the node's disk, or run the statement on another node.");
  }
}

// Each thread's heap would otherwise keep the most that it ever held.
void Workspace::note_freed(std::uint64_t bytes) {
  constexpr std::uint64_t kBytesPerTrim = 256 * kMiB;
  if ((freed_bytes_ += bytes) < kBytesPerTrim) return;
  freed_bytes_ = 0;
  trim_heap();
}

StatementRoom::StatementRoom(Workspace& workspace, std::size_t tokens)
    : workspace_(workspace), tokens_(tokens) {
  if ((workspace.statement_tokens_ += tokens) <= kMaxTokens) return;
  workspace.statement_tokens_ -= tokens;
  throw SqlError(sqlstate::kOutOfMemory, "too many very long statements are running or prepared")
      .with_hint("Try again, send the statement in parts, or load the rows with COPY.");
}

StatementRoom::~StatementRoom() {
  constexpr std::uint64_t kBytesPerToken = 600;
  workspace_.note_freed(tokens_ * kBytesPerToken);
  workspace_.statement_tokens_ -= tokens_;
}

HelperTokens::HelperTokens(Workspace& workspace, std::size_t wanted) : workspace_(workspace) {
  std::size_t idle = workspace.idle_helpers_.load();
  do {
    count_ = std::min(idle, wanted);
  } while (!workspace.idle_helpers_.compare_exchange_weak(idle, idle - count_));
}

bool MemoryGrant::grow(std::uint64_t bytes) {
  if (bytes > workspace_.bytes_each_) return false;
  const std::uint64_t step = std::min(bytes + kMiB, workspace_.bytes_each_) - granted();
  const auto signed_step = static_cast<std::int64_t>(step);
  if (workspace_.unclaimed_bytes_.fetch_sub(signed_step) < signed_step) {
    workspace_.unclaimed_bytes_ += signed_step;
    return false;
  }
  claimed_ += step;
  return true;
}

void MemoryGrant::release() {
  if (claimed_ == 0) return;
  workspace_.note_freed(claimed_);
  workspace_.unclaimed_bytes_ += static_cast<std::int64_t>(std::exchange(claimed_, 0));
}

}  // namespace tideline::sql
