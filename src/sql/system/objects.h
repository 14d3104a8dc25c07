// A Catalog as PostgreSQL would list it. Shared by the views and the functions that describe objects.
#pragma once

#include <string>
#include <vector>

#include "sql/catalog/view.h"
#include "sql/expr/context.h"
#include "sql/system/views.h"

namespace tideline::sql {

inline constexpr Oid kPgTypeOid = 1247;
inline constexpr Oid kPgProcOid = 1255;
inline constexpr Oid kPgClassOid = 1259;
inline constexpr Oid kPgAttrdefOid = 2604;
inline constexpr Oid kPgConstraintOid = 2606;
inline constexpr Oid kPgNamespaceOid = 2615;
inline constexpr Oid kPgRewriteOid = 2618;
inline constexpr Oid kPgPolicyOid = 3256;
inline constexpr Oid kDatabaseOid = 5;
inline constexpr Oid kDatabaseOwnerOid = 6171;  // PostgreSQL's owner of the schema "public".
inline constexpr int kUtf8Encoding = 6;

// A row of pg_attribute.
struct Attribute {
  [[nodiscard]] Oid type_oid() const {
    return NamedType{type, column != nullptr ? column->domain : domain}.oid();
  }
  [[nodiscard]] bool is_generated() const { return column != nullptr && column->generated; }
  [[nodiscard]] Identity identity() const { return column != nullptr ? column->identity : Identity::kNone; }

  int number = 0;
  std::string name;
  Type type;                       // kUnknown once it is dropped.
  const Column* column = nullptr;  // A table's.
  Oid default_oid = 0;
  Oid domain = 0;  // In a composite type.
};

// A row of pg_class.
struct ListedRelation {
  [[nodiscard]] bool has_row_type() const { return oid >= kFirstUserOid && kind != 'i' && kind != 'S'; }

  Oid oid = 0;
  std::string_view name;
  char kind = 'r';
  Oid schema = 0;
  Oid owner = 0;
  std::string_view comment;
  const Object* object = nullptr;  // Null for an index or a system view.
  const Table* table = nullptr;    // Itself, or an index's.
  const Index* index = nullptr;
  const Sequence* sequence = nullptr;
  std::vector<Attribute> attributes;
  int owning_attribute = 0;  // A sequence's, of its owning table.
};

// A row of pg_constraint. It has a table or a domain, and of the rest what its kind needs.
struct ListedConstraint {
  [[nodiscard]] bool is_valid() const {
    return !(check != nullptr && check->not_valid) && !(key != nullptr && key->not_valid);
  }
  [[nodiscard]] Oid schema() const { return table != nullptr ? table->schema : domain->schema; }

  Oid oid = 0;
  std::string_view name;
  char kind = 'c';
  std::string_view comment;
  const Table* table = nullptr;
  const UserType* domain = nullptr;
  std::vector<std::uint16_t> columns;
  const Index* index = nullptr;  // For a foreign key, its parent's.
  const Check* check = nullptr;
  const ForeignKey* key = nullptr;
  const Table* parent = nullptr;
  std::vector<std::uint16_t> parent_columns;
  bool deferrable = false;
  bool initially_deferred = false;
};

// The object, its catalog, and its column from 1 or else 0.
using DescribedObject = std::tuple<Oid, Oid, int>;

// It points into its Catalog, which keeps it from the first time that it is asked for.
struct Listing {
  std::map<Oid, ListedRelation> relations;
  std::map<Oid, ListedConstraint> constraints;
  std::map<Oid, std::pair<const Table*, const Trigger*>> triggers;
  std::map<DescribedObject, std::string_view> descriptions;
  mutable std::map<Oid, std::vector<Oid>>
      view_domains;      // Filled as needed, under the catalog's listing_mutex.
  Oid system_owner = 0;  // The first superuser, who owns what is built in.
};

[[nodiscard]] const Listing& listing_of(const Catalog& catalog);
[[nodiscard]] const ListedRelation* relation_with_oid(const Catalog& catalog, Oid oid);  // Null when absent.
[[nodiscard]] std::string role_name(const Catalog& catalog, Oid role);
// Nothing if it is no sequence, or the session may not read it.
[[nodiscard]] std::optional<txn::SequenceState> sequence_state(Environment& environment, Oid oid);
// For any role.
[[nodiscard]] txn::SequenceState read_sequence(Runtime& runtime, const Sequence& seen);

}  // namespace tideline::sql
