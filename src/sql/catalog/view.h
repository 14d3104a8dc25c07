// A view is its query's text, with gaps where that named an object or gave a value that depends on settings.
// Each gap is bound: to an oid, with the name and the columns that the relation had, or to a value. Readers
// look up no relation or column by today's names, so nothing that is renamed or added changes what a view
// means.
#pragma once

#include "sql/catalog/namespaces.h"

namespace tideline::sql {

struct MentionedColumn {
  std::uint16_t number = 0;  // As Table::number_of() gives it.
  std::string name;          // What the text calls it.
  bool used = false;
};

struct Mention {
  // The last is only in a policy: a column of its own table, which a dump must show by its present name.
  enum class Kind : char { kRelation = 'r', kType = 't', kLiteral = 'l', kRoutine = 'f', kColumn = 'c' };

  std::uint32_t at = 0;  // In the text.
  Kind kind = Kind::kRelation;
  Oid oid = 0;                           // Of the relation, type or routine; for a literal, of its type.
  std::string alias;                     // What the text calls the relation.
  std::vector<MentionedColumn> columns;  // Those that it had. None for one that is not a table or a view.
  OwnedValue value;
};

struct ViewColumn {
  std::string name;
  Type type;
  std::string comment;

  // A domain gives its values their modifier, though an element of an array does not show it.
  [[nodiscard]] bool takes(Type given, bool of_its_domain) const {
    return given == type || (of_its_domain && given.id == type.id);
  }
};

struct View : Object {
  static constexpr ObjectKind kKind = ObjectKind::kView;

  // The relations, and the primary keys that its GROUP BY relies on.
  [[nodiscard]] std::set<Oid> needs() const;
  [[nodiscard]] bool uses_column(Oid relation, std::uint16_t number) const;

  Oid rule_oid = 0;  // PostgreSQL keeps the query as an object of its own.
  std::vector<ViewColumn> columns;
  bool names_columns = false;  // They are not all named as in the query.
  std::string text;
  std::vector<Mention> mentions;  // In order.
  std::vector<Oid> grouping_keys;
  std::vector<std::uint16_t> columns_in_c;  // Those with that collation, on a shard where it matters.
  bool materialized = false;  // Then it is only the query of the Table with its oid, and has that one's name.
  bool security_barrier = false;  // Its reader's conditions must not see the rows that it leaves out.
  bool security_invoker = false;  // Its tables are read with the current user's privileges.
};

void fields(auto& io, Is<MentionedColumn> auto& x) { io(x.number, x.name, x.used); }
void fields(auto& io, Is<Mention> auto& x) { io(x.at, x.kind, x.oid, x.alias, x.columns, x.value); }
void fields(auto& io, Is<ViewColumn> auto& x) { io(x.name, x.type.id, x.type.modifier, x.comment); }
void fields(auto& io, Is<View> auto& x) {
  io(x.oid, x.name, x.schema, x.owner, x.grants, x.comment, x.rule_oid, x.columns, x.names_columns, x.text,
     x.mentions, x.grouping_keys);
  io.optional(x.columns_in_c, x.materialized, x.column_grants, x.security_barrier, x.security_invoker);
}

[[nodiscard]] const View* find_view(const Catalog& catalog, Oid oid);  // Null when absent or materialized.
// A table, sequence, view, schema, type or routine. Null when absent.
[[nodiscard]] const Object* find_object_with_oid(const Catalog& catalog, Oid oid);
[[nodiscard]] std::set<Oid> types_used_by(const View& view);
// Whether it has every schema, type and table that its objects refer to.
[[nodiscard]] bool is_whole(const Catalog& catalog);
// Those of a table or a view, as they are now. None for anything else.
[[nodiscard]] std::vector<MentionedColumn> columns_of(const Catalog& catalog, Oid relation);

}  // namespace tideline::sql
