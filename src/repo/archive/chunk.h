// The archive's layout. Each archiver writes a stream of its own, so no folder has two writers:
//
//   log/<timeline>-<timeline id>-<first position>-<nonce>/history
//   log/<stream>/<batch's first position>/<start>-<end>-<confirmed>-<latest time>-<flags>
//   log/<stream>/end-<position>   Confirms the log up to there, when no later chunk has.
//   log/claim-<number>      The history that the repository belongs to; see claim.h.
//   log/<position>-<timeline>   Expiry may have taken any log before it, but none of a later timeline.
//   log/<position>          The same as 0.5.0 and earlier wrote it. 0.6.0 wrote both forms.
//
// A chunk holds whole records, just as the log does. Batches keep listings short.
#pragma once

#include <optional>
#include <string>

#include "log/record.h"
#include "log/source.h"
#include "repo/store/repository.h"

namespace tideline::repo {

inline constexpr const char* kLogFolder = "log";

struct StreamName {
  Timeline timeline;
  Lsn first;
  std::uint64_t nonce = 0;

  // For a writer that leaves landmarks, and flags large commits. That of 0.2.1 did neither.
  static std::uint64_t new_nonce();
  [[nodiscard]] bool indexed() const;
  // Whether one archiver wrote both. It begins a new stream when the last has grown long.
  [[nodiscard]] bool same_writer(const StreamName& other) const {
    return timeline == other.timeline && nonce == other.nonce;
  }

  static std::optional<StreamName> parse(std::string_view name);
  [[nodiscard]] std::string folder() const;
  [[nodiscard]] std::string history_key() const { return folder() + "/history"; }
  [[nodiscard]] std::string end_key(Lsn end) const;
  static std::optional<Lsn> parse_end(std::string_view name);
  [[nodiscard]] std::string batch_folder(Lsn batch_start) const;
};

struct ChunkName {
  Lsn start;
  Lsn end;
  // When it was cut, the archive had all log before here. Uploads run in parallel, so a hole past every
  // confirmed position is an unfinished upload, and a hole before one is a lost object.
  Lsn confirmed;
  WallTime latest{};  // Of its commits and timeline starts; zero if it has none.
  bool has_commit = false;
  bool has_restore_point = false;
  bool has_large_commit = false;  // See ArchiveOptions::is_large.

  static ChunkName describe(ByteView records, Lsn start, Lsn confirmed, const ArchiveOptions& options = {});
  static std::optional<ChunkName> parse(std::string_view name);
  [[nodiscard]] std::string to_string() const;
};

// A stored chunk, as seen from one history.
struct Chunk : ChunkName {
  std::string key;
  std::uint64_t stored_bytes = 0;
  Lsn usable_end;  // Below `end` where its writer's history parts from the reader's.
  bool cold = false;
};

// Sorted, and not yet cut to their usable ends.
[[nodiscard]] Result<std::vector<Chunk>> list_chunks(Repository& repository, const StreamName& stream,
                                                     Lsn batch, const std::stop_token& stop);

// When a commit or a timeline start was logged.
[[nodiscard]] std::optional<WallTime> logged_at(const Record& record);

// Without the timelines that start at `end` or later.
[[nodiscard]] History history_before(const History& history, Lsn end);

// Leaves in `records` one chunk's worth of the log from `from`, ending by `limit`.
[[nodiscard]] Result<> read_chunk(LogSource& log, Lsn from, Lsn limit, const ArchiveOptions& options,
                                  Blob& records);

// Leaves in `records` the verified records from the chunk's start to its usable end.
[[nodiscard]] Result<> load_chunk(Repository& repository, const Chunk& chunk, const History& history,
                                  Blob& records, Blob& scratch, const std::stop_token& stop);

}  // namespace tideline::repo
