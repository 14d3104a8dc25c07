#include "runtime/control_groups.h"

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace tideline {
namespace {

using std::filesystem::path;

// A line is ID:CONTROLLERS:/GROUP. Version 2 names no controllers. In a container only the groups from its
// own on are mounted, so the top one is found at the root.
std::vector<path> folders_of(const ControlGroups& groups, const std::string& controller) {
  const std::string listed = "," + controller + ",";
  std::vector<path> folders;
  std::ifstream lines(groups.memberships);
  for (std::string line; std::getline(lines, line);) {
    const std::size_t first = line.find(':') + 1;
    const std::size_t end = line.find(":/", first);
    if (end == std::string::npos) continue;
    const std::string controllers = line.substr(first, end - first);
    if (!controllers.empty() && !("," + controllers + ",").contains(listed)) continue;
    const path mount = controllers.empty() ? groups.mounts : groups.mounts / controller;
    for (path group = line.substr(end + 2); group.has_relative_path(); group = group.parent_path())
      folders.push_back(mount / group);
    folders.push_back(mount);
  }
  return folders;
}

}  // namespace

std::uint64_t ControlGroups::memory_bytes() const {
  std::uint64_t least = UINT64_MAX;
  for (const path& folder : folders_of(*this, "memory")) {
    for (const char* file : {"memory.max", "memory.limit_in_bytes"}) {
      if (std::uint64_t bytes = 0; std::ifstream(folder / file) >> bytes) least = std::min(least, bytes);
    }
  }
  return least;
}

std::uint64_t ControlGroups::processors() const {
  std::uint64_t least = UINT64_MAX;
  for (const path& folder : folders_of(*this, "cpu")) {
    std::int64_t quota = 0;
    std::int64_t period = 0;
    if (!(std::ifstream(folder / "cpu.max") >> quota >> period)) {
      std::ifstream(folder / "cpu.cfs_quota_us") >> quota;
      std::ifstream(folder / "cpu.cfs_period_us") >> period;
    }
    if (quota > 0 && period > 0) least = std::min<std::uint64_t>(least, (quota - 1) / period + 1);
  }
  return least;
}

}  // namespace tideline
