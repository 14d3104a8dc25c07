#pragma once

#include <map>

#include "repo/archive/chunk.h"

namespace tideline::repo {

// An ArchiveIndex for many threads that look here and there, for hours. Thread-safe.
class ChunkFinder {
 public:
  ChunkFinder(Repository& repository, History history)
      : repository_(repository), history_(std::move(history)) {}

  [[nodiscard]] Repository& repository() const { return repository_; }
  [[nodiscard]] const History& history() const { return history_; }

  // One that holds the byte at `position`, or kNotFound.
  [[nodiscard]] Result<Chunk> covering(Lsn position, const std::stop_token& stop);
  // Passes on what became of reading chunks. One that was lost may be refilled under another name, so after
  // that it looks anew.
  [[nodiscard]] Result<> heed(Result<> read);

 private:
  Repository& repository_;
  const History history_;
  Mutex mutex_;
  std::map<Lsn, Chunk> known_ GUARDED_BY(mutex_);  // By usable end.
};

}  // namespace tideline::repo
