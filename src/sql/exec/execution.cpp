#include "sql/exec/execution.h"

#include "sql/exec/subquery.h"

namespace tideline::sql {

Execution::Execution(Runtime& session, txn::Transaction& reader) : runtime(session), transaction_(reader) {}
Execution::~Execution() = default;

void Execution::check_interrupts() const {
  runtime.check_interrupts();
  must(transaction_.check_interrupt());
}

}  // namespace tideline::sql
