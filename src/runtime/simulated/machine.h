// Simulated hardware. Each fault ends at a time that is set when it begins.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "runtime/device.h"
#include "runtime/run_file.h"
#include "runtime/simulated/scheduler.h"
#include "runtime/simulated/volume.h"

namespace tideline::simulated {

// A delay that is added for a while.
struct Slowness {
  Duration delay{};
  Time until{};

  [[nodiscard]] Duration at(Time time) const { return time < until ? delay : Duration(); }
};

struct Disk {
  Volume volume;
  std::uint64_t capacity = 64 * kGiB;
  Duration latency = 200us;
  Slowness slowness;
  Time stalled_until{};
  std::uint64_t bytes_per_second = 0;  // If set, transfers queue behind each other, and syncs behind those.
  Time busy_until{};
};

// A machine's way to a disk.
struct Mount {
  std::shared_ptr<Disk> disk;
  Time hung_until{};
  Time failing_until{};  // Every call gives EIO.
  std::optional<Device> device{std::in_place};
};

// One direction between two machines.
struct Link {
  Time cut_until{};
  Slowness slowness;
};

struct Machine {
  std::string name;
  std::string host;
  std::size_t cpus = 2;
  Clock clock;
  Duration wall_error{};
  Time off_until{};
  std::map<std::string, Mount> mounts;   // By the first name of a path.
  std::map<const Machine*, Link> links;  // By where they lead.
  std::map<std::string, std::shared_ptr<RunFile>> run_files;
};

}  // namespace tideline::simulated
