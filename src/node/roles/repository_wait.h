// How a node says that its election waits for a slow repository.
#pragma once

#include "node/parts/standing.h"
#include "runtime/task.h"

namespace tideline {

inline constexpr const char* kWaitingForSlowRepository =
    "waiting for the repository, which is slow and may hold writes that the nodes lack; if it is lost for "
    "good, run `tideline failover --accept-data-loss --without-repository`";

// `status` gives that reason from after a moment, for as long as the task lives.
[[nodiscard]] inline Task explain_repository_wait(Standing& standing) {
  return start_task("repository-wait", [&standing](const std::stop_token& done) {
    if (!sleep_for(3s, done)) return;
    const Standing::View before = standing.view();
    if (before.serving()) return;
    standing.set_reason(kWaitingForSlowRepository);
    while (sleep_for(1h, done)) continue;
    if (standing.view().reason == kWaitingForSlowRepository) standing.set_reason(before.reason, false);
  });
}

}  // namespace tideline
