// Follows SQL/JSON paths through jsonb values.
#include <fmt/format.h>
#include <algorithm>
#include <cmath>

#include "sql/expr/functions/format_pattern.h"
#include "sql/expr/functions/json_parts.h"
#include "sql/types/array.h"
#include "sql/types/json_path.h"
#include "sql/types/numeric.h"

namespace tideline::sql {
namespace {

using enum TypeId;
using Truth = std::optional<bool>;  // Nothing for unknown.

// Refers to whatever takes the items, for the length of a call. A std::function would allocate at each step.
class Sink {
 public:
  template <class Take>
  Sink(const Take& take)  // NOLINT(google-explicit-constructor)
      : take_(&take),
        call_([](const void* target, Json item) { (*static_cast<const Take*>(target))(item); }) {}
  void operator()(Json item) const { call_(take_, item); }

 private:
  const void* take_;
  void (*call_)(const void*, Json);
};

struct ParsedPath : JsonPath {
  ParsedPath(std::string_view text, Overseer& /*session*/) : JsonPath(parse(text)) {}
};

// An error that a predicate takes for unknown, and that a silent call keeps to itself.
struct PathFault {
  SqlState state;
  std::string_view why;
};

constexpr PathFault kNoMember{"2203A", "JSON object does not contain the key"};
constexpr PathFault kNoObject{"2203C", "jsonpath wildcard member accessor can only be applied to an object"};
constexpr PathFault kNoArray{"22039", "this part of the jsonpath can only be applied to an array"};
constexpr PathFault kBadSubscript{"22033",
                                  "jsonpath array subscript is out of bounds, or not a single numeric value"};
constexpr PathFault kNotSingle{"22038", "a single value of the right type is expected"};

int compare_scalars(Json left, Json right) {
  if (json_kind(left) == JsonKind::kNumber) {
    Arena arena;
    return numeric_compare(parse_numeric(left, arena), parse_numeric(right, arena));
  }
  if (json_kind(left) != JsonKind::kString) return left.compare(right);
  std::array<std::string, 2> room;
  return json_string_text(left, room[0]).compare(json_string_text(right, room[1]));
}

Truth compare_items(std::string_view symbol, Json left, Json right) {
  const JsonKind kind = json_kind(left);
  if (symbol == "starts with") {
    if (kind != JsonKind::kString || json_kind(right) != kind) return std::nullopt;
    return unquote_json(left).starts_with(unquote_json(right));
  }
  if (kind != json_kind(right))
    return left == "null" || right == "null" ? Truth(symbol == "!=") : std::nullopt;
  if (!is_json_scalar(left)) return std::nullopt;
  const int order = compare_scalars(left, right);
  if (symbol == "!=") return order != 0;
  return order == 0 ? symbol.contains('=') : symbol.contains(order < 0 ? '<' : '>');
}

// Of a call whose arguments are the value and the path, and perhaps the variables and whether to be silent.
class PathWalker {
 public:
  PathWalker(const Call& call, const JsonPath& path)
      : call_(call), path_(path), variables_(call.args.size() > 2 ? call.text(2) : "{}") {
    if (json_kind(variables_) != JsonKind::kObject)
      throw invalid_argument(R"("vars" argument is not an object)");
  }

  // False after a fault that the call keeps to itself.
  bool run(const Sink& sink) try {
    walk(path_.root, {}, sink);
    return true;
  } catch (const PathFault& fault) {
    report(fault);
    return false;
  }

  void report(const PathFault& fault) const {
    if (call_.expr.function->is_operator() || (call_.args.size() > 3 && call_[3].is_true())) return;
    throw SqlError(fault.state, "{}", fault.why);
  }

 private:
  // What @ and `last` stand for.
  struct Place {
    Json current;
    std::int64_t last = 0;
  };

  void fail_if_strict(const PathFault& fault) const {
    if (path_.strict) throw PathFault(fault);
  }

  void for_each_item(Json json, const Sink& sink) const {
    for (JsonItems items(json); items.next();) {
      call_.environment().check_interrupts();
      sink(items.value());
    }
  }

  // A lax path takes an array for its elements.
  void unwrap(Json json, const Sink& sink) const {
    !path_.strict&& json_kind(json) == JsonKind::kArray ? for_each_item(json, sink) : sink(json);
  }

  void walk(const PathNode& node, Place place, const Sink& sink) {
    call_.environment().check_interrupts();
    switch (node.kind) {
      case PathNode::kRoot:
        return sink(call_.text(0));
      case PathNode::kCurrent:
        return sink(place.current);
      case PathNode::kLast:
        return sink(std::to_string(place.last));
      case PathNode::kLiteral:
        return sink(node.text);
      case PathNode::kVariable:
        return sink(variable(node.text));
      case PathNode::kSum:
      case PathNode::kProduct:
        return sink(calculate(node, place));
      default:
        break;
    }
    if (node.kind < PathNode::kOr)
      return walk(node.args[0], place, [&](Json item) { access(node, item, place, sink); });
    const Truth truth = test(node, place);
    sink(truth ? fmt::to_string(*truth) : "null");
  }

  [[nodiscard]] Json variable(Json name) const {
    if (const std::optional<Json> found = json_member(kJsonb, variables_, unquote_json(name))) return *found;
    throw SqlError(sqlstate::kUndefinedObject, "could not find jsonpath variable {}", name);
  }

  void access(const PathNode& node, Json item, Place place, const Sink& sink) {
    if (node.kind == PathNode::kType) return sink(quote_json(json_kind_name(item)));
    if (node.kind == PathNode::kMember || node.kind == PathNode::kAnyMember)
      return unwrap(item, [&](Json each) { members(node, each, sink); });
    if (node.kind == PathNode::kFilter) {
      return unwrap(item, [&](Json each) {
        if (test(node.args[1], {each, place.last}) == true) sink(each);
      });
    }
    if (json_kind(item) != JsonKind::kArray) {
      fail_if_strict(kNoArray);
      const MemoryCharge copy(call_.environment().memory, item.size());
      return access(node, fmt::format("[{}]", item), place, sink);
    }
    if (node.kind == PathNode::kAnyElement) return for_each_item(item, sink);
    place.last = count_json_items(item) - 1;
    if (node.kind == PathNode::kSize) return sink(std::to_string(place.last + 1));
    for (const PathNode& range : std::span(node.args).subspan(1)) elements(range, item, place, sink);
  }

  void members(const PathNode& node, Json item, const Sink& sink) const {
    if (json_kind(item) != JsonKind::kObject)
      return fail_if_strict(node.kind == PathNode::kMember ? kNoMember : kNoObject);
    if (node.kind == PathNode::kAnyMember) return for_each_item(item, sink);
    std::string room;
    const std::optional<Json> member = json_member(kJsonb, item, json_string_text(node.text, room));
    member ? sink(*member) : fail_if_strict(kNoMember);
  }

  void elements(const PathNode& range, Json array, Place place, const Sink& sink) {
    const auto subscript = [&](std::size_t end) {
      Arena arena;
      const Value given =
          number(range.kind == PathNode::kRange ? range.args[end] : range, place, kBadSubscript, arena);
      const double whole = std::trunc(numeric_to_float(given, kFloat8));
      if (whole < INT32_MIN || whole > INT32_MAX) throw PathFault(kBadSubscript);
      return static_cast<std::int64_t>(whole);
    };
    const std::int64_t first = subscript(0);
    const std::int64_t last = range.kind == PathNode::kRange ? subscript(1) : first;
    if (first < 0 || first > last || last > place.last) fail_if_strict(kBadSubscript);
    std::int64_t at = -1;
    for_each_item(array, [&](Json element) {
      if (++at >= first && at <= last) sink(element);  // NOLINT(bugprone-inc-dec-in-conditions)
    });
  }

  // Only arithmetic unwraps an array.
  Value number(const PathNode& node, Place place, const PathFault& otherwise, Arena& arena) {
    Value found;
    const auto take = [&](Json item) {
      if (!found.is_null() || json_kind(item) != JsonKind::kNumber) throw PathFault(otherwise);
      found = parse_numeric(item, arena);
    };
    walk(node, place, [&](Json item) { &otherwise == &kNotSingle ? unwrap(item, take) : take(item); });
    if (found.is_null()) throw PathFault(otherwise);
    return found;
  }

  std::string calculate(const PathNode& node, Place place) {
    Arena arena(call_.environment().memory);
    const Value left = number(node.args[0], place, kNotSingle, arena);
    const std::array operands = {left, number(node.args[1], place, kNotSingle, arena)};
    const Function& operation = resolve_function(node.text, std::array{kNumeric, kNumeric}, -1);
    EvalContext context{&call_.environment(), &arena};
    try {
      return to_text(kNumeric, operation.body({operands, Expr{.type = kNumeric}, context}),
                     call_.environment());
    } catch (const SqlError& error) {
      if (!error.state.starts_with("22")) throw;
      throw PathFault{error.state, "arithmetic in a jsonpath divides by zero or overflows"};
    }
  }

  Truth test(const PathNode& node, Place place) {
    if (node.kind == PathNode::kComparison || node.kind == PathNode::kExists) return test_items(node, place);
    const Truth first = test(node.args[0], place);
    if (node.kind == PathNode::kIsUnknown) return !first.has_value();
    if (node.kind == PathNode::kNot) return first ? Truth(!*first) : first;
    const bool decisive = node.kind == PathNode::kOr;
    if (first == decisive) return first;
    const Truth second = test(node.args[1], place);
    return second == !decisive ? first : second;
  }

  // It is enough that any item, or pair of items, passes.
  Truth test_items(const PathNode& node, Place place) try {
    bool found = false;
    bool in_doubt = false;
    const auto with_left = [&](Json left) {
      const auto with_right = [&](Json right) {
        const Truth outcome = compare_items(node.text, left, right);
        found = found || outcome == true;
        in_doubt = in_doubt || !outcome;
      };
      walk(node.args[1], place,
           [&](Json right) { node.text == "starts with" ? with_right(right) : unwrap(right, with_right); });
    };
    walk(node.args[0], place, [&](Json item) {
      found = found || node.kind == PathNode::kExists;
      if (node.kind == PathNode::kComparison) unwrap(item, with_left);
    });
    // A fault on the right counts even if the left has no items.
    if (!found && node.kind == PathNode::kComparison) walk(node.args[1], place, [](Json) {});
    return in_doubt && (path_.strict || !found) ? std::nullopt : Truth(found);
  } catch (const PathFault&) {
    return std::nullopt;
  }

  const Call& call_;
  const JsonPath& path_;
  Json variables_;
};

Value path_exists(const Call& /*call*/, PathWalker& walker) {
  bool found = false;
  return walker.run([&](Json) { found = true; }) ? Value::boolean(found) : Value();
}

Value path_match(const Call& /*call*/, PathWalker& walker) {
  std::string start;  // Of all the items together.
  walker.run([&](Json item) { start = start.append(item.substr(0, 6)).substr(0, 6); });
  if (start == "true" || start == "false") return Value::boolean(start == "true");
  if (start != "null") walker.report(kNotSingle);
  return {};
}

Value path_query_first(const Call& call, PathWalker& walker) {
  Value first;
  walker.run([&](Json item) {
    if (first.is_null()) first = call.keep(item);
  });
  return first;
}

Value path_query_array(const Call& call, PathWalker& walker) {
  JsonBuilder array(JsonKind::kArray, JsonBuilder::kNormal);
  walker.run([&](Json item) { array.add(item); });
  return array.to_value(call);
}

std::unique_ptr<ValueSet> path_query(const Call& call, PathWalker& walker) {
  ArrayBuilder items;
  walker.run([&](Json item) { items.add(Value::bytes(item)); });
  return set_of_copied_elements(call, items.finish(call.arena()));
}

template <auto Body>
auto walking(const Call& call) {
  return with_pattern<ParsedPath>(call, [&](const JsonPath& path) {
    PathWalker walker(call, path);
    return Body(call, walker);
  });
}

}  // namespace

void add_json_paths(FunctionTable& table) {
  const auto add = [&](std::string_view name, TypeId result, FunctionBody body) -> Function& {
    return table.add(name, {kJsonb, kJsonpath, kJsonb, kBool}, result, body)
        .named({{"target"}, {"path"}, {"vars", "{}"}, {"silent", "false"}});
  };
  add("jsonb_path_exists", kBool, walking<path_exists>);
  add("jsonb_path_match", kBool, walking<path_match>);
  add("jsonb_path_query_first", kJsonb, walking<path_query_first>);
  add("jsonb_path_query_array", kJsonb, walking<path_query_array>);
  add("jsonb_path_query", kJsonb, nullptr).open = walking<path_query>;
  table.add("@?", {kJsonb, kJsonpath}, kBool, walking<path_exists>);
  table.add("@@", {kJsonb, kJsonpath}, kBool, walking<path_match>);
  table.refuse("@@", {kText, kText});
}

}  // namespace tideline::sql
