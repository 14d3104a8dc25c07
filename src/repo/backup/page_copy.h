#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "repo/backup/backup.h"
#include "repo/backup/manifest.h"

namespace tideline::repo {

struct CopyCounters {
  std::atomic<std::uint64_t> total = 0;  // These two are bytes of pages.
  std::atomic<std::uint64_t> read = 0;
  std::atomic<std::uint64_t> stored = 0;
};

// Copies a backup's pages from a node into pieces, many at a time, while they change.
struct PageCopy {
  struct Copied {
    std::vector<Piece> pieces;  // Sorted by slice.
    Mark end;                   // They are right from here on, and from their own marks.
  };

  Repository& repository;
  const BackupSource& source;
  const BackupOptions& options;
  CopyCounters& counters;

  // It keeps the pieces that an earlier run has stored, if they lie on `history`, which is the source's.
  [[nodiscard]] Result<Copied> run(const BackupRequest& request, const BackupPlan& plan,
                                   const History& history, const std::stop_token& stop) const;
  // For BackupRunner::help().
  [[nodiscard]] Result<Bytes> run_share(ByteView encoded, const std::stop_token& stop) const;
};

}  // namespace tideline::repo
