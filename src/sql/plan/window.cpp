#include "sql/plan/window.h"

#include "sql/error.h"
#include "sql/expr/function.h"
#include "sql/expr/user_aggregates.h"
#include "sql/plan/explained.h"

namespace tideline::sql {
namespace {

// The parser's FRAMEOPTION bits. Those for a frame's end are each the next above that for its start.
constexpr int kRange = 0x2;
constexpr int kGroupsOrExclude = 0x8 | 0x8000 | 0x10000 | 0x20000;
constexpr int kCurrentRow = 0x200;
constexpr int kOffsetPreceding = 0x800;
constexpr int kOffsetFollowing = 0x2000;

using BoundKind = Window::Bound::Kind;

Window::Bound bind_bound(QueryScope& scope, const PgQuery__WindowDef& over, bool is_end) {
  const int options = over.frame_options >> (is_end ? 1 : 0);
  const bool by_range = (over.frame_options & kRange) != 0;
  const Node* written = is_end ? over.end_offset : over.start_offset;
  if ((over.frame_options & kGroupsOrExclude) != 0 || (by_range && written != nullptr))
    throw unsupported("this window frame", over.location);
  if ((options & kCurrentRow) != 0) return {by_range ? BoundKind::kPeers : BoundKind::kFollowing};
  if ((options & (kOffsetPreceding | kOffsetFollowing)) == 0) return {};
  const ExprPtr offset =
      scope.binder.require_type(scope.bind(*written, {"window ROWS"}), TypeId::kInt8, "ROWS");
  if (contains(*offset, ExprKind::kColumn) || contains(*offset, ExprKind::kSubquery))
    throw unsupported("a frame's offset with a column or a subquery", offset->location);
  return {(options & kOffsetPreceding) != 0 ? BoundKind::kPreceding : BoundKind::kFollowing, offset};
}

Window::FrameEnd frame_end(const Window& window) {
  if (window.aggregate->function->window != WindowFunction::kNone ||
      window.start.kind != BoundKind::kUnbounded || window.finish.offset)
    return Window::FrameEnd::kOther;
  if (window.finish.kind == BoundKind::kUnbounded) return Window::FrameEnd::kLastRow;
  return window.finish.kind == BoundKind::kPeers ? Window::FrameEnd::kLastPeer : Window::FrameEnd::kThisRow;
}

ExprPtr bind_aggregate(QueryScope& scope, const PgQuery__FuncCall& call, const std::string& name) {
  refuse_other_fields(call.base, {"funcname", "over", "args", "agg_star"});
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

Window bind_window(QueryScope& scope, const PgQuery__FuncCall& call) {
  refuse_other_fields(call.over->base,
                      {"partition_clause", "order_clause", "frame_options", "start_offset", "end_offset"});
  Window window{.partition_keys = call.over->n_partition_clause};
  if (const std::string name = strings_of(NODES(call, funcname)).back(); name == "row_number") {
    refuse_other_fields(call.base, {"funcname", "over"});
    refuse_other_fields(call.over->base, {"partition_clause", "order_clause", "frame_options"});
    window.aggregate = row_count();  // Whatever the frame.
  } else {
    window.aggregate = bind_aggregate(scope, call, name);
    window.start = bind_bound(scope, *call.over, false);
    window.finish = bind_bound(scope, *call.over, true);
    window.end = frame_end(window);
  }
  const auto add_key = [&](const Node& node, KeyOrder order) {
    window.keys.push_back(
        {scope.binder.resolve_unknown(scope.bind(node, {"window definitions", true})), order});
    require_comparable(window.keys.back().expr->type.id, "ordering");
    // It would be evaluated once for the sort, and again to find where frames end.
    if (window.keys.back().expr->volatility == Volatility::kVolatile &&
        (window.keys.size() <= window.partition_keys || window.end == Window::FrameEnd::kLastPeer ||
         window.end == Window::FrameEnd::kOther)) {
      throw unsupported("a volatile function in a window definition", call.location);
    }
  };
  for (const Node* node : NODES(*call.over, partition_clause)) add_key(*node, {});
  for (const Node* node : NODES(*call.over, order_clause))
    add_key(*node->sort_by->node, key_order(*node->sort_by));
  return window;
}

OperatorPtr plan_windows(QueryScope& scope, OperatorPtr input, SlotList wanted) {
  for (const Window& window : scope.windows) {
    std::erase(wanted, window.slot);  // It holds nothing until its turn.
    scope.collect_slots(*window.aggregate, wanted);
    for (const SortKey& key : window.keys) scope.collect_slots(*key.expr, wanted);
  }
  for (Window window : scope.windows) {
    scope.planning.execution.runtime().grow_plan(kKiB + 2 * wanted.size() * sizeof(Slot));
    const Slot computed = window.slot;
    window.aggregate = scope.fold(window.aggregate);
    input = make_sort(scope.slots(), std::move(input), window.keys, wanted);
    input = explained(make_window(scope.slots(), std::move(input), window, wanted), [&](PlanNode& node) {
      node.type = "WindowAgg";
      node.add("Sort Key", describe(scope, window.keys));
    });
    wanted.push_back(computed);
  }
  return input;
}

}  // namespace tideline::sql
