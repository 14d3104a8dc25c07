#pragma once

#include <span>

namespace tideline::cli {

// The `tideline` program. Gives 0, 1 when the command failed, or 2 for a wrong command line.
[[nodiscard]] int run_program(std::span<char*> arguments);

}  // namespace tideline::cli
