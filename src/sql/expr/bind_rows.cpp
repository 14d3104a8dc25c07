// Rows as values. The functions that turn one into JSON get its fields instead, which spares building it.
#include <algorithm>

#include "sql/expr/composites.h"
#include "sql/expr/function.h"
#include "sql/expr/node_binder.h"
#include "sql/parser/nodes.h"
#include "sql/types/json.h"

namespace tideline::sql {

std::optional<RowFields> NodeBinder::row_fields(const Node& node) {
  if (NODE_IS(node, COLUMN_REF) && !binder_.bind_variable(*node.column_ref))
    return binder_.scope_.whole_row(*node.column_ref);
  if (!NODE_IS(node, ROW_EXPR)) return std::nullopt;
  if (std::ranges::any_of(NODES(*node.row_expr, args), [](const Node* item) { return ends_in_star(*item); }))
    return std::nullopt;
  RowFields row;
  for (const Node* item : NODES(*node.row_expr, args)) {
    ExprPtr value = row_as_json(*item);
    if (!value) value = binder_.resolve_unknown(binder_.bind(*item));
    row.fields.emplace_back(fmt::format("f{}", row.fields.size() + 1), std::move(value));
  }
  return row;
}

std::optional<RowFields> ExprBinder::bind_all_fields(const Node& node) {
  if (!ends_in_star(node)) return std::nullopt;
  if (NODE_IS(node, A_INDIRECTION)) {
    const NodeList steps = NODES(*node.a_indirection, indirection);
    return expand_fields(
        NodeBinder(*this).indirection(bind(*node.a_indirection->arg), steps.first(steps.size() - 1)),
        environment_);
  }
  const ExprPtr variable = bind_variable(*node.column_ref);
  return variable ? std::optional(expand_fields(variable, environment_)) : std::nullopt;
}

std::vector<ExprPtr> NodeBinder::row_items(const PgQuery__RowExpr& node) {
  std::vector<ExprPtr> items;
  for (const Node* item : NODES(node, args)) {
    std::optional<RowFields> starred = binder_.bind_all_fields(*item);
    if (!starred && ends_in_star(*item)) starred = binder_.scope_.whole_row(*item->column_ref);
    if (starred) {
      for (const auto& [name, value] : starred->fields) items.push_back(value);
    } else {
      items.push_back(binder_.bind(*item));
    }
  }
  return items;
}

ExprPtr NodeBinder::row_value(const PgQuery__RowExpr& node) {
  RowFields row;
  for (const ExprPtr& item : row_items(node))
    row.fields.emplace_back(fmt::format("f{}", row.fields.size() + 1), item);
  return make_row(TypeId::kRecord, row, node.location);
}

ExprPtr ExprBinder::coerce_fields(const Expr& row, TypeId type, Coercion coercion) {
  const std::vector<CompositeField> fields = environment_.fields_of_type(type);
  if (2 * fields.size() != row.args.size())
    throw SqlError(sqlstate::kCannotCoerce, "cannot cast type record to {}", name_of(type)).at(row.location);
  RowFields coerced;
  for (std::size_t i = 0; i < fields.size(); ++i) {
    ExprPtr value = coerce(row.args[2 * i + 1], fields[i].type, coercion);
    if (fields[i].domain != 0)
      value =
          bind_function(kDomainCheck, {value, make_constant(TypeId::kOid, Value::integer(fields[i].domain))});
    coerced.fields.emplace_back(fields[i].name, std::move(value));
  }
  return make_row(type, coerced, row.location);
}

ExprPtr ExprBinder::row_to_compare(const Expr& row, TypeId type) {
  // One that does not fit stays a record. That is an error only once it meets a row that is not NULL.
  const std::vector<CompositeField> fields = environment_.fields_of_type(type);
  if (2 * fields.size() != row.args.size()) return finish(row);
  RowFields typed;
  for (const CompositeField& field : fields) {
    const ExprPtr& value = row.args[2 * typed.fields.size() + 1];
    const bool nests = is_untyped_row(*value) && is_composite(field.type.id);
    const std::optional<ExprPtr> coerced =
        nests ? row_to_compare(*value, field.type.id) : try_coerce(value, field.type.id, Coercion::kImplicit);
    if (!coerced || (*coerced)->type.id != field.type.id) return finish(row);
    typed.fields.emplace_back(field.name, *coerced);
  }
  Expr made = *make_row(type, typed, row.location);
  made.as_written = true;
  return finish(std::move(made));
}

ExprPtr NodeBinder::row_as_json(const Node& node) {
  const std::optional<RowFields> row = row_fields(node);
  if (!row) return nullptr;
  std::vector<ExprPtr> args = {row->exists ? row->exists : make_and({})};
  for (const auto& [name, value] : row->fields) {
    args.push_back(make_constant(TypeId::kText, Value::bytes(quote_json(name))));
    args.push_back(value);
  }
  binder_.environment_.grow_plan(std::ssize(args) * std::ptrdiff_t{sizeof(Expr)});
  return binder_.bind_function(kRowAsJson, std::move(args));
}

}  // namespace tideline::sql
