#include "sql/session/shape.h"

#include <algorithm>

#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum ExprKind;

bool is_digits(std::string_view token) { return !token.empty() && std::ranges::all_of(token, is_digit); }

// The type that a literal has by itself. Nothing for any other token, or if a sign could change it.
std::optional<TypeId> type_of(std::string_view token) {
  constexpr std::string_view kPastInt4 = "2147483648";
  constexpr std::size_t kMostInt8Digits = 18;
  if (token[0] == '\'') {
    // Otherwise it is not closed.
    return std::ranges::count(token, '\'') % 2 == 0 ? std::optional(TypeId::kUnknown) : std::nullopt;
  }
  if (!is_digit(token[0])) return std::nullopt;
  if (token.contains('.')) return TypeId::kNumeric;
  if (!is_digits(token) || token.size() > kMostInt8Digits || (token[0] == '0' && token.size() > 1) ||
      token == kPastInt4)
    return std::nullopt;
  const bool small =
      token.size() < kPastInt4.size() || (token.size() == kPastInt4.size() && token < kPastInt4);
  return small ? TypeId::kInt4 : TypeId::kInt8;
}

// Tokens splits a number at its point.
std::string_view with_fraction(std::string_view token, std::string_view text, Tokens& tokens) {
  const std::string_view rest = text.substr(token.data() + token.size() - text.data());
  if (rest.size() < 2 || rest[0] != '.' || !is_digit(rest[1]) || !is_digits(token)) return token;
  Tokens ahead = tokens;
  (void)ahead.next();
  const std::string_view fraction = ahead.next();
  if (!is_digits(fraction)) return token;
  tokens = ahead;
  return text.substr(token.data() - text.data(), token.size() + 1 + fraction.size());
}

// Goes through what the planner has folded, and finds what it left only because literals had become
// parameters.
class Unfolded {
 public:
  void add(const ExprPtr& root) {
    const bool varies = contains(*root, kParameter);
    in_volatile = in_volatile || (varies && root->volatility == Volatility::kVolatile);
    if (root->kind == kSetCall && root->volatility == Volatility::kVolatile) ++volatile_sets;
    if (varies) walk(root);
  }

  std::vector<ExprPtr> exprs;
  bool decides = false;  // One of them would have cut a branch off, or a user's function would run twice.
  bool in_volatile = false;
  bool in_call_on_row = false;
  int volatile_sets = 0;  // Equal ones would run once.

 private:
  static bool is_foldable(const Expr& expr) {
    return expr.volatility == Volatility::kImmutable && !any_node(expr, [](const Expr& node) {
             return node.kind == kColumn || node.kind == kOperand || node.kind == kAggregate ||
                    node.kind == kSetCall;
           });
  }

  static bool chooses(const Expr& parent, std::size_t arg) {
    if (parent.kind == kCoalesce) return arg + 1 < parent.args.size();
    if (parent.kind == kNullIf || parent.kind == kCaseOf) return arg == 0;
    return parent.kind == kAnd || parent.kind == kOr ||
           (parent.kind == kCase && arg % 2 == 0 && arg + 1 < parent.args.size());
  }

  void walk(const ExprPtr& expr) {
    if (expr->kind == kParameter) return;
    if (is_foldable(*expr)) {
      decides = decides || expr->type.id == TypeId::kBool || any_node(*expr, calls_routine);
      if (std::ranges::none_of(exprs, [&](const ExprPtr& known) { return same_expr(*known, *expr); }))
        exprs.push_back(expr);
      return;
    }
    if (expr->filter) add(expr->filter);
    for (std::size_t i = 0; i < expr->args.size(); ++i) {
      const ExprPtr& arg = expr->args[i];
      if (!contains(*arg, kParameter)) continue;
      decides = decides || (chooses(*expr, i) && is_foldable(*arg));
      in_call_on_row =
          in_call_on_row || (expr->kind != kCompare && expr->kind != kAny && expr->type.id != TypeId::kBool);
      walk(arg);
    }
  }
};

// Those clauses take an expression for one of the select list if it is the same, and then evaluate it once.
bool may_match_expressions(std::string_view text) {
  const std::string lower = lowercase(text);
  return lower.contains("order") || lower.contains("group") || lower.contains("distinct") ||
         lower.contains("partition");
}

// Whether an expression is a key decides where it is NULL, and that depends on the values of its literals.
bool has_grouping_sets(const Node& statement) {
  bool found = false;
  for_each_node(statement.base, [&](const Node& node) { found = found || NODE_IS(node, GROUPING_SET); });
  return found;
}

bool uses_index_with_literal(const Execution& execution) {
  const auto has_literal = [](const Index& index) {
    return std::ranges::any_of(index.parts, [](const KeyPart& part) {
      return part.expression && contains(*part.expression.folded, kConstant);
    });
  };
  return std::ranges::any_of(execution.tables, [&](const Execution::TableUse& use) {
    const Table* table = execution.catalog->find_table(use.table->oid);
    return table != nullptr && std::ranges::any_of(table->indexes, has_literal);
  });
}

}  // namespace

bool take_literals(std::string_view text, Bytes& masked, Literals& literals) {
  literals.clear();
  Tokens tokens(text);
  const char* copied_to = text.data();
  for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) {
    if (token == "$") return false;
    if (is_digit(token[0])) token = with_fraction(token, text, tokens);
    const std::optional<TypeId> type = type_of(token);
    if (!type) continue;
    // No text has a zero byte.
    masked.append(copied_to, token.data()).append(1, '\0').append(bytes_of(*type));
    copied_to = token.data() + token.size();
    literals.push_back(token);
  }
  masked.append(copied_to, text.data() + text.size());
  return true;
}

Shape::Shape(ByteView key, const Literals& literals) : key_(key) {
  for (const std::string_view literal : literals) fixed_.emplace_back(literal);
}

Shape::Shape(const Shape& earlier, const Literals& literals) : key_(earlier.key_), fixed_(earlier.fixed_) {
  for (std::size_t i = 0; i < literals.size(); ++i) {
    if (fixed_[i] != literals[i]) fixed_[i].reset();
  }
}

bool Shape::covers(const Literals& literals) const {
  return std::ranges::equal(fixed_, literals,
                            [](const auto& fixed, auto given) { return !fixed || *fixed == given; });
}

std::string_view Shape::parameter(std::size_t index, const Literals& literals, Arena& arena) const {
  const std::string_view written = literals[parameters_[index].literal];
  if (parameters_[index].negated) return {written.data() - 1, written.size() + 1};  // NOLINT(*-stringview-*)
  if (written[0] != '\'') return written;
  const std::string_view inside = written.substr(1, written.size() - 2);
  if (!inside.contains('\'')) return inside;
  char* const plain = arena.allocate(inside.size());
  std::size_t size = 0;
  for (std::size_t i = 0; i < inside.size(); i += inside[i] == '\'' ? 2 : 1) plain[size++] = inside[i];
  return {plain, size};
}

// The parser must have read each literal that varies just as it will be read here.
bool Shape::lift(Prepared& statement, std::string_view text, const Literals& literals) {
  std::multimap<std::ptrdiff_t, const Node*> constants;
  std::vector<const PgQuery__InferClause*> arbiters;
  for_each_node(statement.node->base, [&](const Node& node) {
    if (NODE_IS(node, A_CONST) && node.a_const->isnull == 0 &&
        node.a_const->val_case != PG_QUERY__A__CONST__VAL_BSVAL)
      constants.emplace(node.a_const->location, &node);
    if (NODE_IS(node, INSERT_STMT) && node.insert_stmt->on_conflict_clause != nullptr &&
        node.insert_stmt->on_conflict_clause->infer != nullptr)
      arbiters.push_back(node.insert_stmt->on_conflict_clause->infer);
  });
  // Their values say which index is meant.
  for (const PgQuery__InferClause* arbiter : arbiters) {
    for_each_node(arbiter->base, [&](const Node& node) {
      if (NODE_IS(node, A_CONST)) constants.erase(node.a_const->location);
    });
  }
  Arena arena;
  for (std::size_t i = 0; i < literals.size(); ++i) {
    if (fixed_[i]) continue;
    const std::ptrdiff_t at = literals[i].data() - text.data();
    const TypeId type = type_of(literals[i]).value_or(TypeId::kUnknown);
    const bool negated = type != TypeId::kUnknown && !constants.contains(at) && at > 0 && text[at - 1] == '-';
    const auto found = constants.find(negated ? at - 1 : at);
    if (found == constants.end() || constants.count(found->first) > 1) return false;
    const auto index = static_cast<std::uint32_t>(parameters_.size());
    parameters_.push_back({i, negated});
    if (constant_text(*found->second) != parameter(index, literals, arena)) return false;
    statement.parameters.lifted[found->second] = {index, type};
    statement.parameters.types.push_back(TypeId::kUnknown);  // Which is an error, unless it is bound.
  }
  return true;
}

void Shape::prepare(std::shared_ptr<const Script> script, std::string_view text, const Literals& literals,
                    Runtime& runtime, const std::function<void(Prepared&)>& describe) {
  if (script->statements().size() != 1 || script->text() != text) return;
  const Node* node = script->statements()[0];
  auto statement = std::make_shared<Prepared>(std::move(script), node);
  if (!statement->plannable || has_grouping_sets(*node) || !lift(*statement, text, literals)) return;
  std::vector<ExprPtr> folded;
  statement->parameters.folded = &folded;
  describe(*statement);
  statement->parameters.folded = nullptr;
  statement->stands_for_others = true;

  Unfolded unfolded;
  for (const ExprPtr& expr : folded) unfolded.add(expr);
  if (unfolded.decides ||
      (unfolded.in_volatile && (unfolded.volatile_sets > 1 || may_match_expressions(text))))
    return;
  std::unique_ptr<Plan> plan = statement->borrow_plan(runtime);
  if (!plan || (unfolded.in_call_on_row && uses_index_with_literal(plan->execution))) return;
  statement->keep_plan(std::move(plan));
  unfolded_ = std::move(unfolded.exprs);
  prepared = std::move(statement);
}

bool Shape::folds_alike(EvalContext context) const {
  // A NULL would have spared the rest of its expression from being evaluated.
  return std::ranges::none_of(unfolded_,
                              [&](const ExprPtr& expr) { return expr->evaluate(context).is_null(); });
}

void Shape::charge_to(MemoryAccount& account) {
  std::size_t bytes = sizeof(Shape) + key_.size() + unfolded_.size() * sizeof(Expr);
  for (const auto& fixed : fixed_) bytes += sizeof fixed + (fixed ? fixed->size() : 0);
  memory_ = MemoryCharge(&account);
  memory_.force(bytes);
}

}  // namespace tideline::sql
