#pragma once

#include "log/log.h"
#include "repo/store/repository.h"

namespace tideline::repo {

// The shard's other repository, as an archiver sees it.
struct OtherArchive {
  std::shared_ptr<Repository> repository;  // Null if there is none.
  bool seeds = false;  // Whether an empty archive begins with all of that one's log, and not with the node's.
  // Optional. Fails while log that the node has deleted may be in yet another place.
  std::function<Result<>(const std::stop_token&)> require_no_former;
};

// What an archiver reads: the node's log, and where that is deleted, the other repository's. For one thread.
class LogOrOther {
 public:
  LogOrOther(Log& log, History history, OtherArchive other, const ArchiveOptions& options)
      : log_(log), history_(std::move(history)), other_(std::move(other)), options_(options) {}

  // Where an archive that ends at `end` goes on.
  [[nodiscard]] Result<Lsn> start_after(Lsn end, const std::stop_token& stop) const;
  // Leaves a chunk's worth from `from` in `records`, and gives `from`. If neither has that log, it gives the
  // next position worth trying.
  [[nodiscard]] Result<Lsn> read(Lsn from, Lsn limit, Blob& records, const std::stop_token& stop);
  // Whether the last read went to the other repository. It then ends with that one's chunk, however small.
  [[nodiscard]] bool is_in_backlog() const { return reader_ != nullptr; }

 private:
  Result<Lsn> read_other(Lsn from, Lsn own_start, Blob& records, const std::stop_token& stop);

  Log& log_;
  const History history_;
  const OtherArchive other_;
  const ArchiveOptions options_;
  std::unique_ptr<LogSource> reader_;
};

}  // namespace tideline::repo
