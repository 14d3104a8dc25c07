#pragma once

#include "runtime/task.h"

namespace tideline::repo {

// Requests the stop after `patience`, unless the task ends first. It counts in steps, so that a stall of this
// process does not use the time up.
[[nodiscard]] inline Task stop_after(Duration patience, const std::stop_source& source) {
  return start_task("patience", [patience, source](const std::stop_token& done) {
    for (Duration waited{}; waited < patience; waited += 100ms) {
      if (!sleep_for(100ms, done)) return;
    }
    source.request_stop();
  });
}

}  // namespace tideline::repo
