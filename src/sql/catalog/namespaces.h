// Schemas, and the types that users define in them: enums, domains and composite types.
#pragma once

#include <set>

#include "sql/catalog/records.h"
#include "sql/expr/context.h"

namespace tideline::sql {

inline constexpr Oid kNoSchema = 0;

struct Schema : Object {
  static constexpr ObjectKind kKind = ObjectKind::kSchema;
};

// Rows hold the rank, so they sort without the catalog, and neither a new label nor a new name touches them.
struct EnumLabel {
  Oid oid = 0;
  std::int64_t rank = 0;
  std::string text;
};

struct UserType : Object {
  static constexpr ObjectKind kKind = ObjectKind::kType;

  [[nodiscard]] bool is_domain() const { return base.id != TypeId::kUnknown; }
  [[nodiscard]] bool is_composite() const { return !attributes.empty(); }
  [[nodiscard]] NamedType meaning() const {
    if (is_domain()) return {base, oid};
    return {is_composite() ? row_type_of(oid) : TypeId{oid}};
  }
  // Null when absent.
  [[nodiscard]] const EnumLabel* find_label(std::string_view text) const;
  [[nodiscard]] const EnumLabel* find_label(std::int64_t rank) const;

  std::vector<EnumLabel> labels;           // An enum's, by rank.
  std::vector<CompositeField> attributes;  // A composite type's.

  // A domain's.
  Type base;
  Oid base_domain = 0;  // Whose constraints hold too.
  Check not_null;       // Only its oid, name and comment. Without an oid, NULL is allowed.
  StoredExpr default_value;
  std::vector<Check> checks;  // By name. VALUE is column 0.

  // Derived.
  std::map<std::string, std::size_t, std::less<>> label_places;
  Bytes record;  // To tell whether the next version of the catalog can share it.
};

void fields(auto& io, Is<Schema> auto& x) {
  io(x.oid, x.name, x.owner, x.grants, x.comment);
  io.optional();
}

void fields(auto& io, Is<EnumLabel> auto& x) { io(x.oid, x.rank, x.text); }

void fields(auto& io, Is<CompositeField> auto& x) { io(x.name, x.type.id, x.type.modifier, x.domain); }

void fields(auto& io, Is<UserType> auto& x) {
  io(x.oid, x.name, x.schema, x.owner, x.comment, x.labels, x.base.id, x.base.modifier, x.base_domain,
     x.not_null, x.default_value, x.checks);
  io.optional(x.attributes);
}

// These two know the built-in schemas too.
[[nodiscard]] std::optional<Oid> find_schema(const Catalog& catalog, std::string_view name);
[[nodiscard]] std::string_view schema_name(const Catalog& catalog, Oid schema);  // Empty when absent.
[[nodiscard]] std::string qualified_name(const Catalog& catalog, Oid schema,
                                         std::string_view name);  // Quoted.

// Null when absent.
[[nodiscard]] const UserType* find_user_type(const Catalog& catalog, Oid oid);
[[nodiscard]] const UserType* find_user_type(const Catalog& catalog, Oid schema, std::string_view name);
// Of any type's oid, a user's array included.
[[nodiscard]] std::optional<NamedType> type_with_oid(const Catalog& catalog, Oid oid);

// Throws 23502 or 23514 unless the domain allows the value.
void check_domain(const Catalog& catalog, Oid domain, Value value, const EvalContext& context);

// Its defaults, checks, predicates and index expressions.
[[nodiscard]] std::vector<const StoredExpr*> expressions_of(const Table& table);

// Adds the oid of the type, table or view that defines it or its elements, unless it is built in.
void add_definer_of(const NamedType& type, std::set<Oid>& definers);
// The oids of the types that it needs, and of the routines that it calls.
[[nodiscard]] std::set<Oid> types_used_by(const Table& table);
[[nodiscard]] std::set<Oid> types_used_by(const UserType& type);
void add_types_used_by(const StoredExpr& expr, std::set<Oid>& types);

// The names in a domain's CHECK are those of this table, whose one column is VALUE.
[[nodiscard]] Table table_of_value(Type type);

}  // namespace tideline::sql
