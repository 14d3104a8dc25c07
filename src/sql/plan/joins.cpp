#include "sql/plan/joins.h"

#include <algorithm>

#include "sql/exec/join.h"
#include "sql/exec/merge_scan.h"
#include "sql/exec/window.h"
#include "sql/plan/conditions.h"
#include "sql/plan/effects.h"
#include "sql/plan/explained.h"
#include "sql/plan/join_order.h"
#include "sql/plan/partition_scan.h"
#include "sql/plan/sizes.h"

namespace tideline::sql {
namespace {

constexpr double kLongScanCost = 2000;

class JoinBuilder {
 public:
  JoinBuilder(QueryScope& scope, const JoinGroup& group, RelationSet outside, const WantedOrder& order,
              Precision precision)
      : scope_(scope),
        slots_(scope.slots()),
        outside_(outside),
        wanted_(order),
        order_(scope, group, outside, order, precision) {}

  PlannedJoins plan() {
    if (!order_.is_lone_query()) order_.choose();
    PlannedJoins planned = build(order_.steps);
    if (order_.gates.empty()) return planned;
    lookup_ = nullptr;
    const ExprPtr gate = all_of(order_.gates);
    planned.root = explained(make_gate(slots_, std::move(planned.root), gate), [&](PlanNode& node) {
      node.type = "Result";
      node.add("One-Time Filter", describe(scope_, gate));
    });
    return planned;
  }

 private:
  PlannedJoins build(std::span<JoinStep> steps) {
    if (steps.empty()) return {explained(make_single_row(slots_), "Result")};
    PlannedJoins planned{build_relation(steps[0], wanted_), order_.estimate};
    // Only its own plan tells for sure in which order a query gives its rows.
    if (order_.is_lone_query()) planned.estimate = derived_;
    if (steps[0].item->relation->derived) planned.estimate.ordered = derived_.ordered && !steps[0].stored;
    if (!steps[0].stored) planned.driver = scan_;
    if (steps.size() == 1 && steps[0].item->relation->table != nullptr) planned.only_scan = planned.driver;
    const bool keeps_order = planned.estimate.ordered || planned.estimate.presorted > 0;
    RelationSet joined = steps[0].item->relations;
    double rows = steps[0].rows;
    for (std::size_t i = 1; i < steps.size(); ++i) {
      JoinStep& step = steps[i];
      // Sorting would part the rows that share an outcome.
      const bool shares_outcomes = !outcomes_.empty();
      planned.root = forget_outcomes(std::move(planned.root), steps[i - 1].effects);
      if (has_own_effects(*step.item)) planned.root = test_effects(std::move(planned.root), {});
      planned.root = build_join(std::move(planned.root), step, joined, keeps_order || shares_outcomes,
                                rows *= step.rows);
      joined |= step.item->relations;
      lookup_ = nullptr;
    }
    planned.root = test_effects(std::move(planned.root), steps.back().effects);
    return planned;
  }

  // Those must not run for a row that an earlier effect rejects.
  [[nodiscard]] bool has_own_effects(const JoinGroup::Item& item) const {
    if (item.relation != nullptr) return item.relation->derived && item.relation->derived->has_effects();
    const JoinGroup& side = *item.optional_side;
    return std::ranges::any_of(side.conditions,
                               [&](const ExprPtr& term) { return calls_effect(slots_.execution, *term); }) ||
           std::ranges::any_of(side.items,
                               [&](const JoinGroup::Item& each) { return has_own_effects(each); });
  }

  // Gives the terms a slot for their outcome, which each row of `input` sets to NULL.
  OperatorPtr forget_outcomes(OperatorPtr input, const std::vector<ExprPtr>& effects) {
    if (effects.empty()) return input;
    const ExprPtr test = all_of(effects);
    const Slot slot = outcomes_.emplace_back(scope_.add_slot(test), test).slot;
    return make_projection(slots_, std::move(input), {{slot, make_constant(TypeId::kBool, {})}});
  }

  OperatorPtr test_effects(OperatorPtr rows, const std::vector<ExprPtr>& of_each_row) {
    const auto filter_by = [&](const ExprPtr& condition, const ExprPtr& shown) {
      rows = explained(make_filter(slots_, std::move(rows), condition), [&](PlanNode& node) {
        node.type = "Result";
        node.estimate = order_.estimate;
        node.add("Filter", describe(scope_, shown));
      });
    };
    for (const auto& [slot, test] : std::exchange(outcomes_, {})) {
      const ExprPtr known = make_column(TypeId::kBool, slot);
      const ExprPtr outcome =
          finish({.kind = ExprKind::kCoalesce,
                  .type = TypeId::kBool,
                  .args = {known, test, make_constant(TypeId::kBool, Value::boolean(false))}});
      rows = make_projection(slots_, std::move(rows), {{slot, outcome}});
      filter_by(known, test);
    }
    if (const ExprPtr test = all_of(of_each_row)) filter_by(test, test);
    return rows;
  }

  OperatorPtr build_join(OperatorPtr outer, JoinStep& step, RelationSet joined, bool keeps_order,
                         double rows) {
    const JoinGroup::Item& item = *step.item;
    const bool optional = item.relation == nullptr;
    const WantedOrder any_order;
    JoinPlan join{.outer = std::move(outer), .keeps_unmatched = optional};
    if (optional) {
      JoinBuilder side(scope_, *item.optional_side, outside_ | joined, any_order, order_.precision);
      join.inner = side.plan().root;
      join.inner_slots = scope_.used_slots(item.relations);
      lookup_ = side.lookup_;
    } else {
      join.inner = build_relation(step, any_order);
    }
    join.sortable_for = keeps_order ? nullptr : lookup_;
    join.outer_slots = scope_.used_slots(joined);
    for (const Assignment& outcome : outcomes_) join.outer_slots.push_back(outcome.slot);
    const ExprPtr afterwards = optional ? all_of(step.conjuncts) : nullptr;
    return explained(make_filter(slots_, make_join(slots_, std::move(join)), afterwards),
                     [&](PlanNode& node) {
                       node.type = optional ? "Nested Loop Left Join" : "Nested Loop";
                       node.estimate = {rows * step.cost, rows};
                       node.add("Filter", describe(scope_, afterwards));
                     });
  }

  OperatorPtr build_relation(JoinStep& step, const WantedOrder& order) {
    Relation& relation = *step.item->relation;
    lookup_ = nullptr;
    if (!step.stored) return build_source(relation, step.conjuncts, std::move(step.direct), order);
    const WantedOrder any_order;
    // The second way of reading is there for when the first proves slow, so it needs no look at the data.
    PathChoice whole = relation.table != nullptr
                           ? choose_path(scope_, relation, step.local, any_order,
                                         step.direct.varies ? Precision::kBounds : order_.precision)
                           : step.direct;
    if (relation.table != nullptr && step.direct.varies && slots_.execution.is_explained)
      whole.estimate.cost = whole.estimate.rows = Sizes::of(slots_.execution).table_rows(*relation.table);
    Lookup::Plan plan{.inner_keys = step.inner_keys,
                      .outer_keys = step.outer_keys,
                      .residual = all_of(step.residual),
                      .kept = scope_.used_slots(step.item->relations)};
    if (step.direct.varies)
      plan.probe = build_source(relation, step.conjuncts, std::move(step.direct), any_order);
    plan.all = build_source(relation, step.local, std::move(whole), any_order);
    const bool probes = plan.probe != nullptr;
    auto lookup = std::make_unique<Lookup>(slots_, std::move(plan));
    lookup_ = lookup.get();
    return explained(std::move(lookup), [&](PlanNode& node) {
      node.type = step.inner_keys.empty() ? "Materialize" : "Hash";
      if (probes) node.type = "Probe or Hash";
      node.estimate = {step.cost, step.rows};
      node.add("Hash Key", describe(scope_, step.inner_keys));
      node.add("Sought Key", describe(scope_, step.outer_keys));
      node.add("Filter", describe(scope_, all_of(step.residual)));
    });
  }

  void add_known_row(const AccessPath& path) {
    if (path.index == nullptr || !path.whole_keys || path.is_sample) return;
    Execution::KnownRow row{path.table, path.index, {}};
    for (const auto& [kind, value] : path.parts) {
      if (kind != AccessPath::Part::kEqual || !Execution::KnownRow::can_hold(*value)) return;
      row.values.push_back(value);
    }
    slots_.execution.known_rows.push_back(std::move(row));
  }

  [[nodiscard]] ExprPtr filter_after(const PathChoice& choice) const {
    std::vector<ExprPtr> filter;
    split_and(all_of(choice.rest), filter);
    for (ExprPtr& term : filter)
      term = choice.estimate.cost > kLongScanCost ? for_many_rows(scope_, term) : term;
    return all_of(std::move(filter));
  }

  OperatorPtr build_table(const Relation& relation, PathChoice choice, const Pruning* pruning = nullptr) {
    if (choice.arms.empty()) {
      add_known_row(choice.path);
      const ExprPtr filter = filter_after(choice);
      return build_scan(relation, std::move(choice.path), filter, choice.estimate, pruning);
    }
    std::vector<OperatorPtr> scans;
    scans.reserve(choice.arms.size());
    const auto arms = static_cast<double>(choice.arms.size());
    for (auto& [path, filter] : choice.arms)
      scans.push_back(build_scan(relation, std::move(path), filter,
                                 {choice.estimate.cost / arms, choice.estimate.rows / arms}, pruning));
    scan_ = nullptr;
    return explained(make_append(slots_, std::move(scans)), "Append");
  }

  OperatorPtr build_partitions(const Relation& relation, const PartitionPaths& paths,
                               const Estimate& estimate) {
    std::vector<OperatorPtr> scans;
    if (paths.merged_by.empty()) {
      for (const PathChoice& sample : paths.samples)
        scans.push_back(build_table(relation, sample, &paths.pruning));
    } else {
      MergePlan merge{relation.table_slots(), paths.pruning, {}, paths.merged_by};
      for (const PathChoice& sample : paths.samples)
        merge.paths.emplace_back(sample.path, filter_after(sample));
      scans.push_back(make_merge_scan(slots_, std::move(merge)));
    }
    if (scans.size() > 1) scan_ = nullptr;
    OperatorPtr all = scans.size() == 1 ? std::move(scans[0]) : make_append(slots_, std::move(scans));
    return explained(std::move(all), [&](PlanNode& node) {
      if (!paths.merged_by.empty()) {
        describe_scan(scope_, relation, paths.samples[0].path, node);
        node.add("Filter", describe(scope_, all_of(paths.samples[0].rest)));
        node.add("Sort Key", describe(scope_, paths.merged_by));
      }
      node.type = paths.merged_by.empty() ? "Append" : "Merge Append";
      node.estimate = estimate;
      node.add("Partitions", describe_leaves(paths));
    });
  }

  OperatorPtr build_source(Relation& relation, const Conjuncts& conjuncts, PathChoice choice,
                           const WantedOrder& order) {
    scan_ = nullptr;
    if (choice.partitions) return build_partitions(relation, *choice.partitions, choice.estimate);
    if (relation.table != nullptr) return build_table(relation, std::move(choice));

    Conjuncts left = conjuncts;
    std::erase_if(left, [&](const Conjunct* conjunct) { return order_.is_taken_over(relation, *conjunct); });
    Conjuncts shared;
    for (; !left.empty() && is_effect_of_joined_row(relation, *left.back()); left.pop_back())
      shared.insert(shared.begin(), left.back());
    if (relation.derived) {
      const Demand demand = order_.demand_of(relation, conjuncts, order);
      PlannedSource planned = relation.derived->plan(slots_, relation.first, demand);
      relation.source = std::move(planned.root);
      scan_ = planned.driver;
      derived_ = choice.estimate = planned.estimate;
      derived_.ordered = derived_.ordered && !demand.order.keys.empty();
    }
    std::erase_if(relation.packed,
                  [&](const Assignment& field) { return !relation.used[field.slot - relation.first]; });
    if (!relation.packed.empty())
      relation.source = make_projection(slots_, std::move(relation.source), std::move(relation.packed));
    OperatorPtr rows = make_filter(slots_, std::move(relation.source), all_of(left));
    for (const Conjunct* effect : shared) rows = test_once_for_repeats(std::move(rows), effect->expr);
    left.insert(left.end(), shared.begin(), shared.end());
    const ExprPtr filter = all_of(left);
    return explained(std::move(rows), [&](PlanNode& node) {
      node.type = relation.kind;
      if (!relation.name.starts_with('*')) node.relation = relation.name;
      node.estimate = choice.estimate;
      node.add("Filter", describe(scope_, filter));
    });
  }

  // Whether it reads just the key of one table's row, which the join inside `relation` may repeat.
  [[nodiscard]] bool is_effect_of_joined_row(const Relation& relation, const Conjunct& term) const {
    const BoundSelect* query = relation.derived ? relation.derived->as_select() : nullptr;
    if (query == nullptr || term.is_hint || term.needs.relations != relation.bit || term.needs.outer ||
        !calls_effect(slots_.execution, *term.expr))
      return false;
    SlotList outputs;
    scope_.collect_slots(*term.expr, outputs);
    for (Slot& slot : outputs) slot -= relation.first;
    return query->identifies_joined_row(outputs);
  }

  OperatorPtr test_once_for_repeats(OperatorPtr rows, const ExprPtr& test) {
    SlotList read;
    scope_.collect_slots(*test, read);
    std::vector<SortKey> identity;
    for (const Slot slot : read) {
      const Relation& owner = *scope_.relation_of(slot);
      identity.push_back({make_column(owner.columns[slot - owner.first].type, slot), {}});
    }
    const ExprPtr number = make_column(TypeId::kInt8, slots_.add());
    const ExprPtr known = make_column(TypeId::kBool, slots_.add());
    const auto when = [&](CompareOp op, const ExprPtr& then) {
      return make_and({make_compare(op, number, make_constant(TypeId::kInt8, Value::integer(1))), then});
    };
    rows = make_row_numbers(slots_, std::move(rows), std::move(identity), number->index);
    rows = make_projection(
        slots_, std::move(rows),
        {{known->index, make_or({when(CompareOp::kEqual, test), when(CompareOp::kNotEqual, known)})}});
    return make_filter(slots_, std::move(rows), known);
  }

  OperatorPtr build_scan(const Relation& relation, AccessPath path, const ExprPtr& filter,
                         const Estimate& estimate, const Pruning* pruning) {
    auto scan = std::make_unique<TableScan>(slots_, relation.table_slots(), std::move(path), filter);
    if (pruning != nullptr) scan->read_partitions(*pruning);
    scan_ = scan.get();
    return explained(std::move(scan), [&](PlanNode& node) {
      describe_scan(scope_, relation, scan_->path(), node);
      node.estimate = estimate;
      node.add("Filter", describe(scope_, filter));
    });
  }

  QueryScope& scope_;
  Slots& slots_;
  RelationSet outside_;
  const WantedOrder& wanted_;
  JoinOrder order_;
  std::vector<Assignment> outcomes_;  // Of JoinStep::effects.
  Lookup* lookup_ = nullptr;          // The operator built last, if it is one.
  TableScan* scan_ = nullptr;         // Likewise.
  Estimate derived_;                  // Of the derived relation built last.
};

}  // namespace

PlannedJoins plan_joins(QueryScope& scope, const JoinGroup& group, const WantedOrder& order,
                        Precision precision, RelationSet outside) {
  return JoinBuilder(scope, group, outside, order, precision).plan();
}

Estimate estimate_joins(const QueryScope& scope, const JoinGroup& group, const WantedOrder& order,
                        Precision precision, RelationSet outside) {
  JoinOrder joins(scope, group, outside, order, precision);
  joins.choose();
  return joins.estimate;
}

}  // namespace tideline::sql
