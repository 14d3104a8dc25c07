#pragma once

#include "node/parts/storage.h"
#include "runtime/device.h"
#include "shard/health.h"

namespace tideline {

// Measures this node's processor and disks, a slice at a time. It never waits for a disk. For one task.
class Gauges {
 public:
  Gauges(Storage& storage, Duration slice);

  // Returns at the slice's end. Of the network it gives only the work.
  [[nodiscard]] Slice measure(const std::stop_token& stop);
  // Whether the last slices had work to do. An idle node measures coarsely, to cost nothing.
  [[nodiscard]] bool busy() const { return now() < busy_until_; }

 private:
  struct Counters {
    Instant at;
    Duration processor{};
    DeviceLoad log_disk;
    DeviceLoad page_disk;
    Lsn end;
    Lsn flushed;
    std::uint64_t flushes = 0;
    Duration flush_time{};
  };

  [[nodiscard]] Counters read();
  [[nodiscard]] Duration sleep_through_slice(const std::stop_token& stop);

  Storage& storage_;
  const Duration slice_;
  Counters last_;
  Instant due_ = now();
  Instant busy_until_;
};

}  // namespace tideline
