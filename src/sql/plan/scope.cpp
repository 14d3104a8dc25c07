#include "sql/plan/scope.h"

#include <algorithm>

#include "sql/catalog/namespaces.h"
#include "sql/expr/function.h"
#include "sql/plan/system_columns.h"
#include "sql/plan/view_recorder.h"
#include "sql/plan/view_text.h"
#include "sql/plan/window.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMaxOutputColumns = 1664;
constexpr std::size_t kMaxWindows = 256;
// About what a plan holds for each, with its operators.
constexpr std::ptrdiff_t kLevelBytes = kKiB;
constexpr std::ptrdiff_t kRelationBytes = 2 * kKiB;
constexpr std::ptrdiff_t kColumnBytes = 64;

bool is_star(const Node& node) {
  return NODE_IS(node, COLUMN_REF) && NODE_IS(*NODES(*node.column_ref, fields).back(), A_STAR);
}

// Operators are closed and destroyed by recursion too.
void count_relation(Execution& execution) {
  constexpr std::size_t kMost = 50'000;
  if (++execution.relations > kMost)
    throw SqlError(sqlstate::kStatementTooComplex, "a statement may have {} relations and windows at most",
                   kMost);
}

}  // namespace

QueryScope::QueryScope(Planning statement, QueryScope* parent)
    : planning(statement),
      binder(*this, statement.parameters, statement.execution.runtime()),
      query(std::make_unique<Query>(statement.execution)),
      parent_(parent) {
  planning.execution.check_stack();
  planning.execution.runtime().grow_plan(kLevelBytes);
}

Slot QueryScope::add_slot(const ExprPtr& expr) {
  const Slot slot = slots().add();
  if (planning.execution.is_explained) computed[slot] = expr;
  return slot;
}

Relation& QueryScope::add_relation(std::string name, std::vector<OutputColumn> columns) {
  if (relations.size() == kMaxRelations) {
    throw SqlError(sqlstate::kStatementTooComplex, "a FROM list may have {} relations at most",
                   kMaxRelations);
  }
  count_relation(planning.execution);
  planning.execution.runtime().grow_plan(kRelationBytes + kColumnBytes * std::ssize(columns));
  Relation& relation = relations.emplace_back();
  relation.name = std::move(name);
  relation.bit = RelationSet{1} << (relations.size() - 1);
  relation.first = slots().add(columns.size());
  relation.used.resize(columns.size());
  relation.columns = std::move(columns);
  return relation;
}

Relation& QueryScope::add_table(const Table& table, std::string name) {
  std::vector<OutputColumn> columns;
  columns.reserve(table.columns.size() + 2);
  for (const Column& column : table.columns) {
    columns.push_back(
        {column.name, column.type, table.oid,
         static_cast<std::int16_t>(table.number_of(static_cast<std::uint16_t>(columns.size())) + 1),
         column.domain});
  }
  if (table.is_partitioned()) columns.push_back({"tableoid", TypeId::kOid});
  if (table.primary_key() == nullptr) columns.push_back({"", TypeId::kBytea});
  Relation& relation = add_relation(std::move(name), std::move(columns));
  if (relation.name == table.name) relation.schema = table.schema;
  relation.table = &table;
  return relation;
}

ExprPtr QueryScope::as_in_query(const StoredExpr& expr, Slot first) const {
  ExprPtr shifted = shift_columns(expr.folded, first);
  try {
    return fold_constants(shifted, planning.execution.runtime());
  } catch (const SqlError& error) {
    if (!error.follows_from_values()) throw;
    return shifted;  // Only a query that has the same text need fail.
  }
}

void QueryScope::make_target(Relation& relation) const {
  relation.key = relation.has_row_key() ? static_cast<Slot>(relation.first + relation.columns.size() - 1)
                                        : slots().add();
}

ExprPtr QueryScope::bind(const Node& node, Clause clause) {
  clause_ = clause;
  return noted(binder.bind(node));
}

std::optional<RowFields> QueryScope::bind_all_fields(const Node& node, Clause clause) {
  clause_ = clause;
  std::optional<RowFields> row = binder.bind_all_fields(node);
  if (row && !row->fields.empty()) noted(row->fields[0].second);
  return row;
}

ExprPtr QueryScope::noted(ExprPtr bound) {
  // A view keeps the names that columns had when it was made, and a row would have the new ones.
  if (planning.view_recorder != nullptr && any_node(*bound, [&](const Expr& node) {
        return node.type.oid() >= kFirstRowType &&
               find_user_type(*planning.execution.catalog, definer_of_row(node.type.id)) == nullptr;
      }))
    throw unsupported("in a view, a value of a table's row type", bound->location);

  if (bound->volatility != Volatility::kImmutable) planning.execution.is_immutable = false;
  record_enum_operands(*bound);
  if (bound->volatility == Volatility::kVolatile) {
    planning.execution.is_volatile = true;
    ++planning.execution.effects;
  }
  return bound;
}

void QueryScope::bind_condition(const Node* node, Clause clause, std::vector<ExprPtr>& terms) {
  if (node != nullptr) split_and(binder.require_type(bind(*node, clause), TypeId::kBool, clause.name), terms);
}

ExprPtr QueryScope::bind_apart(const Node& condition, Relation& relation,
                               const BoundView& query_of_condition) {
  Names only;
  only.add(relation);
  const Override<const BoundView*> mentions(planning.view, &query_of_condition);
  const Override<CommonTable*> no_common_tables(planning.common_tables, nullptr);
  const Override<bool> inside(planning.is_top, false);
  const Override<Names> seen(names, std::move(only));
  const Override<QueryScope*> no_parent(parent_, nullptr);
  const Override<Clause> clause(clause_, {});
  const Override<const Object*> unchecked(relation.partly_readable, nullptr);
  return binder.require_type(bind(condition, {"policy expressions"}), TypeId::kBool, "POLICY");
}

void QueryScope::limit_to_readable(Relation& relation, const Object& stored) const {
  const Execution& execution = planning.execution;
  if (!planning.defines_view && !execution.runtime().may(*execution.catalog, stored, privilege::kSelect))
    relation.partly_readable = &stored;
}

std::string QueryScope::heading_of(const Node& written, const Expr& bound) const {
  // Only binding tells what a star inside it stands for.
  if (NODE_IS(written, SUB_LINK) && bound.kind == ExprKind::kSubquery &&
      bound.subquery == SubqueryKind::kScalar)
    return planning.execution.subqueries[bound.index]->query().columns[0].name;
  return column_heading(written);
}

void QueryScope::bind_select_list(NodeList targets, Clause clause, std::vector<ExprPtr>& exprs,
                                  std::vector<OutputColumn>& columns) {
  const auto add = [&](ExprPtr expr, std::string name) {
    OutputColumn& column = columns.emplace_back();
    const bool plain = expr->kind == ExprKind::kColumn && expr->levels_up == 0;
    if (const Relation* from = plain ? relation_of(expr->index) : nullptr)
      column = from->columns[expr->index - from->first];
    column.name = std::move(name);
    column.type = expr->type;
    column.domain = domain_of(*expr);
    column.element_domain = element_domain_of(*expr);
    exprs.push_back(std::move(expr));
    check_target_count(columns.size());
  };
  for (const Node* node : targets) {
    const PgQuery__ResTarget& target = *node->res_target;
    if (const std::optional<RowFields> row = bind_all_fields(*target.val, clause)) {
      for (const auto& [name, value] : row->fields) add(value, name);
      continue;
    }
    if (!is_star(*target.val)) {
      const ExprPtr expr = bind(*target.val, clause);
      add(expr, *target.name != '\0' ? target.name : heading_of(*target.val, *expr));
      continue;
    }
    const auto [starred, levels_up] = expand_star(*target.val->column_ref);
    if (planning.view_recorder != nullptr)
      planning.view_recorder->record_star(*target.val->column_ref, starred);
    for (const VisibleColumn& column : starred)
      add(reference(column, levels_up, target.location), column.description().name);
    planning.execution.runtime().grow_plan(std::ssize(starred) * std::ptrdiff_t{sizeof(Expr)});
  }
}

std::optional<Oid> QueryScope::fixed_routine(int location) const {
  if (planning.view == nullptr) return std::nullopt;
  const auto found = planning.view->relations.find(location);
  return found != planning.view->relations.end() ? found->second->oid : 0;
}

void QueryScope::record_routine(const PgQuery__FuncCall& call, Oid routine) {
  planning.execution.runs_statements = true;
  if (planning.view_recorder != nullptr) planning.view_recorder->record_routine(call, routine);
}

ExprPtr QueryScope::source_of(const Expr& column) const {
  const QueryScope* level = this;
  for (std::uint16_t up = 0; up < column.levels_up; ++up) level = level->parent_;
  const Relation* from = level->relation_of(column.index);
  const BoundSelect* select = from != nullptr && from->derived ? from->derived->as_select() : nullptr;
  return select != nullptr ? select->output(column.index - from->first) : nullptr;
}

BoundSubquery QueryScope::subquery(const Node& select, int /*location*/) {
  Execution& execution = planning.execution;
  const std::uint64_t effects = execution.effects;
  const std::size_t relations_before = execution.relations;
  const BoundSelectPtr bound = bind_select(planning.inside_expression(), *select.select_stmt, this);
  // The values of one that is run just once may be what a table is searched for.
  BoundSubquery added =
      add_subquery(bound->plan({.precision = bound->outer().any() ? Precision::kChoice : Precision::kRows}));
  execution.subqueries[added.index]->has_effects = execution.effects != effects;
  execution.subqueries[added.index]->reads_relations = execution.relations != relations_before;
  if (clause_.is_matched()) added.repeats = added.index - repeats_.first_like(select.base, added.index);
  return added;
}

BoundSubquery QueryScope::add_subquery(PlannedSelect planned) const {
  Execution& execution = planning.execution;
  BoundSubquery bound{static_cast<std::uint32_t>(execution.subqueries.size()), {}};
  for (const OutputColumn& column : planned.query->columns) bound.columns.push_back(column.type);
  auto subquery = std::make_unique<Subquery>(std::move(planned.query), std::move(planned.outer));
  subquery->expected_rows = planned.estimate.rows;
  subquery->expected_cost = planned.estimate.cost;
  if (execution.is_explained) subquery->title = fmt::format("SubPlan {}", bound.index + 1);
  execution.subqueries.push_back(subquery.get());
  execution.parts.push_back(std::move(subquery));
  return bound;
}

void QueryScope::record_column(const PgQuery__ColumnRef& written, const ExprPtr& bound) {
  for (QueryScope* level = this; level != nullptr; level = level->parent_) {
    if (!level->clause_.is_matched()) continue;
    planning.execution.runtime().grow_plan(kColumnBytes);
    level->repeats_.record_column(written, bound);
  }
}

void QueryScope::record_literal(const Expr& constant, std::string_view written) {
  if (planning.view_recorder != nullptr) planning.view_recorder->record_literal(constant, written);
}

void QueryScope::allow_aggregate(int location) {
  if (!clause_.aggregates) {
    throw SqlError(sqlstate::kGroupingError, "aggregate functions are not allowed in {}", clause_.name)
        .at(location);
  }
  has_aggregates = true;
}

void QueryScope::allow_set_call(int location) {
  if (clause_.sets) return;
  throw SqlError(sqlstate::kFeatureNotSupported, "set-returning functions are not allowed in {}",
                 clause_.name)
      .at(location);
}

void QueryScope::allow_record_call(const PgQuery__FuncCall& call) {
  if (&call != clause_.record) Scope::allow_record_call(call);
}

ExprPtr QueryScope::window_call(const PgQuery__FuncCall& call) {
  if (!clause_.windows) {
    throw SqlError(kWindowingError, "window functions are not allowed in {}", clause_.name).at(call.location);
  }
  // Each adds to a chain of operators that runs by recursion.
  if (windows.size() == kMaxWindows)
    throw SqlError(sqlstate::kStatementTooComplex, "a query may have {} window functions at most",
                   kMaxWindows);
  count_relation(planning.execution);
  const Clause enclosing = clause_;
  const std::uint64_t effects = planning.execution.effects;
  Window& window = windows.emplace_back(bind_window(*this, call));
  clause_ = enclosing;
  record_enum_operands(*window.aggregate);
  const auto number = static_cast<std::uint32_t>(windows.size() - 1);
  // Each call with an effect is made.
  if (const Window& first =
          windows[planning.execution.effects == effects ? repeats_.first_like(call.base, number) : number];
      &first != &window) {
    windows.pop_back();
    return make_column(first.aggregate->type, first.slot, 0, call.location);
  }
  window.slot = add_slot(window.aggregate);
  return make_column(window.aggregate->type, window.slot, 0, call.location);
}

const Relation* QueryScope::relation_of(Slot slot) const {
  const auto found = std::ranges::find_if(relations, [&](const Relation& relation) {
    return slot >= relation.first && slot - relation.first < relation.columns.size();
  });
  return found == relations.end() ? nullptr : &*found;
}

References QueryScope::references(const OuterReferences& of_subquery) const {
  References found{0, of_subquery.further};
  for (const Slot slot : of_subquery.slots) found.relations |= relation_of(slot)->bit;
  return found;
}

References QueryScope::references(const Expr& expr) const {
  References found;
  (void)any_node(expr, [this, &found](const Expr& node) {
    planning.execution.tick();
    if (node.kind == ExprKind::kSubquery) {
      found |= references(planning.execution.subqueries[node.index]->references());
    } else if (node.kind == ExprKind::kColumn && node.levels_up > 0) {
      found.outer = true;
    } else if (const Relation* relation =
                   node.kind == ExprKind::kColumn ? relation_of(node.index) : nullptr) {
      found.relations |= relation->bit;
    }
    return false;
  });
  return found;
}

void QueryScope::collect_slots(const Expr& expr, SlotList& slots) const {
  const auto add = [&](Slot slot) {
    planning.execution.tick();
    if (std::ranges::find(slots, slot) == slots.end()) slots.push_back(slot);
  };
  (void)any_node(expr, [&](const Expr& node) {
    if (node.kind == ExprKind::kColumn && node.levels_up == 0) add(node.index);
    if (node.kind == ExprKind::kSubquery) {
      std::ranges::for_each(planning.execution.subqueries[node.index]->references().slots, add);
    }
    return false;
  });
}

SlotList QueryScope::used_slots(RelationSet set) const {
  SlotList used;
  for (const Relation& relation : relations) {
    if ((relation.bit & set) == 0) continue;
    for (Slot i = 0; i < relation.used.size(); ++i) {
      if (relation.used[i] || (relation.key && i == relation.visible_columns()))
        used.push_back(relation.first + i);
    }
    if (relation.key) used.push_back(*relation.key);
  }
  return used;
}

void QueryScope::use_only(const SlotList& needed) {
  for (Relation& relation : relations) {
    relation.used.assign(relation.used.size(), false);
    SlotList kept = needed;
    for (const ExprPtr& guard : relation.guards) collect_slots(*guard, kept);
    for (const Slot slot : kept) {
      if (slot >= relation.first && slot - relation.first < relation.used.size())
        relation.used[slot - relation.first] = true;
    }
  }
}

void check_target_count(std::size_t count) {
  if (count <= kMaxOutputColumns) return;
  throw SqlError(sqlstate::kTooManyColumns, "target lists can have at most {} entries", kMaxOutputColumns);
}

ExprPtr all_of(std::vector<ExprPtr> terms) {
  if (terms.empty()) return nullptr;
  return terms.size() == 1 ? terms[0] : make_and(std::move(terms));
}

ExprPtr shift_columns(const ExprPtr& expr, Slot first) {
  return rewrite(expr, [&](const ExprPtr& node) {
    return node->kind == ExprKind::kColumn ? make_column(node->type, node->index + first) : nullptr;
  });
}

}  // namespace tideline::sql
