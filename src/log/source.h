#pragma once

#include "base/bytes.h"
#include "base/ids.h"

namespace tideline {

// Somewhere to read log from: a node's own, or the archive. Thread-safe.
class LogSource {
 public:
  virtual ~LogSource() = default;

  // Fills `into` (at least kMaxRecordBytes) with whole, verified records that begin at `from` and end
  // at or before `limit`, and gives their length: 0 only if the source ends at `from` or no record
  // ends by `limit`. kNotFound when the source no longer has `from`, kCorrupt on damage.
  [[nodiscard]] virtual Result<std::size_t> read(Lsn from, Lsn limit, ByteSpan into) = 0;
};

}  // namespace tideline
