#include "sql/plan/restrictions.h"
#include "sql/catalog/inverted_entries.h"

#include <algorithm>

namespace tideline::sql {

using Kind = Restriction::Kind;
using Search = AccessPath::Search;

namespace {

// `side` is the operand that the index holds.
std::optional<Search::Kind> search_kind(const Expr& condition, std::size_t side, const KeyPart& part) {
  const std::string_view name = function_name(condition);
  if (name == (side == 0 ? "@>" : "<@")) return Search::kContains;
  if (name == "@?") return Search::kPathExists;
  if (name == "@@") return Search::kPathMatches;
  if (is_array(part.type)) {
    if (name == "&&") return Search::kOverlaps;
    if (name == "@>" || name == "<@") return Search::kWithin;
    if (condition.kind == ExprKind::kCompare && condition.op == CompareOp::kEqual) return Search::kEquals;
  } else if (side == 0 && has_top_keys(part)) {
    if (name == "?") return Search::kHasKey;
    if (name == "?|") return Search::kHasAnyKey;
    if (name == "?&") return Search::kHasAllKeys;
  }
  return std::nullopt;
}

}  // namespace

const Expr& without_relabelling(const Expr& expr) {
  const bool relabels = expr.kind == ExprKind::kCast && expr.converter == nullptr && expr.type.modifier < 0 &&
                        comparator_for(expr.type.id) == comparator_for(expr.args[0]->type.id);
  return relabels ? without_relabelling(*expr.args[0]) : expr;
}

Restrictions::Restrictions(const QueryScope& scope, const Relation& relation, const Conjuncts& conjuncts)
    : scope_(scope), relation_(relation) {
  for (const Conjunct* conjunct : conjuncts) add(*conjunct);
}

bool Restrictions::is_own(const Expr& expr) const {
  if (expr.kind == ExprKind::kColumn)
    return expr.levels_up == 0 && scope_.relation_of(expr.index) == &relation_;
  if (expr.args.empty() || expr.volatility != Volatility::kImmutable) return false;
  const References needs = scope_.references(expr);
  return needs.relations == relation_.bit && !needs.outer;
}

bool Restrictions::is_known(const Expr& expr) const {
  return expr.volatility != Volatility::kVolatile && (scope_.references(expr).relations & relation_.bit) == 0;
}

void Restrictions::add_comparison(const Expr& operand, CompareOp op, const ExprPtr& value,
                                  const Conjunct& conjunct) {
  if (op == CompareOp::kNotEqual) return;
  Kind kind = op == CompareOp::kGreater || op == CompareOp::kGreaterOrEqual ? Kind::kLower : Kind::kUpper;
  if (op == CompareOp::kEqual) kind = Kind::kEqual;
  all_.push_back({&without_relabelling(operand), kind, value, &conjunct, satisfies(op, 0)});
}

void Restrictions::add(const Conjunct& conjunct) {
  const Expr& expr = *conjunct.expr;
  const auto flag_is = [&](const Expr& flag, bool value) {
    add_comparison(flag, CompareOp::kEqual, make_constant(TypeId::kBool, Value::boolean(value)), conjunct);
  };
  if (expr.kind == ExprKind::kColumn && is_own(expr)) return flag_is(expr, true);
  if (expr.args.empty()) return;
  const Expr& left = without_relabelling(*expr.args[0]);
  if (expr.kind == ExprKind::kCompare && is_own(*expr.args[1]) && is_known(left))
    return add_comparison(*expr.args[1], commute(expr.op), expr.args[0], conjunct);
  if (!is_own(left)) return;
  switch (expr.kind) {
    case ExprKind::kIsNull:
      return all_.push_back({&left, Kind::kIsNull, nullptr, &conjunct});
    case ExprKind::kNot:
      return flag_is(left, false);
    case ExprKind::kBooleanTest:
      if (const auto test = static_cast<BooleanTest>(expr.index);
          test == BooleanTest::kTrue || test == BooleanTest::kFalse)
        flag_is(left, test == BooleanTest::kTrue);
      return;
    case ExprKind::kCompare:
      if (is_known(*expr.args[1])) add_comparison(left, expr.op, expr.args[1], conjunct);
      return;
    case ExprKind::kAny:
      if (expr.op == CompareOp::kEqual && is_known(*expr.args[1]))
        all_.push_back({&left, Kind::kAnyOf, conjunct.expr, &conjunct});
      return;
    case ExprKind::kSubquery:
      if (expr.subquery == SubqueryKind::kAny && expr.op == CompareOp::kEqual &&
          !scope_.planning.execution.subqueries[expr.index]->references().any()) {
        all_.push_back({&left, Kind::kAnyOf, conjunct.expr, &conjunct});
      }
      return;
    default:
      if (function_name(expr) == "~~" &&
          (left.type.id == TypeId::kText || left.type.id == TypeId::kVarchar) && is_known(*expr.args[1])) {
        all_.push_back({&left, Kind::kPattern, expr.args[1], &conjunct});
      }
  }
}

bool Restrictions::is_part(const Expr& expr, const KeyPart& part) const {
  if (part.column != kNoColumn)
    return expr.kind == ExprKind::kColumn && expr.levels_up == 0 &&
           expr.index == relation_.first + part.column;
  ExprPtr& indexed = indexed_[&part];
  if (!indexed) indexed = scope_.as_in_query(part.expression, relation_.first);
  return same_expr(expr, without_relabelling(*indexed));
}

const Restriction* Restrictions::find(const KeyPart& part, Kind kind) const {
  const auto found = std::ranges::find_if(
      all_, [&](const Restriction& each) { return each.kind == kind && is_part(*each.operand, part); });
  return found == all_.end() ? nullptr : &*found;
}

bool Restrictions::fixes(const Expr& operand) const {
  return std::ranges::any_of(all_, [&](const Restriction& each) {
    return each.kind == Kind::kEqual && same_expr(*each.operand, operand);
  });
}

std::optional<Search> Restrictions::search_for(const ExprPtr& condition, const Index& index) const {
  if (condition->args.size() != 2) return std::nullopt;
  for (std::size_t part = 0; part < index.parts.size(); ++part) {
    for (const std::size_t side : {0U, 1U}) {
      const std::optional<Search::Kind> kind = search_kind(*condition, side, index.parts[part]);
      const ExprPtr& value = condition->args[1 - side];
      if (kind && is_part(without_relabelling(*condition->args[side]), index.parts[part]) && is_known(*value))
        return Search{*kind, part, value, condition};
    }
  }
  return std::nullopt;
}

}  // namespace tideline::sql
