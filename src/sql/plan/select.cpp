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
#include "sql/plan/sizes.h"
#include "sql/plan/view_recorder.h"
#include "sql/plan/window.h"
#include "sql/plan/with.h"

namespace tideline::sql {
namespace {

constexpr Clause kSelectList{"SELECT", true, true, true};
constexpr Clause kOrderBy{"ORDER BY", true, true, true};
constexpr Clause kGroupBy{"GROUP BY"};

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

class SelectPlanner final : public BoundSelect {
 public:
  SelectPlanner(Planning planning, const PgQuery__SelectStmt& select, QueryScope* parent, Untyped untyped)
      : select_(select),
        scope_(planning, parent),
        slots_(scope_.slots()),
        columns_(scope_.query->columns),
        with_(scope_, select.with_clause, select.base) {
    refuse_other_fields(select_.base,
                        {"distinct_clause", "target_list", "from_clause", "where_clause", "group_clause",
                         "having_clause", "values_lists", "sort_clause", "limit_offset", "limit_count",
                         "limit_option", "locking_clause", "with_clause", "op", "all", "larg", "rarg"});
    bind_rows();
    bind_order();
    for (const Node* item : NODES(select_, group_clause)) group_keys_.push_back(bind_group_key(*item));
    bind_distinct();
    bind_limits();
    bind_locks();
    if (untyped == Untyped::kAsText) {
      for (ExprPtr& target : targets_) target = scope_.binder.resolve_unknown(target);
    }
    if (scope_.has_aggregates && std::ranges::any_of(scope_.relations, &Relation::is_working_table))
      throw SqlError(kInvalidRecursion,
                     "aggregate functions are not allowed in a recursive query's recursive term");
  }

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
      targets_[column] = scope_.binder.try_coerce(targets_[column], type, Coercion::kImplicit);
    } else if (targets_[column]->type.id != type.id) {
      conversions_[column] =
          scope_.binder.try_coerce(make_column(targets_[column]->type, 0), type, Coercion::kImplicit);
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
  struct OrderItem {
    std::size_t target;
    KeyOrder order;
  };

  [[nodiscard]] bool is_set_operation() const { return select_.larg != nullptr; }
  [[nodiscard]] bool is_grouped() const {
    return scope_.has_aggregates || !group_keys_.empty() || !having_.empty();
  }
  [[nodiscard]] bool has_set_calls() const {
    return std::ranges::any_of(targets_,
                               [](const ExprPtr& target) { return contains(*target, ExprKind::kSetCall); });
  }

  // As in PostgreSQL, sets that ORDER BY does not need are expanded after it, and so after DISTINCT ON.
  [[nodiscard]] bool can_postpone_sets() const {
    return select_.n_sort_clause > 0 && !distinct_ &&
           std::ranges::none_of(order_, [&](const OrderItem& item) {
             return contains(*targets_[item.target], ExprKind::kSetCall);
           });
  }

  void bind_rows() {
    if (is_set_operation()) {
      distinct_ = select_.op == PG_QUERY__SET_OPERATION__SETOP_UNION && select_.all == 0;
      return select_all_of(bind_set_operation(scope_, select_));
    }
    if (select_.n_values_lists > 0) return select_all_of(bind_values());
    bind_from(scope_, NODES(select_, from_clause), from_);
    scope_.bind_select_list(NODES(select_, target_list), kSelectList, targets_, columns_);
    scope_.bind_condition(select_.where_clause, {"WHERE"}, from_.conditions);
    add_hints(scope_, select_.where_clause, from_);
    scope_.bind_condition(select_.having_clause, {"HAVING", true}, having_);
  }

  void select_all_of(Relation& relation) {
    relation.needs.outer = scope_.outer.any();
    from_.add(relation);
    scope_.names.add(relation);
    columns_ = relation.columns;
    for (const VisibleColumn& column : scope_.names.columns) targets_.push_back(scope_.reference(column));
  }

  Relation& bind_values() {
    std::vector<std::vector<ExprPtr>> rows;
    for (const Node* list : NODES(select_, values_lists)) {
      std::vector<ExprPtr>& row = rows.emplace_back();
      for (const Node* item : NODES(*list->list, items)) row.push_back(scope_.bind(*item, {"VALUES"}));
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

  static std::optional<std::string_view> bare_name(const Node& node) {
    if (!NODE_IS(node, COLUMN_REF) || node.column_ref->n_fields != 1) return std::nullopt;
    const Node& field = *node.column_ref->fields[0];
    return NODE_IS(field, STRING) ? std::optional<std::string_view>(field.string->sval) : std::nullopt;
  }

  // The select-list item that a number or a bare name stands for.
  [[nodiscard]] std::optional<std::size_t> find_output(const Node& node, std::string_view clause) const {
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
  std::size_t bind_target(const Node& node, Clause clause) {
    std::optional<std::size_t> target = find_output(node, clause.name);
    if (!target) {
      const ExprPtr expr = scope_.bind(node, clause);
      // PostgreSQL would not load a view that takes a domain's value for its cast.
      const auto is_it = [&](const ExprPtr& each) {
        return same_expr(*each, *expr) && (scope_.planning.view_recorder == nullptr ||
                                           scope_.domain_of(*each) == scope_.domain_of(*expr));
      };
      target = std::ranges::find_if(targets_, is_it) - targets_.begin();
      if (*target == targets_.size()) targets_.push_back(expr);
      check_target_count(targets_.size());
    }
    targets_[*target] = scope_.binder.resolve_unknown(targets_[*target]);
    return *target;
  }

  void bind_order() {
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

  ExprPtr bind_group_key(const Node& node) {
    if (NODE_IS(node, GROUPING_SET)) throw unsupported("GROUPING SETS, ROLLUP or CUBE");
    // Unlike in ORDER BY, a column of the FROM list hides an output of the same name.
    const auto name = bare_name(node);
    if (name && scope_.find_column(*name, node.column_ref->location) != nullptr)
      return scope_.bind(node, kGroupBy);
    ExprPtr key = targets_[bind_target(node, kGroupBy)];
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
    return key;
  }

  void bind_distinct() {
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

  void bind_distinct_on() {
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

  void bind_limits() {
    if (select_.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES)
      throw unsupported("WITH TIES");
    const auto bind = [&](const Node* node, std::string_view clause) -> ExprPtr {
      if (node == nullptr) return nullptr;
      ExprPtr bound = scope_.binder.require_type(scope_.bind(*node, {clause}), TypeId::kInt8, clause);
      if (scope_.references(*bound).relations == 0) return bound;
      throw SqlError(sqlstate::kInvalidColumnReference, "argument of {} must not contain variables", clause);
    };
    offset_ = bind(select_.limit_offset, "OFFSET");
    count_ = bind(select_.limit_count, "LIMIT");
  }

  void bind_locks() {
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

  void lock(Relation& relation) {
    if (relation.is_subquery) throw unsupported("FOR UPDATE over a subquery in FROM");
    if (relation.table == nullptr || relation.key) return;
    if (relation.nullable) throw unsupported("FOR UPDATE on the nullable side of an outer join");
    scope_.planning.use(*relation.table, txn::LockMode::kWrite, privilege::kUpdate);
    std::string_view& action = scope_.planning.execution.write_action;
    if (action.empty()) action = "SELECT FOR UPDATE";
    ++scope_.planning.execution.effects;
    scope_.make_target(relation);
    locks_.push_back(&relation);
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
    bool possible = !offset_ && !count_ && (!is_grouped() || !group_keys_.empty());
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

  void add_conditions(const Demand& demand, JoinGroup& from) const {
    for (const ExprPtr& condition : demand.conditions) {
      if (ExprPtr moved = over_rows(condition)) from.conditions.push_back(std::move(moved));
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
    Grouping grouping(scope_, group_keys_);
    if (scope_.planning.view_recorder != nullptr) {
      for (const ExprPtr& target : targets_) grouping.require_domains_grouped(*target, group_keys_);
      for (const ExprPtr& term : having_) grouping.require_domains_grouped(*term, group_keys_);
    }
    for (ExprPtr& target : targets_) target = grouping.translate(target);
    for (ExprPtr& term : having_) term = grouping.translate(term);
    for (Window& window : scope_.windows) {
      for (SortKey& key : window.keys) key.expr = grouping.translate(key.expr);
      Expr over_groups = *window.aggregate;
      for (ExprPtr& argument : over_groups.args) argument = grouping.translate(argument);
      window.aggregate = finish(std::move(over_groups));
    }
    PlannedSource groups = grouping.plan(from_, precision);
    root_ = std::move(groups.root);
    if (const ExprPtr having = scope_.fold(filter_of(slots_.execution, having_))) {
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
    if (!has_set_calls()) return;
    std::vector<Assignment> calls;
    const auto extract = [&](const ExprPtr& node) -> ExprPtr {
      if (node->kind != ExprKind::kSetCall) return nullptr;
      if (std::ranges::any_of(node->args,
                              [](const ExprPtr& arg) { return contains(*arg, ExprKind::kSetCall); })) {
        throw unsupported("a set-returning function inside another", node->location);
      }
      return make_column(node->type, calls.emplace_back(scope_.add_slot(node), scope_.fold(node)).slot);
    };
    for (ExprPtr& target : targets_) target = rewrite(target, extract);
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

  const PgQuery__SelectStmt& select_;
  QueryScope scope_;
  Slots& slots_;
  std::vector<OutputColumn>& columns_;
  WithClause with_;

  JoinGroup from_;
  std::vector<ExprPtr> targets_;  // One for each of `columns_`, then those that only sort or group.
  std::map<std::size_t, ExprPtr> conversions_;  // Of outputs, each as a cast of some column.
  std::vector<ExprPtr> group_keys_;
  std::vector<ExprPtr> having_;
  std::vector<OrderItem> order_;
  bool distinct_ = false;
  std::vector<std::size_t> distinct_on_;
  ExprPtr offset_;
  ExprPtr count_;
  std::vector<const Relation*> locks_;
  LockPlan lock_plan_;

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
