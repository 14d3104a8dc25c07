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

bool bears(const Catalog& catalog, Oid oid, Oid schema, std::string_view name) {
  const Object* object = find_object_with_oid(catalog, oid);
  return object != nullptr && object->schema == schema && object->name == name;
}

bool has_newer_namesake(const Catalog& seen, const Catalog& newest, Oid schema, const Object& object) {
  if (seen.routines.contains(object.oid)) {
    const auto [first, end] = newest.routine_names.equal_range({schema, object.name});
    return std::any_of(
        first, end, [&](const auto& entry) { return !bears(seen, entry.second->oid, schema, object.name); });
  }
  const RelationName* relation = newest.find_name(schema, object.name);
  const UserType* type = find_user_type(newest, schema, object.name);
  const RelationName* relation_then = seen.find_name(schema, object.name);
  return (relation != nullptr && (relation_then == nullptr || relation_then->oid != relation->oid)) ||
         (type != nullptr && !bears(seen, type->oid, schema, object.name));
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

void require_no_newer_namesakes(const Runtime& runtime, const Catalog& seen, const Catalog& newest,
                                const std::set<Oid>& changed, const std::set<Oid>& relied_on) {
  std::set<Oid> named = relied_on;
  for (const Oid oid : changed) {
    if (seen.views.contains(oid)) named.merge(seen.views.at(oid)->needs());
    if (!seen.tables.contains(oid) || !seen.tables.at(oid)->calls_routines) continue;
    for (const auto& [callee, routine] : seen.routines) named.insert(callee);  // A body may name any.
  }
  const std::vector<Oid> path = runtime.search_path(newest, false);
  for (const Oid oid : named) {
    const Object* object = find_object_with_oid(seen, oid);
    if (object == nullptr || seen.schemas.contains(oid)) continue;
    const auto has_one = [&](Oid schema) { return has_newer_namesake(seen, newest, schema, *object); };
    const std::optional<Oid> home = find_schema(newest, schema_name(seen, object->schema));
    if ((home && has_one(*home)) || std::ranges::any_of(path, has_one)) throw definition_conflict();
  }
}

}  // namespace tideline::sql
