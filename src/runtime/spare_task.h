#pragma once

#include <optional>
#include <vector>

#include "runtime/task.h"

namespace tideline {

// As start_task(), for help that the caller can do without: gives nothing rather than wait for a thread.
[[nodiscard]] std::optional<Task> start_spare_task(std::string name,
                                                   std::function<void(std::stop_token)> body);

// Calls `job` for each index below `count`, side by side as far as there are threads to be had. For work that
// commits wait for, since their sessions may hold all the tasks that there can be.
inline void run_with_spare_tasks(const std::string& name, std::size_t count,
                                 const std::function<void(std::size_t)>& job) {
  std::vector<Task> helpers;
  for (std::size_t index = 0; index < count; ++index) {
    std::optional<Task> helper;
    if (index + 1 < count)
      helper = start_spare_task(name, [&job, index](const std::stop_token&) { job(index); });
    helper ? helpers.push_back(*std::move(helper)) : job(index);
  }
}

}  // namespace tideline
