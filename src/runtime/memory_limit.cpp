#include "runtime/memory_limit.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

namespace tideline {
namespace {

// In a container only the groups from its own on are mounted, so the top one is found at the root.
std::uint64_t least_up_from(std::filesystem::path group, const std::filesystem::path& mount,
                            const char* file) {
  for (std::uint64_t least = UINT64_MAX;; group = group.parent_path()) {
    if (std::uint64_t bytes = 0; std::ifstream(mount / group / file) >> bytes) least = std::min(least, bytes);
    if (!group.has_relative_path()) return least;
  }
}

std::uint64_t look_up_limit() {
  const auto installed = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  std::uint64_t least = std::min(installed, limit_of_control_groups("/proc/self/cgroup", "/sys/fs/cgroup"));
  for (const auto resource : {RLIMIT_DATA, RLIMIT_AS}) {
    if (rlimit limit{}; getrlimit(resource, &limit) == 0)
      least = std::min<std::uint64_t>(least, limit.rlim_cur);
  }
  return least;
}

}  // namespace

// A line is ID:CONTROLLERS:/GROUP. Version 2 names no controllers.
std::uint64_t limit_of_control_groups(const std::filesystem::path& memberships,
                                      const std::filesystem::path& mounts) {
  std::uint64_t least = UINT64_MAX;
  std::ifstream lines(memberships);
  for (std::string line; std::getline(lines, line);) {
    const std::size_t first = line.find(':') + 1;
    const std::size_t end = line.find(":/", first);
    if (end == std::string::npos) continue;
    const std::string controllers = line.substr(first, end - first);
    const std::string group = line.substr(end + 2);
    if (controllers.empty()) least = std::min(least, least_up_from(group, mounts, "memory.max"));
    if (("," + controllers + ",").contains(",memory,"))
      least = std::min(least, least_up_from(group, mounts / controllers, "memory.limit_in_bytes"));
  }
  return least;
}

std::uint64_t memory_limit() {
  static const std::uint64_t limit = look_up_limit();
  return limit;
}

}  // namespace tideline
