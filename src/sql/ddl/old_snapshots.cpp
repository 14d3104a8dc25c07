#include "sql/ddl/old_snapshots.h"

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/view.h"

namespace tideline::sql {
namespace {

bool has_unique_names(const Catalog& catalog) {
  std::size_t relations = catalog.sequences.size();
  for (const auto& [oid, table] : catalog.tables) relations += 1 + table->indexes.size();
  for (const auto& [oid, view] : catalog.views) relations += view->materialized ? 0 : 1;
  std::set<std::tuple<Oid, std::string_view, std::vector<Oid>>> signatures;
  for (const auto& [oid, routine] : catalog.routines)
    signatures.emplace(routine->schema, routine->name, routine->signature());
  return catalog.names.size() == relations && signatures.size() == catalog.routines.size() &&
         catalog.schema_and_type_names.size() == catalog.schemas.size() + catalog.types.size();
}

// Nothing guards the functions of such an index any more, but the snapshot still reads it.
bool has_dropped_index_with_calls(const Catalog& seen, const Catalog& newest) {
  const auto has_call = [](const Expr& root) { return any_node(root, calls_routine); };
  for (const auto& [oid, table] : seen.tables) {
    for (const Index& index : table->indexes) {
      if (index.any_expression(has_call) && !newest.name_of(index.oid)) return true;
    }
  }
  return false;
}

// Any function may call it, and so fill a generated column or pass a check by its old body.
bool has_replaced_function(const Catalog& seen, const Catalog& newest) {
  return std::ranges::any_of(seen.routines, [&](const auto& entry) {
    const Routine& then = *entry.second;
    const Routine* now = find_routine(newest, then.oid);
    return now != nullptr &&
           (now->body != then.body || now->strict != then.strict || now->settings != then.settings);
  });
}

}  // namespace

void require_same_partitions(const Catalog& seen, const Catalog& newest, Oid table,
                             const std::set<Oid>& changed) {
  if (!seen.partition_maps.contains(table)) return;
  for (const PartitionMap::Member& member : partition_map(seen, table).members) {
    const Table* now = newest.find_table(member.table->oid);
    if ((now == nullptr || now->partition_of != table) && !changed.contains(member.table->oid))
      throw definition_conflict();
  }
}

void require_fitting_snapshot(const Catalog& seen, const Catalog& newest, const std::set<Oid>& changed,
                              const std::set<Oid>& relied_on) {
  const auto is_function_or_type = [&](Oid oid) {
    return seen.routines.contains(oid) || seen.types.contains(oid);
  };
  const auto was_renamed = [&](Oid oid) {
    if (!is_function_or_type(oid)) return false;
    const Object* then = find_object_with_oid(seen, oid);
    const Object* now = find_object_with_oid(newest, oid);
    return now != nullptr &&
           (now->name != then->name || schema_name(newest, now->schema) != schema_name(seen, then->schema));
  };
  const auto is_table_with_calls = [&](Oid oid) {
    return seen.tables.contains(oid) && seen.tables.at(oid)->calls_routines;
  };
  if (std::ranges::any_of(changed, is_table_with_calls) && has_replaced_function(seen, newest))
    throw definition_conflict();
  if (!is_whole(seen) || !has_unique_names(seen) || std::ranges::any_of(relied_on, was_renamed) ||
      (std::ranges::any_of(changed, is_function_or_type) && has_dropped_index_with_calls(seen, newest)))
    throw definition_conflict();
}

}  // namespace tideline::sql
