// The one implementation of StatementRunner.
#pragma once

#include "sql/exec/statement_runner.h"
#include "sql/session/commands.h"
#include "sql/session/shared_statements.h"

namespace tideline::sql {

class NestedStatements final : public StatementRunner {
 public:
  NestedStatements(Runtime& runtime, TransactionBlock& block, Commands& commands, SharedStatements& shared,
                   std::function<void(bool committed_write)> on_new_transaction)
      : runtime_(runtime),
        block_(block),
        commands_(commands),
        shared_(shared),
        on_new_transaction_(std::move(on_new_transaction)) {
    runtime.runner = this;
  }
  NestedStatements(const NestedStatements&) = delete;
  NestedStatements& operator=(const NestedStatements&) = delete;
  ~NestedStatements() override { runtime_.runner = nullptr; }

  std::unique_ptr<NestedStatement> start(const NestedRequest& request) override;
  std::vector<OutputColumn> describe(const NestedRequest& request) override;
  std::optional<SqlError> attempt(const std::function<void()>& body,
                                  const std::function<bool(const SqlError&)>& catches) override;
  void end_transaction(bool commits) override;
  [[nodiscard]] std::uint64_t statements_begun() const override { return begun_; }
  void note_rollback(std::uint64_t kept) override;
  [[nodiscard]] bool is_using(Oid table, txn::LockMode least) const override;

 private:
  class Running;

  std::shared_ptr<Prepared> prepare(const NestedRequest& request);

  Runtime& runtime_;
  TransactionBlock& block_;
  Commands& commands_;
  SharedStatements& shared_;
  std::function<void(bool committed_write)> on_new_transaction_;
  std::vector<Running*> open_;
  std::uint64_t begun_ = 0;
  Bytes spare_key_;
};

}  // namespace tideline::sql
