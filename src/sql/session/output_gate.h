// Decides when a session's buffered output may leave the server (I7 and I11).
#pragma once

#include <optional>

#include "runtime/watermark.h"
#include "sql/engine.h"
#include "sql/exec/runtime.h"
#include "txn/transaction.h"

namespace tideline::sql {

// The gate does not ask what a request was. The transaction object knows what the session has looked at, and
// all output waits for the proof of that:
//
// G1. All that the session has seen or committed is saved.
// G2. If it has looked at a primary's state, a sync standby has confirmed, after the request came, that this
//     is still the primary. A saved commit proves the same.
// G3. For news of an advisory lock, the confirmation was asked for after the grant.
//
// Under tideline.confirm = 'commit', an open transaction that has written owes G1 and G2 only at its end.
class OutputGate {
 public:
  OutputGate(Runtime& runtime, const EngineOptions& options, std::stop_token killed)
      : runtime_(runtime),
        leadership_(options.leadership),
        commit_times_(options.commit_times),
        killed_(std::move(killed)) {}

  // The statement that is starting will probably need a confirmation, which can travel while it runs.
  void ask_early();
  void transaction_began() { stepwise_ = has_just_committed_ = false; }
  void transaction_ended(bool logged_commit);
  // A login that succeeds only lets the client ask. Each answer then has its own proof.
  void logged_in() { (void)runtime_.transaction.take_look(); }

  [[nodiscard]] Outcome<> release();
  // Whether the client has awaited an answer since its transaction began.
  [[nodiscard]] bool stepwise() const { return stepwise_; }
  [[nodiscard]] bool released_a_read() const { return released_a_read_; }
  [[nodiscard]] bool has_just_committed() const { return has_just_committed_; }
  // For any thread.
  [[nodiscard]] std::optional<Wait> waiting() const;

 private:
  struct Question {
    std::uint64_t ticket = 0;
    std::uint64_t arrival = 0;  // It was put after this.
  };

  [[nodiscard]] bool can_be_deposed() const { return leadership_.ask && !runtime_.in_recovery(); }
  [[nodiscard]] bool answers_provisionally() const;
  void ask();
  [[nodiscard]] Result<> wait_until(const Watermark& mark) const;
  [[nodiscard]] Result<> wait_until_confirmed();
  [[nodiscard]] Result<> wait_for_proof();
  [[nodiscard]] Diagnostic explain(const Error& failure) const;

  Runtime& runtime_;
  const Leadership& leadership_;
  Histogram* commit_times_;
  std::stop_token killed_;
  std::uint64_t commits_held_ = 0;
  Instant first_commit_at_;
  bool has_just_committed_ = false;
  bool holds_an_end_ = false;  // A transaction has ended since the last release.
  bool stepwise_ = false;
  bool released_a_read_ = false;
  std::atomic<Lsn> awaited_ = Lsn::max();  // While an answer is held.
  unsigned releases_ = 0;
  std::uint64_t confirmed_ = 0;  // Of Client::arrivals(). It holds once the session's commits are saved.
  Question question_;            // The last.
  bool question_was_used_ = true;
};

}  // namespace tideline::sql
