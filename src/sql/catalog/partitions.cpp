#include "sql/catalog/partitions.h"
#include <ranges>
#include "sql/catalog/records.h"
#include "sql/expr/context.h"

namespace tideline::sql {
namespace {

using Span = PartitionMap::Span;

// No range holds a NULL, which sorts last. So its place can stand for MAXVALUE.
Bytes encode_bound(const Table& partitioned, std::span<const BoundValue> values) {
  Bytes key;
  for (std::size_t i = 0; i < values.size() && values[i].kind != BoundValue::Kind::kMinValue; ++i) {
    append_key(partitioned.partition_key.parts.at(i).type, values[i].value.get(), {}, key);
    if (values[i].kind == BoundValue::Kind::kMaxValue) break;
  }
  return key;
}

void order_members(PartitionMap& map) {
  const std::vector<PartitionMap::Member> unordered = std::exchange(map.members, {});
  for (std::size_t i = 0; i < unordered.size(); ++i) {
    for (Span& span : spans_of(*map.table, unordered[i].table->bound))
      map.spans.emplace_back(std::move(span)).member = i;
  }
  std::ranges::sort(map.spans, {}, &Span::from);

  std::vector<std::size_t> places(unordered.size(), SIZE_MAX);
  for (Span& span : map.spans) {
    if (places[span.member] == SIZE_MAX) {
      places[span.member] = map.members.size();
      map.members.push_back(unordered[span.member]);
    }
    span.member = places[span.member];
  }
  for (const PartitionMap::Member& member : unordered) {
    if (member.table->bound.is_default()) map.members.push_back(member);
  }
}

void survey(const PartitionMap& level, PartitionMap& top, std::map<ByteView, std::size_t>& shapes) {
  if (std::ranges::count(top.one_for_each_key, level.key_shape, &PartitionMap::key_shape) == 0)
    top.one_for_each_key.push_back(&level);
  for (const auto& [table, map] : level.members) {
    if (map != nullptr) {
      survey(*map, top, shapes);
      continue;
    }
    const std::size_t shape = shapes.try_emplace(table->index_shape, shapes.size()).first->second;
    top.leaves_by_shape.resize(shapes.size());
    top.leaves_by_shape[shape].push_back(table);
  }
}

}  // namespace

std::span<const Span> PartitionMap::overlapping(ByteView from, ByteView until) const {
  const auto first =
      std::ranges::partition_point(spans, [&](const Span& span) { return span.until <= from; });
  return {first, std::find_if(first, spans.end(), [&](const Span& span) { return span.from >= until; })};
}

const PartitionMap::Member* PartitionMap::member_for(EvalContext& context, Bytes& key) const {
  if (!encode_partition_key(*table, context, key) && table->partitioning == Partitioning::kRange)
    return default_member();
  const auto span = std::ranges::upper_bound(spans, key, {}, &Span::until);
  return span != spans.end() && span->from <= key ? &members[span->member] : default_member();
}

const Table* PartitionMap::leaf_for(EvalContext& context, Bytes& key) const {
  const Member* member = member_for(context, key);
  if (member == nullptr) return nullptr;
  return member->map != nullptr ? member->map->leaf_for(context, key) : member->table;
}

bool PartitionMap::has_spans_of(const PartitionMap& other) const {
  const auto ends = [](const Span& span) { return std::tie(span.from, span.until); };
  return std::ranges::includes(spans, other.spans, {}, ends, ends);
}

void map_partitions(Catalog& catalog) {
  auto& maps = catalog.partition_maps;
  for (const auto& [oid, table] : catalog.tables) {
    if (table->is_partitioned())
      maps[oid] = std::make_shared<PartitionMap>(PartitionMap{table.get(), shape_of(table->partition_key)});
  }
  if (maps.empty()) return;
  for (const auto& [oid, table] : catalog.tables) {
    if (const auto parent = maps.find(table->partition_of); parent != maps.end())
      parent->second->members.push_back(
          {table.get(), table->is_partitioned() ? maps.at(oid).get() : nullptr});
  }
  for (const auto& map : std::views::values(maps)) order_members(*map);
  for (const auto& map : std::views::values(maps)) {
    std::map<ByteView, std::size_t> shapes;
    survey(*map, *map, shapes);
  }
}

bool partitions_are_whole(const Catalog& catalog) {
  const auto has_parent = [&](const auto& table) {
    return table->partition_of == 0 || catalog.tables.contains(table->partition_of);
  };
  const auto is_disjoint = [](const auto& map) {
    const auto overlap = [](const Span& one, const Span& next) { return one.until > next.from; };
    return std::ranges::adjacent_find(map->spans, overlap) == map->spans.end() &&
           (map->members.size() < 2 || !map->members.end()[-2].table->bound.is_default());
  };
  return std::ranges::all_of(std::views::values(catalog.tables), has_parent) &&
         std::ranges::all_of(std::views::values(catalog.partition_maps), is_disjoint);
}

bool encode_partition_key(const Table& partitioned, EvalContext& context, Bytes& key) {
  key.clear();
  bool has_null = false;
  for (const KeyPart& part : partitioned.partition_key.parts) {
    const Value value =
        part.expression ? part.expression.folded->evaluate(context) : context.row[part.column];
    append_key(part.type, value, {}, key);
    has_null = has_null || value.is_null();
  }
  return !has_null;
}

std::vector<Span> spans_of(const Table& partitioned, const PartitionBound& bound) {
  if (!bound.from.empty())
    return {{encode_bound(partitioned, bound.from), encode_bound(partitioned, bound.to)}};
  std::vector<Span> spans;
  for (const BoundValue& value : bound.listed) {
    const Bytes key = encode_bound(partitioned, {&value, 1});
    spans.push_back({key, key + kAfterKeyPrefix});
  }
  return spans;
}

bool is_within_bounds(const Catalog& catalog, const Table& table, EvalContext& context, Bytes& key) {
  if (table.partition_of == 0) return true;
  const PartitionMap& siblings = partition_map(catalog, table.partition_of);
  const PartitionMap::Member* member = siblings.member_for(context, key);
  return member != nullptr && member->table->oid == table.oid &&
         is_within_bounds(catalog, *siblings.table, context, key);
}

std::vector<const Table*> lineage_of(const Catalog& catalog, const Table& table) {
  std::vector<const Table*> lineage{&table};
  while (const Table* parent = catalog.find_table(lineage.back()->partition_of)) lineage.push_back(parent);
  return lineage;
}

bool is_at_or_under(const Catalog& catalog, const Table& table, Oid ancestor) {
  if (table.oid == ancestor) return true;
  const Table* parent = catalog.find_table(table.partition_of);
  return parent != nullptr && is_at_or_under(catalog, *parent, ancestor);
}

std::vector<const Table*> tree_of(const Catalog& catalog, const Table& table) {
  std::vector<const Table*> tree{&table};
  for (std::size_t next = 0; next < tree.size(); ++next) {
    const auto map = catalog.partition_maps.find(tree[next]->oid);
    if (map == catalog.partition_maps.end()) continue;
    for (const PartitionMap::Member& member : map->second->members) tree.push_back(member.table);
  }
  return tree;
}

bool is_row_of_partition(const Catalog& catalog, TypeId row, TypeId parents_row) {
  const Table* table =
      is_composite(row) && row != TypeId::kRecord ? catalog.find_table(definer_of_row(row)) : nullptr;
  for (; table != nullptr && table->partition_of != 0; table = catalog.find_table(table->partition_of)) {
    if (row_type_of(table->partition_of) == parents_row) return true;
  }
  return false;
}

Bytes shape_of(Index index) {
  index.oid = index.constraint_oid = index.inherited_from = 0;
  index.name = index.comment = "";
  index.tree = {};
  index.state = IndexState::kValid;
  return encode_record(index);
}

}  // namespace tideline::sql
