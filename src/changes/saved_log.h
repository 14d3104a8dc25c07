// The log that a node has replayed and knows to be saved: from its own disk, or else from the archive. No
// election cuts that log (I10), and nothing here keeps it on the disk.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "changes/stream_memory.h"
#include "pages/pages.h"

namespace tideline::changes {

using OpenArchive = std::function<std::unique_ptr<LogSource>(const History&, const std::stop_token&,
                                                             std::size_t chunks_ahead)>;

// One task at a time.
class SavedLog {
 public:
  SavedLog(PageCache& cache, OpenArchive open_archive, std::stop_token stop, StreamAccount account = {})
      : cache_(cache),
        open_archive_(std::move(open_archive)),
        stop_(std::move(stop)),
        read_ahead_(std::move(account)) {}

  [[nodiscard]] static Lsn end_in(const PageCache& cache) {
    return std::min(cache.log().saved().get(), cache.applied());
  }
  [[nodiscard]] Lsn end() const { return end_in(cache_); }
  // Whole records, valid until the next call. None if there is nothing yet.
  [[nodiscard]] Result<ByteView> read(Lsn from, Lsn limit = Lsn::max());
  // After such a read. It may return early.
  void await_more(Lsn from, Instant deadline) const;

 private:
  PageCache& cache_;
  const OpenArchive open_archive_;
  const std::stop_token stop_;
  StreamCharge read_ahead_;
  std::unique_ptr<LogSource> archive_;
  History history_of_archive_;
  Bytes buffer_ = Bytes(kMiB, '\0');
};

}  // namespace tideline::changes
