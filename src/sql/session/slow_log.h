// Tells operators of statements that took long. Literals are left out, as they may be secrets or personal
// data.
#pragma once

#include <string>
#include <string_view>

#include "runtime/clock.h"
#include "runtime/sync.h"
#include "runtime/wait_times.h"

namespace tideline::sql {

struct SlowStatement {
  Duration took;
  std::uint32_t session;
  std::string_view user;
  std::string_view text;
  std::string_view outcome;  // Its tag, or its SQLSTATE.
  TimeWaited waited;
};

// One for each engine. Thread-safe.
class SlowLog {
 public:
  explicit SlowLog(Duration threshold) : threshold_(threshold == Duration() ? Duration::max() : threshold) {}

  [[nodiscard]] bool is_slow(Duration took) const { return took >= threshold_; }
  // When a node stalls, every statement is slow. So it writes only a few a second, and counts the rest.
  void report(const SlowStatement& statement);

 private:
  const Duration threshold_;
  Mutex mutex_;  // Guards all below.
  Instant second_began_;
  int written_ = 0;
  std::uint64_t left_out_ = 0;
};

// The start of the text on one line, with a ? for each string and number.
[[nodiscard]] std::string without_literals(std::string_view text);

}  // namespace tideline::sql
