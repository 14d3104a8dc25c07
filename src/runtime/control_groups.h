// The least limits of the control groups, of version 1 or 2, that a file like /proc/self/cgroup names, and of
// their parents. UINT64_MAX where there is none.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tideline {

struct ControlGroups {
  [[nodiscard]] std::uint64_t memory_bytes() const;
  // How many processors the quota of time can keep busy, rounded up.
  [[nodiscard]] std::uint64_t processors() const;

  std::filesystem::path memberships = "/proc/self/cgroup";
  std::filesystem::path mounts = "/sys/fs/cgroup";
};

}  // namespace tideline
