#include "sql/exec/key_watcher.h"

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/exec/reference.h"

namespace tideline::sql {
namespace {

class KeyWatcher final : public RowListener {
 public:
  KeyWatcher(const Execution& execution, const Table& table);

  void mark_old_columns(std::vector<bool>& columns) const override;
  void limit_updates_to(const std::vector<bool>& assigned) override;
  [[nodiscard]] bool needs_updates() const override;
  [[nodiscard]] bool needs_erasures() const override { return !as_parent_.empty(); }
  void row_changed(const RowChange& change) override;
  void row_arrived(const Value* before, const Value* stored) override;

 private:
  struct Watch {
    [[nodiscard]] std::size_t nulls_in(const Value* row) const;
    [[nodiscard]] bool needs_parent(const Value* row) const;
    [[nodiscard]] QueuedEvent::Head child_written(const Table& leaf) const {
      return QueuedEvent::head_for(QueuedEvent::kChildWritten, *key, child, leaf.oid);
    }

    const ForeignKey* key;
    Oid child;
    std::vector<std::uint16_t> columns;  // Of this table.
    bool assigned = false;
  };

  void updated(const RowChange& change);
  [[nodiscard]] const Table& parent_of(const Watch& watch) const {
    return *execution_.catalog->tables.at(watch.key->parent);
  }
  void pack(const Watch& watch, const Value* row);
  [[nodiscard]] bool moves_turn(const Watch& watch, const RowChange& change) const;
  void add_for_child(const Watch& watch, const RowChange& change);
  void add_for_parent(const Watch& watch, const Value* before, const Value* after);

  const Execution& execution_;
  const Table& table_;
  std::vector<Watch> as_parent_;
  std::vector<Watch> as_child_;
  bool assigns_referenced_ = false;
  Bytes values_;
};

KeyWatcher::KeyWatcher(const Execution& execution, const Table& table)
    : execution_(execution), table_(table) {
  // All partitions share one Reference, unless SET CONSTRAINTS or an error would show it.
  for (const ForeignKey& key : table.foreign_keys) {
    const auto [declarer, declared] = origin_of(*execution.catalog, table, key);
    const bool is_told_apart = key.deferrable || key.name != declared->name;
    as_child_.push_back(is_told_apart ? Watch{&key, table.oid, key.columns}
                                      : Watch{declared, declarer->oid, key.columns});
  }
  for (const Table* parent : lineage_of(*execution.catalog, table)) {
    for (const Oid oid : parent->children) {
      const Table& child = *execution.catalog->tables.at(oid);
      if (child.is_partitioned()) continue;  // Each of its leaves has the key too.
      for (const ForeignKey& key : child.foreign_keys) {
        if (key.parent == parent->oid) as_parent_.push_back({&key, oid, parent_columns(*parent, key)});
      }
    }
  }
  // Actions are taken in the order in which their keys were made.
  std::ranges::sort(as_parent_, {}, [](const Watch& watch) { return watch.key->oid; });
}

void KeyWatcher::mark_old_columns(std::vector<bool>& columns) const {
  for (const std::vector<Watch>* watches : {&as_parent_, &as_child_}) {
    for (const Watch& watch : *watches) {
      for (const std::uint16_t column : watch.columns) columns[column] = true;
    }
  }
}

void KeyWatcher::limit_updates_to(const std::vector<bool>& assigned) {
  for (std::vector<Watch>* watches : {&as_parent_, &as_child_}) {
    for (Watch& watch : *watches)
      watch.assigned =
          std::ranges::any_of(watch.columns, [&](std::uint16_t column) { return assigned[column]; });
  }
  assigns_referenced_ = std::ranges::any_of(as_parent_, &Watch::assigned);
}

bool KeyWatcher::needs_updates() const {
  return assigns_referenced_ || std::ranges::any_of(as_child_, &Watch::assigned);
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

bool KeyWatcher::moves_turn(const Watch& watch, const RowChange& change) const {
  return change.written_before && watch.key->deferrable &&
         execution_.runtime().events.has_deferrable_triggers();
}

void KeyWatcher::add_for_child(const Watch& watch, const RowChange& change) {
  if (!watch.needs_parent(change.after)) return;
  values_.clear();
  pack(watch, change.after);
  QueuedEvent::Head head = watch.child_written(table_);
  head.supersedes = moves_turn(watch, change);
  execution_.runtime().events.add({head, change.key, values_});
}

void KeyWatcher::add_for_parent(const Watch& watch, const Value* before, const Value* after) {
  if (watch.nulls_in(before) > 0) return;
  values_.clear();
  pack(watch, before);
  if (after != nullptr) pack(watch, after);
  const QueuedEvent::Kind kind = after != nullptr ? QueuedEvent::kParentUpdated : QueuedEvent::kParentErased;
  QueuedEvent::Head head = QueuedEvent::head_for(kind, *watch.key, watch.child, table_.oid);
  // Only checks can be put off, not actions.
  if ((after != nullptr ? watch.key->on_update : watch.key->on_delete) != KeyAction::kNone)
    head.deferrable = false;
  execution_.runtime().events.add({head, {}, values_});
}

// To a key on a partitioned table, a row that moves within it is only updated.
void KeyWatcher::row_arrived(const Value* before, const Value* stored) {
  Arena arena;
  EvalContext context{&execution_.runtime(), &arena, stored};
  for (const Watch& watch : as_parent_) {
    const Table& parent = parent_of(watch);
    if (!parent.is_partitioned()) continue;
    if (stored != nullptr && !is_within_bounds(*execution_.catalog, parent, context, values_)) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     R"(cannot move a row out of "{}", to which foreign key "{}" refers)", parent.name,
                     watch.key->name)
          .with_hint("Let the key refer to the topmost partitioned table.");
    }
    add_for_parent(watch, before, stored);
  }
}

void KeyWatcher::row_changed(const RowChange& change) {
  switch (change.kind) {
    case RowChange::Kind::kInsert:
      for (const Watch& watch : as_child_) {
        execution_.runtime().events.mark_pending(watch.child_written(table_));
        add_for_child(watch, change);
      }
      return;
    case RowChange::Kind::kUpdate:
      return updated(change);
    case RowChange::Kind::kErase:
      for (const Watch& watch : as_parent_) {
        if (change.after == nullptr || !parent_of(watch).is_partitioned())
          add_for_parent(watch, change.before, nullptr);
      }
  }
}

void KeyWatcher::updated(const RowChange& change) {
  const Value* before = change.before;
  const Value* after = change.after;
  const bool own = change.written_before;
  // A cascade passes on even a change that leaves the key equal, as from 1.0 to 1.00.
  const auto is_identical = [&](std::uint16_t column) { return identical(before[column], after[column]); };
  const auto is_equal = [&](std::uint16_t column) {
    return same_key_value(table_.columns[column].type.id, before[column], after[column]);
  };
  for (const Watch& watch : std::span(as_parent_).first(assigns_referenced_ ? as_parent_.size() : 0)) {
    if (watch.assigned && !std::ranges::all_of(watch.columns, is_identical))
      add_for_parent(watch, before, after);
  }
  for (const Watch& watch : as_child_) {
    if (own && watch.needs_parent(after))
      execution_.runtime().events.mark_pending(watch.child_written(table_));
    // As in PostgreSQL, any second write is checked. An earlier event would not find a row that has moved.
    if (own || (watch.assigned && !std::ranges::all_of(watch.columns, is_equal)))
      add_for_child(watch, change);
  }
}

}  // namespace

std::unique_ptr<RowListener> watch_foreign_keys(const Execution& execution, const Table& table) {
  const Table* referenced = &table;
  while (referenced->children.empty() && referenced->partition_of != 0)
    referenced = execution.catalog->find_table(referenced->partition_of);
  if (table.foreign_keys.empty() && referenced->children.empty()) return nullptr;
  if (execution.runtime().is_replica()) return nullptr;  // The publisher has checked, and sends each cascade.
  return std::make_unique<KeyWatcher>(execution, table);
}

bool same_key_value(TypeId type, Value left, Value right) {
  if (left.is_null() || right.is_null()) return left.is_null() == right.is_null();
  return compare(type, left, right) == 0;
}

}  // namespace tideline::sql
