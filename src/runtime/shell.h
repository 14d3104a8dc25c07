#pragma once

#include <map>
#include <stop_token>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/clock.h"

namespace tideline {

// Runs a command of the operator's with /bin/sh. It fails unless that exits with 0 in time, having printed
// at most 1 MiB. Its errors go to this program's standard error.
[[nodiscard]] Result<Bytes> output_of_shell(const std::string& command, Instant deadline,
                                            const std::stop_token& stop);

// The same, with more variables in its environment. All that it prints goes to standard error.
[[nodiscard]] Result<> run_shell(const std::string& command,
                                 const std::map<std::string, std::string>& variables, Instant deadline,
                                 const std::stop_token& stop);

}  // namespace tideline
