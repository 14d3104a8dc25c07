#include "sql/catalog/schema.h"

#include <algorithm>

namespace tideline::sql {

std::optional<std::uint16_t> Table::find_column(std::string_view column) const {
  const auto found = std::ranges::find(columns, column, &Column::name);
  if (found == columns.end()) return std::nullopt;
  return static_cast<std::uint16_t>(found - columns.begin());
}

std::vector<std::string> Table::column_names() const {
  std::vector<std::string> all;
  all.reserve(columns.size());
  for (const Column& column : columns) all.push_back(column.name);
  return all;
}

bool Table::in_key(std::uint16_t column) const {
  const Index* key = primary_key();
  return key != nullptr && key_is_lossless(columns[column].type.id) &&
         std::ranges::find(key->parts, column, &KeyPart::column) != key->parts.end();
}

void Table::lay_out() {
  codec = {};
  for (std::size_t i = 0; i < columns.size(); ++i) {
    codec.add_column(columns[i].type.id, columns[i].missing.get(), !in_key(static_cast<std::uint16_t>(i)));
  }
}

const RelationName* Catalog::find_name(std::string_view name) const {
  const auto found = names.find(name);
  return found == names.end() ? nullptr : &found->second;
}

const Table* Catalog::find_table(Oid oid) const {
  const auto found = tables.find(oid);
  return found == tables.end() ? nullptr : found->second.get();
}

const Sequence* Catalog::find_sequence(Oid oid) const {
  const auto found = sequences.find(oid);
  return found == sequences.end() ? nullptr : found->second.get();
}

const StoredRole* Catalog::find_role(std::string_view name) const {
  const auto found = roles.find(name);
  return found == roles.end() ? nullptr : &found->second;
}

const StoredRole* Catalog::find_role(Oid oid) const {
  const auto found = std::ranges::find_if(roles, [&](const auto& entry) { return entry.second.oid == oid; });
  return found == roles.end() ? nullptr : &found->second;
}

std::optional<std::string> Catalog::name_of(Oid relation) const {
  const auto found =
      std::ranges::find_if(names, [&](const auto& entry) { return entry.second.oid == relation; });
  if (found == names.end()) return std::nullopt;
  return found->first;
}

void append_key_parts(std::span<const KeyPart> parts, const Value* row, Bytes& out) {
  for (const KeyPart& part : parts) append_key(part.type, row[part.column], part.order, out);
}

}  // namespace tideline::sql
