#include "node/roles/drain.h"

#include "base/logging.h"
#include "node/config/units.h"
#include "node/parts/service.h"
#include "node/parts/storage.h"

namespace tideline {
namespace {

constexpr Duration kLookInterval = 20ms;
constexpr Duration kLongestSaving = 10s;

bool has_transaction_from_before(Service& service, Instant time) {
  const auto instance = service.serving.borrow();
  return instance && std::ranges::any_of(instance->sql().sessions(), [&](const sql::SessionInfo& session) {
           return session.transaction_age && session.seen_at - *session.transaction_age < time;
         });
}

auto called_off() {
  return fail(ErrorCode::kCancelled, "the switchover was called off while transactions were open");
}

}  // namespace

Result<Instant> await_open_transactions(Service& service, const Drain& drain, const std::stop_token& stop) {
  if (drain.time > Drain::kLongest)
    return fail(ErrorCode::kInvalid, "a drain may last {} at most", format_duration(Drain::kLongest));
  const Instant began = now();
  const Instant deadline = began + drain.time;
  if (drain.time > Drain::kShortest)
    report_info("switchover.draining", "open transactions have {} to end", format_duration(drain.time));
  const EitherStop either(stop, drain.stop);
  while (now() + Drain::kShortest < deadline && has_transaction_from_before(service, began)) {
    if (!sleep_for(kLookInterval, either.token())) return called_off();
  }
  return deadline;
}

// A session that outlasts the drain either waits for its commit to be saved, or does not read its answer.
Result<> close_sessions(Storage& storage, Service& service, const std::string& reason, const Drain& drain,
                        Instant deadline, const std::stop_token& stop) {
  // Payments stand still here, and nobody can log in to end a forgotten transaction.
  while (now() + Drain::kShortest < deadline && !service.clients->await_rest(reason, now() + kLookInterval)) {
    if (stop.stop_requested() || drain.stop.stop_requested()) return called_off();
  }
  if (service.drain(reason, now() + Drain::kShortest)) return {};
  Log& log = storage.log();
  if (!log.saved().wait(log.end(), now() + kLongestSaving, stop))
    return fail(ErrorCode::kTimeout, "commits still wait for the standbys; retry once they have caught up");
  service.drain(reason, now());
  return {};
}

}  // namespace tideline
