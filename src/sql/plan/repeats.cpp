#include "sql/plan/repeats.h"

#include "sql/parser/same_syntax.h"

namespace tideline::sql {

void Repeats::record_column(const PgQuery__ColumnRef& written, ExprPtr bound) {
  columns_[&written] = std::move(bound);
}

std::uint32_t Repeats::first_like(const ProtobufCMessage& written, std::uint32_t number) {
  session_.check_interrupts();
  const NodeJudge by_meaning = [this](const Node& left, const Node& right) { return judge(left, right); };
  for (const auto& [earlier, its_number] : firsts_) {
    if (same_syntax(*earlier, written, by_meaning)) return its_number;
  }
  return firsts_.emplace_back(&written, number).second;
}

std::optional<bool> Repeats::judge(const Node& left, const Node& right) const {
  // Their values will differ in later runs.
  if (parameters_.lifted.contains(&left) || parameters_.lifted.contains(&right)) return &left == &right;
  if (!NODE_IS(left, COLUMN_REF)) return std::nullopt;
  const auto one = columns_.find(left.column_ref);
  const auto other = columns_.find(right.column_ref);
  if (one == columns_.end() || other == columns_.end()) return std::nullopt;
  return same_expr(*one->second, *other->second);
}

}  // namespace tideline::sql
