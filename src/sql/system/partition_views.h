// What the catalogs and their functions say of partitions.
#pragma once

#include "sql/system/definitions.h"
#include "sql/system/views.h"

namespace tideline::sql {

class FunctionTable;

// pg_class.relpartbound of any partition. pg_get_expr() finds the bound by its relation.
inline constexpr std::string_view kPartitionBound = "{PARTITIONBOUNDSPEC}";
[[nodiscard]] std::string bound_definition(const Catalog& catalog, const Table& partition,
                                           const FormatContext& names);

// Of a table or an index. Zero if it is no partition.
[[nodiscard]] Oid parent_of(const ListedRelation& relation);
[[nodiscard]] inline bool is_partitioned(const ListedRelation& relation) {
  return relation.table != nullptr && relation.table->is_partitioned();
}
[[nodiscard]] std::vector<Oid> partitions_of(const Catalog& catalog, const ListedRelation& relation);

void add_partition_views(std::vector<SystemView>& views);
void add_partition_functions(FunctionTable& table);

}  // namespace tideline::sql
