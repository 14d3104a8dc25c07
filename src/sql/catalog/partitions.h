// Partitions: see S22 in ../README.md. Each is a table whose record names its parent and its bound. All
// tables of one tree have the same columns in the same order. Only the *leaves*, which are not partitioned,
// have rows.
#pragma once

#include <algorithm>
#include "sql/catalog/schema.h"

namespace tideline::sql {

// Derived for each version of the catalog. Keys are encoded as an index's, so they compare as bytes.
struct PartitionMap {
  struct Member {
    const Table* table;
    const PartitionMap* map;  // Null for a leaf.
  };
  struct Span {
    Bytes from;
    Bytes until;
    std::size_t member = 0;
  };

  [[nodiscard]] std::span<const Span> overlapping(ByteView from, ByteView until) const;
  [[nodiscard]] bool has_spans_of(const PartitionMap& other) const;
  [[nodiscard]] const Member* default_member() const {
    return !members.empty() && members.back().table->bound.is_default() ? &members.back() : nullptr;
  }
  // These two are for `context.row`, and give null if it has no place. `key` is a buffer.
  [[nodiscard]] const Member* member_for(EvalContext& context, Bytes& key) const;
  [[nodiscard]] const Table* leaf_for(EvalContext& context, Bytes& key) const;

  const Table* table = nullptr;
  Bytes key_shape;
  std::vector<Member> members;  // By their bounds, and the default last.
  std::vector<Span> spans;      // Ascending.

  // At any depth.
  std::vector<std::vector<const Table*>> leaves_by_shape;
  std::vector<const PartitionMap*> one_for_each_key;
};

// Call once the catalog has all its tables.
void map_partitions(Catalog& catalog);
[[nodiscard]] inline const PartitionMap& partition_map(const Catalog& catalog, Oid partitioned) {
  return *catalog.partition_maps.at(partitioned);
}
// Whether each partition has its parent, and no two overlap.
[[nodiscard]] bool partitions_are_whole(const Catalog& catalog);

// Replaces `key` with that of `context.row`. False if a part is NULL.
bool encode_partition_key(const Table& partitioned, EvalContext& context, Bytes& key);
[[nodiscard]] std::vector<PartitionMap::Span> spans_of(const Table& partitioned, const PartitionBound& bound);
// Whether `context.row` lies within the bounds of the table and of all above it.
[[nodiscard]] bool is_within_bounds(const Catalog& catalog, const Table& table, EvalContext& context,
                                    Bytes& key);

// The table, its parent, and so on.
[[nodiscard]] std::vector<const Table*> lineage_of(const Catalog& catalog, const Table& table);
[[nodiscard]] bool is_at_or_under(const Catalog& catalog, const Table& table, Oid ancestor);
// The table and all under it, parents first.
[[nodiscard]] std::vector<const Table*> tree_of(const Catalog& catalog, const Table& table);

// Equal for indexes that differ only in their names, trees and states.
[[nodiscard]] Bytes shape_of(Index index);
[[nodiscard]] inline bool can_stand_for(const Index& own, const Index& of_parent) {
  return (own.constraint_oid != 0 || of_parent.constraint_oid == 0) && shape_of(own) == shape_of(of_parent);
}

// The table's index, key or trigger that is `source`, or stems from it through any number of levels. Null if
// there is none.
template <class T>
[[nodiscard]] const T* find_heir(const Catalog& catalog, const Table& table, std::vector<T> Table::* kind,
                                 Oid source) {
  const std::vector<T>& all = table.*kind;
  auto found = std::ranges::find(all, source, &T::oid);
  if (const Table* parent = found == all.end() ? catalog.find_table(table.partition_of) : nullptr) {
    if (const T* above = find_heir(catalog, *parent, kind, source))
      found = std::ranges::find(all, above->oid, &T::inherited_from);
  }
  return found == all.end() ? nullptr : &*found;
}

[[nodiscard]] bool is_row_of_partition(const Catalog& catalog, TypeId row, TypeId parents_row);

}  // namespace tideline::sql
