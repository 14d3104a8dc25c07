#include "sql/exec/key_watcher.h"

#include <algorithm>

#include "sql/exec/reference.h"

namespace tideline::sql {

bool same_key_value(TypeId type, Value left, Value right) {
  if (left.is_null() || right.is_null()) return left.is_null() == right.is_null();
  return compare(type, left, right) == 0;
}

KeyWatcher::KeyWatcher(const Execution& execution, const Table& table)
    : execution_(execution), table_(table) {
  for (const ForeignKey& key : table.foreign_keys) as_child_.push_back({&key, table.oid, key.columns});
  for (const Oid child : table.children) {
    for (const ForeignKey& key : execution.catalog->tables.at(child)->foreign_keys) {
      if (key.parent == table.oid) as_parent_.push_back({&key, child, parent_columns(table, key)});
    }
  }
  // Actions are taken in the order in which their keys were made.
  std::ranges::sort(as_parent_, {}, [](const Watch& watch) { return watch.key->oid; });
}

void KeyWatcher::limit_updates_to(const std::vector<bool>& assigned) {
  for (std::vector<Watch>* watches : {&as_parent_, &as_child_}) {
    for (Watch& watch : *watches)
      watch.assigned =
          std::ranges::any_of(watch.columns, [&](std::uint16_t column) { return assigned[column]; });
  }
}

bool KeyWatcher::watches_updates() const {
  return std::ranges::any_of(as_parent_, &Watch::assigned) ||
         std::ranges::any_of(as_child_, &Watch::assigned);
}

void KeyWatcher::pack(const Watch& watch, const Value* row) {
  for (const std::uint16_t column : watch.columns) pack_value(row[column], values_);
}

std::size_t KeyWatcher::Watch::nulls_in(const Value* row) const {
  return std::ranges::count_if(columns, [&](std::uint16_t column) { return row[column].is_null(); });
}

bool KeyWatcher::Watch::needs_parent(const Value* row) const {
  return key->match_full ? nulls_in(row) < columns.size() : nulls_in(row) == 0;
}

void KeyWatcher::add_for_child(const Watch& watch, const Value* row, ByteView row_key) {
  if (!watch.needs_parent(row)) return;
  values_.clear();
  pack(watch, row);
  execution_.runtime().key_checks.add(
      *watch.key, {{KeyEvent::kChildWritten, watch.child, watch.key->oid}, row_key, values_});
}

void KeyWatcher::add_for_parent(const Watch& watch, const Value* before, const Value* after) {
  if (watch.nulls_in(before) > 0) return;
  values_.clear();
  pack(watch, before);
  if (after != nullptr) pack(watch, after);
  const KeyEvent::Kind kind = after != nullptr ? KeyEvent::kParentUpdated : KeyEvent::kParentErased;
  execution_.runtime().key_checks.add(*watch.key, {{kind, watch.child, watch.key->oid}, {}, values_});
}

void KeyWatcher::inserted(const Value* row, ByteView row_key) {
  for (const Watch& watch : as_child_) {
    execution_.runtime().key_checks.mark_pending(*watch.key, watch.child);
    add_for_child(watch, row, row_key);
  }
}

void KeyWatcher::erased(const Value* row) {
  for (const Watch& watch : as_parent_) add_for_parent(watch, row, nullptr);
}

void KeyWatcher::updated(const Value* before, const Value* after, ByteView row_key, bool own, bool moved) {
  // A cascade passes on even a change that leaves the key equal, as from 1.0 to 1.00.
  const auto is_identical = [&](std::uint16_t column) { return identical(before[column], after[column]); };
  const auto is_equal = [&](std::uint16_t column) {
    return same_key_value(table_.columns[column].type.id, before[column], after[column]);
  };
  for (const Watch& watch : as_parent_) {
    if (watch.assigned && !std::ranges::all_of(watch.columns, is_identical))
      add_for_parent(watch, before, after);
  }
  for (const Watch& watch : as_child_) {
    if (own && watch.needs_parent(after))
      execution_.runtime().key_checks.mark_pending(*watch.key, watch.child);
    // An earlier event would not find a row that has moved. PostgreSQL checks any second write, which shows
    // only on a row that was never checked.
    if ((own && (moved || watch.key->not_valid)) ||
        (watch.assigned && !std::ranges::all_of(watch.columns, is_equal)))
      add_for_child(watch, after, row_key);
  }
}

}  // namespace tideline::sql
