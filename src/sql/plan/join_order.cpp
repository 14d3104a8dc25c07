#include "sql/plan/join_order.h"

#include <algorithm>
#include <bit>

#include "sql/plan/conditions.h"
#include "sql/plan/effects.h"
#include "sql/plan/sizes.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMaxStartsTried = 12;
// An order that unique keys keep below this is taken without a look at the data.
constexpr double kSurelyCheapCost = 1000;
constexpr double kAssumedRepeats = 1000;  // Of a group that is read for each row of another.
constexpr double kRowsPerJoinKey = 10;    // In a table without an index on that key.

bool is_volatile(const Expr& expr) { return expr.volatility == Volatility::kVolatile; }
bool varies_for(const Conjunct& conjunct, RelationSet own) {
  return conjunct.needs.relations != own || conjunct.needs.outer;
}
bool has_correlated_subquery(const Execution& execution, const Expr& expr) {
  return any_node(expr, [&](const Expr& node) {
    return node.kind == ExprKind::kSubquery && execution.subqueries[node.index]->references().any();
  });
}
bool is_ready(const JoinGroup::Item& item, RelationSet joined) {
  return (item.relations & joined) == 0 && (item.after & ~joined) == 0;
}

}  // namespace

JoinOrder::JoinOrder(const QueryScope& scope, const JoinGroup& group, RelationSet outside,
                     const WantedOrder& order, Precision wanted)
    : precision(wanted),
      scope_(scope),
      group_(simplify_joins(scope, group)),
      outside_(outside),
      order_(order),
      repeats_(scope.outer.any()) {
  const RelationSet own = group_.relations();
  conjuncts_.reserve(group_.conditions.size() + group_.hints.size());
  add_guards_first();
  for (ExprPtr& term : group_.conditions) {
    References needs = scope.references(*term);
    repeats_ = repeats_ || needs.outer;
    if (waits_for_joins(*term, needs)) {
      effects_.push_back({std::move(term), needs});
      continue;
    }
    if (is_volatile(*term)) needs.relations |= own;  // Once for each row of the result.
    if ((needs.relations & own) == 0) {
      gates.push_back(std::move(term));
    } else {
      conjuncts_.push_back({std::move(term), needs});
    }
  }
  for (const ExprPtr& hint : group_.hints) conjuncts_.push_back({hint, scope.references(*hint), true});
  if (is_lone_query())
    steps.push_back({.item = group_.items.data(), .conjuncts = conjuncts_of(group_.items[0], 0)});
}

// Each is tested where its table is read, and there before all else, whatever the order of the joins.
void JoinOrder::add_guards_first() {
  for (const JoinGroup::Item& item : group_.items) {
    if (item.relation == nullptr) continue;
    std::vector<ExprPtr> terms;
    for (const ExprPtr& guard : item.relation->guards) add_terms(scope_, guard, terms);
    for (ExprPtr& term : terms) {
      if (!scope_.references(*term).any() && !is_volatile(*term)) {
        gates.push_back(std::move(term));
      } else {
        conjuncts_.push_back({.expr = std::move(term), .needs = {item.relation->bit}, .is_guard = true});
      }
    }
  }
}

bool JoinOrder::is_lone_query() const {
  return group_.items.size() == 1 && group_.items[0].relation != nullptr &&
         group_.items[0].relation->derived && outside_ == 0 && !repeats_;
}

void JoinOrder::choose() {
  Candidate best;
  if (group_.items.size() > 1 && precision != Precision::kBounds) {
    precision = Precision::kBounds;
    best = best_order();
    if (best.cost > kSurelyCheapCost) {
      precision = Precision::kRows;
      known_reads_.clear();
      known_sides_.clear();
      best = best_order();
    }
  } else {
    best = best_order();
  }
  if (!effects_.empty()) {
    lessen_effects(best);
    place_effects(best);
  }
  steps = std::move(best.steps);
  estimate = best.estimate;
}

bool JoinOrder::waits_for_joins(const Expr& term, const References& needs) const {
  const Execution& execution = scope_.planning.execution;
  if (group_.items.size() < 2 || execution.effects == 0 || !calls_effect(execution, term)) return false;
  if (is_volatile(term)) return true;
  // A subquery that does not run for each row of one relation may give the key by which rows are found.
  return std::has_single_bit(needs.relations) && (needs.relations & outside_) == 0 && !needs.outer &&
         has_correlated_subquery(execution, term);
}

std::size_t JoinOrder::last_step_read_by(const Conjunct& effect, const Candidate& order) const {
  for (std::size_t i = order.steps.size(); i-- > 0;) {
    if ((order.steps[i].item->relations & effect.needs.relations) != 0) return i;
  }
  return group_.items.size() - 1;  // It reads none, and so runs for each row of the result.
}

// Where the joins multiply the rows that an effect reads, those come first.
void JoinOrder::lessen_effects(Candidate& best) {
  RelationSet read = 0;
  for (const Conjunct& effect : effects_) read |= effect.needs.relations;
  // Every order gives the same rows, whatever it estimates.
  const double joined = best.estimate.rows;
  const double affordable = 2 * best.cost;
  // Where the calls are expected to be equal, an affordable order that bounds them is safer.
  const auto calls_in = [&](const Candidate& order) {
    double calls = 0;
    std::size_t unbounded = 0;
    for (const Conjunct& effect : effects_) {
      const auto own = std::span(order.steps).first(last_step_read_by(effect, order) + 1);
      const bool is_last = own.size() == order.steps.size();
      double rows = 1;
      for (const JoinStep& step : own) rows *= step.rows;
      calls += is_last ? joined : std::min(rows, joined);
      if (is_last || order.cost > affordable) ++unbounded;
    }
    return std::pair(calls, unbounded);
  };
  // A sort would make every call, though its reader may want only the first rows.
  const bool must_keep_order = best.estimate.ordered && order_.limit < kUnlimited;
  for (const JoinGroup::Item& start : group_.items) {
    if ((start.relations & read) == 0 || !is_ready(start, outside_)) continue;
    Candidate order = greedy_order(start);
    if (calls_in(order) < calls_in(best) && (order.estimate.ordered || !must_keep_order))
      best = std::move(order);
  }
}

void JoinOrder::place_effects(Candidate& best) const {
  JoinStep& first = best.steps[0];
  const auto keeps_rows = [](const JoinStep& step) {
    return step.item->optional_side && step.conjuncts.empty();
  };
  // A subquery that takes a term over would call it also for rows that are then dropped.
  const bool may_hand_over =
      !first.stored && std::ranges::all_of(std::span(best.steps).subspan(1), keeps_rows);
  for (const Conjunct& effect : effects_) {
    const std::size_t last = last_step_read_by(effect, best);
    if (last == 0 && may_hand_over && is_taken_over(*first.item->relation, effect)) {
      first.conjuncts.push_back(&effect);
    } else {
      best.steps[last].effects.push_back(effect.expr);
    }
  }
}

JoinOrder::Candidate JoinOrder::best_order() {
  std::optional<Candidate> best;
  std::size_t tried = 0;
  for (const JoinGroup::Item& start : group_.items) {
    if (!is_ready(start, outside_) || ++tried > kMaxStartsTried) continue;
    Candidate order = greedy_order(start);
    if (!best || order.cost < best->cost) best = std::move(order);
  }
  return best ? *std::move(best) : Candidate();
}

JoinOrder::Candidate JoinOrder::greedy_order(const JoinGroup::Item& start) {
  Candidate order;
  const JoinStep& first = order.steps.emplace_back(step_for(start, outside_, order_));
  Estimate& total = order.estimate;
  total = first.direct.estimate;
  total.cost = first.cost;
  total.rows = first.rows;
  double setup_cost = first.setup_cost;
  // Probes give way to a hash table when that is cheaper: see Lookup.
  const auto cost_of = [&](const JoinStep& step) {
    return step.setup_cost + total.rows * (step.cost + step.rows);
  };
  for (RelationSet joined = outside_ | start.relations; order.steps.size() < group_.items.size();) {
    std::optional<JoinStep> cheapest;
    for (const JoinGroup::Item& item : group_.items) {
      if (!is_ready(item, joined)) continue;
      JoinStep step = step_for(item, joined, {});
      if (!cheapest || cost_of(step) < cost_of(*cheapest)) cheapest = std::move(step);
    }
    CHECK(cheapest.has_value());
    total.cost += cost_of(*cheapest) - cheapest->setup_cost;
    setup_cost += cheapest->setup_cost;
    total.rows *= cheapest->rows;
    total.ties *= cheapest->rows;
    joined |= cheapest->item->relations;
    order.steps.push_back(*std::move(cheapest));
  }
  // Under bounds alone, any join may drop rows, and so nothing is sure to stop early.
  const bool may_stop_early = precision != Precision::kBounds || order.steps.size() == 1;
  if ((outside_ != 0 || repeats_) && precision != Precision::kBounds) setup_cost /= kAssumedRepeats;
  order.cost = setup_cost + (may_stop_early ? order_.cost_of(total) : total.cost);
  total.cost += setup_cost;
  return order;
}

Conjuncts JoinOrder::conjuncts_of(const JoinGroup::Item& item, RelationSet joined) const {
  Conjuncts ready;
  for (const Conjunct& conjunct : conjuncts_) {
    const RelationSet missing = conjunct.needs.relations & ~joined;
    if (missing != 0 && (missing & ~item.relations) == 0) ready.push_back(&conjunct);
  }
  return ready;
}

JoinStep JoinOrder::step_for(const JoinGroup::Item& item, RelationSet joined, const WantedOrder& order) {
  scope_.planning.execution.runtime().check_interrupts();
  JoinStep step{.item = &item, .conjuncts = conjuncts_of(item, joined)};
  if (item.relation == nullptr) {
    const auto [known, added] = known_sides_.try_emplace({item.optional_side.get(), item.after});
    if (added) {
      const WantedOrder any_order;
      JoinOrder side(scope_, *item.optional_side, joined, any_order, precision);
      side.choose();
      known->second = side.estimate;
    }
    step.cost = known->second.cost;
    step.rows = std::max(known->second.rows, 1.0);
    return step;
  }
  step.direct = read(*item.relation, step.conjuncts, order);
  step.cost = step.direct.estimate.cost;
  step.rows = step.direct.estimate.rows;
  if ((joined != 0 || repeats_) && !item.relation->needs.any()) consider_storing(step, joined != 0);
  return step;
}

PathChoice JoinOrder::read(const Relation& relation, const Conjuncts& conjuncts, const WantedOrder& order) {
  if (relation.table == nullptr && !relation.derived) {
    const bool matters = relation.set_call && (group_.items.size() > 1 || precision != Precision::kChoice);
    const double rows = matters
                            ? Sizes::of(scope_.planning.execution).length_of(relation.set_call, relation.rows)
                            : relation.rows;
    return {.estimate = {rows, filtered_rows(rows, conjuncts)}};
  }
  const auto anew = [&] {
    return relation.derived ? read_derived(relation, conjuncts, order)
                            : choose_path(scope_, relation, conjuncts, order, precision);
  };
  if (group_.items.size() == 1) return anew();
  const std::tuple key(&relation, conjuncts, &order == &order_);
  if (const auto known = known_reads_.find(key); known != known_reads_.end()) return known->second;
  return known_reads_[key] = anew();
}

PathChoice JoinOrder::read_derived(const Relation& relation, const Conjuncts& conjuncts,
                                   const WantedOrder& order) {
  Conjuncts local = conjuncts;
  std::erase_if(local, [&](const Conjunct* conjunct) { return varies_for(*conjunct, relation.bit); });
  PathChoice choice{.estimate = relation.derived->estimate(demand_of(relation, conjuncts, order))};
  if (local.size() == conjuncts.size() || relation.needs.any()) return choice;
  // Running it anew for each outer row pays only if that row's values spare it most of its work.
  constexpr double kLeastGain = 4;
  const Estimate whole = relation.derived->estimate(demand_of(relation, local, {}));
  choice.varies = choice.estimate.cost * kLeastGain < whole.cost;
  if (!choice.varies) choice.estimate = {whole.cost, filtered_rows(whole.rows, conjuncts)};
  return choice;
}

ExprPtr JoinOrder::inside(const Relation& relation, const ExprPtr& expr) const {
  if (has_correlated_subquery(scope_.planning.execution, *expr)) return nullptr;
  return rewrite(expr, [&](const ExprPtr& node) -> ExprPtr {
    if (node->kind != ExprKind::kColumn) return nullptr;
    if (node->levels_up == 0 && scope_.relation_of(node->index) == &relation)
      return make_column(node->type, node->index - relation.first);
    return make_column(node->type, node->index, node->levels_up + 1);
  });
}

bool JoinOrder::is_taken_over(const Relation& relation, const Conjunct& conjunct) const {
  if (!relation.derived || !is_volatile(*conjunct.expr)) return false;
  const ExprPtr moved = inside(relation, conjunct.expr);
  return moved && relation.derived->takes_over(moved);
}

Demand JoinOrder::demand_of(const Relation& relation, const Conjuncts& conjuncts,
                            const WantedOrder& order) const {
  Demand demand{.used = relation.used, .precision = precision, .reader = &scope_};
  for (const Conjunct* conjunct : conjuncts) {
    if (conjunct->is_hint || (is_volatile(*conjunct->expr) && !is_taken_over(relation, *conjunct))) continue;
    if (ExprPtr moved = inside(relation, conjunct->expr)) demand.conditions.push_back(std::move(moved));
  }
  const auto is_own = [&](const SortKey& key) {
    const References needs = scope_.references(*key.expr);
    return key.expr->kind == ExprKind::kColumn && needs.relations == relation.bit;
  };
  if (std::ranges::all_of(order.keys, is_own)) {
    demand.order.limit = order.limit;
    for (const SortKey& key : order.keys)
      demand.order.keys.push_back({inside(relation, key.expr), key.order});
  }
  return demand;
}

void JoinOrder::consider_storing(JoinStep& step, bool has_outer_rows) const {
  for (const Conjunct* conjunct : step.conjuncts) {
    const bool varies = varies_for(*conjunct, step.item->relations);
    if ((is_volatile(*conjunct->expr) && !conjunct->is_guard) ||
        (varies && !add_key(step, *conjunct->expr))) {
      step.residual.push_back(conjunct);
    } else if (!varies) {
      step.local.push_back(conjunct);
    }
  }
  const bool keyed = !step.inner_keys.empty();
  Estimate& direct = step.direct.estimate;
  if (step.direct.varies) {
    step.stored = keyed && !direct.ordered && direct.presorted == 0;
    return;
  }
  if (!keyed && !has_outer_rows) return;
  step.stored = true;
  direct.ordered = false;
  direct.presorted = 0;
  step.setup_cost = kHashCost * direct.cost;
  if (keyed && precision != Precision::kBounds)
    step.rows = std::min(step.rows, step.item->relation->table != nullptr ? kRowsPerJoinKey : 1.0);
  step.cost = step.rows * (keyed || step.residual.empty() ? 1 : 2);
}

// Takes `inner = outer`, in either order.
bool JoinOrder::add_key(JoinStep& step, const Expr& term) const {
  if (term.kind != ExprKind::kCompare || term.op != CompareOp::kEqual) return false;
  const RelationSet own = step.item->relations;
  for (const std::size_t side : {0, 1}) {
    const References inner = scope_.references(*term.args[side]);
    if (inner.relations != own || inner.outer ||
        (scope_.references(*term.args[1 - side]).relations & own) != 0)
      continue;
    step.inner_keys.push_back({term.args[side], {}});
    step.outer_keys.push_back({term.args[1 - side], {}});
    return true;
  }
  return false;
}

}  // namespace tideline::sql
