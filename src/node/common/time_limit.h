#pragma once

#include "node/common/waiting.h"
#include "runtime/task.h"

namespace tideline {

// A stop that is requested with `stop`, or after `limit`.
class TimeLimit {
 public:
  TimeLimit(Duration limit, const std::stop_token& stop)
      : over_(stop),
        timer_(start_task("time-limit", [limit, source = over_.source()](const std::stop_token& done) {
          if (sleep_for(limit, done)) source.request_stop();
        })) {}

  [[nodiscard]] std::stop_token token() const { return over_.token(); }

 private:
  EitherStop over_;
  Task timer_;
};

}  // namespace tideline
