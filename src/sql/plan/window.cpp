#include "sql/plan/window.h"

#include "sql/error.h"
#include "sql/expr/function.h"
#include "sql/expr/user_aggregates.h"
#include "sql/plan/explained.h"
#include "sql/types/interval.h"

namespace tideline::sql {
namespace {

// The parser's FRAMEOPTION bits. Those for a frame's end are each the next above that for its start.
constexpr int kWritten = 0x1;
constexpr int kRange = 0x2;
constexpr int kGroups = 0x8;
constexpr int kCurrentRow = 0x200;
constexpr int kOffsetPreceding = 0x800;
constexpr int kOffsetFollowing = 0x2000;
constexpr int kExcludeCurrentRow = 0x8000;
constexpr int kExcludeGroup = 0x10000;
constexpr int kExcludeTies = 0x20000;

using BoundKind = Window::Bound::Kind;

// With the clauses that it takes from a named one among `known`.
PgQuery__WindowDef completed(const PgQuery__WindowDef& own, NodeList known, Execution& execution);

PgQuery__WindowDef named(std::string_view name, NodeList known, Execution& execution) {
  execution.check_stack();
  for (std::size_t i = 0; i < known.size(); ++i, execution.tick()) {
    if (known[i]->window_def->name == name)
      return completed(*known[i]->window_def, known.first(i), execution);
  }
  throw SqlError(sqlstate::kUndefinedObject, "window \"{}\" does not exist", name);
}

PgQuery__WindowDef completed(const PgQuery__WindowDef& own, NodeList known, Execution& execution) {
  if (*own.refname == '\0') return own;
  const PgQuery__WindowDef base = named(own.refname, known, execution);
  if (own.n_partition_clause > 0 || (own.n_order_clause > 0 && base.n_order_clause > 0)) {
    throw SqlError(kWindowingError, "cannot override {} BY clause of window \"{}\"",
                   own.n_partition_clause > 0 ? "PARTITION" : "ORDER", own.refname);
  }
  if ((base.frame_options & kWritten) != 0)
    throw SqlError(kWindowingError, "cannot copy window \"{}\" because it has a frame clause", own.refname);
  PgQuery__WindowDef whole = own;
  whole.partition_clause = base.partition_clause;
  whole.n_partition_clause = base.n_partition_clause;
  if (own.n_order_clause > 0) return whole;
  whole.order_clause = base.order_clause;
  whole.n_order_clause = base.n_order_clause;
  return whole;
}

// The type in which a key is measured, so that adding an offset cannot overflow; and that of the offset.
std::pair<TypeId, TypeId> range_types(TypeId key) {
  using enum TypeId;
  if (key == kInt2 || key == kInt4 || key == kInt8) return {kNumeric, kInt8};
  if (key == kNumeric) return {kNumeric, kNumeric};
  if (key == kFloat4 || key == kFloat8) return {kFloat8, kFloat8};
  if (key == kDate || key == kTimestamp) return {kTimestamp, kInterval};
  if (key == kTimestampTz) return {kTimestampTz, kInterval};
  if (key == kTime || key == kInterval) return {kInterval, kInterval};
  throw unsupported("RANGE with an offset, for this type of ORDER BY column,");
}

// Days and months do not move a time of day.
ExprPtr without_days(const ExprPtr& interval) {
  static const Function function{
      .name = "without days", .result = TypeId::kInterval, .body = [](const Call& call) {
        Interval span = Interval::of(call[0]);
        if (span.infinite_sign() == 0) span.days = span.months = 0;
        return span.to_value(call.arena());
      }};
  return finish(
      {.kind = ExprKind::kCall, .type = TypeId::kInterval, .args = {interval}, .function = &function});
}

Window::Bound bind_bound(QueryScope& scope, const PgQuery__WindowDef& over, bool is_end, Window& window) {
  const int options = over.frame_options >> (is_end ? 1 : 0);
  if ((options & kCurrentRow) != 0)
    return {window.unit == Window::Unit::kRows ? BoundKind::kFollowing : BoundKind::kPeers};
  if ((options & (kOffsetPreceding | kOffsetFollowing)) == 0) return {};
  const bool precedes = (options & kOffsetPreceding) != 0;
  const BoundKind kind = precedes ? BoundKind::kPreceding : BoundKind::kFollowing;
  ExprPtr offset = scope.bind(*(is_end ? over.end_offset : over.start_offset), {"window frames"});
  if (scope.references(*offset).relations != 0)
    throw SqlError(sqlstate::kInvalidColumnReference, "a frame's offset must not contain variables");
  if (window.unit != Window::Unit::kRange)
    return {kind, scope.binder.require_type(offset, TypeId::kInt8, "ROWS")};

  if (over.n_order_clause != 1)
    throw SqlError(kWindowingError,
                   "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
  const SortKey& key = window.keys.back();
  const auto [measured_as, offset_type] = range_types(key.expr->type.id);
  const auto coerced = scope.binder.try_coerce(offset, offset_type, Coercion::kImplicit);
  if (!coerced) throw unsupported("RANGE with an offset of this type", over.location);
  offset = key.expr->type.id == TypeId::kTime ? without_days(*coerced) : *coerced;
  window.measure = scope.binder.coerce(make_column(key.expr->type, 0), measured_as);
  return {kind, offset,
          scope.binder.bind_operator(precedes != key.order.descending ? "-" : "+", window.measure,
                                     make_column(offset_type, 1))};
}

// All but the function.
Window bind_definition(QueryScope& scope, const PgQuery__WindowDef& over) {
  Window window{.partition_keys = over.n_partition_clause};
  const auto add_key = [&](const Node& node, KeyOrder order) {
    window.keys.push_back(
        {scope.binder.resolve_unknown(scope.bind(node, {"window definitions", true})), order});
    require_comparable(window.keys.back().expr->type.id, "ordering");
  };
  ParameterTypes& parameters = scope.planning.parameters;
  const std::set<std::size_t> untyped_before = parameters.passed_untyped;
  for (const Node* node : NODES(over, partition_clause)) add_key(*node, {});
  for (const Node* node : NODES(over, order_clause)) add_key(*node->sort_by->node, key_order(*node->sort_by));
  for (const std::size_t index : parameters.passed_untyped) {
    if (!untyped_before.contains(index)) parameters.untyped_in_windows.insert(index);
  }

  const auto has = [&](int option) { return (over.frame_options & option) != 0; };
  if (has(kGroups) && over.n_order_clause == 0)
    throw SqlError(kWindowingError, "GROUPS mode requires an ORDER BY clause");
  if (has(kGroups)) window.unit = Window::Unit::kGroups;
  if (has(kRange)) window.unit = Window::Unit::kRange;
  if (has(kExcludeCurrentRow)) window.exclusion = Window::Exclusion::kCurrentRow;
  if (has(kExcludeGroup)) window.exclusion = Window::Exclusion::kGroup;
  if (has(kExcludeTies)) window.exclusion = Window::Exclusion::kTies;
  window.start = bind_bound(scope, over, false, window);
  window.finish = bind_bound(scope, over, true, window);
  return window;
}

// Whether rows in the first order are also in the second.
bool implies_order(std::span<const SortKey> given, std::span<const SortKey> wanted) {
  const auto same = [](const SortKey& a, const SortKey& b) {
    return a.order == b.order && a.expr->volatility != Volatility::kVolatile && same_expr(*a.expr, *b.expr);
  };
  return wanted.size() <= given.size() && std::ranges::equal(given.first(wanted.size()), wanted, same);
}

Window::FrameEnd frame_end(const Window& window) {
  if (window.aggregate->function->window != WindowFunction::kNone ||
      window.start.kind != BoundKind::kUnbounded || window.finish.offset ||
      window.exclusion != Window::Exclusion::kNone)
    return Window::FrameEnd::kOther;
  if (window.finish.kind == BoundKind::kUnbounded) return Window::FrameEnd::kLastRow;
  return window.finish.kind == BoundKind::kPeers ? Window::FrameEnd::kLastPeer : Window::FrameEnd::kThisRow;
}

ExprPtr bind_aggregate(QueryScope& scope, const PgQuery__FuncCall& call, const std::string& name) {
  refuse_other_fields(call.base, {"funcname", "over", "args", "agg_star", "agg_filter"});
  std::vector<ExprPtr> arguments;
  for (const Node* node : NODES(call, args))
    arguments.push_back(scope.bind(*node, {"window function calls", true}));
  if (ExprPtr own =
          bind_user_window(scope.binder, scope, call, arguments, scope.planning.execution.runtime()))
    return own;
  const auto overloads = FunctionTable::built_in().overloads(name);
  if (overloads.empty() || (overloads[0].window == WindowFunction::kNone &&
                            (overloads[0].accumulate == nullptr || (call.n_args == 0 && call.agg_star == 0))))
    throw unsupported(fmt::format("window function {}", name), call.location);

  return scope.binder.bind_function(name, std::move(arguments), call.location);
}

}  // namespace

void check_window_definitions(QueryScope& scope) {
  std::set<std::string_view> names;
  for (const Node* node : scope.window_definitions) {
    const NodeList earlier = scope.window_definitions.first(names.size());
    if (!names.insert(node->window_def->name).second)
      throw SqlError(kWindowingError, "window \"{}\" is already defined", node->window_def->name);
    bind_definition(scope, completed(*node->window_def, earlier, scope.planning.execution));
  }
}

Window bind_window(QueryScope& scope, const PgQuery__FuncCall& call) {
  const std::string name = strings_of(NODES(call, funcname)).back();
  const bool numbers_rows = name == "row_number";
  if (numbers_rows) refuse_other_fields(call.base, {"funcname", "over"});
  Expr function = *(numbers_rows ? row_count() : bind_aggregate(scope, call, name));
  if (call.agg_filter != nullptr) {
    if (function.function->window != WindowFunction::kNone)
      throw unsupported("FILTER for a window function that is no aggregate", call.location);
    function.filter =
        scope.binder.require_type(scope.bind(*call.agg_filter, {"FILTER"}), TypeId::kBool, "FILTER");
  }
  Execution& execution = scope.planning.execution;
  Window window = bind_definition(scope, *call.over->name != '\0'
                                             ? named(call.over->name, scope.window_definitions, execution)
                                             : completed(*call.over, scope.window_definitions, execution));
  window.aggregate = finish(std::move(function));
  if (!numbers_rows) window.end = frame_end(window);
  // These would be evaluated once for the sort, and again to find where frames end.
  const bool seeks_peers =
      window.end == Window::FrameEnd::kLastPeer || window.end == Window::FrameEnd::kOther;
  for (const SortKey& key :
       std::span(window.keys).first(seeks_peers ? window.keys.size() : window.partition_keys)) {
    if (key.expr->volatility == Volatility::kVolatile)
      throw unsupported("a volatile function in a window definition", call.location);
  }
  return window;
}

OperatorPtr plan_windows(QueryScope& scope, OperatorPtr input, SlotList wanted) {
  for (const Window& window : scope.windows) {
    std::erase(wanted, window.slot);  // It holds nothing until its turn.
    scope.collect_slots(*window.aggregate, wanted);
    for (const SortKey& key : window.keys) scope.collect_slots(*key.expr, wanted);
  }
  std::vector<Window> windows = scope.windows;
  auto unsorted = windows.begin();
  for (auto next = windows.begin(); next != windows.end(); ++next) {
    Window& window = *next;
    scope.planning.execution.runtime().grow_plan(kKiB + 2 * wanted.size() * sizeof(Slot));
    const Slot computed = window.slot;
    window.aggregate = scope.fold(window.aggregate);
    if (next == unsorted) {
      input = make_sort(scope.slots(), std::move(input), window.keys, wanted);
      unsorted = std::stable_partition(next + 1, windows.end(), [&](const Window& other) {
        return implies_order(window.keys, other.keys);
      });
    }
    input = explained(make_window(scope.slots(), std::move(input), window, wanted), [&](PlanNode& node) {
      node.type = "WindowAgg";
      node.add("Sort Key", describe(scope, window.keys));
    });
    wanted.push_back(computed);
  }
  return input;
}

}  // namespace tideline::sql
