#include "sql/session/slow_log.h"

#include <mutex>

#include "base/logging.h"
#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// " (waited: lock 900 ms, read 40 ms)", or nothing.
std::string describe_waits(const TimeWaited& waited) {
  std::string text;
  const auto add = [&](std::string_view name, Duration time) {
    if (time >= 1ms) text += fmt::format("{}{} {} ms", text.empty() ? " (waited: " : ", ", name, time / 1ms);
  };
  add("lock", waited.for_locks);
  for (const Wait wait : kWaits) add(name_of(wait), waited.by_kind[std::to_underlying(wait)]);
  return text.empty() ? text : text + ')';
}

}  // namespace

std::string without_literals(std::string_view text) {
  constexpr std::size_t kMostBytes = 1000;
  std::string shown;
  std::string_view previous;
  Tokens tokens(text);
  for (std::string_view token = tokens.next(); !token.empty();
       previous = std::exchange(token, tokens.next())) {
    if (shown.size() >= kMostBytes) return std::string(clip_to_bytes(shown, kMostBytes)) + "...";
    if (!previous.empty() && previous.data() + previous.size() != token.data()) shown += ' ';
    shown += is_string_token(token) || (is_digit(token[0]) && previous != "$")
                 ? "?"
                 : clip_to_bytes(token, kMostBytes);
  }
  return shown;
}

void SlowLog::report(const SlowStatement& statement) {
  constexpr int kMostEachSecond = 10;
  std::unique_lock lock(mutex_);
  if (now() - second_began_ >= 1s) {
    second_began_ = now();
    written_ = 0;
  }
  if (written_ == kMostEachSecond) {
    ++left_out_;
    return;
  }
  ++written_;
  const std::uint64_t left_out = std::exchange(left_out_, 0);
  lock.unlock();
  report_info("sql.slow_statement", "{} ms{}, session {} of {}, {}{}: {}",
              std::chrono::duration_cast<std::chrono::milliseconds>(statement.took).count(),
              describe_waits(statement.waited), statement.session, statement.user, statement.outcome,
              left_out > 0 ? fmt::format(", after {} that were not logged", left_out) : "",
              without_literals(statement.text));
}

}  // namespace tideline::sql
