#include "sql/exec/execution.h"

#include "sql/exec/subquery.h"

namespace tideline::sql {

Execution::Execution(Runtime& session) : runtime(session) {}
Execution::~Execution() = default;

}  // namespace tideline::sql
