#include "sql/session/timeouts.h"

#include <algorithm>

namespace tideline::sql {
namespace {

using enum TransactionBlock::State;

constexpr SqlState kIdleInTransactionTimeout = "25P03";
constexpr SqlState kTransactionTimeout = "25P04";
constexpr SqlState kIdleSessionTimeout = "57P05";

Instant deadline_after(Instant start, Duration timeout) {
  return timeout == Duration() ? kNever : start + timeout;
}

Diagnostic ended_by(SqlState state, std::string_view timeout) {
  return SqlError(state, "terminating connection due to {} timeout", timeout).to_diagnostic("FATAL");
}

}  // namespace

Instant Timeouts::statement_deadline(Instant start) const {
  return deadline_after(start, runtime_.settings.effects().statement_timeout);
}

Instant Timeouts::transaction_deadline() const {
  if (block_.state() == kNone) return kNever;
  return deadline_after(block_.started_at(), runtime_.settings.effects().transaction_timeout);
}

txn::WaitLimits Timeouts::limits_from(Instant start) const {
  return {runtime_.settings.effects().lock_timeout,
          std::min(statement_deadline(start), transaction_deadline())};
}

Instant Timeouts::idle_deadline(bool has_executed) const {
  // A driver may prepare a statement, and send the Sync only with its next request.
  if (block_.state() == kImplicit && !has_executed) return transaction_deadline();
  const Settings::Effects& effects = runtime_.settings.effects();
  const Duration timeout =
      block_.state() == kNone ? effects.idle_session_timeout : effects.idle_in_transaction_timeout;
  return std::min(timeout == Duration() ? kNever : now() + timeout, transaction_deadline());
}

Instant Timeouts::stall_deadline(bool running) const {
  if (block_.state() == kNone) return kNever;
  if (!running) {
    return std::min(deadline_after(now(), runtime_.settings.effects().idle_in_transaction_timeout),
                    transaction_deadline());
  }
  // A client that is only slow gets an error instead, and keeps its session.
  constexpr Duration kGrace = 1s;
  const Instant timeout = statement_deadline(runtime_.statement_started);
  return std::min(timeout == kNever ? kNever : std::max(timeout, now()) + kGrace, transaction_deadline());
}

Diagnostic Timeouts::last_words(bool running) const {
  if (now() >= transaction_deadline()) return ended_by(kTransactionTimeout, "transaction");
  if (running) return ended_by(sqlstate::kQueryCanceled, "statement");
  if (block_.state() == kNone) return ended_by(kIdleSessionTimeout, "idle-session");
  return ended_by(kIdleInTransactionTimeout, "idle-in-transaction");
}

}  // namespace tideline::sql
