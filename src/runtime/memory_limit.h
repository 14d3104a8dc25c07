#pragma once

#include <cstdint>
#include <filesystem>

namespace tideline {

// The most bytes that this process could ever use: the machine's memory, or less under a control group or
// `ulimit`. It is looked up once.
[[nodiscard]] std::uint64_t memory_limit();

// The least limit of the control groups, of version 1 or 2, that a file like /proc/self/cgroup names, and of
// their parents. `mounts` stands for /sys/fs/cgroup.
[[nodiscard]] std::uint64_t limit_of_control_groups(const std::filesystem::path& memberships,
                                                    const std::filesystem::path& mounts);

}  // namespace tideline
