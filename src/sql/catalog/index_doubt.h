// Release 0.6.0 corrected the results of a few immutable expressions. An older index that may use one is in
// doubt until a primary has settled it: see session/old_indexes.h.
#pragma once

#include "sql/catalog/schema.h"

namespace tideline::sql {

// Whether a new index must be marked as such, so as not to be doubted.
[[nodiscard]] bool needs_vouching(const Index& index);
// Sets Index::doubt, once the table's expressions are bound.
void find_doubts(Table& table, const Catalog& catalog);

// An earlier release must neither read nor write an index that it may compute otherwise. So the stored
// expressions get a prefix that it cannot parse.
[[nodiscard]] Table with_fences(Table table, const Catalog& catalog);
void remove_fences(Index& index);

}  // namespace tideline::sql
