// Release 0.6.0 corrected the results of a few immutable expressions. An older index that may use one is in
// doubt until a primary has settled it: see session/old_indexes.h.
#pragma once

#include "sql/catalog/schema.h"

namespace tideline::sql {

// Whether a new index must be marked as such, so as not to be doubted.
[[nodiscard]] bool needs_vouching(const Index& index);
// Sets Index::doubt, once the table's expressions are bound.
void find_doubts(Table& table, const Catalog& catalog);

// To keep earlier releases from an index, 0.6.0 stored its first part as a prefix that they cannot parse,
// that part's length, a colon, the part and the predicate. This gives both their true text back.
void remove_fences(Index& index);

}  // namespace tideline::sql
