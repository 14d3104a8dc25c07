// What the functions of an index need, so as to give the same entry for a row for ever: the functions that
// they call, and the types and columns that they name. A body is only text, so these go by its words, and err
// towards more.
#pragma once

#include "sql/ddl/schema_change.h"

namespace tideline::sql {

// Before an index is built. Waits for those who are changing its needs, and keeps others from that until the
// commit. Throws 40001 if an old snapshot has them otherwise.
void hold_needs_of(SchemaChange& change, const Index& index);
// Before a function takes this name. Waits for the new indexes that call one so named.
void await_indexes_calling(SchemaChange& change, std::string_view name);
// Waits for a function that is taking this name, and keeps others from that until the commit.
void hold_function_name(SchemaChange& change, std::string_view name);
// Throws 0A000 if a type or a column that an index needs is no longer as it was `before` these changed.
void require_same_types_for_indexes(SchemaChange& change, const Catalog& before,
                                    const std::set<Oid>& changed);

}  // namespace tideline::sql
