// Objects as the SQL that would make them, in PostgreSQL's spelling.
#pragma once

#include "sql/system/objects.h"

namespace tideline::sql {

struct Spelling {
  Environment& names;
  bool pretty = false;
};

// Without a table, it is a domain's.
[[nodiscard]] std::string expression_text(const StoredExpr& expr, const Table* table, Spelling spelling,
                                          RowNames rows = RowNames::kNone);
[[nodiscard]] std::string table_name(const Table& table, Spelling spelling);
[[nodiscard]] std::string constraint_definition(const ListedConstraint& constraint, Spelling spelling);
[[nodiscard]] std::string index_definition(const Table& table, const Index& index, Spelling spelling);
// The column or expression alone. From 0, and on into INCLUDE.
[[nodiscard]] std::string index_column(const Table& table, const Index& index, std::size_t position,
                                       Spelling spelling);
[[nodiscard]] std::string_view words_of(KeyAction action);

// An access list, as an array of text such as "ann=ar/bob". `kind` is acldefault()'s letter.
[[nodiscard]] Value access_list(const Catalog& catalog, char kind, Oid owner,
                                const std::map<Oid, Privileges>& grants, Arena& arena);

// As pg_get_viewdef() gives it. Nothing if it is no view of a user's.
[[nodiscard]] std::optional<std::string> definition_of_view(Oid oid, Environment& environment);
[[nodiscard]] std::vector<const StoredExpr*> expressions_of_domains(const Catalog& catalog);

}  // namespace tideline::sql
