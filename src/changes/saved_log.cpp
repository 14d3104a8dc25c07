#include "changes/saved_log.h"

namespace tideline::changes {

Result<ByteView> SavedLog::read(Lsn from, Lsn limit) {
  Log& log = cache_.log();
  limit = std::min(limit, end_in(cache_));
  if (limit <= from) return ByteView();
  Result<std::size_t> size = log.read(from, limit, buffer_);
  if (size) {
    archive_.reset();
  } else if (open_archive_) {
    if (History history = log.history(); !archive_ || history != history_of_archive_) {
      history_of_archive_ = std::move(history);
      archive_ = open_archive_(history_of_archive_, stop_);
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
