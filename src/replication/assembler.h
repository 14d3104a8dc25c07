// Puts chunks back in order, and hands whole records to the log. Internal to this folder. Thread-safe.
//
// Chunks may overlap or come twice. They wait in a window ahead of the log, from where they can be passed on
// at once. Whoever closes the first gap appends, so nobody waits for another's network, and only one for the
// disk. A chunk that is next in line goes straight to the log, while that has room.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <vector>

#include "base/memory.h"
#include "log/log.h"
#include "replication/stream_messages.h"
#include "runtime/sync.h"

namespace tideline {

struct LogRange {
  Lsn from;
  Lsn until;

  [[nodiscard]] bool empty() const { return until <= from; }
};

class Assembler {
 public:
  static constexpr std::uint64_t kWindowBytes = 64 * kMiB;

  // `disk_limit` is that of ReceiverHooks.
  explicit Assembler(Log& log, std::function<Lsn()> disk_limit = {})
      : log_(log),
        disk_limit_(std::move(disk_limit)),
        base_(log.end()),
        appended_(log.end()),
        next_(log.end()) {}

  // The chunk must end by window_end(). After an error nothing more is appended. Whoever appends waits for
  // the horizon, if there is one, to pass what has come.
  [[nodiscard]] Result<> deliver(stream::Chunk chunk, ByteView bytes, const std::stop_token& stop,
                                 const std::function<Lsn()>& horizon = {});

  // The first byte that is missing.
  [[nodiscard]] Lsn next() const { return next_; }
  [[nodiscard]] Lsn appended() const { return appended_; }
  [[nodiscard]] Lsn window_end() const { return appended() + kWindowBytes; }
  // The first missing stretch from `position` on. The last one ends at Lsn::max().
  [[nodiscard]] LogRange gap_from(Lsn position) const;

  // Whether the byte at `position` came before the deadline or a stop request.
  [[nodiscard]] bool await(Lsn position, Instant deadline, const std::stop_token& stop);
  // As many bytes as have come without a gap, unverified. None if the log has them by now.
  [[nodiscard]] std::size_t copy_out(Lsn from, ByteSpan into) const;

 private:
  struct Waiter {
    Lsn position;
    CondVar arrived;
  };

  // These five require mutex_.
  Result<> append_directly(std::unique_lock<Mutex>& lock, ByteView bytes, const std::stop_token& stop);
  void fill_gaps(std::unique_lock<Mutex>& lock, Lsn start, ByteView bytes);
  [[nodiscard]] LogRange find_gap(Lsn position) const;
  void note_arrival(LogRange range);
  void start_over();

  void store(Lsn start, ByteView bytes);
  Result<> append(Lsn until, Lsn record_end, const std::function<Lsn()>& horizon,
                  const std::stop_token& stop);
  [[nodiscard]] ByteView view(Lsn from, Lsn until) const;

  Log& log_;
  const std::function<Lsn()> disk_limit_;
  // A ring, followed by a copy of its beginning, so that every record lies somewhere in one piece.
  const AlignedBuffer window_{kWindowBytes + kMaxRecordBytes};

  mutable Mutex mutex_;          // Guards changes to all below. Bytes that have come do not change.
  std::list<LogRange> filling_;  // The gaps in these are being filled, and base_ stays meanwhile.
  CondVar filled_;
  Lsn base_;  // What lies at the start of the window, or did some laps ago.
  std::atomic<Lsn> appended_;
  std::atomic<Lsn> next_;
  std::map<Lsn, Lsn> early_;  // What has come beyond next_: until, from.
  Lsn record_end_;            // Where a record is said to end.
  bool appending_ = false;
  std::vector<Waiter*> waiters_;
};

}  // namespace tideline
