// A node's log: a ring in memory in front of segment files, flushed in groups by one thread.
//
//   saved, marked <= flushed <= written <= end, and each is a record boundary.
//
// A primary appends and a standby receives. Thread-safe, except where noted.
#pragma once

#include <functional>
#include <memory>

#include "log/control.h"
#include "log/flush_mark.h"
#include "log/record.h"
#include "log/retention.h"
#include "log/source.h"
#include "runtime/watermark.h"

namespace tideline {

struct LogOptions {
  std::uint64_t buffer_bytes = 128 * kMiB;  // Rounded up to a power of two, and to 4 MiB.
  // Writes are refused while the node keeps more log than this. 0 leaves it to the disk. Keep the
  // checkpointer's redo distance well under it.
  std::uint64_t limit_bytes = 0;
  // Writes are refused while the disk has less free space than this, or than an eighth of its size if
  // that is less. The rest is for work already admitted, replay and timeline starts.
  std::uint64_t reserve_bytes = 512 * kMiB;
  // Segments grow with the rate of writing, within these bounds.
  std::uint64_t smallest_segment_bytes = 2 * kMiB;
  std::uint64_t largest_segment_bytes = 64 * kMiB;
  // Hears of each flush before flushed() shows it.
  std::function<void(Lsn)> note_flush = [](Lsn) {};
};

// The positions up to which a disk has room for log.
struct LogRoom {
  Lsn for_writes = Lsn::max();
  Lsn for_deletions = Lsn::max();  // They make room in the pages, so they may use a quarter of the reserve.

  [[nodiscard]] LogRoom less(std::uint64_t bytes) const {
    const auto lower = [&](Lsn until) {
      return until == Lsn::max() ? until : Lsn(until.bytes_since(Lsn(bytes)));
    };
    return {lower(for_writes), lower(for_deletions)};
  }
};

struct LogStatistics {
  std::uint64_t disk_bytes;  // All segments, those prepared ahead included.
  std::uint64_t room_bytes;  // How much more log until writes are refused.
  std::uint64_t bytes_per_second;
  std::uint64_t flushes;
  Duration flush_time;  // In all.
};

// Hears of progress on the thread that made it, so that no thread has to be woken just to pass it on.
// The calls must be quick.
class LogObserver {
 public:
  virtual ~LogObserver() = default;
  virtual void on_written(Lsn /*written*/) {}
  virtual void on_flushed(Lsn /*flushed*/) {}
};

// A record's place in the log. Nothing after it can be flushed until it is filled.
struct Reservation {
  Lsn start;
  Lsn end;
};

class Log : public LogSource {
 public:
  // Finds the intact end by reading on from the latest position that the control state vouches for,
  // and syncs what it found. Log that turns out to be missing below there is kCorrupt.
  static Result<std::unique_ptr<Log>> open(Control& control, const LogOptions& options);
  // restart_at() for a log that is not open, and may be too damaged to open.
  [[nodiscard]] static Result<> restart_closed(Control& control, Lsn start, const History& history);

  // Ask before each write, outside any latch; not for commits or work that frees space. kDiskFull,
  // naming what holds the log, while space is short (I12). Two atomic loads otherwise.
  [[nodiscard]] virtual Result<> admit() const = 0;
  [[nodiscard]] virtual Result<> admit_deletion() const = 0;
  // For undoing and tidying rows, which can log more than writing them did.
  [[nodiscard]] virtual Result<> admit_clean_up() const = 0;
  // Ask outside any latch before work that frees space. Returns once reserve() is unlikely to wait, or with
  // kDiskFull if the flush is stuck for lack of space.
  [[nodiscard]] virtual Result<> await_buffer_room() const = 0;
  // On this node's disk, and within what limit_to() said.
  [[nodiscard]] virtual LogRoom disk_room() const = 0;
  // A primary admits no write that its standbys could not store, for that would never be saved.
  virtual void limit_to(LogRoom of_standbys) = 0;
  // A page takes disk space for the first time, and so lessens the room here and on the standbys.
  virtual void note_new_page(std::uint64_t bytes) = 0;
  // What those took since the log ended at `position`. A standby that has replayed no further owes as much.
  [[nodiscard]] virtual std::uint64_t new_page_bytes_since(Lsn position) const = 0;

  // Takes the next place, and waits only for the local flush, when the ring is full. Callers may
  // hold latches. It cannot fail: writes are admitted beforehand, and a failed sync ends the process.
  [[nodiscard]] virtual Reservation reserve(std::size_t payload_bytes, std::size_t edit_bytes) = 0;
  // The same, and reads the clock. Such times rise in log order, unless the clock goes back.
  [[nodiscard]] virtual Reservation reserve_with_time(std::size_t payload_bytes, std::size_t edit_bytes,
                                                      WallTime& time) = 0;
  virtual void fill(Reservation place, RecordKind kind, ByteView payload, const EditWriter& write_edits) = 0;
  void fill(Reservation place, RecordKind kind, ByteView payload, ByteView edits) {
    CHECK(place.start + record_bytes(payload.size(), edits.size()) == place.end);
    fill(place, kind, payload, [edits](char* out) { store_raw(out, edits); });
  }
  // A record without page edits. Gives its end.
  Lsn append(RecordKind kind, ByteView payload) {
    const Reservation place = reserve(payload.size(), 0);
    fill(place, kind, payload, ByteView());
    return place.end;
  }

  // Verifies and appends whole records that begin at end(). One caller at a time. After an error
  // some may have been taken; after kDiskFull, retry later from end().
  [[nodiscard]] virtual Result<> receive(Lsn start, ByteView records) = 0;

  // These three need that nobody appends or receives meanwhile, and are durable on return.
  // Takes on another history and cuts what lies past the fork from it, which must not be below the ceiling.
  // A rewind passes what else changes with the cut, to make them one step.
  [[nodiscard]] virtual Result<> adopt(const History& history,
                                       const std::function<void(ControlState&)>& also) = 0;
  [[nodiscard]] Result<> adopt(const History& history) {
    return history == this->history() ? Result<>() : adopt(history, [](ControlState&) {});
  }
  // Branches the history at end() and appends a timeline-start record. Gives that record's end.
  [[nodiscard]] virtual Result<Lsn> start_timeline(Timeline timeline) = 0;
  // Drops the whole log and continues at `start` under `history`, after pages were copied in. In the
  // same control update, the redo pointer and the ceiling become `start`, and all patches are dropped.
  [[nodiscard]] virtual Result<> restart_at(Lsn start, const History& history) = 0;

  // For a primary that saves on this disk alone: no flush of the present timeline counts until `witness` has
  // stored its mark elsewhere. It hears at once of the flushes so far. Null ends that.
  using Witness = std::function<Result<>(FlushMark)>;
  [[nodiscard]] virtual Result<> set_witness(Witness witness) = 0;

  // A flush then ends without its mark, which comes with the next one, or alone after a short pause. That
  // spares each flush a sync. A new history ends it, and so does a witness.
  virtual void let_marks_wait(bool late) = 0;
  // How far flushes have their marks. The observer hears of a rise as of a flush.
  [[nodiscard]] virtual Lsn marked() const = 0;
  // How long a mark has lately taken by itself.
  [[nodiscard]] virtual Duration mark_time() const = 0;

  // Fills `into` with log as it is stored: not verified, nor cut at records. It must end by written().
  [[nodiscard]] virtual Result<> read_raw(Lsn from, ByteSpan into) = 0;

  // Shows `use` those same bytes where they are, if they lie in memory in one piece. Writers may be waiting
  // for that room, so `use` must not wait.
  [[nodiscard]] virtual bool lend_raw(Lsn from, Lsn to, const std::function<void(ByteView)>& use) = 0;
  // Up to here, receive() need not wait for a flush.
  [[nodiscard]] virtual Lsn buffer_end() const = 0;

  // From now on, read() and the kept log take all that is flushed so far from the disk, so its damage shows.
  virtual void forget_flushed() = 0;

  // One observer at a time; null removes it, and waits for a call that is under way.
  virtual void observe(LogObserver* observer) = 0;
  // The log deletes by this rule in the background.
  [[nodiscard]] virtual Retention& retention() = 0;
  [[nodiscard]] virtual LogStatistics statistics() const = 0;

  [[nodiscard]] virtual History history() const = 0;
  [[nodiscard]] virtual Lsn start() const = 0;
  // How far it had been flushed when it was opened, less what was cut since. If that is past end(), damage
  // has taken log that may be saved.
  [[nodiscard]] virtual Lsn once_flushed() const = 0;
  // The end of the last reservation.
  [[nodiscard]] virtual Lsn end() const = 0;
  // Filled without gaps up to here; read() reaches this far. It rises when a flush begins, which is at once
  // if somebody waits for flushed() or saved() and else within a millisecond or so, and in between with every
  // 128 to 256 KiB.
  [[nodiscard]] virtual const Watermark& written() const = 0;
  [[nodiscard]] virtual const Watermark& flushed() const = 0;
  // Durable on a primary and a synchronous standby. Whoever learns that raises it, never past flushed.
  // It starts at the redo pointer.
  [[nodiscard]] virtual Watermark& saved() = 0;
};

}  // namespace tideline
