#include "node/roles/saved_mark.h"

#include "base/checksum.h"

namespace tideline {
namespace {

enum Word : std::uint8_t { kPosition, kTimelineNumber, kTimelineId };

// Not by folder, since a copy has another. A copy of the whole shard on this machine has other ports.
std::string name_of(const ShardRecord& record, const Config& config) {
  return fmt::format("saved-{}-{:08x}-{}", config.name, crc32c(record.id), config.peer_address.port);
}

}  // namespace

Result<SavedMark> SavedMark::open(const ShardRecord& record, const Config& config) {
  auto file = open_run_file(name_of(record, config));
  if (file) return SavedMark(*std::move(file));
  return fail(ErrorCode::kIo,
              "a node without a standby keeps its position in memory, and this one cannot ({}); set "
              "TIDELINE_RUN_DIR to a folder of its own on a tmpfs",
              file.error().message);
}

void SavedMark::remove(const ShardRecord& record, const Config& config) {
  remove_run_file(name_of(record, config));
}

LogTip SavedMark::read() const {
  const RunFile& words = *file_;
  const LogTip tip{{words[kTimelineNumber], words[kTimelineId]}, Lsn(words[kPosition])};
  return tip.end == Lsn() ? LogTip() : tip;
}

// In this order, a crash never leaves a position under another timeline than its own.
void SavedMark::begin(Timeline timeline) const {
  RunFile& words = *file_;
  words[kPosition] = 0;
  words[kTimelineNumber] = timeline.number;
  words[kTimelineId] = timeline.id;
}

void SavedMark::raise(Lsn saved) const { (*file_)[kPosition] = saved.offset(); }

}  // namespace tideline
