#include "sql/session/output_gate.h"

#include "pages/pages.h"
#include "txn/history_window.h"

namespace tideline::sql {
namespace {

constexpr Duration kInterruptCheckInterval = 50ms;
// To tell the local flush from a standby's, a session must be woken twice. So only one wait in so many is
// timed.
constexpr int kWaitsPerSample = 16;

}  // namespace

void OutputGate::transaction_ended(bool logged_commit) {
  has_just_committed_ = logged_commit;
  holds_an_end_ = true;
  if (!logged_commit) return;
  (void)runtime_.transaction.take_look();
  runtime_.claims_leadership = false;
  confirmed_ = runtime_.client.arrivals();
  if (commits_held_++ == 0) first_commit_at_ = now();
}

std::optional<Wait> OutputGate::waiting() const {
  const Lsn awaited = awaited_.load(std::memory_order_relaxed);
  if (awaited == Lsn::max()) return std::nullopt;
  return runtime_.services.database.cache().log().flushed().get() < awaited ? Wait::kFlush : Wait::kStandby;
}

Result<> OutputGate::wait_until(const Watermark& mark) const {
  const Lsn needed = runtime_.transaction.dependency();
  while (mark.get() < needed && !mark.wait(needed, now() + kInterruptCheckInterval, killed_)) {
    if (mark.closed() || killed_.stop_requested()) return fail(ErrorCode::kStopped, "the session was ended");
    TRY(runtime_.transaction.check_interrupt());
  }
  return {};
}

// Not while the output also reports an earlier transaction, or an advisory lock. Nor with a transaction's id,
// which the next primary could give again.
bool OutputGate::answers_provisionally() const {
  return runtime_.settings.effects().confirms_at_commit && runtime_.transaction.has_written_data() &&
         !holds_an_end_ && !runtime_.claims_leadership && !runtime_.transaction.has_told_id();
}

void OutputGate::ask() {
  const std::uint64_t arrival = runtime_.client.arrivals();
  question_ = {leadership_.ask(), arrival};
  question_was_used_ = false;
}

void OutputGate::ask_early() {
  // Not if the last question was in vain, as it is for a pipeline that goes on to commit.
  if (question_was_used_ && runtime_.client.arrivals() > confirmed_ && can_be_deposed()) ask();
}

Result<> OutputGate::wait_until_confirmed() {
  const bool looked = runtime_.transaction.take_look();
  const bool claims = std::exchange(runtime_.claims_leadership, false);
  const std::uint64_t arrival = runtime_.client.arrivals();
  if (!(claims || (looked && arrival > confirmed_)) || !can_be_deposed()) return {};
  if (claims || question_.arrival < arrival) ask();
  while (true) {
    Result<> confirmed = leadership_.confirm(question_.ticket, now() + kInterruptCheckInterval, killed_);
    if (confirmed) break;
    if (confirmed.error().code != ErrorCode::kTimeout) return confirmed;
    TRY(runtime_.transaction.check_interrupt());
  }
  confirmed_ = question_.arrival;
  question_was_used_ = true;
  return {};
}

Result<> OutputGate::wait_for_proof() {
  // A standby replays only what is saved. One that is being promoted already has commits of its own.
  if (!runtime_.services.database.writable()) return wait_until_confirmed();
  Log& log = runtime_.services.database.cache().log();
  runtime_.transaction.depend_on(txn::cover_clock(runtime_.services.database));
  std::optional<Waiting> sample;
  if (++releases_ % kWaitsPerSample == 0) {
    sample.emplace(Wait::kFlush, kWaitsPerSample);
    TRY(wait_until(log.flushed()));
    sample.emplace(Wait::kStandby, kWaitsPerSample);
  }
  TRY(wait_until(log.saved()));
  return wait_until_confirmed();
}

Outcome<> OutputGate::release() {
  stepwise_ = true;
  released_a_read_ = commits_held_ == 0 && !runtime_.transaction.has_written();
  if (answers_provisionally()) return {};
  awaited_.store(runtime_.transaction.dependency(), std::memory_order_relaxed);
  const Result<> released = wait_for_proof();
  awaited_.store(Lsn::max(), std::memory_order_relaxed);
  if (!released) return std::unexpected(explain(released.error()));
  holds_an_end_ = false;
  if (const std::uint64_t commits = std::exchange(commits_held_, 0); commits > 0 && commit_times_ != nullptr)
    commit_times_->add(now() - first_commit_at_, commits);
  return {};
}

Diagnostic OutputGate::explain(const Error& failure) const {
  if (commits_held_ > 0) {
    return {.severity = "FATAL",
            .sqlstate = "08007",
            .message = "the outcome of the commit is unknown: " + failure.message,
            .hint = "Reconnect, and find out whether it took effect before you repeat it."};
  }
  return {.severity = "FATAL",
          .sqlstate = "08006",
          .message = "could not confirm that the answer is current: " + failure.message,
          .hint = "Reconnect, and try again."};
}

}  // namespace tideline::sql
