// How large relations are, from the maps of the space and a few paths down a tree. Nothing is scanned.
#pragma once

#include "sql/system/objects.h"

namespace tideline::sql {

class FunctionTable;

// Zero for a primary key, whose tree is its table, and for whatever has no rows of its own.
[[nodiscard]] std::uint64_t pages_of(const ListedRelation& relation, Runtime& runtime);
// Nothing if it has no rows of its own. Rows that are uncommitted, or deleted but not yet purged, count.
[[nodiscard]] std::optional<double> estimate_rows(const ListedRelation& relation, Runtime& runtime);

void add_size_functions(FunctionTable& table);

}  // namespace tideline::sql
