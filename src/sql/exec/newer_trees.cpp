#include "sql/exec/newer_trees.h"

#include <algorithm>

#include "sql/catalog/partitions.h"

namespace tideline::sql {

NewerTrees find_newer_trees(txn::Transaction& transaction, const txn::Snapshot& present, const Catalog& seen,
                            const Catalog& newest, const std::set<TreeId>& own_loads) {
  NewerTrees newer;
  for (const auto& entry : newest.tables) {
    const Table& table = *entry.second;
    const Table* before = seen.find_table(table.oid);
    if (before == &table) continue;
    const bool is_all_own =
        seen.version == newest.version ||
        (before == nullptr && transaction.wrote(version_of_definition(transaction, present, table)));
    const auto is_newer = [&](TreeId tree) {
      if (is_all_own) return own_loads.contains(tree);
      const auto was_whole = [&](const Index& index) { return index.tree == tree && index.is_valid(); };
      return before == nullptr || (tree != before->tree && std::ranges::none_of(before->indexes, was_whole));
    };
    // Its rows do have versions, but PostgreSQL shows them to every snapshot.
    const bool is_refreshed = table.materialized && (before == nullptr || before->tree != table.tree);
    const bool is_own = is_all_own || own_loads.contains(table.tree);
    for (const Table* each : lineage_of(newest, table)) {
      if (is_refreshed || is_newer(table.tree))
        newer.tables[each->oid] = is_own ? LoadedBy::kItself : LoadedBy::kPerhapsAnother;
      if (std::ranges::any_of(table.secondary_indexes(), is_newer, &Index::tree))
        newer.tables_with_indexes.insert(each->oid);
    }
  }
  return newer;
}

}  // namespace tideline::sql
