#include "sql/catalog/schema.h"

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/error.h"
#include "sql/types/text.h"

namespace tideline::sql {

bool Index::has_expressions() const { return std::ranges::count(parts, kNoColumn, &KeyPart::column) > 0; }

bool Index::any_expression(const std::function<bool(const Expr&)>& test) const {
  const auto passes = [&](const StoredExpr& expr) { return expr && test(*expr.bound); };
  return passes(predicate) || std::ranges::any_of(parts, passes, &KeyPart::expression);
}

std::string_view Trigger::word_for(Flags operation) {
  if (operation == kInsert) return "INSERT";
  if (operation == kUpdate) return "UPDATE";
  return operation == kDelete ? "DELETE" : "TRUNCATE";
}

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

std::uint16_t Table::number_of(std::uint16_t column) const {
  for (const DroppedColumn& dropped : dropped_columns) {
    if (dropped.number <= column) ++column;
  }
  return column;
}

bool Table::has_constraint(std::string_view constraint) const {
  const auto is_key = [&](const Index& index) {
    return index.constraint_oid != 0 && index.name == constraint;
  };
  const auto is_not_null = [&](const Column& column) {
    return column.not_null && column.not_null_name == constraint;
  };
  const auto is_trigger = [&](const Trigger& trigger) {
    return trigger.is_constraint() && trigger.constraint_name == constraint;
  };
  return std::ranges::any_of(indexes, is_key) || std::ranges::any_of(columns, is_not_null) ||
         std::ranges::count(checks, constraint, &Check::name) > 0 ||
         std::ranges::any_of(triggers, is_trigger) ||
         std::ranges::count(foreign_keys, constraint, &ForeignKey::name) > 0;
}

bool Table::in_key(std::uint16_t column) const {
  const Index* key = primary_key();
  return key != nullptr && key_is_lossless(columns[column].type.id) &&
         std::ranges::find(key->parts, column, &KeyPart::column) != key->parts.end();
}

void Table::lay_out() {
  codec = {};
  auto dropped = dropped_columns.begin();
  const auto pass_dropped = [&](std::size_t until) {
    for (; dropped != dropped_columns.end() && dropped->number < until; ++dropped)
      codec.add_dropped_column(dropped->type, dropped->stored);
  };
  for (std::size_t i = 0; i < columns.size(); ++i) {
    const auto column = static_cast<std::uint16_t>(i);
    pass_dropped(number_of(column));
    codec.add_column(columns[i].type.id, columns[i].missing.get(), !in_key(column));
  }
  pass_dropped(kMaxColumns);

  index_shape.clear();
  if (partition_of == 0 && !is_partitioned()) return;
  for (const Index& index : indexes) index_shape.append(shape_of(index)).append(bytes_of(index.state));
}

const RelationName* Catalog::find_name(Oid schema, std::string_view name) const {
  const auto found = names.find({schema, std::string(name)});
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
  const auto found = roles_by_oid.find(oid);
  return found == roles_by_oid.end() ? nullptr : found->second;
}

std::optional<std::string> Catalog::name_of(Oid relation) const {
  const auto found =
      std::ranges::find_if(names, [&](const auto& entry) { return entry.second.oid == relation; });
  if (found == names.end()) return std::nullopt;
  return found->first.second;
}

// Shortens the longer of the two names first, as PostgreSQL does.
std::string join_names(std::string_view first, std::string_view second, std::string_view suffix) {
  const std::size_t room = kMaxNameBytes - suffix.size() - (second.empty() ? 1 : 2);
  std::size_t first_size = first.size();
  std::size_t second_size = second.size();
  while (first_size + second_size > room) --(first_size > second_size ? first_size : second_size);
  return fmt::format("{}{}{}_{}", clip_to_bytes(first, first_size), second.empty() ? "" : "_",
                     clip_to_bytes(second, second_size), suffix);
}

void mark_columns(const StoredExpr& expr, std::vector<bool>& columns) {
  if (!expr) return;
  (void)any_node(*expr.bound, [&](const Expr& node) {
    if (node.kind == ExprKind::kColumn) columns[node.index] = true;
    return false;
  });
}

void append_key_parts(std::span<const KeyPart> parts, const Value* row, Bytes& out) {
  for (const KeyPart& part : parts) append_key(part.type, row[part.column], part.order, out);
}

}  // namespace tideline::sql
