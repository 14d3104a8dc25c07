#include "sql/system/definitions.h"

#include <algorithm>

#include "sql/expr/function.h"
#include "sql/types/array.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

std::string column_list(const Table& table, std::span<const std::uint16_t> columns) {
  std::string list;
  for (const std::uint16_t column : columns)
    list += (list.empty() ? "" : ", ") + quote_identifier(table.columns[column].name);
  return "(" + list + ")";
}

std::string included_clause(const Table& table, const Index& index) {
  return index.included.empty() ? "" : " INCLUDE " + column_list(table, index.included);
}

std::string_view nulls_clause(const Index& index) {
  return index.nulls_not_distinct ? " NULLS NOT DISTINCT" : "";
}

bool looks_like_a_call(const Expr& expr) {
  using enum ExprKind;
  if (expr.kind == kCall) {
    // A name in capitals stands for other syntax, such as (row).field or a slice.
    const std::string_view name = expr.function->name;
    return name == kRoutineCall || (name == lowercase(name) && !expr.function->is_operator());
  }
  return expr.kind == kCoalesce || expr.kind == kNullIf || expr.kind == kGreatest || expr.kind == kLeast;
}

// PostgreSQL spells out the step from a domain to its base type, and for an enum it needs to be told.
ExprPtr with_domains_cast(const ExprPtr& root,
                          const std::function<bool(std::uint32_t column)>& is_of_domain) {
  return rewrite(root, [&](const ExprPtr& node) -> ExprPtr {
    using enum ExprKind;
    const bool takes_any = node->kind == kCast || node->kind == kIsNull || node->kind == kIsNotNull;
    if (takes_any && node->args[0]->kind == kColumn) return node;
    if (takes_any && function_name(*node->args[0]) == kDomainCheck) {
      Expr outer = *node;
      outer.args[0] = with_domains_cast(node->args[0], is_of_domain);
      return finish(std::move(outer));
    }
    const auto to_base = [&](ExprPtr value) {
      return finish(
          {.kind = kCast, .explicit_cast = true, .type = node->type.id, .args = {std::move(value)}});
    };
    if (node != root && function_name(*node) == kDomainCheck && is_enum(node->type.id))
      return to_base(with_domains_cast(node, is_of_domain));
    if (node->kind != kColumn || !is_of_domain(node->index) || node->type.id == TypeId::kVarchar)
      return nullptr;
    return to_base(node);
  });
}

std::string check_text(const ListedConstraint& constraint, Spelling spelling) {
  const StoredExpr& condition = constraint.check->condition;
  if (constraint.table != nullptr || constraint.domain->base_domain == 0)
    return expression_text(condition, constraint.table, spelling);
  return deparse(*with_domains_cast(condition.bound, [](std::uint32_t) { return true; }), {}, spelling.pretty,
                 &spelling.names);
}

std::string_view deferral_clause(const ListedConstraint& constraint) {
  if (constraint.initially_deferred) return " DEFERRABLE INITIALLY DEFERRED";
  return constraint.deferrable ? " DEFERRABLE" : "";
}

std::string foreign_key_definition(const ListedConstraint& constraint, const FormatContext& names) {
  const ForeignKey& key = *constraint.key;
  std::string text =
      fmt::format("FOREIGN KEY {} REFERENCES {}{}", column_list(*constraint.table, key.columns),
                  to_text(TypeId::kRegclass, Value::integer(key.parent), names),
                  column_list(*constraint.parent, constraint.parent_columns));
  if (key.match_full) text += " MATCH FULL";
  if (key.on_update != KeyAction::kNone) text.append(" ON UPDATE ").append(words_of(key.on_update));
  if (key.on_delete != KeyAction::kNone) text.append(" ON DELETE ").append(words_of(key.on_delete));
  if (!key.cleared_on_delete.empty()) text += " " + column_list(*constraint.table, key.cleared_on_delete);
  return text.append(deferral_clause(constraint));
}

std::string name_in_access_list(const Catalog& catalog, Oid role) {
  if (role == kEveryRole) return "";
  std::string name = role_name(catalog, role);
  if (std::ranges::all_of(name, [](char c) { return is_letter(c) || is_digit(c) || c == '_'; })) return name;
  return quote_identifier(name).starts_with('"') ? quote_identifier(name) : '"' + name + '"';
}

}  // namespace

std::string_view words_of(KeyAction action) {
  if (action == KeyAction::kRestrict) return "RESTRICT";
  if (action == KeyAction::kCascade) return "CASCADE";
  if (action == KeyAction::kSetNull) return "SET NULL";
  return action == KeyAction::kSetDefault ? "SET DEFAULT" : "NO ACTION";
}

std::string expression_text(const StoredExpr& expr, const Table* table, Spelling spelling, RowNames rows) {
  if (table == nullptr) return deparse(*expr.bound, {}, spelling.pretty, &spelling.names);
  const ExprPtr shown = with_domains_cast(
      expr.bound, [table](std::uint32_t column) { return table->columns[column].domain != 0; });
  return deparse(*shown, table->column_names(), spelling.pretty, &spelling.names, rows);
}

std::string table_name(const Table& table, Spelling spelling) {
  return spelling.pretty ? to_text(TypeId::kRegclass, Value::integer(table.oid), spelling.names)
                         : qualified_name(spelling.names.catalog(), table.schema, table.name);
}

std::string constraint_definition(const ListedConstraint& constraint, Spelling spelling) {
  const Table* table = constraint.table;
  const std::string_view validity = constraint.is_valid() ? "" : " NOT VALID";
  switch (constraint.kind) {
    case 'n':
      return table == nullptr ? "NOT NULL"
                              : "NOT NULL " + quote_identifier(table->columns[constraint.columns[0]].name);
    case 'c':
      return fmt::format("CHECK ({}){}", check_text(constraint, spelling), validity);
    case 't':
      return fmt::format("TRIGGER{}", deferral_clause(constraint));
    case 'f':
      return foreign_key_definition(constraint, spelling.names).append(validity);
    default:
      return fmt::format("{}{} {}{}", constraint.kind == 'p' ? "PRIMARY KEY" : "UNIQUE",
                         nulls_clause(*constraint.index), column_list(*table, constraint.columns),
                         included_clause(*table, *constraint.index));
  }
}

std::string index_column(const Table& table, const Index& index, std::size_t position, Spelling spelling) {
  if (position >= index.parts.size())
    return quote_identifier(table.columns[index.included.at(position - index.parts.size())].name);
  const KeyPart& part = index.parts[position];
  if (part.column != kNoColumn) return quote_identifier(table.columns[part.column].name);
  const std::string text = expression_text(part.expression, &table, spelling);
  return looks_like_a_call(*part.expression.bound) ? text : "(" + text + ")";
}

std::string index_definition(const Table& table, const Index& index, Spelling spelling) {
  std::string keys;
  for (std::size_t i = 0; i < index.parts.size(); ++i) {
    const KeyPart& part = index.parts[i];
    keys += (i == 0 ? "" : ", ") + index_column(table, index, i, spelling);
    if (!part.operator_class.empty()) keys += " " + part.operator_class;
    if (part.order.descending) keys += " DESC";
    if (part.order.nulls_first != part.order.descending)
      keys += part.order.nulls_first ? " NULLS FIRST" : " NULLS LAST";
  }
  return fmt::format(
      "CREATE {}INDEX {} ON {} USING {} ({}){}{}{}", index.unique ? "UNIQUE " : "",
      quote_identifier(index.name), (table.is_partitioned() ? "ONLY " : "") + table_name(table, spelling),
      index.inverted ? "gin" : "btree", keys, included_clause(table, index), nulls_clause(index),
      index.predicate ? " WHERE " + expression_text(index.predicate, &table, spelling) : "");
}

Value access_list(const Catalog& catalog, char kind, Oid owner, const std::map<Oid, Privileges>& grants,
                  Arena& arena) {
  static const std::map<char, std::string_view> kOfOwner = {{'r', "arwdDxtm"}, {'s', "rwU"}, {'n', "UC"},
                                                            {'T', "U"},        {'f', "X"},   {'F', "X"},
                                                            {'l', "U"},        {'d', "CTc"}, {'c', ""}};
  const auto own = kOfOwner.find(kind);
  if (own == kOfOwner.end())
    throw unsupported(fmt::format("the privileges of an object of kind \"{}\"", kind));
  ArrayBuilder list;
  const auto add = [&](Oid grantee, std::string_view letters) {
    list.add(Value::bytes(fmt::format("{}={}/{}", name_in_access_list(catalog, grantee), letters,
                                      name_in_access_list(catalog, owner))));
  };
  // A stored function is 'F': PUBLIC's right is among its grants.
  if (kind == 'T' || kind == 'l' || kind == 'f') add(kEveryRole, own->second);
  if (kind == 'd') add(kEveryRole, grants.contains(kEveryRole) ? "c" : "Tc");
  // A column is 'c', and so is whatever else lists only what was granted.
  if (kind != 'c') add(owner, own->second);
  for (const auto& [grantee, held] : grants) {
    using namespace privilege;  // NOLINT(google-build-using-namespace)
    std::string letters;
    for (const auto& [one, letter] : {std::pair(kInsert, 'a'),
                                      {kSelect, 'r'},
                                      {kUpdate, 'w'},
                                      {kDelete, 'd'},
                                      {kTruncate, 'D'},
                                      {kReferences, 'x'},
                                      {kTrigger, 't'},
                                      {kUsage, 'U'},
                                      {kCreate, 'C'},
                                      {kTemporary, 'T'},
                                      {kExecute, 'X'}}) {
      if ((held & one) != 0) letters += letter;
    }
    if ((grantee != owner || kind == 'c') && held != 0) add(grantee, letters);
  }
  return list.finish(arena);
}

std::vector<const StoredExpr*> expressions_of_domains(const Catalog& catalog) {
  std::vector<const StoredExpr*> all;
  for (const auto& [oid, type] : catalog.types) {
    if (type->default_value) all.push_back(&type->default_value);
    for (const Check& check : type->checks) all.push_back(&check.condition);
  }
  return all;
}

}  // namespace tideline::sql
