// Writes bound expressions as SQL, with PostgreSQL's spelling, casts and parentheses.
#include <algorithm>
#include <array>

#include "sql/exec/runtime.h"
#include "sql/expr/composites.h"
#include "sql/expr/function.h"
#include "sql/expr/quantified.h"
#include "sql/types/object_names.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// Tools compare a default's text with their own, and drop or replace one that differs.
bool searches_public(const FormatContext& names) {
  const auto* session = dynamic_cast<const Runtime*>(&names);
  return session != nullptr &&
         std::ranges::count(session->search_path(*session->shared_catalog(), false), kPublicSchemaOid) > 0;
}

using enum ExprKind;

// 2 for multiplication and its like, 1 for addition and subtraction, else 0.
int arithmetic_level(const Expr& node) {
  if (node.kind != kCall || node.args.size() != 2 || node.function->name.size() != 1) return 0;
  if (std::string_view("*/%").contains(node.function->name)) return 2;
  return std::string_view("+-").contains(node.function->name) ? 1 : 0;
}

bool is_logic(const Expr& node) { return node.kind == kAnd || node.kind == kOr || node.kind == kNot; }

bool is_quantified(const Expr& node) {
  return function_name(node) == kForAny || function_name(node) == kForAll;
}

// Whether it is written with an operator, and so may need parentheses.
bool is_open(const Expr& node) {
  return is_logic(node) || node.kind == kCompare || node.kind == kAny || node.kind == kAll ||
         node.kind == kIsNull || node.kind == kIsNotNull || node.kind == kIsDistinct ||
         function_name(node) == kAllFields || is_quantified(node) || node.kind == kBooleanTest ||
         (node.kind == kCall && node.function->is_operator());
}

bool needs_parentheses(const Expr& node, const Expr& parent, bool first) {
  if (!is_open(node)) return false;
  if (is_logic(node)) return parent.kind != kOr && (parent.kind != kAnd || node.kind == kOr);
  if (is_logic(parent)) return node.kind == kAny || node.kind == kAll;
  const int level = arithmetic_level(node);
  const int parent_level = arithmetic_level(parent);
  return level == 0 || parent_level == 0 || level < parent_level || (level == parent_level && !first);
}

class Deparser {
 public:
  Deparser(std::span<const std::string> columns, bool pretty, const FormatContext* names,
           RowNames rows = RowNames::kNone)
      : columns_(columns), pretty_(pretty), names_(names), rows_(rows) {}

  std::function<std::string(const Expr&)> leaf_name;

  [[nodiscard]] std::string text(const Expr& node) const {
    std::string written = is_open(node) && (!pretty_ || node.collated) ? "(" + bare(node) + ")" : bare(node);
    if (!node.collated) return written;
    return fmt::format("({} COLLATE \"{}\")", written,
                       node.type.collation == Collation::kExplicitC ? "C" : "default");
  }

 private:
  // A bare "character" would mean character(1).
  [[nodiscard]] std::string cast_name(Type type) const {
    if (type.modifier < 0 && type.id == TypeId::kBpchar) return "bpchar";
    if (type.modifier < 0 && info_of(type.id).element == TypeId::kBpchar) return "bpchar[]";
    if (type == TypeId::kBit) return R"("bit")";
    if (type == array_of(TypeId::kBit)) return R"("bit"[])";
    return type_name(type, names_);
  }

  [[nodiscard]] std::string operand(const Expr& parent, std::size_t i) const {
    const Expr* node = parent.args[i].get();
    if (node->saturating) node = node->args[0].get();
    return pretty_ && needs_parentheses(*node, parent, i == 0) ? "(" + text(*node) + ")" : text(*node);
  }

  [[nodiscard]] std::string cast(const Expr& node, Type to) const {
    return fmt::format(fmt::runtime(!pretty_ || is_open(node) ? "({})::{}" : "{}::{}"), text(node),
                       cast_name(to));
  }

  // The binder leaves out the cast that makes a varchar a text for a comparison.
  [[nodiscard]] std::string compared(const Expr& parent, std::size_t i) const {
    const Expr& node = *parent.args[i];
    if (node.type.id == TypeId::kVarchar) return cast(node, TypeId::kText);
    // Only for display: bound again, the cast would move onto each element.
    if (names_ != nullptr && parent.kind != kCompare && node.type.id == array_of(TypeId::kVarchar)) {
      return cast(node, array_of(TypeId::kText));
    }
    return operand(parent, i);
  }

  [[nodiscard]] std::string list(const Expr& node) const {
    std::string joined;
    for (const ExprPtr& arg : node.args)
      joined.append(joined.empty() ? "" : ", ")
          .append(node.variadic && &arg == &node.args.back() ? "VARIADIC " : "") += text(*arg);
    return joined;
  }

  [[nodiscard]] std::string junction(const Expr& node) const {
    std::string joined = operand(node, 0);
    for (std::size_t i = 1; i < node.args.size(); ++i)
      joined += (node.kind == kAnd ? " AND " : " OR ") + operand(node, i);
    return joined;
  }

  [[nodiscard]] std::string constant(const Expr& node) const {
    const Value value = node.constant.get();
    const TypeId type = node.type.id;
    const std::string label = type == TypeId::kUnknown ? "" : "::" + cast_name(node.type);
    if (value.is_null()) return "NULL" + label;
    if (type == TypeId::kBool) return value.is_true() ? "true" : "false";
    const FormatContext plain;
    std::string written = to_text(type, value, names_ != nullptr ? *names_ : plain);
    const bool reads_back = type == TypeId::kInt4 ||
                            (type == TypeId::kNumeric && node.type.modifier < 0 && written.contains('.'));
    return reads_back && is_digit(written[0]) ? written : quote_literal(written) + label;
  }

  [[nodiscard]] std::string of_row(const Expr& node) const {
    if (node.function->name == kMakeRow) {
      std::string fields;
      for (std::size_t i = 1; i < node.args.size(); i += 2)
        fields.append(i == 1 ? "" : ", ") += text(*node.args[i]);
      return fmt::format(
          "ROW({}){}", fields,
          node.type.id == TypeId::kRecord || node.as_written ? "" : "::" + cast_name(node.type));
    }
    const Value detail = node.args[1]->constant.get();
    if (node.function->name == kAllFields)
      return fmt::format("{} IS {}NULL", text(*node.args[0]), detail.is_true() ? "" : "NOT ");
    return fmt::format(
        "({}).{}", text(*node.args[0]),
        detail.as_bytes().empty() ? fmt::format("f{}", node.index + 1) : quote_identifier(detail.as_bytes()));
  }

  [[nodiscard]] std::string call(const Expr& node) const {
    const std::string_view name = node.function->name;
    if (node.function->is_operator()) {
      if (node.args.size() == 1) return fmt::format("{} {}", name, operand(node, 0));
      return fmt::format("{} {} {}", operand(node, 0), name, operand(node, 1));
    }
    if (is_quantified(node))
      return fmt::format("{} {} {} ({})", operand(node, 0), function_name(*node.args[2]), name,
                         text(*node.args[1]));
    if (name == kRoutineCall) {
      if (names_ == nullptr) return fmt::format("{}.\"{}\"({})", kNumberedTypes, node.index, list(node));
      return fmt::format("{}({})", object_name(TypeId::kRegproc, node.index, *names_), list(node));
    }
    if (name == kSelectField || name == kAllFields || name == kMakeRow) return of_row(node);
    if (name == kUnboundExpression) return std::string(node.args[0]->constant.get().as_bytes());
    if (name == kDomainCheck && names_ != nullptr) {
      return fmt::format("({})::{}", text(*node.args[0]),
                         to_text(TypeId::kRegtype, node.args[1]->constant.get(), *names_));
    }
    if (!node.function->extension.empty() && names_ != nullptr && !searches_public(*names_))
      return fmt::format("public.{}({})", name, list(node));
    if (name == kArraySlice) {
      const auto bound = [&](std::size_t i) {
        return node.args[i + 2]->constant.get().is_true() ? text(*node.args[i]) : "";
      };
      return fmt::format("({})[{}:{}]", text(*node.args[0]), bound(1), bound(2));
    }
    if (name == kRowAsJson && !leaf_name) throw unsupported("a row in a stored expression");
    if (name != lowercase(name)) return std::string(name);
    if (node.kind == kAggregate && node.args.empty()) return fmt::format("{}(*)", name);
    return fmt::format("{}({}{})", quote_identifier(name), node.distinct ? "DISTINCT " : "", list(node));
  }

  [[nodiscard]] std::string case_when(const Expr& node) const {
    const bool has_operand = node.kind == kCaseOf;
    std::string written = has_operand ? "\nCASE " + text(*node.args[0]) : "\nCASE";
    for (std::size_t i = has_operand ? 1 : 0; i + 1 < node.args.size(); i += 2) {
      written +=
          fmt::format("\n    WHEN {} THEN {}", has_operand ? compared(*node.args[i], 1) : text(*node.args[i]),
                      text(*node.args[i + 1]));
    }
    return fmt::format("{}\n    ELSE {}\nEND", written, text(*node.args.back()));
  }

  [[nodiscard]] std::string bare(const Expr& node) const {
    constexpr std::array<std::string_view, 3> kTruths = {"TRUE", "FALSE", "UNKNOWN"};
    if (rows_ == RowNames::kOldAndNew && node.kind == kParameter) return node.index == 0 ? "new.*" : "old.*";
    if (rows_ == RowNames::kOldAndNew && node.kind == kColumn)
      return (node.levels_up == 0 ? "new." : "old.") + quote_identifier(columns_[node.index]);
    if (!leaf_name && (node.type.id == TypeId::kRecord || node.type.id == kRecordArray))
      throw unsupported("a row without a declared type in a stored expression");
    if (leaf_name && (node.kind == kColumn || node.kind == kSubquery)) return leaf_name(node);
    switch (node.kind) {
      case kConstant:
        return constant(node);
      case kColumn:
        return columns_.empty()
                   ? "VALUE"  // A domain's.
                   : quote_identifier(node.index < columns_.size() ? columns_[node.index] : "?column?");
      case kParameter:
        return fmt::format("${}", node.index + 1);
      case kCompare:
        return fmt::format("{} {} {}", compared(node, 0), symbol_of(node.op), compared(node, 1));
      case kAny:
      case kAll:
        return fmt::format("{} {} {} ({})", compared(node, 0), symbol_of(node.op),
                           node.kind == kAny ? "ANY" : "ALL", compared(node, 1));
      case kIsDistinct:
        return fmt::format("{} IS DISTINCT FROM {}", compared(node, 0), compared(node, 1));
      case kAnd:
      case kOr:
        return junction(node);
      case kNot:
        return "NOT " + operand(node, 0);
      case kIsNull:
      case kIsNotNull:
        if (is_composite(node.args[0]->type.id))  // IS NULL would test its fields.
          return operand(node, 0) +
                 (node.kind == kIsNull ? " IS NOT DISTINCT FROM NULL" : " IS DISTINCT FROM NULL");
        return operand(node, 0) + (node.kind == kIsNull ? " IS NULL" : " IS NOT NULL");
      case kBooleanTest:
        return fmt::format("{} IS {}{}", operand(node, 0), node.index % 2 == 0 ? "" : "NOT ",
                           kTruths[node.index / 2]);
      case kCase:
      case kCaseOf:
        return case_when(node);
      case kNullIf:
        return fmt::format("NULLIF({}, {})", text(*node.args[0]), compared(*node.args[1], 1));
      case kCoalesce:
        return fmt::format("COALESCE({})", list(node));
      case kGreatest:
      case kLeast:
        return fmt::format("{}({})", node.kind == kLeast ? "LEAST" : "GREATEST", list(node));
      case kArray:
        return node.args.empty() ? "ARRAY[]::" + cast_name(node.type) : fmt::format("ARRAY[{}]", list(node));
      case kSubscript:
        return fmt::format("({})[{}]", text(*node.args[0]), text(*node.args[1]));
      case kCast:
        if (const Expr& source = *node.args[0];
            source.kind == kConstant && !source.collated && source.type == Type(node.type.id) &&
            node.type.id != TypeId::kNumeric && node.type.id != TypeId::kInterval) {
          Expr relabelled = source;
          relabelled.type = node.type;
          return constant(relabelled);
        }
        if (const Expr& source = *node.args[0];
            function_name(source) == "bit" && node.type.id == TypeId::kBit &&
            identical(source.args[1]->constant.get(), Value::integer(node.type.modifier)))
          return cast(*source.args[0], node.type);
        return cast(*node.args[0], node.type);
      case kCall:
      case kSetCall:
      case kAggregate:
        return call(node);
      case kOperand:
      case kSubquery:
        break;
    }
    throw unsupported("a subquery in a stored expression", node.location);
  }

  std::span<const std::string> columns_;
  bool pretty_;
  const FormatContext* names_;
  RowNames rows_;
};

}  // namespace

std::string deparse(const Expr& root, std::span<const std::string> columns, bool pretty,
                    const FormatContext* names, RowNames rows) {
  // The cast that assigns a default to its column is added again when the text is bound.
  const Expr& shown = root.kind == kCast && !root.explicit_cast ? *root.args[0] : root;
  return Deparser(columns, pretty, names, rows).text(shown);
}

std::string deparse(const Expr& root, std::function<std::string(const Expr&)> name,
                    const FormatContext* names) {
  Deparser deparser({}, false, names);
  deparser.leaf_name = std::move(name);
  return deparser.text(root);
}

}  // namespace tideline::sql
