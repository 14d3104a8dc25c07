// What it costs to make up an absence by log, and by pages. Pure; journal/rejoin.md has the measurements.
#pragma once

#include "log/record.h"

namespace tideline {

// What some log does to pages.
struct LogSample {
  std::uint64_t bytes = 0;
  std::uint64_t cleared_pages = 0;  // Replay writes these without reading them.
  std::uint64_t edits = 0;          // All the others.
  std::uint64_t edit_bytes = 0;

  [[nodiscard]] Result<> add(RecordCursor records);
};

struct Absence {
  std::uint64_t changed_pages = 0;  // Since the node's redo pointer.
  LogSample sample;                 // Of the missed log.
};

// In the time that one byte takes between machines.
struct CatchUpCosts {
  std::uint64_t by_log = 0;
  std::uint64_t by_pages = 0;
};

// `own_bytes` is the log that the node holds past its redo pointer.
[[nodiscard]] CatchUpCosts costs_of(const Absence& absence, std::uint64_t missed_bytes,
                                    std::uint64_t own_bytes, std::uint64_t cache_bytes);

}  // namespace tideline
