#pragma once

#include <functional>
#include <stop_token>
#include <string>

#include "node/config/config.h"

namespace tideline {

// Runs `sql` on a restored data folder, inside this process and read-only.
// It fails at the first error or boolean value that is not true, and gives the other results to `show`.
[[nodiscard]] Result<> run_sql_checks(const Config& config, const Path& data_dir, const std::string& sql,
                                      const std::function<void(const std::string&)>& show,
                                      const std::stop_token& stop);

}  // namespace tideline
