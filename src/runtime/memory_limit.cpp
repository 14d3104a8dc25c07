#include "runtime/memory_limit.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "runtime/control_groups.h"

namespace tideline {
namespace {

std::uint64_t look_up_limit() {
  const auto installed = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  std::uint64_t least = std::min(installed, ControlGroups().memory_bytes());
  for (const auto resource : {RLIMIT_DATA, RLIMIT_AS}) {
    if (rlimit limit{}; getrlimit(resource, &limit) == 0)
      least = std::min<std::uint64_t>(least, limit.rlim_cur);
  }
  return least;
}

}  // namespace

std::uint64_t memory_limit() {
  static const std::uint64_t limit = look_up_limit();
  return limit;
}

}  // namespace tideline
