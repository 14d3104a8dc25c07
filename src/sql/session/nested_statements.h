// The one implementation of StatementRunner.
#pragma once

#include "sql/exec/statement_runner.h"
#include "sql/session/commands.h"
#include "sql/session/shared_statements.h"

namespace tideline::sql {

class NestedStatements final : public StatementRunner {
 public:
  NestedStatements(Runtime& runtime, Commands& commands, SharedStatements& shared)
      : runtime_(runtime), commands_(commands), shared_(shared) {
    runtime.runner = this;
  }
  NestedStatements(const NestedStatements&) = delete;
  NestedStatements& operator=(const NestedStatements&) = delete;
  ~NestedStatements() override { runtime_.runner = nullptr; }

  std::unique_ptr<NestedStatement> start(const NestedRequest& request) override;
  [[nodiscard]] bool is_using(Oid table) const override;

 private:
  class Running;

  std::shared_ptr<Prepared> prepare(const NestedRequest& request);

  Runtime& runtime_;
  Commands& commands_;
  SharedStatements& shared_;
  std::vector<const Portal*> open_;
};

}  // namespace tideline::sql
