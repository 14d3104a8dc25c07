// Decides when a session's buffered output may leave the server (I7 and I11).
#pragma once

#include <optional>

#include "sql/engine.h"
#include "txn/transaction.h"

namespace tideline::sql {

// G1. Output is held until all that the session has seen or committed is saved. The one exception is
//     the bare tag of a write in an open transaction: its commit comes later in the log than anything
//     that it saw, so it cannot be saved first.
// G2. What a primary has read for a transaction that wrote nothing is held until a sync standby has
//     confirmed, after the request came, that it is still primary. A saved commit proves the same.
class OutputGate {
 public:
  OutputGate(txn::Database& database, const txn::Transaction& transaction, const EngineOptions& options,
             std::stop_token killed)
      : database_(database), transaction_(transaction), options_(options), killed_(std::move(killed)) {}

  // Around a statement, which may stream output at any time.
  void statement_started() { running_ = true; }
  void statement_ended(bool output_may_go_early) {
    running_ = false;
    held_ = held_ || !output_may_go_early;
  }
  // A statement reads with a snapshot that was taken after `since`.
  void reads(Instant since) {
    if (since > confirmed_) unconfirmed_ = since;
  }
  void transaction_ended(bool logged_commit);

  [[nodiscard]] Outcome<> release();

 private:
  [[nodiscard]] Result<> wait_until_saved() const;
  [[nodiscard]] Result<> wait_until_confirmed() const;

  txn::Database& database_;
  const txn::Transaction& transaction_;
  const EngineOptions& options_;
  std::stop_token killed_;
  bool running_ = false;
  bool held_ = false;
  bool holds_commit_ = false;
  bool holds_finished_read_ = false;
  std::optional<Instant> unconfirmed_;
  Instant confirmed_;
};

}  // namespace tideline::sql
