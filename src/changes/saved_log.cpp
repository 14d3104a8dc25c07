#include "changes/saved_log.h"

namespace tideline::changes {
namespace {

constexpr std::size_t kChunksAhead = 6;
constexpr std::size_t kBytesForChunk = 18 * kMiB;  // As it is stored, and its records.

}  // namespace

Result<ByteView> SavedLog::read(Lsn from, Lsn limit) {
  Log& log = cache_.log();
  limit = std::min(limit, end_in(cache_));
  if (limit <= from) return ByteView();
  Result<std::size_t> size = log.read(from, limit, buffer_);
  if (size) {
    archive_.reset();
    read_ahead_.release();
  } else if (open_archive_) {
    if (History history = log.history(); !archive_ || history != history_of_archive_) {
      history_of_archive_ = std::move(history);
      const bool has_room = read_ahead_.try_resize(kChunksAhead * kBytesForChunk);
      archive_ = open_archive_(history_of_archive_, stop_, has_room ? kChunksAhead : 1);
    }
    size = archive_->read(from, limit, buffer_);
  }
  return ByteView(buffer_).substr(0, TRY(std::move(size)));
}

void SavedLog::await_more(Lsn from, Instant deadline) const {
  constexpr Duration kReplayGap = 1ms;
  constexpr Duration kArchiveGap = 500ms;  // Each look lists the archive.
  const Watermark& saved = cache_.log().saved();
  if (saved.get() > from || saved.closed()) {
    sleep_for(archive_ ? kArchiveGap : kReplayGap, stop_);
  } else {
    (void)saved.wait(from + 1, deadline, stop_);
  }
}

}  // namespace tideline::changes
