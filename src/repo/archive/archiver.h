#pragma once

#include <memory>
#include <optional>

#include "log/log.h"
#include "repo/archive/leftover.h"
#include "repo/archive/log_or_other.h"
#include "repo/store/repository.h"

namespace tideline::repo {

struct ArchiveStatus {
  Lsn archived;
  Duration delay{};              // How long the oldest saved log that is not archived has waited.
  std::uint64_t log_bytes = 0;   // Archived since the start.
  std::optional<Error> failure;  // Why it is stuck, while it is.
};

// Hears what an archiver stores. Called by many threads.
class ArchiveFollower {
 public:
  virtual ~ArchiveFollower() = default;
  // Each chunk, in any order.
  virtual void on_stored(ByteView records, Lsn start) = 0;
  // See Archiver::archived(). All chunks of this archiver up to there have been told of.
  virtual void on_archived(Lsn end) = 0;
};

// Copies a primary's saved log to the repository, from wherever earlier primaries left off. It
// retries for ever and never skips. Thread-safe. Destruction is prompt and abandons uploads.
class Archiver {
 public:
  // What to do about a place without a repository, which may be an unmounted disk.
  enum class IfAbsent : bool { kCreate, kWait };

  // Start it after Log::start_timeline(); it waits until that record is saved. `leftover` paces it while it
  // has a backlog.
  static std::unique_ptr<Archiver> start(std::shared_ptr<Repository> repository, Log& log,
                                         const ArchiveOptions& options,
                                         IfAbsent if_absent = IfAbsent::kCreate,
                                         std::shared_ptr<Leftover> leftover = nullptr,
                                         std::shared_ptr<ArchiveFollower> follower = nullptr,
                                         OtherArchive other = {});
  virtual ~Archiver() = default;

  // The repository durably holds the log up to here. Zero until the archive's end has been found.
  [[nodiscard]] virtual const Watermark& archived() const = 0;
  // Archives what is saved now without waiting for chunks to fill, as before a clean shutdown. False
  // if the deadline or the stop came first.
  [[nodiscard]] virtual bool drain(Instant deadline, const std::stop_token& stop = {}) = 0;
  [[nodiscard]] virtual ArchiveStatus status() const = 0;
};

}  // namespace tideline::repo
