// Looks after the log's disk space, on a thread of its own: prepares segments ahead of the writers,
// retires those that retention gives up, and decides when writes are refused (I12). Internal to this
// folder.
//
// As the disk fills, the reserve goes in this order: below all of it, new writes are refused, and
// below seven eighths clean-up waits, and below three quarters deletions are refused too; below half, the log
// stops growing ahead and a standby stops receiving, which leaves the rest to page files and checkpoints;
// only log that is already in the ring may take the last byte.
#pragma once

#include <atomic>
#include <mutex>

#include "log/kept/collector.h"
#include "log/log.h"
#include "log/page_growth.h"
#include "log/segments.h"
#include "log/tightest_disk.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {

// How far a standby may take log. In recycled segments that takes no room, but its pages may. So below half
// the reserve, it goes on only while the disk gets no fuller.
class ReceivingLimit {
 public:
  void observe(Lsn flushed, std::uint64_t free_bytes, std::uint64_t reserve_bytes);
  void forget() { free_when_short_ = 0; }
  [[nodiscard]] Lsn until() const { return until_.load(); }  // From any thread.

 private:
  std::uint64_t free_when_short_ = 0;
  std::atomic<Lsn> until_ = Lsn::max();
};

class LogKeeper {
 public:
  LogKeeper(Control& control, Segments& segments, const Watermark& flushed, const LogOptions& options);

  [[nodiscard]] Lsn start() const { return start_.load(); }
  [[nodiscard]] Retention& retention() { return retention_; }
  [[nodiscard]] Result<> admit(Lsn end, Lsn LogRoom::* kind) const;
  [[nodiscard]] Result<> admit_clean_up(Lsn end) const;
  [[nodiscard]] std::uint64_t room_bytes(Lsn end) const {
    return std::min(disk_room().for_writes, limit_at_.load()).bytes_since(end);
  }
  [[nodiscard]] LogRoom disk_room() const;
  void limit_to(LogRoom of_standbys) { standbys_room_.store(of_standbys, growth_.total()); }
  [[nodiscard]] PageGrowth& page_growth() { return growth_; }
  [[nodiscard]] const PageGrowth& page_growth() const { return growth_; }
  [[nodiscard]] std::uint64_t bytes_per_second() const;

  // For a standby that is about to take log from `end` on.
  [[nodiscard]] Result<> admit_received(Lsn end) const;
  // Whether so much log, which ends an election, may go into the last half of the reserve.
  [[nodiscard]] bool may_reserve_take(std::uint64_t bytes) const { return bytes <= reserve_bytes_ / 4; }
  // Makes the segments reach `until` now.
  [[nodiscard]] Result<> cover(Lsn until, bool may_use_reserve);
  // Wakes the thread early once a good part of what it prepared is used.
  void note_flushed(Lsn flushed);

  // Keeps the thread off the control file while the log is cut. A failover waits for this, so it does
  // not wait for slow work on files, as pause() does.
  [[nodiscard]] std::unique_lock<Mutex> freeze_positions() { return std::unique_lock(positions_mutex_); }
  // Keeps the thread away altogether, for restart_at().
  [[nodiscard]] std::unique_lock<Mutex> pause() { return std::unique_lock(step_mutex_); }
  void restart_at(Lsn start);

 private:
  using Space = ReservedDisk;

  // It shrinks by what the pages grow after it was stored.
  struct SharedRoom {
    [[nodiscard]] LogRoom load(std::uint64_t grown) const {
      return LogRoom{for_writes, for_deletions}.less(grown);
    }
    void store(LogRoom room, std::uint64_t grown) {
      const auto raised = [&](Lsn until) { return until == Lsn::max() ? until : until + grown; };
      for_writes = raised(room.for_writes);
      for_deletions = raised(room.for_deletions);
    }
    std::atomic<Lsn> for_writes = Lsn::max();
    std::atomic<Lsn> for_deletions = Lsn::max();
  };

  void run(const std::stop_token& stop);
  // Each gives whether it did something, after which there may be more to do.
  Result<bool> step();
  Result<bool> prepare(Lsn flushed, Space space);
  Result<bool> retire(Lsn flushed, Space space);
  Result<> record_reach();
  Result<> empty_bin(Space space);
  void measure_rate(Lsn flushed);
  void update_admission(Lsn flushed, Space space);

  [[nodiscard]] Result<Space> space() const;
  [[nodiscard]] std::uint64_t planned_bytes() const {
    return std::max<std::uint64_t>(recent_bytes_, demanded_bytes_);
  }
  [[nodiscard]] bool busy() const { return recent_bytes_ > kMiB; }
  // Space that the log may hold without needing it.
  [[nodiscard]] std::uint64_t slack_bytes(Space space) const;
  [[nodiscard]] std::uint64_t segment_bytes_near(std::uint64_t wanted) const;
  [[nodiscard]] std::uint64_t segment_bytes_for_rate() const {
    return segment_bytes_near(planned_bytes() / 8);
  }
  [[nodiscard]] std::uint64_t segment_bytes() const;
  [[nodiscard]] std::uint64_t wanted_ahead() const;
  [[nodiscard]] std::uint64_t most_ahead(Space space) const;

  Control& control_;
  Segments& segments_;
  const Watermark& flushed_;
  const LogOptions options_;
  std::atomic<Lsn> start_;
  Retention retention_;

  PageGrowth growth_;
  SharedRoom own_room_;
  SharedRoom standbys_room_;
  std::atomic<Lsn> limit_at_ = Lsn::max();
  std::atomic<std::uint64_t> reserve_bytes_ = 0;
  std::atomic<Lsn> needed_from_{};
  std::atomic<Lsn> covered_until_{};  // No segment before it is spare, however far behind the flush is.
  std::atomic<std::uint64_t> recent_bytes_ = 0;    // The log written lately; older bytes count ever less.
  std::atomic<std::uint64_t> demanded_bytes_ = 0;  // What it might have been with segments to spare.
  std::atomic<std::uint64_t> peak_bytes_ = 0;      // The highest recent_bytes_, fading slowly.
  std::atomic<Lsn> wake_at_ = Lsn::max();

  Mutex positions_mutex_;    // Held from choosing a position until the control file has it.
  Mutex step_mutex_;         // Guards the next eight.
  Instant busy_at_ = now();  // A node that has just started is about to be busy.
  Instant bin_emptied_at_ = now();
  ReceivingLimit receiving_;
  Lsn measured_;
  Instant measured_at_ = now();
  Lsn reach_recorded_;
  Instant reach_recorded_at_ = now();
  std::optional<Collector> collector_;  // Once a file may have been kept.

  Mutex wake_mutex_;
  CondVar wake_;
  Task thread_;
};

}  // namespace tideline
