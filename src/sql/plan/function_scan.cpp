#include "sql/plan/function_scan.h"

#include <algorithm>

#include "sql/catalog/routine.h"
#include "sql/exec/common_table.h"
#include "sql/expr/composites.h"
#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

ExprPtr bind_call(QueryScope& scope, const Node& written) {
  const Clause clause{.name = "functions in FROM",
                      .sets = true,
                      .record = NODE_IS(written, FUNC_CALL) ? written.func_call : nullptr};
  ExprPtr call = scope.binder.resolve_unknown(scope.bind(written, clause));
  if (std::ranges::any_of(call->args, [](const ExprPtr& arg) { return contains(*arg, ExprKind::kSetCall); }))
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "set-returning functions must appear at top level of FROM");
  return call;
}

// In FROM, unnest(a, b) stands for unnest(a) and unnest(b) side by side.
std::vector<ExprPtr> bind_calls(QueryScope& scope, const Node& written) {
  if (!NODE_IS(written, FUNC_CALL) || written.func_call->n_args < 2 || column_heading(written) != "unnest")
    return {bind_call(scope, written)};
  std::vector<ExprPtr> calls;
  PgQuery__FuncCall of_one = *written.func_call;
  of_one.n_args = 1;
  Node node = written;
  node.func_call = &of_one;
  for (; calls.size() < written.func_call->n_args; ++of_one.args) calls.push_back(bind_call(scope, node));
  return calls;
}

// Those after AS, as in json_to_record(...) AS (id bigint). Without a `field`, the record is a composite
// value.
void add_listed_columns(QueryScope& scope, NodeList list, const Function* field, const ExprPtr& record,
                        std::vector<ExprPtr>& values, std::vector<OutputColumn>& columns) {
  check_target_count(list.size());
  for (const Node* node : list) {
    const PgQuery__ColumnDef& column = *node->column_def;
    refuse_other_fields(column.base, {"colname", "type_name", "is_local"});
    if (std::ranges::count(columns, column.colname, &OutputColumn::name) > 0)
      throw SqlError(sqlstate::kDuplicateColumn, "column name \"{}\" specified more than once",
                     column.colname);
    const auto [type, domain] = bind_type(*column.type_name, scope.planning.execution.runtime());
    if (domain != 0 || (is_user_type(type.id) && scope.planning.view_recorder != nullptr))
      throw unsupported("this type in a column definition list", column.location);
    if (field == nullptr) {
      values.push_back(
          scope.binder.coerce(select_field(record, {column.colname, type.id}, columns.size(), list.size()),
                              type, Coercion::kAssignment));
    } else {
      values.push_back(finish({.kind = ExprKind::kCall,
                               .type = type,
                               .args = {record, make_constant(TypeId::kText, Value::bytes(column.colname))},
                               .function = field}));
    }
    columns.push_back({column.colname, type});
  }
}

// The name of the one column of a call that gives no record.
std::string lone_heading(const Expr& call, const Catalog& catalog, const std::string& alias) {
  if (calls_routine(call)) {
    for (const RoutineParameter& parameter : require_routine(catalog, call.index).parameters) {
      if (parameter.is_output() && !parameter.name.empty()) return parameter.name;
    }
  }
  return call.function != nullptr && !call.function->column_name.empty()
             ? std::string(call.function->column_name)
             : alias;
}

}  // namespace

Relation& add_function_scan(QueryScope& scope, const PgQuery__RangeFunction& item) {
  refuse_other_fields(item.base, {"lateral", "ordinality", "functions", "alias", "coldeflist"});
  const Node& written = *item.functions[0]->list->items[0];
  std::vector<ExprPtr> calls = bind_calls(scope, written);
  const Function* function = calls[0]->function;
  const std::span<const Function> packed =
      function != nullptr ? function->packed_fields : std::span<const Function>();
  const bool gives_rows =
      std::ranges::any_of(calls, [](const ExprPtr& call) { return is_composite(call->type.id); });
  if (gives_rows && calls.size() > 1) throw unsupported("unnest() of an array of rows beside other arrays");
  const auto shape = gives_rows ? known_fields(*calls[0], scope.planning.execution.runtime()) : std::nullopt;
  const bool needs_list = gives_rows ? !shape : !packed.empty() && packed[0].name.empty();
  const std::string name = item.alias != nullptr ? item.alias->aliasname : column_heading(written);
  const std::string lone = lone_heading(*calls[0], *scope.planning.execution.catalog, name);
  if (needs_list != (item.n_coldeflist > 0) || (needs_list && item.ordinality != 0)) {
    throw SqlError(sqlstate::kSyntaxError, "a column definition list is {} here",
                   item.n_coldeflist == 0 ? "required" : "not allowed");
  }
  for (ExprPtr& call : calls) call = scope.fold(call);
  if (std::vector<ExprPtr> fields = fields_of(*calls[0]); !fields.empty()) calls = std::move(fields);

  Slots& slots = scope.slots();
  std::vector<OutputColumn> columns;
  std::vector<ExprPtr> unpacked;
  const ExprPtr record = packed.empty() && !gives_rows ? nullptr : make_column(calls[0]->type, slots.add());
  if (needs_list) {
    add_listed_columns(scope, NODES(item, coldeflist), gives_rows ? nullptr : packed.data(), record, unpacked,
                       columns);
  } else if (shape) {
    for (const CompositeField& field : *shape) {
      unpacked.push_back(select_field(record, field, columns.size(), shape->size()));
      columns.push_back({.name = field.name, .type = field.type, .domain = field.domain});
    }
  } else if (record) {
    for (const Function& field : packed) {
      unpacked.push_back(
          finish({.kind = ExprKind::kCall, .type = field.result, .args = {record}, .function = &field}));
      columns.push_back({std::string(field.name), field.result});
    }
  } else {
    for (const ExprPtr& call : calls) {
      columns.push_back({.name = std::string(calls.size() == 1 ? lone : function_name(*call)),
                         .type = call->type,
                         .domain = scope.domain_of(*call)});
    }
  }
  if (item.ordinality != 0) columns.push_back({"ordinality", TypeId::kInt8});
  Relation& relation = scope.add_relation(name, std::move(columns));
  relation.kind = "Function Scan";
  if (gives_rows && item.ordinality == 0 && (item.alias == nullptr || item.alias->n_colnames == 0))
    relation.row_type = calls[0]->type.id;
  relation.is_scalar = !record && relation.columns.size() == 1;
  for (const ExprPtr& call : calls) {
    relation.needs |= scope.references(*call);
    scope.collect_slots(*call, relation.lateral_inputs);
  }

  const auto assignments = [](Slot slot, const std::vector<ExprPtr>& values) {
    std::vector<Assignment> all;
    all.reserve(values.size());
    for (const ExprPtr& value : values) all.push_back({slot++, value});
    return all;
  };
  const Slot first = record ? record->index : relation.first;
  if (calls[0]->kind == ExprKind::kSetCall) {
    relation.source = make_set_projection(slots, make_single_row(slots), assignments(first, calls), true);
    relation.set_call = calls[0];
  } else {
    relation.source = make_values(slots, first, {calls});
    relation.rows = 1;
  }
  // As in PostgreSQL, it runs again only for other arguments.
  const auto must_not_repeat = [](const ExprPtr& call) {
    return call->volatility == Volatility::kVolatile || any_node(*call, calls_routine);
  };
  if (!relation.needs.any() && std::ranges::any_of(calls, must_not_repeat))
    relation.source = make_replay(slots, std::move(relation.source), first, calls.size());
  if (shape) {
    relation.packed = assignments(relation.first, unpacked);
  } else if (record) {
    relation.source =
        make_projection(slots, std::move(relation.source), assignments(relation.first, unpacked));
  }
  if (item.ordinality != 0) {
    relation.source = make_row_numbers(slots, std::move(relation.source), {},
                                       static_cast<Slot>(relation.first + relation.columns.size() - 1));
  }
  return relation;
}

}  // namespace tideline::sql
