// For this folder.
#pragma once

#include <cstdint>
#include <optional>

namespace tideline {

// How much more this process may map for writing, touched or not. There is such a limit under `ulimit -d`,
// `ulimit -v` and vm.overcommit_memory=2. To find it by trying would make other threads' mappings fail.
[[nodiscard]] std::optional<std::int64_t> mappable_bytes();

// How many mappings a process may have: vm.max_map_count.
[[nodiscard]] std::int64_t most_mappings();

}  // namespace tideline
