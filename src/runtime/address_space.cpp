#include "runtime/address_space.h"

#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace tideline {
namespace {

// From a line such as "VmData:  1024 kB".
std::optional<std::int64_t> read_bytes(const char* path, std::string_view name) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(name)) return std::stoll(line.substr(name.size())) * 1024;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::int64_t> mappable_bytes() {
  std::optional<std::int64_t> least;
  const auto bound = [&](std::optional<std::int64_t> limit, std::optional<std::int64_t> used) {
    if (limit && used) least = std::min(least.value_or(INT64_MAX), *limit - *used);
  };
  for (const auto& [resource, name] : {std::pair(RLIMIT_DATA, "VmData:"), std::pair(RLIMIT_AS, "VmSize:")}) {
    if (rlimit limit{}; getrlimit(resource, &limit) == 0 && limit.rlim_cur < INT64_MAX)
      bound(limit.rlim_cur, read_bytes("/proc/self/status", name));
  }
  static const bool is_strict = std::ifstream("/proc/sys/vm/overcommit_memory").get() == '2';
  if (is_strict)
    bound(read_bytes("/proc/meminfo", "CommitLimit:"), read_bytes("/proc/meminfo", "Committed_AS:"));
  return least;
}

std::int64_t most_mappings() {
  static const std::int64_t most = [] {
    std::int64_t count = 0;
    return std::ifstream("/proc/sys/vm/max_map_count") >> count ? count : INT64_MAX;
  }();
  return most;
}

}  // namespace tideline
