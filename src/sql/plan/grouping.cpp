#include "sql/plan/grouping.h"

#include <algorithm>

#include "sql/exec/expansion.h"
#include "sql/exec/gather.h"
#include "sql/expr/function.h"
#include "sql/plan/effects.h"
#include "sql/plan/explained.h"
#include "sql/plan/view_recorder.h"
#include "sql/types/array.h"

namespace tideline::sql {
namespace {

bool is_plain_column(const Expr& expr) { return expr.kind == ExprKind::kColumn && expr.levels_up == 0; }

std::vector<Assignment> folded(const QueryScope& scope, std::vector<Assignment> assignments) {
  for (Assignment& assignment : assignments) assignment.value = scope.fold(assignment.value);
  return assignments;
}

// Null unless it is a column of FULL JOIN ... USING.
ExprPtr merged_sides(const QueryScope& scope, const Expr& expr) {
  const Relation* join = is_plain_column(expr) ? scope.relation_of(expr.index) : nullptr;
  return join != nullptr && !join->merged.empty() ? join->merged[expr.index - join->first] : nullptr;
}

}  // namespace

Grouping::Grouping(QueryScope& scope, std::span<const ExprPtr> keys, std::vector<GroupingSet> sets)
    : scope_(scope), sets_(std::move(sets)) {
  for (const ExprPtr& key : keys) {
    require_comparable(key->type.id, "equality");
    if (std::ranges::any_of(keys_, [&](const Assignment& other) { return same_expr(*other.value, *key); }))
      continue;
    // A column keeps its slot, which is where correlated subqueries look for it.
    keys_.push_back({is_plain_column(*key) ? key->index : scope.add_slot(key), key});
  }
  written_keys_ = keys_.size();
  if (sets_.empty()) return;
  std::ranges::stable_partition(sets_, [](const GroupingSet& set) { return !set.empty(); });
  set_number_ = scope.slots().add();
}

ExprPtr Grouping::translate(const ExprPtr& expr) {
  return rewrite(expr, [this](const ExprPtr& node) { return replace(node); });
}

ExprPtr Grouping::replace(const ExprPtr& node) {
  // Such a key is NULL where a set leaves it out, but an equal value elsewhere is not.
  if ((node->kind == ExprKind::kConstant || node->kind == ExprKind::kParameter) &&
      (sets_.empty() || std::ranges::count(keys_, node, &Assignment::value) == 0))
    return node;
  scope_.planning.execution.tick();
  for (const Assignment& key : keys_) {
    if (same_expr(*key.value, *node)) return make_column(node->type, key.slot, 0, node->location);
  }
  if (const ExprPtr sides = merged_sides(scope_, *node)) return translate(sides);
  for (const Assignment& key : std::span(keys_).first(node->kind == ExprKind::kCoalesce ? keys_.size() : 0)) {
    if (const ExprPtr sides = merged_sides(scope_, *key.value); sides && same_expr(*sides, *node))
      return key.value;
  }
  if (function_name(*node) == kGroupingCall) return grouping_bits(*node);
  if (node->kind == ExprKind::kAggregate) return add_aggregate(node);
  if (is_plain_column(*node)) {
    const auto left = scope_.left_sides.find(node->index);
    if (left != scope_.left_sides.end() && !scope_.named_right_sides.contains(node->location) &&
        !has_grouped_primary_key(*scope_.relation_of(node->index)))
      return translate(left->second);
    require_grouped(node->index, node->location);
  }
  if (node->kind == ExprKind::kSubquery) {
    for (const Slot slot : scope_.planning.execution.subqueries[node->index]->references().slots) {
      const auto left = scope_.left_sides.find(slot);
      if (left != scope_.left_sides.end() && scope_.named_right_sides.empty() && sets_.empty() &&
          !is_key(slot) && !has_grouped_primary_key(*scope_.relation_of(slot))) {
        (void)translate(left->second);  // That side is grouped, so this equal one splits no group.
        keys_.push_back({slot, make_column(left->second->type, slot)});
      }
      require_grouped(slot, node->location);
    }
  }
  return with_text_keys(*node);
}

// A comparison leaves out the cast of a varchar to text, but that cast may be a key.
ExprPtr Grouping::with_text_keys(const Expr& node) {
  using enum ExprKind;
  if (node.kind != kCompare && node.kind != kIsDistinct && node.kind != kAny && node.kind != kAll &&
      node.kind != kSubquery)
    return nullptr;
  for (std::size_t i = 0; i < node.args.size() && (i == 0 || node.kind != kSubquery); ++i) {
    if (node.args[i]->type.id != TypeId::kVarchar) continue;
    for (const auto& [slot, key] : keys_) {
      if (key->kind != kCast || key->type.id != TypeId::kText || !same_expr(*key->args[0], *node.args[i]))
        continue;
      Expr restored = node;
      restored.args[i] = key;
      return translate(finish(std::move(restored)));
    }
  }
  return nullptr;
}

ExprPtr Grouping::add_aggregate(const ExprPtr& call) {
  if (any_node(*call, [&](const Expr& node) {
        return is_plain_column(node) && scope_.relation_of(node.index) == nullptr;
      })) {
    throw SqlError(sqlstate::kGroupingError, "aggregate function calls cannot contain window function calls");
  }
  if (contains(*call, ExprKind::kSetCall))
    throw unsupported("a set-returning function in an aggregate", call->location);
  if (const References needs = scope_.references(*call); needs.outer && needs.relations == 0) {
    throw unsupported("an aggregate over an enclosing query's rows", call->location);
  }
  if (call->distinct)
    std::ranges::for_each(call->args,
                          [](const ExprPtr& arg) { require_comparable(arg->type.id, "equality"); });
  scope_.planning.execution.runtime().check_interrupts();
  const bool may_share = !has_effects(scope_.planning.execution, *call);
  auto same = std::ranges::find_if(
      aggregates_, [&](const Assignment& other) { return may_share && same_expr(*other.value, *call); });
  if (same == aggregates_.end()) same = aggregates_.insert(same, {scope_.add_slot(call), call});
  return make_column(call->type, same->slot, 0, call->location);
}

ExprPtr Grouping::grouping_bits(const Expr& call) const {
  std::vector<Value> bits(sets_.size(), Value::integer(0));
  for (const ExprPtr& argument : call.args) {
    // Of equal outputs it means the first in GROUP BY, which bind_groups() may have made to differ.
    const auto is_it = [&](const Assignment& key) {
      const bool is_set_apart = key.value->kind == ExprKind::kCoalesce && key.value->index != 0;
      return same_expr(is_set_apart ? *key.value->args[0] : *key.value, *argument);
    };
    const std::size_t key = std::ranges::find_if(keys_, is_it) - keys_.begin();
    if (key >= written_keys_) {
      throw SqlError(sqlstate::kGroupingError,
                     "arguments to GROUPING must be grouping expressions of the associated query level")
          .at(argument->location);
    }
    for (std::size_t i = 0; i < bits.size(); ++i)
      bits[i] = Value::integer(bits[i].as_integer() * 2 + (sets_[i].contains(key) ? 0 : 1));
  }
  if (sets_.empty()) return make_constant(TypeId::kInt4, Value::integer(0));
  scope_.planning.execution.runtime().grow_plan(std::ssize(bits) * std::ptrdiff_t{sizeof(Value)});
  Arena arena;
  return finish({.kind = ExprKind::kSubscript,
                 .type = TypeId::kInt4,
                 .args = {make_constant(array_of(TypeId::kInt4), make_array(bits, arena)),
                          make_column(TypeId::kInt4, set_number_)}});
}

bool Grouping::is_key_of_every_group(Slot slot) const {
  const std::size_t key = std::ranges::find(keys_, slot, &Assignment::slot) - keys_.begin();
  const auto has_it = [&](const GroupingSet& set) { return set.contains(key); };
  return key < keys_.size() && std::ranges::all_of(sets_, has_it);
}

bool Grouping::is_key(Slot slot) const {
  return std::ranges::find(keys_, slot, &Assignment::slot) != keys_.end();
}

void Grouping::require_domains_grouped(const Expr& expr, std::span<const ExprPtr> keys, bool is_converted) {
  const Oid domain = is_converted ? 0 : scope_.domain_of(expr);
  const auto is_it = [&](const ExprPtr& key) { return same_expr(*key, expr); };
  const auto is_it_in_domain = [&](const ExprPtr& key) {
    return is_it(key) && scope_.domain_of(*key) == domain;
  };
  if (expr.kind == ExprKind::kAggregate || std::ranges::any_of(keys, is_it_in_domain)) return;
  if (std::ranges::any_of(keys, is_it)) {
    if (domain == 0) return;
    if (is_plain_column(expr))
      return require_primary_key(*scope_.relation_of(expr.index), expr.index, expr.location);
  }
  if (expr.kind == ExprKind::kSubquery) return;
  // An operator or a function converts its arguments to the base type, as the key does.
  const bool keeps_domains = expr.kind == ExprKind::kIsNull || expr.kind == ExprKind::kIsNotNull ||
                             (expr.kind != ExprKind::kCall && scope_.domain_of(expr) != 0);
  for (const ExprPtr& arg : expr.args) require_domains_grouped(*arg, keys, !keeps_domains);
}

void Grouping::require_grouped(Slot slot, int location) {
  const Relation* relation = scope_.relation_of(slot);
  if (relation == nullptr || is_key(slot)) return;
  if (!equals_key_of_every_group(slot)) require_primary_key(*relation, slot, location);
  keys_.push_back({slot, make_column(relation->columns[slot - relation->first].type, slot)});
}

bool Grouping::equals_key_of_every_group(Slot slot) const {
  const auto is_it = [&](const Expr& node) { return is_plain_column(node) && node.index == slot; };
  const auto is_merged_key = [&](Slot right) {
    return is_key_of_every_group(right) &&
           !scope_.named_right_sides.contains(
               std::ranges::find(keys_, right, &Assignment::slot)->value->location);
  };
  return is_key_of_every_group(slot) || std::ranges::any_of(scope_.left_sides, [&](const auto& sides) {
           return is_merged_key(sides.first) && any_node(*sides.second, is_it);
         });
}

bool Grouping::has_grouped_primary_key(const Relation& relation) const {
  const Index* primary = relation.table != nullptr ? relation.table->primary_key() : nullptr;
  return primary != nullptr && std::ranges::all_of(primary->parts, [&](const KeyPart& part) {
           return equals_key_of_every_group(relation.first + part.column);
         });
}

void Grouping::require_primary_key(const Relation& relation, Slot slot, int location) const {
  const OutputColumn& column = relation.columns[slot - relation.first];
  if (!has_grouped_primary_key(relation)) {
    throw SqlError(sqlstate::kGroupingError,
                   "column \"{}.{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                   relation.name, column.name)
        .at(location);
  }
  if (ViewRecorder* recorder = scope_.planning.view_recorder)
    recorder->record_grouping_key(*relation.table->primary_key());
}

// When each aggregate is the min or max of an indexed column, one row for each is enough.
OperatorPtr Grouping::plan_extremes(const JoinGroup& from) const {
  if (!keys_.empty() || !sets_.empty() || aggregates_.empty() || from.items.size() != 1 ||
      (from.items[0].relation->table == nullptr))
    return nullptr;
  std::vector<OperatorPtr> firsts;
  for (const auto& [slot, call] : aggregates_) {
    const bool greatest = function_name(*call) == "max";
    if ((!greatest && function_name(*call) != "min") || call->filter || !is_plain_column(*call->args[0]))
      return nullptr;
    JoinGroup not_null = from;
    not_null.conditions.push_back(
        finish({.kind = ExprKind::kIsNotNull, .type = TypeId::kBool, .args = call->args}));
    PlannedJoins planned = plan_joins(scope_, not_null, {{{call->args[0], {greatest, greatest}}}, 1});
    if (!planned.estimate.ordered) return nullptr;
    firsts.push_back(make_limit(scope_.slots(), std::move(planned.root), nullptr,
                                make_constant(TypeId::kInt8, Value::integer(1))));
  }
  return make_append(scope_.slots(), std::move(firsts));
}

PlannedSource Grouping::plan(const JoinGroup& from, Precision precision) {
  PlannedJoins rows{plan_extremes(from), {kSeekCost}};
  if (!rows.root) {
    WantedOrder order;
    for (const Assignment& key : std::span(keys_).first(sets_.empty() ? written_keys_ : 0))
      order.keys.push_back({key.value, {}});
    // Without keys there is one row, whatever the input.
    rows = plan_joins(scope_, from, order,
                      keys_.empty() && precision == Precision::kRows ? Precision::kChoice : precision);
  }
  // Groups that arrive in order are passed on one by one, so their input is not drained at once.
  if (!rows.estimate.ordered) {
    SlotList kept;
    for (const Assignment& key : keys_) scope_.collect_slots(*key.value, kept);
    for (const Assignment& call : aggregates_) scope_.collect_slots(*call.value, kept);
    rows.root = make_gather(scope_.slots(), std::move(rows.root), rows.driver, std::move(kept));
  }
  estimate_ = estimate_groups(rows.estimate, !keys_.empty());
  return {aggregate(std::move(rows.root), rows.estimate.ordered), *estimate_};
}

OperatorPtr Grouping::plan(OperatorPtr input) { return aggregate(std::move(input), false); }

// All sets must see the same values of a row.
OperatorPtr Grouping::evaluate_before_sets(OperatorPtr input) {
  std::vector<Assignment> values = keys_;
  std::erase_if(values, [](const Assignment& key) { return is_plain_column(*key.value); });
  const auto settle = [&](ExprPtr& expr, const ExprPtr& guard) {
    if (!expr || (expr->volatility != Volatility::kVolatile && !contains(*expr, ExprKind::kSubquery))) return;
    if (guard)
      expr = finish({.kind = ExprKind::kCase,
                     .type = expr->type,
                     .args = {guard, expr, make_constant(expr->type, {})}});
    expr = make_column(expr->type, values.emplace_back(scope_.add_slot(expr), expr).slot);
  };
  for (Assignment& aggregate : aggregates_) {
    Expr call = *aggregate.value;
    settle(call.filter, nullptr);
    for (ExprPtr& argument : call.args) settle(argument, call.filter);
    aggregate.value = finish(std::move(call));
  }
  return make_projection(scope_.slots(), std::move(input), folded(scope_, std::move(values)));
}

OperatorPtr Grouping::aggregate_sets(OperatorPtr input) {
  Slots& slots = scope_.slots();
  input = evaluate_before_sets(std::move(input));
  Expansion rows{.set_number = set_number_, .was_empty = slots.add()};
  std::vector<Assignment> keys{{set_number_, make_column(TypeId::kInt4, set_number_)}};
  for (const auto& [slot, value] : keys_) {
    rows.keys.push_back(slot);
    keys.push_back({slot, make_column(value->type, rows.masked_keys.emplace_back(slots.add()))});
  }
  for (const GroupingSet& set : sets_) {
    std::vector<bool>& has_key = rows.sets.emplace_back();
    for (std::size_t key = 0; key < keys_.size(); ++key)
      has_key.push_back(key >= written_keys_ || set.contains(key));
  }
  const std::vector<Assignment> calls = folded(scope_, aggregates_);
  std::vector<OperatorPtr> parts;
  parts.push_back(
      make_aggregation(slots, make_expansion(slots, std::move(input), rows), std::move(keys), calls, false));

  // An empty set has its group even if there are no rows.
  if (const std::ptrdiff_t empty = std::ranges::count(sets_, GroupingSet()); empty > 0) {
    Expansion totals{.masked_keys = rows.keys,
                     .sets = std::vector(empty, std::vector<bool>(keys_.size())),
                     .set_number = set_number_,
                     .first_number = std::ssize(sets_) - empty + 1,
                     .was_empty = slots.add()};
    OperatorPtr of_nothing = make_aggregation(slots, make_values(slots, 0, {}), {}, calls, false);
    parts.push_back(make_gate(slots, make_expansion(slots, std::move(of_nothing), std::move(totals)),
                              make_column(TypeId::kBool, rows.was_empty)));
  }
  return make_append(slots, std::move(parts));
}

OperatorPtr Grouping::aggregate(OperatorPtr input, bool ordered) {
  OperatorPtr root = !sets_.empty()
                         ? aggregate_sets(std::move(input))
                         : make_aggregation(scope_.slots(), std::move(input), folded(scope_, keys_),
                                            folded(scope_, aggregates_), ordered);
  return explained(std::move(root), [&](PlanNode& node) {
    node.type = ordered ? "GroupAggregate" : "HashAggregate";
    if (keys_.empty()) node.type = "Aggregate";
    node.estimate = estimate_;
    std::vector<SortKey> keys;
    for (const Assignment& key : keys_) keys.push_back({key.value, {}});
    node.add("Group Key", describe(scope_, keys));
    if (!sets_.empty()) node.add("Grouping Sets", std::to_string(sets_.size()));
  });
}

Estimate estimate_groups(const Estimate& rows, bool has_keys) {
  constexpr double kRowsPerGroup = 4;
  return {rows.cost + rows.rows * (has_keys ? kHashCost : 0),
          has_keys ? std::max(rows.rows / kRowsPerGroup, 1.0) : 1};
}

}  // namespace tideline::sql
