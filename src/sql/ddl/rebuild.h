// The passes over a table's rows that DDL needs. Each reads the newest rows, so writers must be
// locked out, and each needs bounded memory.
#pragma once

#include "sql/ddl/schema_change.h"

namespace tideline::sql {

// The constraints that existing rows have not yet been tested against.
struct NewConstraints {
  std::vector<std::uint16_t> not_null;
  std::vector<Check> checks;
};

void verify_rows(Runtime& runtime, const Table& table, const NewConstraints& constraints);

// Copies the rows of `before` into the empty tree of `after`. `added` gives the values of the
// columns that only `after` has.
void rewrite_rows(Runtime& runtime, const Table& before, const Table& after, std::span<const ExprPtr> added,
                  const NewConstraints& constraints);

// Fills the index's empty tree.
void build_index(Runtime& runtime, const Table& table, const Index& index);

}  // namespace tideline::sql
