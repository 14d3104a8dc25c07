// The statements on views, and what others must do about the views that need what they change.
//
// CREATE VIEW holds a weak lock on each relation that it names. Whoever drops one, or one of its columns,
// takes a strong lock first, and so finds all such views in the catalog.
#pragma once

#include "sql/catalog/view.h"
#include "sql/ddl/namespaces.h"

namespace tideline::sql {

// Nothing for a statement on anything else.
[[nodiscard]] std::optional<Definition> view_statement(Runtime& runtime, const Node& statement);

// It has no rows yet. Gives its oid, or 0 if the name is taken and that is allowed.
[[nodiscard]] Oid define_materialized_view(SchemaChange& change, const PgQuery__CreateTableAsStmt& statement);

// For a policy: see catalog/policies.h. The text has its parentheses. Locks what it needs.
[[nodiscard]] View record_condition(SchemaChange& change, const Table& table, std::string_view condition);

// These two drop the views with `cascade`, and otherwise throw 2BP01. `name` is such as "table t".
void release_views(SchemaChange& change, Oid relation_or_key, const std::string& name, bool cascade);
void release_views_of_column(SchemaChange& change, const Table& table, std::uint16_t column, bool cascade);
// Throws 0A000.
void require_no_views_of_column(SchemaChange& change, const Table& table, std::uint16_t column);
// With all that need it.
void drop_view(SchemaChange& change, Oid view);

}  // namespace tideline::sql
