#pragma once

#include "log/record.h"

namespace tideline {

// Somewhere to read log from: a node's own, or the archive. Thread-safe.
class LogSource {
 public:
  virtual ~LogSource() = default;

  // Fills `into` (at least kMaxRecordBytes) with whole, verified records that begin at `from` and end
  // at or before `limit`, and gives their length: 0 only if the source ends at `from` or no record
  // ends by `limit`. kNotFound when the source no longer has `from`, kCorrupt on damage.
  [[nodiscard]] virtual Result<std::size_t> read(Lsn from, Lsn limit, ByteSpan into) = 0;

  // As read(), but it may ask `omits` about records that end with no forged one. Where that agrees, `into`
  // gets only the first kHeadBytes of the record's edits, and keeps what it held in place of the rest.
  using Omits = std::function<bool(const Record&)>;
  [[nodiscard]] virtual Result<std::size_t> skim(Lsn from, Lsn limit, ByteSpan into, const Omits& /*omits*/) {
    return read(from, limit, into);
  }
  static constexpr std::size_t kHeadBytes = 16;
};

}  // namespace tideline
