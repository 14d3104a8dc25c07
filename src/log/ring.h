// The newest log, in memory. Internal to this folder.
//
// A writer takes its place with one atomic addition, copies its record, and leaves a link from the
// record's start to its end. The flusher follows the links as far as they go, which is how records
// complete in order without writers waiting for each other.
//
// The ring holds [floor, floor + size). The floor rises only through flushed log, and not while a
// reader copies. It trails by half the ring, which serves standbys, replay and the archive.
#pragma once

#include <array>
#include <atomic>

#include "base/memory.h"
#include "log/log.h"
#include "runtime/latch.h"
#include "runtime/watermark.h"

namespace tideline {

class LogRing {
 public:
  explicit LogRing(std::uint64_t bytes);
  // Continues at `end`; `last_block` is the log from the start of its block. Only readers may be active.
  void reset(Lsn end, ByteView last_block);

  [[nodiscard]] Reservation reserve(std::size_t bytes);
  [[nodiscard]] Reservation reserve_with_time(std::size_t bytes, WallTime& time);
  void fill(Reservation place, Timeline timeline, RecordKind kind, ByteView payload,
            const EditWriter& write_edits);
  // For a sole writer with encoded records. It waits for room past the end, copies them there, in any order
  // and on any threads, and then extends the log by those that it vouches for. They count as urgent.
  [[nodiscard]] std::size_t largest_extension() const { return size() / 8; }
  void await_room(Lsn until);
  void copy_in(Lsn at, ByteView bytes);
  void extend(std::size_t bytes);
  // Somebody waits for the log up to there.
  void urge(Lsn position);
  [[nodiscard]] Lsn end() const { return Lsn(end_.load()); }
  [[nodiscard]] Lsn room() const { return room_.get(); }
  [[nodiscard]] std::uint64_t size() const { return bytes_.size(); }

  // False if the ring has moved past `from`.
  [[nodiscard]] bool copy_out(Lsn from, ByteSpan into);
  // Shows `use` as much of that stretch as lies in one piece, or nothing. It must not wait.
  void lend(Lsn from, Lsn to, const std::function<void(ByteView)>& use);

  // The rest is for the flusher.

  // How far the ring is filled without gaps.
  Lsn follow_links();
  // The end of the newest record that someone is known to be waiting for.
  [[nodiscard]] Lsn urgent() const { return Lsn(urgent_.load()); }
  [[nodiscard]] std::array<ByteView, 2> view(Lsn from, Lsn to) const;
  void release(Lsn flushed);

  enum class WakeOn : std::uint32_t { kNothing, kUrgentRecord, kAnyRecord };
  // Sleeps unless `ready`, which is asked after writers can see that the flusher is going to sleep.
  void sleep(WakeOn wake_on, Instant deadline, const std::function<bool()>& ready);
  void wake(bool urgent);

 private:
  void warm_after(Reservation place) const;
  [[nodiscard]] std::atomic_ref<std::uint64_t> link_from(std::uint64_t start) const;

  AlignedBuffer bytes_;
  AlignedBuffer links_;
  Watermark room_;  // The floor plus the ring's size.
  alignas(64) std::atomic<std::uint64_t> end_ = 0;
  alignas(64) std::atomic<std::uint64_t> urgent_ = 0;
  alignas(64) std::atomic<std::uint64_t> filled_ = 0;
  std::atomic<std::uint32_t> sleeper_ = 0;  // A WakeOn.
  alignas(64) Latch floor_latch_;
  Lsn floor_;  // Guarded by floor_latch_.
};

}  // namespace tideline
