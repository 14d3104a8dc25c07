#include "sql/plan/window.h"

#include "sql/error.h"
#include "sql/expr/function.h"
#include "sql/plan/explained.h"

namespace tideline::sql {
namespace {

Window::FrameEnd frame_end(const PgQuery__WindowDef& over) {
  // The parser's FRAMEOPTION bits. The lowest and 0x10 tell only how the frame was spelt.
  constexpr int kSpelling = 0x11;
  constexpr int kRange = 0x2;
  constexpr int kRows = 0x4;
  constexpr int kFromStart = 0x20;
  constexpr int kToEnd = 0x100;
  constexpr int kToCurrent = 0x400;
  switch (over.frame_options & ~kSpelling) {
    case kRows | kFromStart | kToCurrent:
      return Window::FrameEnd::kThisRow;
    case kRange | kFromStart | kToCurrent:
      return Window::FrameEnd::kLastPeer;
    case kRows | kFromStart | kToEnd:
    case kRange | kFromStart | kToEnd:
      return Window::FrameEnd::kLastRow;
    default:
      throw unsupported("this window frame", over.location);
  }
}

ExprPtr bind_aggregate(QueryScope& scope, const PgQuery__FuncCall& call, const std::string& name) {
  refuse_other_fields(call.base, {"funcname", "over", "args", "agg_star"});
  const auto overloads = FunctionTable::built_in().overloads(name);
  if (overloads.empty() || overloads[0].accumulate == nullptr || (call.n_args == 0 && call.agg_star == 0))
    throw unsupported(fmt::format("window function {}", name), call.location);
  std::vector<ExprPtr> arguments;
  for (const Node* node : NODES(call, args))
    arguments.push_back(scope.bind(*node, {"window function calls", true}));
  return scope.binder.bind_function(name, std::move(arguments), call.location);
}

}  // namespace

Window bind_window(QueryScope& scope, const PgQuery__FuncCall& call) {
  refuse_other_fields(call.over->base, {"partition_clause", "order_clause", "frame_options"});
  Window window{.partition_keys = call.over->n_partition_clause};
  if (const std::string name = strings_of(NODES(call, funcname)).back(); name == "row_number") {
    refuse_other_fields(call.base, {"funcname", "over"});
    window.aggregate = row_count();  // Whatever the frame.
  } else {
    window.aggregate = bind_aggregate(scope, call, name);
    window.end = frame_end(*call.over);
  }
  const auto add_key = [&](const Node& node, KeyOrder order) {
    window.keys.push_back(
        {scope.binder.resolve_unknown(scope.bind(node, {"window definitions", true})), order});
    require_comparable(window.keys.back().expr->type.id, "ordering");
    // It would be evaluated once for the sort, and again to find where frames end.
    if (window.keys.back().expr->volatility == Volatility::kVolatile &&
        (window.keys.size() <= window.partition_keys || window.end == Window::FrameEnd::kLastPeer)) {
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
