// Reads records by their ends, from the ring, segments, kept segments and packs. Internal to the log.
#pragma once

#include "log/kept/files.h"
#include "log/kept/pack.h"
#include "runtime/latch.h"

namespace tideline {

// Thread-safe.
class KeptReader {
 public:
  explicit KeptReader(KeptFiles& files) : files_(files) {}
  // As KeptLog::read().
  [[nodiscard]] Result<> read(std::span<const Lsn> ends, const History& history, Urgency urgency,
                              const KeptLog::Found& found);
  void set_recent_log(KeptLog::CopyRecent copy);

  // Some of the bytes that end with a record.
  struct Piece {
    std::size_t record;  // Its index among the ends.
    std::shared_ptr<const File> file;
    std::uint64_t offset;
    std::size_t size;
    bool is_packed = false;  // Then it is a whole record, and joins no other piece.
  };

 private:
  // The record's views are into `window`.
  std::optional<Record> find_recent(Lsn end, const History& history, ByteSpan window);
  // Appends the record's pieces, in order. None if no file has it.
  Result<> locate(std::size_t record, Lsn end, Urgency urgency, std::vector<Piece>& pieces);
  // Gives those of `wanted` that it did not find.
  Result<std::vector<std::size_t>> try_to_read(std::span<const std::size_t> wanted, std::span<const Lsn> ends,
                                               const History& history, Urgency urgency,
                                               const KeptLog::Found& found);

  KeptFiles& files_;
  PackIndexes indexes_;
  Latch recent_latch_;
  KeptLog::CopyRecent copy_recent_;  // Guarded by recent_latch_.
};

}  // namespace tideline
