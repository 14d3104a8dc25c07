#include "sql/catalog/old_patterns.h"

#include <re2/re2.h>

#include "sql/expr/function.h"

namespace tideline::sql {
namespace {

// The text from each brace that opens a bound.
std::vector<std::string_view> bounds_in(std::string_view pattern) {
  static const RE2 escape_brackets_or_bound(R"((?s)\\.|\[\^?\]?(?:\[:\w+:\]|\\.|[^\]])*\]|(\{)\d)");
  std::vector<std::string_view> bounds;
  re2::StringPiece rest(pattern.data(), pattern.size());
  for (re2::StringPiece brace; RE2::FindAndConsume(&rest, escape_brackets_or_bound, &brace);) {
    if (!brace.empty()) bounds.push_back(pattern.substr(brace.data() - pattern.data()));
  }
  return bounds;
}

bool is_malformed(std::string_view bound) {
  static const RE2 well_formed(R"(^\{\d+(,\d*)?\})");
  return !RE2::PartialMatch({bound.data(), bound.size()}, well_formed);
}

bool was_misread(std::string_view bound) {
  static const RE2 plain(R"(^\{(0|[1-9]\d*)(,(0|[1-9]\d*)?)?\})");
  return !RE2::PartialMatch({bound.data(), bound.size()}, plain);
}

bool takes_pattern(const Expr& node) {
  const std::string_view name = function_name(node);
  return node.args.size() >= 2 && node.args[1]->type.id == TypeId::kText &&
         (name == "~" || name == "!~" || name == "~*" || name == "!~*" || name == "substring" ||
          name.starts_with("regexp_"));
}

// Empty unless it is a constant string.
std::string_view text_of(const Expr& node) {
  if (info_of(node.type.id).category != 'S') return {};
  if (node.kind == ExprKind::kCast && node.type.modifier < 0) return text_of(*node.args[0]);
  const Value value = node.constant.get();
  return node.kind == ExprKind::kConstant && value.has_bytes() ? value.as_bytes() : std::string_view();
}

using BoundTest = bool (*)(std::string_view bound);

bool matches_pattern_with(const Expr& node, BoundTest is_meant) {
  return takes_pattern(node) && std::ranges::any_of(bounds_in(text_of(*node.args[1])), is_meant);
}

ExprPtr with_bounds_escaped(const ExprPtr& root, BoundTest is_meant) {
  return rewrite(root, [is_meant](const ExprPtr& node) -> ExprPtr {
    if (!matches_pattern_with(*node, is_meant)) return nullptr;
    const std::string_view pattern = text_of(*node->args[1]);
    std::string escaped;
    const char* copied = pattern.begin();
    for (const std::string_view bound : bounds_in(pattern)) {
      if (is_meant(bound)) escaped.append(std::exchange(copied, bound.begin()), bound.begin()) += '\\';
    }
    Expr call = *node;
    call.args[1] = make_constant(call.args[1]->type, Value::bytes(escaped.append(copied, pattern.end())));
    for (ExprPtr& argument : call.args) argument = with_bounds_escaped(argument, is_meant);
    return finish(std::move(call));
  });
}

}  // namespace

bool has_misread_bound(std::string_view pattern) {
  return std::ranges::any_of(bounds_in(pattern), was_misread);
}

bool has_misread_bound(const Expr& constant) { return has_misread_bound(text_of(constant)); }

bool may_have_misread_pattern(const Expr& node) {
  return takes_pattern(node) && any_node(*node.args[1], [](const Expr& part) {
           return part.kind == ExprKind::kColumn || part.kind == ExprKind::kOperand ||
                  has_misread_bound(part);
         });
}

bool has_malformed_pattern(const Expr& root) {
  return any_node(root, [](const Expr& node) { return matches_pattern_with(node, is_malformed); });
}

ExprPtr with_malformed_bounds_escaped(const ExprPtr& root) { return with_bounds_escaped(root, is_malformed); }

bool has_misread_pattern(const Expr& root) {
  return any_node(root, [](const Expr& node) { return matches_pattern_with(node, was_misread); });
}

ExprPtr with_misread_bounds_escaped(const ExprPtr& root) { return with_bounds_escaped(root, was_misread); }

}  // namespace tideline::sql
