// A node's log: a ring in memory in front of segment files, flushed in groups by one thread.
//
//   saved <= flushed <= written <= end, and each is a record boundary.
//
// A primary appends and a standby receives. Thread-safe, except where noted.
#pragma once

#include <functional>
#include <memory>

#include "base/watermark.h"
#include "log/control.h"
#include "log/record.h"
#include "log/source.h"

namespace tideline {

struct LogOptions {
  std::uint64_t buffer_bytes = 128 * kMiB;
};

// A record's place in the log. Nothing after it can be flushed until it is filled.
struct Reservation {
  Lsn start;
  Lsn end;
};

class Log : public LogSource {
 public:
  // Finds the intact end by reading on from the control state's ceiling or redo pointer, whichever is
  // later, and syncs what it found. Log that turns out to be missing below there is kCorrupt.
  static Result<std::unique_ptr<Log>> open(Control& control, const LogOptions& options);

  // Takes the next place, and waits only for the local flush, when the ring is full. Callers may
  // hold latches. It cannot fail: writes are admitted beforehand, and a failed sync ends the process.
  [[nodiscard]] virtual Reservation reserve(std::size_t note_bytes, std::size_t edit_bytes) = 0;
  virtual void fill(Reservation place, RecordKind kind, ByteView note, ByteView edits) = 0;
  // A record without page edits. Gives its end.
  Lsn append(RecordKind kind, ByteView note) {
    const Reservation place = reserve(note.size(), 0);
    fill(place, kind, note, {});
    return place.end;
  }

  // Verifies and appends whole records that begin at end(). One caller at a time.
  [[nodiscard]] virtual Result<> receive(Lsn start, ByteView records) = 0;

  // These three need that nobody appends or receives meanwhile, and are durable on return.
  // Takes on another history and cuts what lies past the fork from it, which must not be below the ceiling.
  [[nodiscard]] virtual Result<> adopt(const History& history) = 0;
  // Branches the history at end() and appends a timeline-start record. Gives that record's end.
  [[nodiscard]] virtual Result<Lsn> start_timeline(Timeline timeline) = 0;
  // Drops the whole log and continues at `start` under `history`, after pages were copied in. In the
  // same control update, the redo pointer and the ceiling become `start`.
  [[nodiscard]] virtual Result<> restart_at(Lsn start, const History& history) = 0;

  [[nodiscard]] virtual History history() const = 0;
  [[nodiscard]] virtual Lsn start() const = 0;
  // The end of the last reservation.
  [[nodiscard]] virtual Lsn end() const = 0;
  // Filled without gaps up to here; read() reaches this far.
  [[nodiscard]] virtual const Watermark& written() const = 0;
  [[nodiscard]] virtual const Watermark& flushed() const = 0;
  // Durable on a primary and a synchronous standby. Whoever learns that raises it, never past flushed.
  // It starts at the redo pointer.
  [[nodiscard]] virtual Watermark& saved() = 0;
};

}  // namespace tideline
