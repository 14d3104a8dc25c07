// Rows as arguments. There is no type for a row, so the functions that turn one into JSON get its fields.
#include <algorithm>

#include "sql/expr/function.h"
#include "sql/expr/node_binder.h"
#include "sql/parser/nodes.h"
#include "sql/types/json.h"

namespace tideline::sql {

std::optional<RowFields> NodeBinder::row_fields(const Node& node) {
  if (NODE_IS(node, COLUMN_REF)) return binder_.scope_.whole_row(*node.column_ref);
  if (!NODE_IS(node, ROW_EXPR)) return std::nullopt;
  RowFields row;
  for (const Node* item : NODES(*node.row_expr, args)) {
    ExprPtr value = row_as_json(*item);
    // ROW(t.*) would stand for the fields of t.
    const bool is_star =
        NODE_IS(*item, COLUMN_REF) && NODE_IS(*NODES(*item->column_ref, fields).back(), A_STAR);
    if (!value || is_star) value = binder_.resolve_unknown(binder_.bind(*item));
    row.fields.emplace_back(fmt::format("f{}", row.fields.size() + 1), std::move(value));
  }
  return row;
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
