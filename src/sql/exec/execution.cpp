#include "sql/exec/execution.h"

#include <algorithm>

#include "sql/exec/subquery.h"

namespace tideline::sql {

Execution::Execution(Runtime& session)
    : account_(session.services.workspace.budget, session.account),
      session_(session, &account_),
      transaction_(&session.transaction) {
  mark_stack(session.frame().stack_start);
}
Execution::Execution(const Execution& original, txn::Transaction& reader)
    : account_(original.runtime().services.workspace.budget),
      session_(original.runtime(), original.memory()),
      transaction_(&reader),
      ticks_per_check_(original.ticks_per_check_),
      ticks_left_(ticks_per_check_) {}
Execution::~Execution() = default;

bool Execution::KnownRow::can_hold(const Expr& value) {
  return value.volatility == Volatility::kImmutable && !any_node(value, [](const Expr& node) {
           return node.kind != ExprKind::kParameter && node.kind != ExprKind::kConstant &&
                  node.kind != ExprKind::kCast &&
                  (node.kind != ExprKind::kCall || function_name(node) != "||");
         });
}

void Execution::lend_to(Runtime& session) {
  account_.lend_to(session.account);
  session_.runtime = &session;
  transaction_ = &session.transaction;
  for (const TreeId tree : written_indexes) transaction_->leave_out_of_summaries(tree);
}

void Execution::keep_plan(MemoryCharge memory) {
  constexpr std::size_t kOrdinaryPlanBytes = 32 * kKiB;
  plan_memory_ = std::move(memory);
  plan_memory_.move_to(&account_);
  ticks_per_check_ = static_cast<std::uint32_t>(
      std::max<std::size_t>(kTicksPerCheck / (1 + plan_memory_.bytes() / kOrdinaryPlanBytes), 1));
  ticks_left_ = ticks_per_check_;
}

void Execution::refuse_depth() {
  throw SqlError(sqlstate::kStatementTooComplex, "queries read one another too many levels deep");
}

void Execution::grow(Bytes& buffer, std::size_t more) {
  check_interrupts();
  const std::size_t needed = buffer.size() + more + kUnchargedBytes;
  if (needed <= buffer.capacity()) return;
  const std::size_t capacity = std::max(needed, 2 * buffer.capacity());
  buffers_.add(capacity - buffer.capacity());
  buffer.reserve(capacity);
}

void Execution::check_interrupts() {
  ticks_left_ = ticks_per_check_;
  ++checks;
  runtime().check_interrupts();
  must(transaction_->check_interrupt());
}

}  // namespace tideline::sql
