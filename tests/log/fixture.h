#pragma once

#include <random>
#include <thread>
#include <vector>

#include "log/log.h"
#include "support/support.h"

namespace tideline {

// A data folder with a log of tiny segments behind the smallest ring, so that tests cross both often.
struct LogNode {
  LogNode() { reopen(); }

  void close() {
    log.reset();
    control.reset();
  }
  void reopen() {
    close();
    control = must(Control::open(dir.path()));
    log = must(Log::open(*control, options));
  }

  Lsn write(ByteView edits, RecordKind kind = RecordKind::kPages, ByteView note = {}) const {
    const Reservation place = log->reserve(note.size(), edits.size());
    log->fill(place, kind, note, edits);
    return place.end;
  }
  // Gives the log's end, once it is flushed.
  Lsn write_random(std::size_t bytes, std::mt19937_64& random, std::size_t longest = 20'000) const {
    for (const Lsn until = log->end() + bytes; log->end() < until;) {
      write(Bytes(random() % longest, static_cast<char>(random())));
    }
    return flush();
  }
  [[nodiscard]] Lsn flush() const {
    CHECK(log->flushed().wait(log->end()));
    return log->end();
  }
  [[nodiscard]] Bytes contents(Lsn from = {}) const {
    Bytes all;
    Bytes buffer(kMaxRecordBytes, '\0');
    while (const std::size_t size = must(log->read(from + all.size(), Lsn::max(), buffer))) {
      all.append(buffer, 0, size);
    }
    return all;
  }

  ScratchDir dir;
  LogOptions options{.buffer_bytes = 0, .smallest_segment_bytes = 256 * kKiB, .largest_segment_bytes = kMiB};
  std::unique_ptr<Control> control;
  std::unique_ptr<Log> log;
};

// Waits for background work. The limit only keeps a failing test from hanging.
template <class Condition>
bool eventually(Condition condition) {
  for (const Instant limit = now() + 60s; !condition(); sleep_for(2ms)) {
    if (now() > limit) return false;
  }
  return true;
}

}  // namespace tideline
