#include "sql/expr/settings_read.h"

#include <algorithm>

#include "sql/types/io.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

bool writes_float(const Expr& node) {
  if (node.kind != ExprKind::kCast) return false;
  const auto element = [](TypeId type) { return is_array(type) ? info_of(type).element : type; };
  const TypeId from = element(node.args[0]->type.id);
  return (from == TypeId::kFloat4 || from == TypeId::kFloat8) &&
         info_of(element(node.type.id)).category == 'S';
}

bool is_universal(std::string_view lowercase_name) {
  return lowercase_name == "utc" || lowercase_name == "gmt";
}

std::optional<std::string> literal_name(const Expr& zone) {
  if (zone.kind != ExprKind::kConstant || zone.constant.get().is_null()) return std::nullopt;
  return lowercase(zone.constant.get().as_bytes());
}

// The zone that a call names, unless that is the same for all sessions.
const Expr* doubtful_zone(const Expr& node) {
  const std::string_view function = function_name(node);
  const Expr* zone = nullptr;
  if (function == "timezone") zone = node.args[0].get();
  if (function == "date_trunc" && node.args.size() == 3) zone = node.args[2].get();
  const std::optional<std::string> name = zone != nullptr ? literal_name(*zone) : std::nullopt;
  return name && (name->contains('/') || is_universal(*name)) ? nullptr : zone;
}

}  // namespace

bool reads_settings(const Expr& root) {
  return any_node(root,
                  [](const Expr& node) { return writes_float(node) || doubtful_zone(node) != nullptr; });
}

bool abbreviates_own_zone(const Expr& root, const FormatContext& session) {
  return any_node(root, [&](const Expr& node) {
    const Expr* zone = doubtful_zone(node);
    const std::optional<std::string> name = zone != nullptr ? literal_name(*zone) : std::nullopt;
    return name && session.time_zone.abbreviations().contains(*name);
  });
}

bool departs_from_defaults(const Expr& root, const FormatContext& session) {
  return abbreviates_own_zone(root, session) || any_node(root, [&](const Expr& node) {
           if (writes_float(node)) return session.extra_float_digits <= 0;
           const Expr* zone = doubtful_zone(node);
           return zone != nullptr && zone->kind != ExprKind::kConstant &&
                  !std::ranges::all_of(session.time_zone.abbreviations(), is_universal);
         });
}

}  // namespace tideline::sql
