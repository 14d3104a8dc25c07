#include "sql/expr/parts.h"

#include <algorithm>

#include "sql/expr/composites.h"
#include "sql/expr/function.h"
#include "sql/parser/nodes.h"
#include "sql/types/array.h"

namespace tideline::sql {
namespace {

// Its arguments are the old row, the row of NULLs that stands in for a missing one, and the field's value.
Value set_field(const Call& call) {
  CompositeBuilder row;
  std::size_t place = 0;
  for (CompositeReader fields(call[call[0].is_null() ? 1 : 0]); !fields.done(); ++place) {
    FieldValue field = fields.next();
    if (place == call.expr.index) field.value = call[2];
    row.add(field);
  }
  return row.finish(call.arena());
}

Value set_element(const Call& call) { return with_element(call[0], call[1], call[2], call.arena()); }

// A part of a part names its whole twice, so a list of such assignments doubles the tree with each.
void check_repeatable(const Expr& whole) {
  constexpr int kMaxNodes = 100'000;
  int nodes = 0;
  if (any_node(whole, [&nodes](const Expr& /*node*/) { return ++nodes > kMaxNodes; }))
    throw SqlError(sqlstate::kStatementTooComplex, "too many nested parts of one column are assigned");
  if (whole.volatility == Volatility::kVolatile)
    throw unsupported("a volatile function beside an assignment to a nested part");
}

}  // namespace

Value with_element(Value array, Value subscript, Value element, Arena& arena) {
  if (subscript.is_null())
    throw SqlError(sqlstate::kNullValueNotAllowed, "array subscript in assignment must not be null");
  ArrayReader old(array.is_null() ? make_array({}, arena) : array);
  const std::int64_t at = subscript.as_integer();
  if (at == INT32_MAX) throw SqlError(sqlstate::kLimitExceeded, "array upper bound is too large: {}", at);
  const std::int64_t first = old.size() == 0 ? at : old.lower_bound();
  ArrayBuilder changed(static_cast<std::int32_t>(std::min(first, at)));
  for (std::int64_t i = std::min(first, at); i <= at || !old.done(); ++i) {
    const Value before = i >= first && !old.done() ? old.next() : Value();
    changed.add(i == at ? element : before);
  }
  return changed.finish(arena);
}

ExprPtr with_part(ExprBinder& binder, Environment& environment, const ExprPtr& whole,
                  std::span<PgQuery__Node* const> steps, const ExprPtr& value, std::string_view column) {
  static const Function of_field{.name = "SET FIELD", .result = kAnyType, .body = set_field, .strict = false};
  static const Function of_element{
      .name = "SET ELEMENT", .result = kAnyType, .body = set_element, .strict = false};
  if (steps.empty()) return binder.assign(value, whole->type, column);
  const auto changed = [&](const ExprPtr& part) {
    if (steps.size() > 1) check_repeatable(*part);
    return with_part(binder, environment, part, steps.subspan(1), value, column);
  };
  const TypeId type = whole->type.id;
  Expr call{.kind = ExprKind::kCall, .type = whole->type, .args = {whole}};
  if (NODE_IS(*steps[0], STRING) && is_composite(type)) {
    const ExprPtr field = select_field(whole, steps[0]->string->sval, environment);
    RowFields nulls;
    for (const CompositeField& each : environment.fields_of_type(type))
      nulls.fields.emplace_back(each.name, make_constant(each.type, {}));
    environment.grow_plan(2 * std::ssize(nulls.fields) * std::ptrdiff_t{sizeof(Expr)});
    call.function = &of_field;
    call.index = field->index;
    call.args.push_back(make_row(type, nulls));
    call.args.push_back(changed(field));
    return finish(std::move(call));
  }
  if (type == TypeId::kJsonb)
    throw unsupported("assigning to a part of a jsonb value").with_hint("Use jsonb_set().");
  if (!NODE_IS(*steps[0], A_INDICES) || !is_array(type))
    throw SqlError(sqlstate::kDatatypeMismatch, "column \"{}\" has no such part, since it has type {} there",
                   column, type_name(type, &environment));
  if (steps[0]->a_indices->is_slice != 0 || (steps.size() > 1 && NODE_IS(*steps[1], A_INDICES)))
    throw unsupported("assigning to a slice, or to an array of more than one dimension,");
  call.function = &of_element;
  call.args.push_back(
      binder.require_type(binder.bind(*steps[0]->a_indices->uidx), TypeId::kInt4, "a subscript"));
  call.args.push_back(changed(finish({.kind = ExprKind::kSubscript,
                                      .type = {info_of(type).element, whole->type.modifier},
                                      .args = call.args})));
  return finish(std::move(call));
}

}  // namespace tideline::sql
