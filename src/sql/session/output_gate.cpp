#include "sql/session/output_gate.h"

#include "pages/pages.h"

namespace tideline::sql {
namespace {

constexpr Duration kInterruptCheckInterval = 50ms;

}  // namespace

void OutputGate::transaction_ended(bool logged_commit) {
  if (logged_commit) {
    unconfirmed_.reset();
    held_ = holds_commit_ = true;
  }
  holds_finished_read_ = unconfirmed_.has_value();
}

Result<> OutputGate::wait_until_saved() const {
  const Watermark& saved = database_.cache().log().saved();
  const Lsn needed = transaction_.dependency();
  while (saved.get() < needed && !saved.wait(needed, now() + kInterruptCheckInterval, killed_)) {
    if (saved.closed() || killed_.stop_requested()) return fail(ErrorCode::kStopped, "the session was ended");
    TRY(transaction_.check_interrupt());
  }
  return {};
}

Result<> OutputGate::wait_until_confirmed() const {
  // Each try needs a whole round trip, so the tries lengthen until one fits.
  for (Duration patience = kInterruptCheckInterval;; patience += kInterruptCheckInterval) {
    Result<> confirmed = options_.confirm_leadership(now() + patience, killed_);
    if (confirmed || confirmed.error().code != ErrorCode::kTimeout) return confirmed;
    TRY(transaction_.check_interrupt());
  }
}

Outcome<> OutputGate::release() {
  if (!held_ && !running_) return {};
  // A standby replays only what is saved.
  Result<> released = database_.writable() ? wait_until_saved() : Result<>();
  if (released && unconfirmed_ && (holds_finished_read_ || !transaction_.has_written())) {
    if (options_.confirm_leadership && database_.writable()) released = wait_until_confirmed();
    confirmed_ = *unconfirmed_;
    unconfirmed_.reset();
  }
  if (released) {
    held_ = holds_commit_ = holds_finished_read_ = false;
    return {};
  }
  if (holds_commit_) {
    return std::unexpected(
        Diagnostic{.severity = "FATAL",
                   .sqlstate = "08007",
                   .message = "the outcome of the commit is unknown: " + released.error().message,
                   .hint = "Reconnect, and find out whether it took effect before you repeat it."});
  }
  return std::unexpected(
      Diagnostic{.severity = "FATAL",
                 .sqlstate = "08006",
                 .message = "could not confirm that the answer is current: " + released.error().message,
                 .hint = "Reconnect, and try again."});
}

}  // namespace tideline::sql
