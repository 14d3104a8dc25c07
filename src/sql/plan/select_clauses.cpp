#include "sql/plan/select_clauses.h"

#include "sql/plan/conditions.h"
#include "sql/plan/effects.h"
#include "sql/plan/row_security.h"
#include "sql/plan/view_recorder.h"
#include "sql/plan/window.h"

namespace tideline::sql {
namespace {

constexpr Clause kSelectList{"SELECT", true, true, true};
constexpr Clause kOrderBy{"ORDER BY", true, true, true};
constexpr Clause kGroupBy{"GROUP BY"};

std::optional<std::string_view> bare_name(const Node& node) {
  if (!NODE_IS(node, COLUMN_REF) || node.column_ref->n_fields != 1) return std::nullopt;
  const Node& field = *node.column_ref->fields[0];
  return NODE_IS(field, STRING) ? std::optional<std::string_view>(field.string->sval) : std::nullopt;
}

}  // namespace

SelectClauses::SelectClauses(Planning planning, const PgQuery__SelectStmt& select, QueryScope* parent,
                             Untyped untyped)
    : select_(select),
      scope_(planning, parent),
      slots_(scope_.slots()),
      columns_(scope_.query->columns),
      with_(scope_, select.with_clause, select.base) {
  refuse_other_fields(
      select_.base,
      {"distinct_clause", "target_list", "from_clause", "where_clause", "group_clause", "having_clause",
       "values_lists", "sort_clause", "limit_offset", "limit_count", "limit_option", "locking_clause",
       "with_clause", "op", "all", "larg", "rarg", "group_distinct", "window_clause"});
  scope_.window_definitions = NODES(select_, window_clause);
  bind_rows();
  bind_order();
  bind_groups();
  bind_distinct();
  check_window_definitions(scope_);
  bind_limits();
  bind_locks();
  if (untyped == Untyped::kAsText) {
    for (ExprPtr& target : targets_) target = scope_.binder.resolve_unknown(target);
  }
  if (scope_.has_aggregates && std::ranges::any_of(scope_.relations, &Relation::is_working_table))
    throw SqlError(kInvalidRecursion,
                   "aggregate functions are not allowed in a recursive query's recursive term");
}

void SelectClauses::bind_rows() {
  if (is_set_operation()) {
    distinct_ = select_.op == PG_QUERY__SET_OPERATION__SETOP_UNION && select_.all == 0;
    return select_all_of(bind_set_operation(scope_, select_));
  }
  if (select_.n_values_lists > 0) return select_all_of(bind_values());
  bind_from(scope_, NODES(select_, from_clause), from_);
  scope_.bind_select_list(NODES(select_, target_list), kSelectList, targets_, columns_);
  scope_.bind_condition(select_.where_clause, {"WHERE"}, from_.conditions);
  add_hints(scope_, select_.where_clause, from_);
  if (select_.having_clause != nullptr)
    having_ = scope_.binder.require_type(scope_.bind(*select_.having_clause, {"HAVING", true}), TypeId::kBool,
                                         "HAVING");
}

void SelectClauses::select_all_of(Relation& relation) {
  relation.needs.outer = scope_.outer.any();
  from_.add(relation);
  scope_.names.add(relation);
  columns_ = relation.columns;
  for (const VisibleColumn& column : scope_.names.columns) targets_.push_back(scope_.reference(column));
}

Relation& SelectClauses::bind_values() {
  std::vector<std::vector<ExprPtr>> rows;
  for (const Node* list : NODES(select_, values_lists)) {
    std::vector<ExprPtr>& row = rows.emplace_back();
    for (const Node* item : NODES(*list->list, items)) {
      std::optional<RowFields> starred = scope_.bind_all_fields(*item, {"VALUES"});
      if (!starred && ends_in_star(*item)) starred = scope_.whole_row(*item->column_ref);
      if (starred) {
        for (const auto& [name, value] : starred->fields) row.push_back(value);
        check_target_count(row.size());
      } else {
        row.push_back(scope_.bind(*item, {"VALUES"}));
      }
    }
    if (row.size() != rows[0].size())
      throw SqlError(sqlstate::kSyntaxError, "VALUES lists must all be the same length");
  }
  std::vector<OutputColumn> columns;
  std::vector<ExprPtr> cells(rows.size());
  for (std::size_t i = 0; i < rows[0].size(); ++i) {
    for (std::size_t row = 0; row < rows.size(); ++row) cells[row] = rows[row][i];
    const auto shared = [&](auto of) {
      const Oid first = (scope_.*of)(*cells[0]);
      const auto has_it = [&](const ExprPtr& cell) { return (scope_.*of)(*cell) == first; };
      return first != 0 && std::ranges::all_of(cells, has_it) ? first : 0;
    };
    columns.push_back({.name = fmt::format("column{}", i + 1),
                       .domain = shared(&QueryScope::domain_of),
                       .element_domain = shared(&QueryScope::element_domain_of)});
    columns.back().type = scope_.binder.unify(cells, "VALUES");
    for (std::size_t row = 0; row < rows.size(); ++row) rows[row][i] = scope_.fold(cells[row]);
  }
  Relation& relation = scope_.add_relation("*VALUES*", std::move(columns));
  relation.rows = static_cast<double>(rows.size());
  relation.kind = "Values Scan";
  relation.source = make_values(slots_, relation.first, std::move(rows));
  return relation;
}

// The select-list item that a number or a bare name stands for.
std::optional<std::size_t> SelectClauses::find_output(const Node& node, std::string_view clause) const {
  if (NODE_IS(node, A_CONST)) {
    const PgQuery__AConst& constant = *node.a_const;
    if (constant.val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      throw SqlError(sqlstate::kSyntaxError, "non-integer constant in {}", clause).at(constant.location);
    }
    const int position = constant.ival->ival;
    if (position >= 1 && std::cmp_less_equal(position, columns_.size())) return position - 1;
    throw SqlError(sqlstate::kInvalidColumnReference, "{} position {} is not in select list", clause,
                   position)
        .at(constant.location);
  }
  const auto name = bare_name(node);
  std::optional<std::size_t> found;
  for (std::size_t i = 0; name && i < columns_.size(); ++i) {
    if (columns_[i].name != *name) continue;
    if (found && !same_expr(*targets_[*found], *targets_[i])) {
      throw SqlError(sqlstate::kAmbiguousColumn, "{} \"{}\" is ambiguous", clause, *name)
          .at(node.column_ref->location);
    }
    found = found.value_or(i);
  }
  return found;
}

// Finds the expression among the targets, or adds it as a hidden one.
std::size_t SelectClauses::bind_target(const Node& node, Clause clause) {
  std::optional<std::size_t> target = find_output(node, clause.name);
  if (!target) {
    const ExprPtr expr = scope_.bind(node, clause);
    // PostgreSQL would not load a view that takes a domain's value for its cast.
    const auto is_it = [&](const ExprPtr& each) {
      return same_expr(*each, *expr) &&
             (scope_.planning.view_recorder == nullptr || scope_.domain_of(*each) == scope_.domain_of(*expr));
    };
    target = std::ranges::find_if(targets_, is_it) - targets_.begin();
    if (*target == targets_.size()) targets_.push_back(expr);
    check_target_count(targets_.size());
  }
  targets_[*target] = scope_.binder.resolve_unknown(targets_[*target]);
  return *target;
}

void SelectClauses::bind_order() {
  for (const Node* item : NODES(select_, sort_clause)) {
    const PgQuery__SortBy& sort = *item->sort_by;
    const std::size_t target = bind_target(*sort.node, kOrderBy);
    if (is_set_operation() && target >= columns_.size()) {
      throw SqlError(sqlstate::kFeatureNotSupported, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause");
    }
    require_comparable(targets_[target]->type.id, "ordering");
    // A key that is repeated decides nothing.
    if (std::ranges::count(order_, target, &OrderItem::target) == 0)
      order_.push_back({target, key_order(sort)});
  }
}

SelectClauses::GroupKey SelectClauses::bind_group_key(const Node& node) {
  // Unlike in ORDER BY, a column of the FROM list hides an output of the same name.
  const auto name = bare_name(node);
  if (name && scope_.find_column(*name, node.column_ref->location) != nullptr) {
    const ExprPtr column = scope_.bind(node, kGroupBy);
    const auto shown =
        std::ranges::find_if(targets_, [&](const ExprPtr& each) { return same_expr(*each, *column); });
    return {column,
            shown == targets_.end() ? std::nullopt : std::optional<std::size_t>(shown - targets_.begin())};
  }
  const std::size_t target = bind_target(node, kGroupBy);
  const ExprPtr key = targets_[target];
  if (contains(*key, ExprKind::kAggregate)) {
    throw SqlError(sqlstate::kGroupingError, "aggregate functions are not allowed in GROUP BY")
        .at(key->location);
  }
  if (contains(*key, ExprKind::kSetCall)) throw unsupported("a set-returning function in GROUP BY");
  if (any_node(*key, [&](const Expr& part) {
        return part.kind == ExprKind::kColumn && part.levels_up == 0 &&
               scope_.relation_of(part.index) == nullptr;
      })) {
    throw unsupported("a window function in GROUP BY");
  }
  return {key, target};
}

void SelectClauses::bind_groups() {
  std::vector<GroupKey> distinct;
  grouping_sets_ = bind_grouping_sets(select_, [&](const Node& node) {
    const GroupKey key = bind_group_key(node);
    scope_.planning.execution.runtime().check_interrupts();
    const auto is_it = [&](const GroupKey& each) {
      return each.target && key.target ? each.target == key.target : same_expr(*each.value, *key.value);
    };
    const std::size_t number = std::ranges::find_if(distinct, is_it) - distinct.begin();
    if (number == distinct.size()) distinct.push_back(key);
    return number;
  });
  for (auto [key, target] : distinct) {
    // Equal outputs that are named apart are two keys: a set may have only one. So make them differ.
    // All else reads the first in the select list.
    const auto is_earlier_equal = [&](const GroupKey& each) {
      return each.target < target && same_expr(*each.value, *key);
    };
    if (target && (!grouping_sets_.empty() || has_effects(slots_.execution, *key)) &&
        std::ranges::any_of(distinct, is_earlier_equal)) {
      key = targets_[*target] = finish({.kind = ExprKind::kCoalesce,
                                        .index = static_cast<std::uint32_t>(*target + 1),
                                        .type = key->type,
                                        .args = {key}});
    }
    group_keys_.push_back(key);
  }
  constexpr std::ptrdiff_t kKeyBytes = 48;
  for (const GroupingSet& set : grouping_sets_)
    scope_.planning.execution.runtime().grow_plan(kKeyBytes * (std::ssize(set) + 1));
}

void SelectClauses::bind_distinct() {
  if (select_.n_distinct_clause == 0) return;
  distinct_ = NODE_IS(*select_.distinct_clause[0], _NOT_SET);
  if (!distinct_) return bind_distinct_on();
  if (columns_.empty())
    throw SqlError(sqlstate::kSyntaxError, "SELECT DISTINCT must have at least one column");
  if (std::ranges::any_of(order_, [&](const OrderItem& item) { return item.target >= columns_.size(); })) {
    throw SqlError(sqlstate::kInvalidColumnReference,
                   "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
  }
  for (ExprPtr& target : targets_) target = scope_.binder.resolve_unknown(target);
}

void SelectClauses::bind_distinct_on() {
  for (const Node* item : NODES(select_, distinct_clause)) {
    distinct_on_.push_back(bind_target(*item, {"DISTINCT ON", true, true, true}));
    require_comparable(targets_[distinct_on_.back()]->type.id, "equality");
  }
  const auto is_key = [&](const OrderItem& item) {
    return std::ranges::count(distinct_on_, item.target) > 0;
  };
  for (const std::size_t target : distinct_on_) {
    if (std::ranges::count(order_, target, &OrderItem::target) == 0) order_.push_back({target, {}});
  }
  if (!std::ranges::is_partitioned(order_, is_key)) {
    throw SqlError(sqlstate::kInvalidColumnReference,
                   "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
  }
}

void SelectClauses::bind_limits() {
  if (select_.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES) throw unsupported("WITH TIES");
  const auto bind = [&](const Node* node, std::string_view clause) -> ExprPtr {
    if (node == nullptr) return nullptr;
    ExprPtr bound = scope_.binder.require_type(scope_.bind(*node, {clause}), TypeId::kInt8, clause);
    if (scope_.references(*bound).relations == 0) return bound;
    throw SqlError(sqlstate::kInvalidColumnReference, "argument of {} must not contain variables", clause);
  };
  offset_ = bind(select_.limit_offset, "OFFSET");
  count_ = bind(select_.limit_count, "LIMIT");
}

void SelectClauses::bind_locks() {
  if (select_.n_locking_clause == 0) return;
  if (select_.n_locking_clause > 1) throw unsupported("more than one locking clause");
  if (is_set_operation() || distinct_ || !distinct_on_.empty() || is_grouped() || !scope_.windows.empty() ||
      has_set_calls()) {
    throw unsupported("FOR UPDATE with UNION, DISTINCT, grouping, a window or a set-returning function");
  }
  const PgQuery__LockingClause& clause = *select_.locking_clause[0]->locking_clause;
  if (clause.wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitSkip) lock_plan_.wait = LockWait::kSkip;
  if (clause.wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitError) lock_plan_.wait = LockWait::kFail;
  lock_plan_.mode =
      static_cast<txn::RowLock>(clause.strength - PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORKEYSHARE);

  for (const Node* name : NODES(clause, locked_rels)) {
    const auto found = std::ranges::find(scope_.relations, name->range_var->relname, &Relation::name);
    if (found == scope_.relations.end()) {
      throw SqlError(sqlstate::kUndefinedTable,
                     "relation \"{}\" in FOR UPDATE clause not found in FROM clause",
                     name->range_var->relname);
    }
    if (ViewRecorder* recorder = scope_.planning.view_recorder)
      recorder->record_qualifier(name->range_var->location, 1, *found);
    lock(*found);
  }
  if (clause.n_locked_rels > 0) return;
  for (Relation& relation : scope_.relations) lock(relation);
}

void SelectClauses::lock(Relation& relation) {
  if (relation.is_subquery) throw unsupported("FOR UPDATE over a subquery in FROM");
  if (relation.table == nullptr || std::ranges::count(locks_, &relation) > 0) return;
  if (relation.table->materialized)
    throw SqlError(sqlstate::kWrongObjectType, "cannot lock rows in materialized view \"{}\"", relation.name);
  if (relation.nullable) throw unsupported("FOR UPDATE on the nullable side of an outer join");
  scope_.planning.use(*relation.table, txn::LockMode::kWrite, privilege::kUpdate);
  std::string_view& action = scope_.planning.execution.write_action;
  if (action.empty()) action = "SELECT FOR UPDATE";
  ++scope_.planning.execution.effects;
  scope_.make_target(relation);
  add_guards(scope_, relation, Policy::Command::kUpdate);
  locks_.push_back(&relation);
}

}  // namespace tideline::sql
