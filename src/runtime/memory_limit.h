#pragma once

#include <cstdint>

namespace tideline {

// The most bytes that this process could ever use: the machine's memory, or less under a control group or
// `ulimit`. It is looked up once.
[[nodiscard]] std::uint64_t memory_limit();

}  // namespace tideline
