#include "sql/plan/conditions.h"

#include <algorithm>

#include "sql/expr/function.h"
#include "sql/plan/effects.h"
#include "sql/plan/implication.h"
#include "sql/plan/sizes.h"

namespace tideline::sql {
namespace {

using enum ExprKind;

bool reads_only_parameters(const Expr& expr) {
  return expr.volatility == Volatility::kImmutable && contains(expr, kParameter) && !contains(expr, kColumn);
}

bool is_true(const ExprPtr& expr) { return expr->kind == kConstant && expr->constant.get().is_true(); }
bool is_untrue(const ExprPtr& expr) { return expr->kind == kConstant && !expr->constant.get().is_true(); }

// `a = 1 OR a = 2` is `a = ANY (ARRAY[1, 2])`. Null if the arms are not all like that.
ExprPtr as_list(const QueryScope& scope, std::span<const ExprPtr> arms) {
  std::vector<ExprPtr> values;
  for (const ExprPtr& arm : arms) {
    if (arm->kind != kCompare || arm->op != CompareOp::kEqual || arm->volatility == Volatility::kVolatile)
      return nullptr;
    const ExprPtr& value = arm->args[1];
    if ((value->kind != kConstant && value->kind != kParameter) ||
        !same_expr(*arm->args[0], *arms[0]->args[0]) || value->type.id != arms[0]->args[1]->type.id ||
        info_of(value->type.id).array == TypeId::kUnknown) {
      return nullptr;
    }
    values.push_back(value);
  }
  const TypeId type = info_of(values[0]->type.id).array;
  const ExprPtr list = finish({.kind = kArray, .type = type, .args = std::move(values)});
  return scope.fold(finish({.kind = kAny, .type = TypeId::kBool, .args = {arms[0]->args[0], list}}));
}

// `(a AND b) OR (a AND c)` implies `a`, which may be what joins two tables.
void add_common_terms(std::span<const ExprPtr> arms, std::vector<ExprPtr>& terms) {
  constexpr std::size_t kMostCompared = 16;
  const auto is_short_and = [](const ExprPtr& arm) {
    return arm->kind == kAnd && arm->args.size() <= kMostCompared;
  };
  if (!std::ranges::all_of(arms, is_short_and)) return;
  for (const ExprPtr& term : arms[0]->args) {
    const auto has_it = [&](const ExprPtr& arm) {
      return std::ranges::any_of(arm->args, [&](const ExprPtr& other) { return same_expr(*other, *term); });
    };
    if (term->volatility != Volatility::kVolatile && std::ranges::all_of(arms, has_it)) terms.push_back(term);
  }
}

void add_simplified(const QueryScope& scope, const ExprPtr& term, std::vector<ExprPtr>& terms) {
  if (term->kind == kAnd) {
    for (const ExprPtr& part : term->args) add_simplified(scope, part, terms);
    return;
  }
  if (term->kind != kOr) return terms.push_back(term);
  // As in `$1 IS NULL OR a = $1`.
  std::vector<ExprPtr> arms;
  for (const ExprPtr& arm : term->args) {
    if (reads_only_parameters(*arm)) {
      Sizes& sizes = Sizes::of(scope.planning.execution);
      if (sizes.given_parameters(arm, is_true)) return;
      if (sizes.given_parameters(arm, is_untrue)) continue;
    }
    arms.push_back(arm);
  }
  if (arms.size() < 2) return add_simplified(scope, make_or(std::move(arms)), terms);
  if (ExprPtr list = as_list(scope, arms)) return terms.push_back(std::move(list));
  add_common_terms(arms, terms);
  terms.push_back(arms.size() == term->args.size() ? term : make_or(std::move(arms)));
}

// Whether the term is never true for a row in which these relations are NULL.
bool rejects_nulls_of(const QueryScope& scope, const ExprPtr& term, RelationSet relations) {
  int tried = 0;
  return any_node(*term, [&](const Expr& node) {
    constexpr int kMostTried = 16;
    const Relation* owner =
        node.kind == kColumn && node.levels_up == 0 ? scope.relation_of(node.index) : nullptr;
    if (owner == nullptr || (owner->bit & relations) == 0 || ++tried > kMostTried) return false;
    if (term->kind == kSubquery && term->subquery == SubqueryKind::kAny && term->op == CompareOp::kEqual &&
        term->args[0].get() == &node)
      return true;
    return implies(
        {&term, 1},
        finish({.kind = kIsNotNull, .type = TypeId::kBool, .args = {make_column(node.type, node.index)}}));
  });
}

bool is_equality(const Expr& term) { return term.kind == kCompare && term.op == CompareOp::kEqual; }
bool is_own_column(const ExprPtr& expr) { return expr->kind == kColumn && expr->levels_up == 0; }
bool is_fixed(const ExprPtr& value) { return value->kind == kConstant || value->kind == kParameter; }

// The constant or parameter that a column equals in each row of the group. Null if none is known.
ExprPtr fixed_value_of(const QueryScope& scope, const JoinGroup& group, const Expr& column) {
  for (const ExprPtr& term : group.conditions) {
    for (std::size_t side = 0; side < 2 && is_equality(*term); ++side) {
      if (same_expr(*term->args[side], column) && is_fixed(term->args[1 - side])) return term->args[1 - side];
    }
  }
  const Relation* owner = scope.relation_of(column.index);
  if (owner == nullptr || !owner->formula ||
      std::ranges::count(group.items, owner, &JoinGroup::Item::relation) == 0)
    return nullptr;
  const ExprPtr& value = owner->formula->outputs[column.index - owner->first];
  return is_fixed(value) ? value : nullptr;
}

// A subquery with effects is run only once, so no join's key reaches it. But `a = b AND b = 1` gives `a = 1`.
void carry_values_to_effects(const QueryScope& scope, JoinGroup& group) {
  std::vector<ExprPtr> carried;
  for (const ExprPtr& term : group.conditions) {
    if (!is_equality(*term) || !std::ranges::all_of(term->args, is_own_column)) continue;
    for (const std::size_t side : {0, 1}) {
      const Relation* owner = scope.relation_of(term->args[side]->index);
      if (owner == nullptr || !owner->derived || !owner->derived->has_effects()) continue;
      if (ExprPtr value = fixed_value_of(scope, group, *term->args[1 - side]))
        carried.push_back(make_compare(CompareOp::kEqual, term->args[side], std::move(value)));
    }
  }
  std::ranges::move(carried, std::back_inserter(group.conditions));
}

// A comparison with each column's fixed value in its place. Null unless all have one.
ExprPtr with_fixed_values(const QueryScope& scope, const JoinGroup& group, const Expr& node) {
  if (node.kind != kCompare || std::ranges::none_of(node.args, is_own_column)) return nullptr;
  Expr fixed = node;
  for (ExprPtr& side : fixed.args) {
    if (is_own_column(side)) side = fixed_value_of(scope, group, *side);
    if (!side || !is_fixed(side)) return nullptr;
  }
  return finish(std::move(fixed));
}

// What the fixed values decide is tested before any row is read, so that it costs no calls.
void decide_ahead_of_effects(const QueryScope& scope, JoinGroup& group) {
  const auto calls = [&](const ExprPtr& term) { return calls_effect(scope.planning.execution, *term); };
  if (group.items.size() < 2 && std::ranges::none_of(group.conditions, calls)) return;
  std::vector<ExprPtr> terms;
  if (is_plainly_empty(scope, group)) terms.push_back(make_constant(TypeId::kBool, Value::boolean(false)));
  const auto holds = [&](const ExprPtr& arm) {
    const ExprPtr fixed = with_fixed_values(scope, group, *arm);
    return fixed && is_true(scope.fold(fixed));
  };
  for (const ExprPtr& term : group.conditions) {
    scope.planning.execution.runtime().check_interrupts();
    const ExprPtr gate = with_fixed_values(scope, group, *term);
    if (gate && !same_expr(*gate->args[0], *gate->args[1])) terms.push_back(gate);
    if (term->kind != kOr || !calls(term) || std::ranges::none_of(term->args, holds)) terms.push_back(term);
  }
  group.conditions = std::move(terms);
}

bool is_indexed(const QueryScope& scope, Slot slot) {
  const Relation* relation = scope.relation_of(slot);
  return relation != nullptr && relation->table != nullptr &&
         std::ranges::any_of(relation->table->indexes, [&](const Index& index) {
           return std::ranges::count(index.parts, slot - relation->first, &KeyPart::column) > 0;
         });
}

// A date or a timestamp that is compared as a finer type lies in a range of its own type.
void add_time_hints(const QueryScope& scope, const Expr& term, std::vector<ExprPtr>& hints) {
  if (term.kind != kCompare || term.op == CompareOp::kNotEqual || term.volatility == Volatility::kVolatile)
    return;
  const std::size_t side = term.args[0]->saturating ? 0 : 1;
  if (!term.args[side]->saturating) return;
  const ExprPtr& column = term.args[side]->args[0];
  if (column->kind != kColumn || column->levels_up > 0 || !is_indexed(scope, column->index)) return;
  Scope no_names;
  ExprBinder binder(no_names, scope.planning.parameters, scope.planning.execution.runtime());
  for (const bool upper : {false, true}) {
    if (satisfies(side == 0 ? term.op : commute(term.op), upper ? 1 : -1)) continue;
    ExprPtr bound = term.args[1 - side];
    if (bound->type.id == TypeId::kTimestampTz)
      bound = binder.bind_function(kClockBound, {bound, make_constant(TypeId::kBool, Value::boolean(upper))});
    hints.push_back(make_compare(upper ? CompareOp::kLessOrEqual : CompareOp::kGreaterOrEqual, column,
                                 binder.coerce(bound, column->type.id, Coercion::kAssignment)));
  }
}

void add_list_as_hint(Execution& execution, const ExprPtr& sought, const BoundSubquery& list,
                      JoinGroup& group) {
  execution.subqueries[list.index]->title.clear();
  group.hints.push_back(finish({.kind = kSubquery,
                                .subquery = SubqueryKind::kAny,
                                .index = list.index,
                                .type = TypeId::kBool,
                                .args = {sought, make_column(list.columns[0], 0)}}));
}

void add_hints_of_exists(QueryScope& scope, const PgQuery__SelectStmt& select, JoinGroup& group) {
  constexpr std::size_t kMostHints = 3;
  Execution& execution = scope.planning.execution;
  std::set<Slot> hinted;
  for (bool more = true; more && hinted.size() < kMostHints;) {
    const std::uint64_t effects = execution.effects;
    const BoundSelectPtr values = bind_select(scope.planning.inside_expression(), select, &scope);
    const auto is_wanted = [&](Slot slot) { return !hinted.contains(slot) && is_indexed(scope, slot); };
    const SlotList outer = values->outer().slots;
    const ExprPtr sought = execution.effects == effects ? values->list_sought_values(is_wanted) : nullptr;
    if (!sought) return;
    hinted.insert(sought->index);
    more = std::ranges::any_of(outer, is_wanted);
    PlannedSelect planned = values->plan({.precision = Precision::kRows});
    // Unlike an IN that was written, it costs nothing unless it is used.
    planned.estimate.rows += planned.estimate.cost / kSeekCost;
    const BoundSubquery list = scope.add_subquery(std::move(planned));
    add_list_as_hint(execution, sought, list, group);
  }
}

// `(a, b) IN (subquery)` implies an IN for each field, which an index may serve. All share one run of it.
void add_hints_of_fields(QueryScope& scope, const ExprPtr& test, JoinGroup& group) {
  Execution& execution = scope.planning.execution;
  Subquery& rows = *execution.subqueries[test->index];
  const auto width = static_cast<Slot>(test->args[0]->args.size() / 2);  // Each field has a name and a value.
  for (Slot field = 0; field < width && !rows.references().any(); ++field) {
    const ExprPtr& sought = test->args[0]->args[2 * field + 1];
    if (!is_own_column(sought) || !is_indexed(scope, sought->index)) continue;
    const Type type = test->args[1]->args[2 * field + 1]->type;
    auto query = std::make_unique<Query>(execution);
    query->outputs = {make_column(type, query->slots.add(width) + field)};
    query->columns = {{.type = type}};
    query->root = rows.make_reader(query->slots, test);
    const BoundSubquery list =
        scope.add_subquery({.query = std::move(query), .estimate = {rows.expected_rows, rows.expected_rows}});
    add_list_as_hint(execution, sought, list, group);
  }
}

void add_probe(QueryScope& scope, const PgQuery__SubLink& written, JoinGroup& group) {
  constexpr double kCostWorthAvoiding = 1000;
  const auto bound = std::ranges::find_if(group.conditions, [&](const ExprPtr& term) {
    return term->kind == kSubquery && term->location == written.location;
  });
  if (bound == group.conditions.end() || (*bound)->op != CompareOp::kEqual) return;
  if ((*bound)->subquery == SubqueryKind::kAnyRow) return add_hints_of_fields(scope, *bound, group);
  const Expr& test = **bound;
  Subquery& subquery = *scope.planning.execution.subqueries[test.index];
  if (subquery.references().any() || subquery.expected_cost < kCostWorthAvoiding) return;
  DerivedSelect again(scope.planning.inside_expression(), *written.subselect->select_stmt, &scope);
  const QueryScope no_names(scope.planning, nullptr);
  const Demand one{
      .conditions = {make_compare(CompareOp::kEqual, test.args[1], make_column(test.args[0]->type, 0, 1))},
      .precision = Precision::kRows,
      .reader = &no_names};
  const double tests = subquery.expected_cost / (2 * (again.estimate(one).cost + kSeekCost));
  if (again.has_effects() || tests < 2) return;
  QueryPtr probe = again.plan_query(one).query;
  // The query may have left the condition to its reader.
  const ExprPtr member = rewrite(
      test.args[1], [&](const ExprPtr& node) { return node->kind == kColumn ? probe->outputs[0] : nullptr; });
  probe->root = make_filter(probe->slots, std::move(probe->root),
                            make_compare(CompareOp::kEqual, member, one.conditions[0]->args[1]));
  subquery.probe_first(std::move(probe), static_cast<std::uint64_t>(std::min(tests, kAssumedTableRows)));
}

}  // namespace

void add_hints(QueryScope& scope, const Node* where, JoinGroup& group) {
  // Each binds its subquery again, so at every depth they would double the work.
  if (where == nullptr || scope.planning.expression_depth > 0) return;
  if (NODE_IS(*where, BOOL_EXPR) && where->bool_expr->boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR) {
    for (const Node* term : NODES(*where->bool_expr, args)) add_hints(scope, term, group);
  } else if (NODE_IS(*where, SUB_LINK) &&
             where->sub_link->sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) {
    add_hints_of_exists(scope, *where->sub_link->subselect->select_stmt, group);
  } else if (NODE_IS(*where, SUB_LINK) &&
             where->sub_link->sub_link_type == PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK) {
    add_probe(scope, *where->sub_link, group);
  }
}

// A list of constants is searched by bisection.
ExprPtr for_many_rows(const QueryScope& scope, const ExprPtr& term) {
  constexpr double kLongList = 50;
  if ((term->kind != kAny && term->kind != kAll) || !reads_only_parameters(*term->args[1])) return term;
  Sizes& sizes = Sizes::of(scope.planning.execution);
  return sizes.length_of(term->args[1], 0) < kLongList ? term : scope.fold(sizes.with_parameters(term));
}

void add_terms(const QueryScope& scope, const ExprPtr& condition, std::vector<ExprPtr>& terms) {
  add_simplified(scope, simplify_condition(scope.fold(condition)), terms);
}

bool is_plainly_empty(const QueryScope& scope, const JoinGroup& group) {
  if (std::ranges::any_of(group.conditions, is_untrue)) return true;
  return std::ranges::any_of(group.items, [&](const JoinGroup::Item& item) {
    const Relation* relation = item.relation;
    if (relation == nullptr) return false;
    std::vector<ExprPtr> nulls;
    for (const ExprPtr& term : group.conditions) {
      if (term->kind != kIsNull || !is_own_column(term->args[0]) ||
          scope.relation_of(term->args[0]->index) != relation)
        continue;
      const Slot column = term->args[0]->index - relation->first;
      if (relation->table != nullptr && column < relation->table->columns.size() &&
          relation->table->columns[column].not_null)
        return true;
      Expr inside = *term;
      inside.args = {make_column(term->args[0]->type, column)};
      nulls.push_back(finish(std::move(inside)));
    }
    const BoundSelect* query = relation->derived ? relation->derived->as_select() : nullptr;
    return query != nullptr && query->is_empty_under(nulls);
  });
}

JoinGroup simplify_joins(const QueryScope& scope, const JoinGroup& group) {
  JoinGroup simple{group.items, {}, group.hints};
  for (const ExprPtr& condition : group.conditions) add_terms(scope, condition, simple.conditions);
  // Backwards, since the condition of a later join may do the same for an earlier one.
  for (std::size_t i = simple.items.size(); i-- > 0;) {
    const std::shared_ptr<JoinGroup> side = simple.items[i].optional_side;
    const auto rejects = [&](const ExprPtr& term) {
      return rejects_nulls_of(scope, term, simple.items[i].relations);
    };
    if (!side || std::ranges::none_of(simple.conditions, rejects)) continue;
    const auto at = simple.items.erase(simple.items.begin() + static_cast<std::ptrdiff_t>(i));
    simple.items.insert(at, side->items.begin(), side->items.end());
    for (const ExprPtr& condition : side->conditions) add_terms(scope, condition, simple.conditions);
    i += side->items.size();
  }
  if (scope.planning.execution.effects > 0) {
    carry_values_to_effects(scope, simple);
    decide_ahead_of_effects(scope, simple);
  }
  simple.conditions = with_effects_postponed(scope.planning.execution, std::move(simple.conditions));
  for (const ExprPtr& term : simple.conditions) add_time_hints(scope, *term, simple.hints);
  return simple;
}

}  // namespace tideline::sql
