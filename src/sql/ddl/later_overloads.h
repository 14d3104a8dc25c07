// A dump names a function by its name and arguments alone. No cast picks a polymorphic or variadic one over
// an overload that fits better, so such an overload may not come to exist.
#pragma once

#include "sql/ddl/schema_change.h"

namespace tideline::sql {

// At the end of a statement that began under `seen`. Throws 0A000 if a stored call would now load as another.
void require_calls_keep_their_functions(SchemaChange& change, const Catalog& seen,
                                        const std::set<Oid>& changed, const std::set<Oid>& relied_on);
// The same for the calls of a function that is being dumped, since 0.5.0 let such overloads in.
void require_dump_keeps_calls(Runtime& runtime, Oid function);

}  // namespace tideline::sql
