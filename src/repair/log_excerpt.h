#pragma once

#include "log/record.h"

namespace tideline {

// A view of whole, verified records.
struct LogExcerpt {
  Lsn start;
  ByteView records;

  [[nodiscard]] Lsn end() const { return start + records.size(); }
  [[nodiscard]] RecordCursor cursor() const { return {records, start}; }

  // Of `raw` log from `at`, which may begin and end within a record. Empty, at the end of `raw`, if that has
  // none.
  static LogExcerpt within(ByteView raw, Lsn at, const History& history);
};

}  // namespace tideline
