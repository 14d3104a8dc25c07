#pragma once

#include <optional>

#include "runtime/task.h"

namespace tideline {

// As start_task(), for help that the caller can do without: gives nothing rather than wait for a thread.
[[nodiscard]] std::optional<Task> start_spare_task(std::string name,
                                                   std::function<void(std::stop_token)> body);

}  // namespace tideline
