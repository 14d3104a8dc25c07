// When a session's time runs out, by its settings and the state of its transaction block.
#pragma once

#include "sql/session/transaction_block.h"

namespace tideline::sql {

class Timeouts {
 public:
  Timeouts(const Runtime& runtime, const TransactionBlock& block) : runtime_(runtime), block_(block) {}

  [[nodiscard]] Instant statement_deadline(Instant start) const;
  [[nodiscard]] Instant transaction_deadline() const;
  // For a statement that began at `start`.
  [[nodiscard]] txn::WaitLimits limits_from(Instant start) const;

  // These three are as in Session. `has_executed`: since the session was last idle.
  [[nodiscard]] Instant idle_deadline(bool has_executed) const;
  [[nodiscard]] Instant stall_deadline(bool running) const;
  [[nodiscard]] Diagnostic last_words(bool running) const;

 private:
  const Runtime& runtime_;
  const TransactionBlock& block_;
};

}  // namespace tideline::sql
