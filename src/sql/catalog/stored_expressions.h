// Binds the expressions of a record that has been decoded. It evaluates no function, since a catalog is
// loaded for all sessions at once, by none that could be cancelled.
#pragma once

#include "sql/catalog/schema.h"

namespace tideline::sql {

// What becomes of an expression that this release cannot bind. One that is kept throws when it is evaluated.
enum class IfUnbound : bool { kKeep, kThrow };

void bind_expressions(Table& table, const Catalog& catalog, IfUnbound if_unbound);
// One that names no column.
[[nodiscard]] ExprPtr bind_stored(std::string_view text, Type type, const Catalog& catalog);

}  // namespace tideline::sql
