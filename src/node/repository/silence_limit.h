#pragma once

#include "node/common/waiting.h"
#include "repo/store/repository.h"
#include "runtime/task.h"

namespace tideline {

inline constexpr Duration kLongestRepositorySilence = 15s;

// A stop that is requested with `stop`, or once the repository has answered no request for that long. One
// long request looks like silence too, so whoever goes on without an absent repository needs a WholeLook.
class SilenceLimit {
 public:
  SilenceLimit(const repo::Repository& repository, const std::stop_token& stop)
      : over_(stop),
        timer_(start_task("silence-limit", std::bind_front(watch, std::cref(repository.store()),

                                                           over_.source()))) {}

  [[nodiscard]] std::stop_token token() const { return over_.token(); }

 private:
  // It counts in steps, so that a stall of this process does not use the time up.
  static void watch(const repo::Store& store, const std::stop_source& over, const std::stop_token& done) {
    constexpr Duration kStep = 250ms;
    for (Duration silence{}; silence < kLongestRepositorySilence;) {
      const std::uint64_t answers = store.answers();
      if (!sleep_for(kStep, done)) return;
      silence = store.answers() == answers ? silence + kStep : Duration();
    }
    over.request_stop();
  }

  EitherStop over_;
  Task timer_;
};

}  // namespace tideline
