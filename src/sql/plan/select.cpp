// The stages of a SELECT, in the order in which rows pass them: joins, grouping, HAVING, windows,
// DISTINCT, ORDER BY, row locks, LIMIT and the select list. Set-returning functions come before DISTINCT
// or after ORDER BY.
#include "sql/plan/select.h"

#include <algorithm>
#include <array>

#include "sql/exec/gather.h"
#include "sql/parser/parser.h"
#include "sql/plan/conditions.h"
#include "sql/plan/effects.h"
#include "sql/plan/explained.h"
#include "sql/plan/grouping.h"
#include "sql/plan/rejoin.h"
#include "sql/plan/select_clauses.h"
#include "sql/plan/sizes.h"
#include "sql/plan/window.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMostKeptEstimates = 256;

// As far as an estimate goes.
bool asks_the_same(const Demand& one, const Demand& other) {
  const auto same = [](const ExprPtr& a, const ExprPtr& b) { return same_expr(*a, *b); };
  const auto same_key = [&](const SortKey& a, const SortKey& b) {
    return a.order == b.order && same(a.expr, b.expr);
  };
  return one.precision == other.precision && one.order.limit == other.order.limit &&
         std::ranges::equal(one.conditions, other.conditions, same) &&
         std::ranges::equal(one.order.keys, other.order.keys, same_key);
}

class SelectPlanner final : public BoundSelect, private SelectClauses {
 public:
  using SelectClauses::SelectClauses;

  [[nodiscard]] std::vector<OutputColumn> columns() const override {
    std::vector<OutputColumn> typed = columns_;
    for (std::size_t i = 0; i < typed.size(); ++i) typed[i].type = targets_[i]->type;
    return typed;
  }
  [[nodiscard]] const OuterReferences& outer() const override { return scope_.outer; }
  [[nodiscard]] const ExprPtr& output(std::size_t column) const override { return targets_[column]; }

  [[nodiscard]] std::optional<Formula> formula() const override {
    if (!from_.items.empty() || !passes_rows_on() || !order_.empty() || count_ || offset_ ||
        select_.with_clause != nullptr) {
      return std::nullopt;
    }
    return Formula{targets_, all_of(from_.conditions)};
  }

  void convert_output(std::size_t column, Type type) override {
    if (targets_[column]->type.id == TypeId::kUnknown) {
      targets_[column] = scope_.binder.coerce(targets_[column], type);
    } else if (const auto earlier = conversions_.find(column); earlier != conversions_.end()) {
      earlier->second = scope_.binder.coerce(earlier->second, type.id);
    } else if (targets_[column]->type.id != type.id) {
      conversions_[column] = scope_.binder.coerce(make_column(targets_[column]->type, 0), type);
    }
  }

  ExprPtr list_sought_values(const std::function<bool(Slot)>& wanted) override {
    const auto is_plain = [](const JoinGroup::Item& item) {
      return item.relation != nullptr && !item.relation->needs.any();
    };
    if (!passes_rows_on() || !order_.empty() || count_ || offset_ || select_.with_clause != nullptr ||
        !std::ranges::all_of(from_.items, is_plain)) {
      return nullptr;
    }
    for (const ExprPtr& term : from_.conditions) {
      for (std::size_t side = 0;
           side < 2 && term->kind == ExprKind::kCompare && term->op == CompareOp::kEqual; ++side) {
        const ExprPtr outer = term->args[side];
        const ExprPtr inner = term->args[1 - side];
        if (outer->kind != ExprKind::kColumn || outer->levels_up != 1 || scope_.references(*inner).outer ||
            !wanted(outer->index))
          continue;
        std::erase_if(from_.conditions, [&](const ExprPtr& each) { return scope_.references(*each).outer; });
        targets_ = {inner};
        columns_.resize(1);
        scope_.outer = {};
        use_only_needed_columns();
        return make_column(outer->type, outer->index);
      }
    }
    return nullptr;
  }

  [[nodiscard]] bool can_filter_rows_by(const ExprPtr& condition) const override {
    const auto is_plain = [&](const ExprPtr& target) { return !has_effects(slots_.execution, *target); };
    return serves_order_of_reader() && locks_.empty() && std::ranges::all_of(targets_, is_plain) &&
           over_rows(condition) != nullptr;
  }

  [[nodiscard]] bool has_joins() const override {
    const auto joins = [](const Relation& relation) {
      return relation.derived && relation.derived->has_joins();
    };
    return from_.items.size() > 1 || std::ranges::any_of(scope_.relations, joins);
  }

  [[nodiscard]] bool is_empty_under(const std::vector<ExprPtr>& conditions) const override {
    scope_.planning.execution.check_stack();
    if (has_totals()) return false;
    JoinGroup from = from_;
    add_conditions({.conditions = conditions}, from);
    return is_plainly_empty(scope_, from);
  }

  [[nodiscard]] bool identifies_joined_row(const SlotList& outputs) const override {
    if (from_.items.size() < 2 || !serves_order_of_reader() || !locks_.empty()) return false;
    return std::ranges::any_of(from_.items, [&](const JoinGroup::Item& item) {
      const Relation* own = item.relation;
      const Index* key = own != nullptr && own->table != nullptr ? own->table->primary_key() : nullptr;
      if (key == nullptr) return false;
      std::set<Slot> columns;
      for (const Slot output : outputs) {
        const Expr& target = *targets_[output];
        if (target.kind != ExprKind::kColumn || target.levels_up > 0 ||
            scope_.relation_of(target.index) != own)
          return false;
        columns.insert(target.index - own->first);
      }
      return columns.size() == key->parts.size() && std::ranges::all_of(key->parts, [&](const KeyPart& part) {
               return columns.contains(part.column);
             });
    });
  }

  [[nodiscard]] Estimate estimate(const Demand& demand) const override {
    scope_.planning.execution.check_stack();
    // Each level of stacked views asks several times, so without this the work would multiply.
    const auto known = std::ranges::find_if(
        estimates_, [&](const auto& entry) { return asks_the_same(entry.first, demand); });
    if (known != estimates_.end()) return known->second;
    JoinGroup from = from_;
    add_conditions(demand, from);
    const WantedOrder order = wanted_order(demand);
    Estimate rows = estimate_joins(scope_, from, order, demand.precision);
    if (is_grouped() || distinct_) rows = estimate_groups(rows, distinct_ || !group_keys_.empty());
    const Estimate result = final_estimate(rows, order, demand);
    if (estimates_.size() < kMostKeptEstimates) estimates_.emplace_back(demand, result);
    return result;
  }

  PlannedSelect plan(const Demand& demand) override {
    scope_.planning.execution.check_stack();
    scope_.read_by = demand.reader;
    add_conditions(demand, from_);
    drop_unused(demand.used);
    const bool sets_come_last = can_postpone_sets();
    const bool plain = passes_rows_on();
    const Estimate estimate = plan_rows(demand);
    if (!scope_.windows.empty()) root_ = plan_windows(scope_, std::move(root_), slots_of(targets_));
    if (!sets_come_last) plan_set_calls();
    plan_distinct();
    plan_sort(demand);
    if (sets_come_last) plan_set_calls();
    plan_locks();
    // The rows that OFFSET skips have their effects too, such as drawing from a sequence.
    if (offset_) {
      materialize([&](std::size_t target) {
        return target < columns_.size() && has_effects(slots_.execution, *targets_[target]);
      });
    }
    if (offset_ || count_) {
      root_ = explained(make_limit(slots_, std::move(root_), scope_.fold(offset_), scope_.fold(count_)),
                        [&](PlanNode& node) {
                          node.type = "Limit";
                          node.estimate = estimate;
                        });
    }
    scope_.query->root = with_.around(std::move(root_));
    for (std::size_t i = 0; i < columns_.size(); ++i) {
      const ExprPtr& output = scope_.query->outputs.emplace_back(scope_.fold(converted(i)));
      columns_[i].type = output->type;
    }
    return {std::move(scope_.query), scope_.outer, estimate, driver_,
            plain && only_scan_ != nullptr && only_scan_->gives_one_row_at_most()};
  }

 private:
  // As in PostgreSQL, sets that ORDER BY does not need are expanded after it, and so after DISTINCT ON.
  [[nodiscard]] bool can_postpone_sets() const {
    return select_.n_sort_clause > 0 && !distinct_ &&
           std::ranges::none_of(order_, [&](const OrderItem& item) {
             return contains(*targets_[item.target], ExprKind::kSetCall);
           });
  }

  [[nodiscard]] std::vector<SortKey> sort_keys() const {
    std::vector<SortKey> keys;
    keys.reserve(order_.size());
    for (const OrderItem& item : order_) keys.push_back({scope_.fold(targets_[item.target]), item.order});
    return keys;
  }

  // The output, as its reader sees it.
  [[nodiscard]] ExprPtr converted(std::size_t column) const {
    const auto cast = conversions_.find(column);
    if (cast == conversions_.end()) return targets_[column];
    return rewrite(cast->second, [&](const ExprPtr& node) {
      return node->kind == ExprKind::kColumn ? targets_[column] : nullptr;
    });
  }

  // Whether dropping the rows of FROM that have some value of this output drops just the results with that
  // value.
  [[nodiscard]] bool follows_from_rows(std::size_t column) const {
    const Expr& target = *targets_[column];
    const auto is_computed = [&](const Expr& node) {
      return node.kind == ExprKind::kAggregate || node.kind == ExprKind::kSetCall ||
             node.kind == ExprKind::kSubquery ||
             (node.kind == ExprKind::kColumn && node.levels_up == 0 &&
              scope_.relation_of(node.index) == nullptr);
    };
    const auto partitions_by_it = [&](const Window& window) {
      return std::ranges::any_of(std::span(window.keys).first(window.partition_keys),
                                 [&](const SortKey& key) { return same_expr(*key.expr, target); });
    };
    return target.volatility != Volatility::kVolatile && !any_node(target, is_computed) &&
           std::ranges::all_of(scope_.windows, partitions_by_it) &&
           (distinct_on_.empty() || std::ranges::count(distinct_on_, column) > 0);
  }

  // An expression of the outputs as one of the rows of FROM. Null if it cannot be.
  [[nodiscard]] ExprPtr over_rows(const ExprPtr& expr) const {
    bool possible = !offset_ && !count_ && !has_totals();
    const ExprPtr moved = rewrite(expr, [&](const ExprPtr& node) -> ExprPtr {
      if (!possible || node->kind != ExprKind::kColumn || node->levels_up > 0) return nullptr;
      possible = follows_from_rows(node->index) && expr->depth + targets_[node->index]->depth <= kMaxNesting;
      if (!possible) return nullptr;
      // Views over views could double an expression at each level.
      (void)any_node(*targets_[node->index], [&](const Expr&) {
        scope_.planning.execution.runtime().grow_plan(sizeof(Expr));
        return false;
      });
      return converted(node->index);
    });
    return possible ? moved : nullptr;
  }

  // PostgreSQL tests such a term before any condition of the reader, so it may guard one against an error.
  [[nodiscard]] bool having_tests_keys() const {
    std::vector<ExprPtr> terms;
    if (having_) split_and(having_, terms);
    return std::ranges::any_of(terms,
                               [](const ExprPtr& term) { return !contains(*term, ExprKind::kAggregate); });
  }

  void add_conditions(const Demand& demand, JoinGroup& from) const {
    for (const ExprPtr& condition : demand.conditions) {
      ExprPtr moved = over_rows(condition);
      if (moved && (!having_tests_keys() || only_compares_columns(*moved)))
        from.conditions.push_back(std::move(moved));
    }
  }

  // An output that nobody reads is not computed, and the columns that only it needs are not read.
  void drop_unused(const std::vector<bool>& used) {
    if (std::ranges::count(used, false) == 0 || is_grouped() || distinct_ || !locks_.empty()) return;
    for (std::size_t i = 0; i < used.size(); ++i) {
      const Expr& target = *targets_[i];
      if (!used[i] && !has_effects(slots_.execution, target) && !contains(target, ExprKind::kSetCall) &&
          std::ranges::count(order_, i, &OrderItem::target) == 0) {
        targets_[i] = make_constant(target.type, {});
      }
    }
    use_only_needed_columns();
  }

  void use_only_needed_columns() {
    if (std::ranges::any_of(scope_.relations,
                            [](const Relation& relation) { return relation.needs.relations != 0; }))
      return;
    SlotList needed = slots_of(targets_);
    from_.for_each_condition([&](const ExprPtr& condition) { scope_.collect_slots(*condition, needed); });
    for (const Window& window : scope_.windows) {
      scope_.collect_slots(*window.aggregate, needed);
      for (const SortKey& key : window.keys) scope_.collect_slots(*key.expr, needed);
    }
    scope_.use_only(needed);
  }

  // Whether each row of FROM gives one result, in the same order.
  [[nodiscard]] bool passes_rows_on() const {
    return !is_grouped() && !distinct_ && distinct_on_.empty() && scope_.windows.empty() && !has_set_calls();
  }

  [[nodiscard]] double row_limit() const {
    constexpr double kUsualLimit = 100;
    if (!count_) return kUnlimited;
    const auto number = [&](const ExprPtr& bound) {
      const ExprPtr folded = scope_.fold(bound);
      if (folded->kind != ExprKind::kConstant)
        return Sizes::of(scope_.planning.execution).number(folded, kUsualLimit);
      return folded->constant.get().is_null() ? kUnlimited
                                              : static_cast<double>(folded->constant.get().as_integer());
    };
    return number(count_) + (offset_ ? number(offset_) : 0);
  }

  [[nodiscard]] bool serves_order_of_reader() const {
    return order_.empty() && !count_ && !offset_ && passes_rows_on();
  }

  [[nodiscard]] WantedOrder wanted_order(const Demand& demand) const {
    if (is_grouped() || distinct_ || !scope_.windows.empty()) return {};
    if (!serves_order_of_reader()) {
      const bool stops_early = count_ && passes_rows_on() && locks_.empty();
      return {sort_keys(), row_limit(), stops_early};
    }
    WantedOrder order{.limit = demand.order.limit};
    for (const SortKey& key : demand.order.keys) {
      // A row that has changed before it could be locked is out of order.
      const ExprPtr moved = locks_.empty() ? over_rows(key.expr) : nullptr;
      if (!moved) return {};
      order.keys.push_back({scope_.fold(moved), key.order});
    }
    return order;
  }

  [[nodiscard]] Estimate final_estimate(const Estimate& rows, const WantedOrder& order,
                                        const Demand& demand) const {
    if (serves_order_of_reader()) return {rows.cost, rows.rows, rows.ordered && !demand.order.keys.empty()};
    const double limit =
        order.limit < kUnlimited || demand.precision == Precision::kChoice ? order.limit : row_limit();
    return {order.cost_of(rows), std::max(std::min(rows.rows, limit), 1.0)};
  }

  Estimate plan_rows(const Demand& demand) {
    if (is_grouped()) return final_estimate(plan_groups(demand.precision), {}, demand);
    const WantedOrder order = wanted_order(demand);
    PlannedJoins joins = plan_joins(scope_, from_, order, demand.precision);
    const Estimate estimate = final_estimate(joins.estimate, order, demand);
    root_ = std::move(joins.root);
    presorted_ = joins.estimate.presorted;
    if (joins.estimate.ordered) order_.clear();
    if (order_.empty()) only_scan_ = joins.only_scan;
    if (serves_order_of_reader() && locks_.empty()) driver_ = joins.driver;
    if ((distinct_ || !order_.empty()) && presorted_ == 0 && scope_.windows.empty() && locks_.empty()) {
      root_ = make_gather(slots_, std::move(root_), joins.driver, slots_of(targets_));
    }
    return estimate;
  }

  Estimate plan_groups(Precision precision) {
    Grouping grouping(scope_, group_keys_, grouping_sets_);
    if (scope_.planning.view_recorder != nullptr) {
      for (const ExprPtr& target : targets_) grouping.require_domains_grouped(*target, group_keys_);
      if (having_) grouping.require_domains_grouped(*having_, group_keys_);
    }
    for (ExprPtr& target : targets_) target = grouping.translate(target);
    std::vector<ExprPtr> having_terms;
    if (having_) split_and(grouping.translate(having_), having_terms);
    for (Window& window : scope_.windows) {
      for (SortKey& key : window.keys) key.expr = grouping.translate(key.expr);
      Expr over_groups = *window.aggregate;
      for (ExprPtr& argument : over_groups.args) argument = grouping.translate(argument);
      over_groups.filter = grouping.translate(over_groups.filter);
      window.aggregate = finish(std::move(over_groups));
    }
    PlannedSource groups = grouping.plan(from_, precision);
    root_ = std::move(groups.root);
    if (const ExprPtr having = scope_.fold(filter_of(slots_.execution, having_terms))) {
      root_ = explained(make_filter(slots_, std::move(root_), having), [&](PlanNode& node) {
        node.type = "Result";
        node.add("Filter", describe(scope_, having));
      });
    }
    return groups.estimate;
  }

  [[nodiscard]] SlotList slots_of(std::span<const ExprPtr> exprs) const {
    SlotList slots;
    for (const ExprPtr& expr : exprs) scope_.collect_slots(*expr, slots);
    return slots;
  }

  void plan_set_calls() {
    // As in PostgreSQL, a call that folding removes gives no rows.
    for (ExprPtr& target : targets_) {
      if (target->kind != ExprKind::kSetCall && contains(*target, ExprKind::kSetCall))
        target = scope_.fold(target);
    }
    if (!has_set_calls()) return;
    // As in PostgreSQL, equal calls run once, as for (f()).*, unless every call is a whole target.
    const bool merges = std::ranges::any_of(targets_, [](const ExprPtr& target) {
      return target->kind != ExprKind::kSetCall && contains(*target, ExprKind::kSetCall);
    });
    std::vector<Assignment> calls;
    const auto extract = [&](const ExprPtr& node) -> ExprPtr {
      if (node->kind != ExprKind::kSetCall) return nullptr;
      if (std::ranges::any_of(node->args,
                              [](const ExprPtr& arg) { return contains(*arg, ExprKind::kSetCall); })) {
        throw unsupported("a set-returning function inside another", node->location);
      }
      slots_.execution.tick();
      const bool may_share = merges && !contains(*node, ExprKind::kSubquery);  // There no two are equal.
      auto call = std::ranges::find_if(
          calls, [&](const Assignment& earlier) { return may_share && same_expr(*earlier.value, *node); });
      if (call == calls.end()) call = calls.insert(call, {scope_.add_slot(node), node});
      return make_column(node->type, call->slot);
    };
    for (ExprPtr& target : targets_) target = rewrite(target, extract);
    for (Assignment& call : calls) call.value = scope_.fold(call.value);
    root_ = explained(make_set_projection(slots_, std::move(root_), std::move(calls)), "ProjectSet");
  }

  // Evaluates these targets now, once for each row, rather than wherever they are used.
  void materialize(const std::function<bool(std::size_t)>& wanted) {
    std::vector<Assignment> assignments;
    for (std::size_t i = 0; i < targets_.size(); ++i) {
      ExprPtr& target = targets_[i];
      const bool costly =
          target->volatility == Volatility::kVolatile || contains(*target, ExprKind::kSubquery);
      if (!costly || !wanted(i)) continue;
      target = make_column(target->type,
                           assignments.emplace_back(scope_.add_slot(target), scope_.fold(target)).slot);
    }
    if (!locks_.empty()) lock_plan_.computed = assignments;
    root_ = make_projection(slots_, std::move(root_), std::move(assignments));
  }

  void plan_locks() {
    if (locks_.empty()) return;
    for (const Relation* relation : locks_) lock_plan_.tables.push_back(relation->table_slots());
    lock_plan_.scan = only_scan_;
    lock_plan_.rejoin = plan_rejoin(scope_, from_);
    root_ = explained(make_row_locks(slots_, std::move(root_), std::move(lock_plan_)), "LockRows");
  }

  void plan_distinct() {
    if (!distinct_) return;
    materialize([](std::size_t) { return true; });
    targets_.resize(columns_.size());
    // Rows without columns are all equal. Grouped by no key, they would give a row even if there were none.
    const std::vector one_key{make_constant(TypeId::kBool, Value::boolean(true))};
    Grouping grouping(scope_, targets_.empty() ? one_key : targets_);
    for (ExprPtr& target : targets_) target = grouping.translate(target);
    root_ = grouping.plan(std::move(root_));
  }

  void plan_sort(const Demand& demand) {
    if (!order_.empty()) {
      std::vector<bool> keys(targets_.size());
      for (const OrderItem& item : order_) keys[item.target] = true;
      const bool may_stop_early = count_ || demand.order.limit < kUnlimited || slots_.execution.is_cursor;
      const std::vector<bool> before =
          targets_before_sort(slots_.execution, targets_, std::move(keys), may_stop_early);
      materialize([&](std::size_t target) { return before[target]; });
      SlotList kept = locks_.empty() ? SlotList() : scope_.used_slots(from_.relations());
      for (std::size_t i = 0; i < targets_.size(); ++i) {
        if (i < columns_.size() || !distinct_on_.empty()) scope_.collect_slots(*targets_[i], kept);
      }
      root_ = explained(make_sort(slots_, std::move(root_), sort_keys(), std::move(kept), presorted_),
                        [&](PlanNode& node) {
                          node.type = presorted_ > 0 ? "Incremental Sort" : "Sort";
                          node.add("Sort Key", describe(scope_, sort_keys()));
                        });
    }
    if (distinct_on_.empty()) return;
    std::vector<SortKey> partition;
    for (const std::size_t target : distinct_on_) partition.push_back({targets_[target], {}});
    const Slot number = slots_.add();
    root_ = make_row_numbers(slots_, std::move(root_), std::move(partition), number);
    root_ = make_filter(slots_, std::move(root_),
                        make_compare(CompareOp::kEqual, make_column(TypeId::kInt8, number),
                                     make_constant(TypeId::kInt8, Value::integer(1))));
    root_ = explained(std::move(root_), "Unique");
  }

  mutable std::vector<std::pair<Demand, Estimate>> estimates_;

  OperatorPtr root_;
  TableScan* only_scan_ = nullptr;
  TableScan* driver_ = nullptr;
  std::size_t presorted_ = 0;
};

}  // namespace

BoundSelectPtr bind_select(Planning planning, const PgQuery__SelectStmt& select, QueryScope* parent,
                           Untyped untyped) {
  const ActingRole acting(planning.execution.runtime(), planning.owner);
  return std::make_unique<SelectPlanner>(planning, select, parent, untyped);
}

}  // namespace tideline::sql
