#include "sql/catalog/triggers.h"

#include <algorithm>

#include "sql/catalog/store.h"
#include "sql/types/composite.h"

namespace tideline::sql {
namespace {

bool is_row_name(std::string_view name) { return name == "old" || name == "new"; }

class ConditionScope final : public TableScope {
 public:
  ConditionScope(const Trigger& trigger, const Table& table)
      : TableScope(&table, "trigger WHEN conditions"), trigger_(trigger), table_(table) {}

  ExprPtr column(std::span<const std::string_view> names, int location) override {
    if (names.size() > 2 || (names.size() == 2 && !is_row_name(names[0]))) {
      throw SqlError(sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"",
                     names[names.size() - 2])
          .at(location);
    }
    const ExprPtr found = TableScope::column(names.last(1), location);
    if (names.size() == 1)
      throw SqlError(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", names[0])
          .at(location);
    refuse_generated(names[0], table_.columns[found->index], location);
    return make_column(found->type, found->index, place_of(names[0], location), location);
  }

  // It is computed only after the BEFORE triggers.
  void refuse_generated(std::string_view row, const Column& column, int location) const {
    if (row != "new" || !column.generated || !trigger_.has(Trigger::kBefore)) return;
    throw SqlError(sqlstate::kInvalidObjectDefinition,
                   "BEFORE trigger's WHEN condition cannot reference NEW generated columns")
        .at(location);
  }

  // Its level, and its number as a parameter.
  [[nodiscard]] std::uint16_t place_of(std::string_view row, int location) const {
    const bool is_old = row == "old";
    if (trigger_.has(Trigger::kForRow) && !trigger_.has(is_old ? Trigger::kInsert : Trigger::kDelete))
      return is_old ? 1 : 0;
    std::string_view kind = is_old ? "INSERT" : "DELETE";
    if (!trigger_.has(Trigger::kForRow)) kind = "statement";
    throw SqlError(sqlstate::kInvalidObjectDefinition,
                   "{} trigger's WHEN condition cannot reference {} values", kind, is_old ? "OLD" : "NEW")
        .at(location);
  }

 private:
  const Trigger& trigger_;
  const Table& table_;
};

}  // namespace

ExprPtr bind_trigger_condition(const Node& written, const Trigger& trigger, const Table& table,
                               Environment& environment) {
  ConditionScope scope(trigger, table);
  ParameterTypes rows;
  rows.types.assign(2, row_type_of(table.oid));
  for_each_node(written.base, [&](const Node& node) {
    if (NODE_IS(node, PARAM_REF))
      throw SqlError(sqlstate::kUndefinedParameter, "there is no parameter ${}", node.param_ref->number);
    if (!NODE_IS(node, COLUMN_REF)) return;
    const std::vector<std::string> names = names_before_star(*node.column_ref);
    if (names.size() == 1 && is_row_name(names[0]) && (ends_in_star(node) || !table.find_column(names[0]))) {
      for (const Column& column : table.columns)
        scope.refuse_generated(names[0], column, node.column_ref->location);
      rows.variables[node.column_ref] = scope.place_of(names[0], node.column_ref->location);
    }
  });
  return ExprBinder(scope, rows, environment).bind_condition(written, "WHEN");
}

bool condition_holds(const Trigger& trigger, const Table& table, const Value* old_row, const Value* new_row,
                     EvalContext context) {
  if (!trigger.condition) return true;
  std::array<Value, 2> rows;
  if (trigger.reads_whole_rows)
    rows = {whole_row(table, new_row, *context.arena), whole_row(table, old_row, *context.arena)};
  const EvalContext above{.row = old_row};
  context.row = new_row;
  context.parameters = rows.data();
  context.outer = &above;
  return trigger.condition.folded->evaluate(context).is_true();
}

bool names_column(const Trigger& trigger, const Table& table, std::uint16_t column) {
  std::vector<bool> read(table.columns.size());
  mark_columns(trigger.condition, read);
  return read[column] || std::ranges::count(trigger.columns, column) > 0;
}

Value whole_row(const Table& table, const Value* values, Arena& arena) {
  if (values == nullptr) return {};
  CompositeBuilder row;
  for (const Column& column : table.columns) row.add({column.name, column.type.id, *values++});
  return row.finish(arena);
}

}  // namespace tideline::sql
