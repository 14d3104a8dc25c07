// The passes over a table's rows that DDL needs. Each reads the newest rows and needs bounded memory.
// Writers must be locked out, or already obey what is being verified.
#pragma once

#include "sql/catalog/inverted_entries.h"
#include "sql/catalog/rows.h"
#include "sql/ddl/schema_change.h"

namespace tideline::sql {

// The constraints that existing rows have not yet been tested against.
struct NewConstraints {
  std::set<std::string> not_null;  // By the column's name.
  std::set<Oid> checks;
  std::map<std::string, std::vector<Check>> of_domains;  // By the column's name. It is their first.
};

void verify_rows(Runtime& runtime, const Table& table, const NewConstraints& constraints);
void verify_bounds(Runtime& runtime, const Catalog& catalog, const Table& partition);

// Copies the rows of `before` into the empty tree of `after`. `sources` gives each of its columns.
void rewrite_rows(Runtime& runtime, const Table& before, const Table& after, std::span<const ExprPtr> sources,
                  const NewConstraints& constraints);

// Calls `visit` with the entry of each row that the snapshot sees.
void for_each_entry(Runtime& runtime, const txn::Snapshot& snapshot, const Table& table, const Index& index,
                    const std::function<void(const IndexEntry&)>& visit);
// Likewise, but passes over the rows whose error is `lasting`. False if there were any.
bool for_each_possible_entry(Runtime& runtime, const txn::Snapshot& snapshot, const Table& table,
                             const Index& index, bool (*lasting)(const SqlError&),
                             const std::function<void(const IndexEntry&)>& visit);
[[nodiscard]] SqlError duplicate_in_build(Runtime& runtime, const Table& table, const Index& index,
                                          ByteView key);

// Fills the index's empty tree.
void build_index(Runtime& runtime, const Table& table, const Index& index);

// The entries that a row has in one index, of either kind.
class RowEntries {
 public:
  explicit RowEntries(MemoryAccount* account) : keys_(account) {}
  void for_each(const Index& index, EvalContext& context, ByteView row_key,
                const std::function<void(const IndexEntry&)>& visit);

 private:
  IndexEntry entry_;
  Terms keys_;
};

}  // namespace tideline::sql
