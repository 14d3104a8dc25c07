// The statements on row security.
#pragma once

#include "sql/ddl/namespaces.h"

namespace tideline::sql {

// Nothing for a statement on another kind of object.
[[nodiscard]] std::optional<Definition> policy_statement(const Node& statement);

// For ALTER TABLE: ENABLE, DISABLE, FORCE and NO FORCE ROW LEVEL SECURITY.
[[nodiscard]] bool switches_row_security(const PgQuery__AlterTableCmd& command);
void switch_row_security(Table& table, const PgQuery__AlterTableCmd& command);

// At the end of each DDL statement, so that no way of dropping or altering an object can miss a policy that
// needs it. Drops such policies under CASCADE, and else throws.
void settle_policies(SchemaChange& change, const Catalog& before, const std::set<Oid>& changed);

}  // namespace tideline::sql
