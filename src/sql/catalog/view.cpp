#include "sql/catalog/view.h"

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/catalog/routine.h"
#include "sql/types/array.h"

namespace tideline::sql {

std::set<Oid> View::needs() const {
  std::set<Oid> all(grouping_keys.begin(), grouping_keys.end());
  for (const Mention& mention : mentions) {
    if (mention.kind == Mention::Kind::kRelation) all.insert(mention.oid);
    if (mention.kind == Mention::Kind::kLiteral && TypeId{mention.oid} == TypeId::kRegclass)
      all.insert(static_cast<Oid>(mention.value.get().as_integer()));
  }
  return all;
}

bool View::uses_column(Oid relation, std::uint16_t number) const {
  return std::ranges::any_of(mentions, [&](const Mention& mention) {
    const auto column = std::ranges::find(mention.columns, number, &MentionedColumn::number);
    return mention.oid == relation && column != mention.columns.end() && column->used;
  });
}

const View* find_view(const Catalog& catalog, Oid oid) {
  const auto found = catalog.views.find(oid);
  return found == catalog.views.end() || found->second->materialized ? nullptr : found->second.get();
}

const Object* find_object_with_oid(const Catalog& catalog, Oid oid) {
  const Object* found = nullptr;
  const auto look_in = [&](const auto&... kinds) {
    ((found = kinds.contains(oid) ? kinds.at(oid).get() : found), ...);
  };
  look_in(catalog.tables, catalog.sequences, catalog.views, catalog.schemas, catalog.routines, catalog.types);
  return found;
}

std::set<Oid> types_used_by(const View& view) {
  std::set<Oid> types;
  const auto add = [&](TypeId type) { add_definer_of({type}, types); };
  // A regtype may hold any number.
  const auto add_named = [&](Value regtype) {
    if (const TypeId type{static_cast<Oid>(regtype.as_integer())}; is_user_type(type)) add(type);
  };
  for (const ViewColumn& column : view.columns) add(column.type.id);
  for (const Mention& mention : view.mentions) {
    if (mention.kind == Mention::Kind::kType || mention.kind == Mention::Kind::kRoutine)
      types.insert(mention.oid);
    if (mention.kind != Mention::Kind::kLiteral) continue;
    const TypeId type{mention.oid};
    add(type);
    if (type == TypeId::kRegtype) add_named(mention.value.get());
    if (info_of(type).element == TypeId::kRegtype)
      std::ranges::for_each(array_elements(mention.value.get()), add_named);
  }
  return types;
}

std::vector<MentionedColumn> columns_of(const Catalog& catalog, Oid relation) {
  std::vector<MentionedColumn> columns;
  const auto next = [&] { return static_cast<std::uint16_t>(columns.size()); };
  if (const Table* table = catalog.find_table(relation)) {
    for (const Column& column : table->columns) columns.push_back({table->number_of(next()), column.name});
  } else if (const View* view = find_view(catalog, relation)) {
    for (const ViewColumn& column : view->columns) columns.push_back({next(), column.name});
  }
  return columns;
}

bool is_whole(const Catalog& catalog) {
  const auto exists = [&](Oid oid) {
    return oid < kFirstUserOid || find_object_with_oid(catalog, oid) != nullptr;
  };
  const auto has_needs = [&](const auto& entry) {
    return exists(entry.second->schema) && std::ranges::all_of(types_used_by(*entry.second), exists);
  };
  const auto has_relatives = [&](const auto& entry) {
    return std::ranges::all_of(entry.second->children, exists) &&
           std::ranges::all_of(entry.second->foreign_keys, exists, &ForeignKey::parent);
  };
  const auto has_relations = [&](const auto& entry) {
    return std::ranges::all_of(entry.second->mentions, [&](const Mention& mention) {
      return mention.kind != Mention::Kind::kRelation || exists(mention.oid);
    });
  };
  const auto has_holders = [&](const auto& entry) {
    return exists(entry.second->schema) && exists(entry.second->owning_table);
  };
  return partitions_are_whole(catalog) && std::ranges::all_of(catalog.types, has_needs) &&
         std::ranges::all_of(catalog.routines, has_needs) && std::ranges::all_of(catalog.tables, has_needs) &&
         std::ranges::all_of(catalog.tables, has_relatives) &&
         std::ranges::all_of(catalog.views, has_needs) && std::ranges::all_of(catalog.views, has_relations) &&
         std::ranges::all_of(catalog.sequences, has_holders);
}

}  // namespace tideline::sql
