// Reads records by their ends, from the ring, segments, kept segments and packs. Internal to the log.
#pragma once

#include <set>

#include "log/kept/files.h"
#include "log/kept/pack.h"
#include "log/kept/usual_size.h"
#include "runtime/latch.h"

namespace tideline {

// Thread-safe.
class KeptReader {
 public:
  explicit KeptReader(KeptFiles& files) : files_(files) {}
  // As KeptLog::read().
  [[nodiscard]] Result<> read(std::span<const Lsn> ends, const History& history, Urgency urgency,
                              const KeptLog::Found& found);
  [[nodiscard]] std::size_t usual_record_bytes() const { return usual_size_.get(); }
  void set_recent_log(KeptLog::CopyRecent copy);

  // Some of the bytes that end with a record.
  struct Piece {
    std::size_t record;  // Its index among the ends.
    std::shared_ptr<const File> file;
    std::uint64_t offset;
    std::size_t size;
    std::uint64_t pack = 0;  // Its number. A piece of a pack is a whole record, and joins no other piece.
  };

 private:
  // The record's views are into `window`.
  std::optional<Record> find_recent(Lsn end, const History& history, ByteSpan window);
  // Appends the record's pieces, in order. None if no file has it.
  Result<> locate(std::size_t record, Lsn end, std::size_t most_bytes, Urgency urgency,
                  std::vector<Piece>& pieces);
  // Gives those of `wanted` that it did not find. In a segment, it finds none of over `most_bytes`.
  Result<std::vector<std::size_t>> try_to_read(std::span<const std::size_t> wanted, std::span<const Lsn> ends,
                                               std::size_t most_bytes, const History& history,
                                               Urgency urgency, const KeptLog::Found& found);
  // For a record that its pack has lost. Nothing if no pack can rebuild it. Its views are into `bytes`.
  Result<std::optional<Record>> rebuild(Lsn end, const History& history, Urgency urgency, Bytes& bytes);

  KeptFiles& files_;
  PackIndexes indexes_;
  UsualSize usual_size_;
  Mutex mutex_;
  std::set<std::uint64_t> reported_packs_ GUARDED_BY(mutex_);  // A pack stays damaged until it is collected.
  Latch recent_latch_;
  KeptLog::CopyRecent copy_recent_;  // Guarded by recent_latch_.
};

}  // namespace tideline
