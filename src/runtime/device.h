#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>

#include "runtime/allowance.h"
#include "runtime/clock.h"
#include "runtime/file.h"
#include "runtime/sync.h"

namespace tideline {

// What a device has done for this process.
struct DeviceLoad {
  // What clients waited for since the process began: the writes and syncs of commits, and cache misses.
  std::uint64_t operations = 0;
  Duration waited{};
  // Of every urgency, with each transfer of a batch.
  std::uint64_t all_operations = 0;
  std::uint64_t all_bytes = 0;
  // For how long work of any one urgency has been under way without any of it ending.
  Duration oldest{};
};

// Shares one device between the work that clients wait for and the rest.
//
// A disk serves requests about in order, so a commit's flush waits for all that was sent before it. Flushes
// and cache misses therefore go at once, and other work only as far as a window of bytes in flight allows.
// The window opens while they take less than half as long again as they do with it shut, and that is measured
// anew about once a second. So a slow or crowded disk still gives the background its share, and an idle one
// gives it everything. Work that can be put off gets less: see SpareTime, and journal/spare-time.md.
class Device {
 public:
  static constexpr std::size_t kUsualQueue = 256;

  // The kernel holds `queue` requests for it at most.
  explicit Device(std::size_t queue = kUsualQueue, bool in_memory = false)
      : in_memory_(in_memory), read_places_(queue / 8 * 5), write_places_(queue / 4) {}
  // Lives as long as the process.
  static Device& of_file(int descriptor);

  // One transfer, or several that are sent together.
  class Turn {
   public:
    Turn(Device& device, Urgency urgency, std::size_t bytes, std::size_t transfers = 1, bool writing = false);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

   private:
    Device& device_;
    const Urgency urgency_;
    const std::size_t bytes_;
    const std::size_t transfers_;
    const bool pressing_;
    const bool firm_;
    Instant began_;
    std::optional<Allowance::Loan> places_;
  };

  // Covers a step of work that may be put off, and only for so long. It waits for a moment when the log is
  // not held up and no other bulk work is under way. For a while after the log was held up, such steps go one
  // at a time. Hold no lock that others need.
  class SpareTime {
   public:
    SpareTime(Device& device, const std::function<bool()>& may_wait);
    SpareTime(const SpareTime&) = delete;
    SpareTime& operator=(const SpareTime&) = delete;
    ~SpareTime() { --device_.spare_steps_; }

   private:
    Device& device_;
  };

  // The most to ask for in one turn.
  [[nodiscard]] std::size_t piece_bytes(Urgency urgency) const;
  [[nodiscard]] std::size_t piece_transfers() const { return write_places_.size(); }
  [[nodiscard]] std::size_t window_bytes() const { return window_.load(std::memory_order_relaxed); }
  [[nodiscard]] DeviceLoad load() const;
  // A tmpfs, where a transfer is only a copy.
  [[nodiscard]] bool in_memory() const { return in_memory_; }

  static constexpr std::size_t kLeastWindowBytes = kMiB;
  static constexpr std::size_t kMostWindowBytes = 16 * kMiB;

 private:
  struct alignas(64) Tally {
    std::atomic<std::uint32_t> under_way = 0;
    std::atomic<Instant> moved_at{};
    std::atomic<std::uint64_t> operations = 0;
    std::atomic<std::uint64_t> transfers = 0;
    std::atomic<std::uint64_t> bytes = 0;
    std::atomic<std::int64_t> nanoseconds = 0;
  };
  // The latency of one kind of work that clients wait for.
  struct Gauge {
    std::uint64_t operations = 0;  // As of the epoch's start.
    std::int64_t nanoseconds = 0;
    double undisturbed = 0;
  };
  struct Line {
    std::uint64_t asked = 0;
    std::uint64_t admitted = 0;
    std::size_t bytes_in_flight = 0;
  };

  [[nodiscard]] std::size_t window_for(Urgency urgency) const;
  Line& line_for(Urgency urgency, bool firm);
  void admit(Urgency urgency, bool firm, std::size_t bytes);
  void release(Urgency urgency, bool firm, std::size_t bytes, Instant time);
  void end_epoch(Instant time);
  void note_commit(std::size_t bytes, Instant began, Instant ended);
  [[nodiscard]] bool take_spare_time();

  const bool in_memory_;
  // Whoever finds the kernel's queue full sleeps in it, a worker with all its sessions. So batches of misses
  // wait here, and leave room for flushes and for single reads, whose session may hold a lock.
  Allowance read_places_;
  Allowance write_places_;                          // Apart, as reads need the frames that these free.
  std::atomic<std::uint32_t> pressing_writes_ = 0;  // Turns that are under way, or wait for places.
  std::array<Tally, 5> tallies_;                    // By urgency.
  std::atomic<std::size_t> window_ = kLeastWindowBytes;
  std::atomic<std::size_t> last_commit_bytes_ = 0;
  std::atomic<Instant> log_held_up_until_{};
  std::atomic<std::uint32_t> spare_steps_ = 0;

  Mutex mutex_;  // Guards the rest.
  CondVar moved_;
  Line bulk_;
  Line catching_up_;
  Line firm_;
  std::array<Gauge, 2> gauges_;
  std::size_t earned_window_ = kLeastWindowBytes;
  Instant epoch_began_;
  std::uint64_t epoch_ = 0;
  bool window_was_full_ = false;
};

// While this task's writes are *pressing*, batches of misses get half of their places on that device. More
// places for the writes would free frames as well, but delay commits. See journal/saturated-disk.md.
void set_writes_pressing(bool pressing);

// While this task has a *firm share*, its bulk work or catching up has a window apart from all other such
// work. It is for work that limits its own pace.
void set_firm_share(bool firm);

// Of the device that holds `folder`. Only the first call for a folder touches the disk.
[[nodiscard]] DeviceLoad device_load(const Path& folder);

}  // namespace tideline
