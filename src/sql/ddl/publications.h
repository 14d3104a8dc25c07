// The statements on publications, and what they ask of changes to a table.
//
// Whoever makes a publication cover more first waits for the writers of those tables, and keeps new ones out
// until the commit. So every transaction that commits later has noted all its changes.
#pragma once

#include "sql/ddl/namespaces.h"

namespace tideline::sql {

// Nothing for a statement on another kind of object.
[[nodiscard]] std::optional<Definition> publication_statement(const Node& statement);

// As a writer of rows does. For emptying a table, or putting one in a schema.
void hold_off_wide_publications(SchemaChange& change);
void set_replica_identity(SchemaChange& change, Table& table, const PgQuery__ReplicaIdentityStmt& statement);
// Whether its list or its filter names the column.
[[nodiscard]] bool names_column(const Membership& membership, const Table& table, std::uint16_t column);

}  // namespace tideline::sql
