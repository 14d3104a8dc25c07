#include "sql/exec/generated_values.h"

#include "sql/catalog/namespaces.h"

namespace tideline::sql {

GeneratedValues::GeneratedValues(Execution& execution, const Table& table)
    : execution_(execution), table_(table) {
  for (std::size_t i = 0; i < table.columns.size(); ++i) {
    if (table.columns[i].generated) columns_.push_back(static_cast<std::uint16_t>(i));
  }
}

void GeneratedValues::limit_to(std::vector<bool>& changed) {
  const auto is_changed = [&](const Expr& node) {
    return node.kind == ExprKind::kColumn && changed[node.index];
  };
  columns_.clear();
  for (std::size_t i = 0; i < changed.size(); ++i) {
    const Column& column = table_.columns[i];
    if (!column.generated || (!changed[i] && !any_node(*column.default_value.bound, is_changed))) continue;
    changed[i] = true;
    columns_.push_back(static_cast<std::uint16_t>(i));
  }
}

void GeneratedValues::compute(Value* row) {
  arena_.reset();
  EvalContext context{&execution_.runtime(), &arena_, row};
  for (const std::uint16_t index : columns_) {
    const Column& column = table_.columns[index];
    row[index] = column.default_value.folded->evaluate(context);
    if (column.domain == 0) continue;
    const CatalogPtr newest = execution_.runtime().latest_catalog();
    check_domain(*newest, column.domain, row[index], context);
  }
}

}  // namespace tideline::sql
