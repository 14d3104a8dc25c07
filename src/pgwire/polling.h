// Waking a thread can take longer than a round trip to a near peer, so a reader may first poll.
#pragma once

#include "base/result.h"
#include "runtime/spinner.h"
#include "runtime/task.h"

namespace tideline::pgwire {

inline std::atomic<std::size_t> polling_tasks = 0;

// Calls `read`, which never waits, until it gives something else than kTimeout. That is left for the caller
// to sleep on, when `spinner` gives up or half of the processors poll already.
template <class Read>
auto poll_for_input(Spinner& spinner, Read read) -> decltype(read()) {
  static const std::size_t most_polling = cpu_count() / 2;
  decltype(read()) got = fail(Error{ErrorCode::kTimeout, {}});
  if (polling_tasks >= most_polling) return got;
  ++polling_tasks;
  for (Spinner::Wait wait(spinner); wait.polls(); yield_task()) {
    got = read();
    if (got || got.error().code != ErrorCode::kTimeout) break;
  }
  --polling_tasks;
  return got;
}

}  // namespace tideline::pgwire
