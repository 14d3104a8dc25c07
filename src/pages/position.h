#pragma once

#include <algorithm>
#include <atomic>

#include "log/log.h"

namespace tideline {

// Where the cache stands in the log. The replayer moves it until the node starts writing.
class CachePosition {
 public:
  CachePosition(Log& log, const ControlState& at_open)
      : opened_at(at_open.redo),
        consistent_at(std::max({at_open.redo, at_open.ceiling, at_open.consistency_point})),
        replayed(at_open.redo),
        dispatched(at_open.redo),
        log_(log) {}

  [[nodiscard]] Lsn applied() const { return writable ? log_.end() : replayed.get(); }
  // Applied and saved. Only saved log is ever replayed.
  [[nodiscard]] const Watermark& settled() const { return writable ? log_.saved() : replayed; }
  [[nodiscard]] bool consistent() const { return replayed.get() >= consistent_at; }

  const Lsn opened_at;
  const Lsn consistent_at;  // No page was on disk past this when the cache opened.
  Watermark replayed;
  std::atomic<Lsn> dispatched;  // No page under replay is past this.
  std::atomic<bool> writable = false;
  std::atomic<bool> caught_up = false;  // Replay has once kept up with the log.

 private:
  Log& log_;
};

}  // namespace tideline
