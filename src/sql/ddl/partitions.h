// Adding partitions to a table and taking them away, and what may not be done to one alone.
#pragma once

#include "sql/ddl/table_editor.h"

namespace tideline::sql {

// For CREATE TABLE ... PARTITION OF: gives the new table its parent's columns, and all else that it inherits.
void create_partition(SchemaChange& change, TableEditor& editor, const PgQuery__CreateStmt& statement);
// Once it is saved. Throws unless its rows, and those of the default partition, are where they belong.
void admit_partition(SchemaChange& change, const Table& partition);
// ATTACH and DETACH PARTITION, also of an index. False for any other statement.
bool attach_or_detach(SchemaChange& change, const PgQuery__AlterTableStmt& statement);

// Throws for a command that would make the table differ from its parent or its partitions.
void require_consistent_tree(const Catalog& catalog, const Table& table,
                             const PgQuery__AlterTableCmd& command, bool only);

// For a change of columns, constraints or triggers that passes down.
void require_owner_of_partitions(SchemaChange& change, const Table& table);

}  // namespace tideline::sql
