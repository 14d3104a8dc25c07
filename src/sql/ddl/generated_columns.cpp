// The generated columns of TableEditor. TableWriter computes their values.
#include "sql/ddl/table_editor.h"
#include "sql/expr/function.h"

namespace tideline::sql {

void TableEditor::set_generation(Column& column, const Node& expression) {
  column.default_value = bind(expression, &table_, "column generation expressions",
                              [&](ExprBinder& binder, const ExprPtr& value) {
                                return binder.assign(value, column.type, column.name);
                              });
  (void)any_node(*column.default_value.bound, [&](const Expr& node) {
    if (function_name(node) == kDomainCheck) throw unsupported("a cast to a domain in a generated column");
    if (node.kind != ExprKind::kColumn || !table_.columns[node.index].generated) return false;
    throw SqlError(sqlstate::kInvalidObjectDefinition,
                   "cannot use generated column \"{}\" in column generation expression",
                   table_.columns[node.index].name)
        .at(node.location);
  });
}

// Once all columns are there, since in a new table it may read later ones.
void TableEditor::generate_column(std::uint16_t index, const Node& expression) {
  Column& column = table_.columns[index];
  set_generation(column, expression);
  if (column.default_value.bound->volatility != Volatility::kImmutable)
    throw SqlError(sqlstate::kInvalidObjectDefinition, "generation expression is not immutable");
  if (is_new()) return;
  // A rewrite computes the columns in their order. PostgreSQL does not know the later ones yet either.
  (void)any_node(*column.default_value.bound, [&](const Expr& node) {
    if (node.kind != ExprKind::kColumn || node.index < index) return false;
    throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist",
                   table_.columns[node.index].name)
        .with_hint("Add it before the generated column that reads it.")
        .at(node.location);
  });
  sources_[index] = column.default_value.bound;  // Of the new row: see rewrite_rows().
  rewrites_ = true;
}

void TableEditor::drop_generation(std::uint16_t index, bool missing_ok) {
  Column& column = table_.columns[index];
  if (std::exchange(column.generated, false)) {
    column.default_value = {};
    return;
  }
  const std::string why =
      fmt::format(R"(column "{}" of relation "{}" is not a generated column)", column.name, table_.name);
  if (!missing_ok) throw SqlError(sqlstate::kNotInPrerequisiteState, "{}", why);
  change_.runtime.notice(kSuccess, why + ", skipping");
}

std::optional<std::uint16_t> TableEditor::generated_from(std::uint16_t source) const {
  std::vector<bool> read(table_.columns.size());
  for (std::size_t i = 0; i < read.size(); ++i) {
    if (table_.columns[i].generated) mark_columns(table_.columns[i].default_value, read);
    if (read[source]) return static_cast<std::uint16_t>(i);
  }
  return std::nullopt;
}

}  // namespace tideline::sql
