// A foreign key, bound to one version of the catalog: finds a child's parent and a parent's children.
#pragma once

#include "sql/exec/target_writers.h"

namespace tideline::sql {

[[nodiscard]] const Index& referenced_index(const Table& parent, const ForeignKey& key);
// The child and its key, or the partitioned table and the key from which it has inherited that.
[[nodiscard]] std::pair<const Table*, const ForeignKey*> origin_of(const Catalog& catalog, const Table& child,
                                                                   const ForeignKey& key);

inline constexpr SqlState kForeignKeyViolation = "23503";

// The column of the parent that each of the key's columns refers to.
[[nodiscard]] std::vector<std::uint16_t> parent_columns(const Table& parent, const ForeignKey& key);

[[nodiscard]] inline bool changes_children(KeyAction action) {
  return action != KeyAction::kNone && action != KeyAction::kRestrict;
}

class Reference {
 public:
  Reference(Runtime& runtime, CatalogPtr catalog, const Table& child, const ForeignKey& key);

  [[nodiscard]] const ForeignKey& key() const { return key_; }
  [[nodiscard]] const Table& declarer() const { return declarer_; }
  void lock_other_table(QueuedEvent::Kind kind, KeyAction action);
  // `snapshot` was taken after that lock, and sees this catalog.
  void handle(const QueuedEvent& event, KeyAction action, const txn::Snapshot& snapshot);
  // Tests every row of the child. It locks none, so the key must already be in force for all writers.
  void verify_all(const txn::Snapshot& snapshot);
  // Throws if a row of the child has its parent in or under this partition, which must be locked against row
  // locks.
  void verify_none_under(const Table& partition, const txn::Snapshot& snapshot);

 private:
  // Values come in the order of the foreign key's columns.
  using Values = std::span<const Value>;
  using ChildVisitor = std::function<void(txn::Row& row)>;

  void choose_child_index();
  [[nodiscard]] std::size_t searchable_parts(const Index& index) const;
  [[nodiscard]] std::size_t position_of(std::uint16_t child_column) const;

  // These give a key of the parent's index. False for a NULL.
  bool encode(Values of_parent, Bytes& out) const;
  bool encode_child(Values of_child, Bytes& out);
  Values take_columns(const txn::Row& row, const RowDecoder& decoder, std::span<const std::uint16_t> columns);
  bool child_matches(const txn::Row& row);

  // Turns to the parent, or its leaf, that would have `wanted_`. Gives the index there, or null if there is
  // no leaf.
  const Index* locate_parent();
  [[nodiscard]] bool bounds_rule_out(const Table& partition) const;
  bool find_parent(const txn::Snapshot& snapshot);
  bool lock_parent(const txn::Snapshot& snapshot);
  bool child_still_has(ByteView row_key, Values values, const txn::Snapshot& snapshot);
  void check_child(ByteView row_key, Values values, const txn::Snapshot& snapshot);
  void for_each_child(Values of_parent, const txn::Snapshot& snapshot, const ChildVisitor& visit);
  void forbid_children(Values of_parent, KeyAction action, const txn::Snapshot& snapshot);
  // False if a trigger may have kept one with its parent.
  bool change_children(const QueuedEvent& event, KeyAction action, Values before, Values after,
                       const txn::Snapshot& own);
  txn::Outcome update_child(txn::Row& row, TableWriter& writer, KeyAction action,
                            std::span<const std::uint16_t> columns, Values of_parent);
  TargetWriters& writers_for(std::optional<TargetWriters>& writers, Trigger::Flags operation,
                             std::span<const std::uint16_t> assigned);
  [[nodiscard]] bool is_seen_by_transaction(const txn::Row& row);

  [[nodiscard]] std::string describe(const Table& table, std::span<const std::uint16_t> columns,
                                     Values values) const;
  [[nodiscard]] SqlError orphan(Values of_child) const;

  Runtime& runtime_;
  txn::Transaction& transaction_;
  const Table& child_;
  const ForeignKey& key_;
  const Table& declarer_;  // See origin_of().
  const Table& parent_;
  const Index& parent_index_;
  std::vector<std::uint16_t> parent_columns_;
  std::vector<bool> parent_marks_;
  std::vector<bool> child_marks_;
  std::vector<std::size_t> key_order_;  // For each part of the parent's index, the key's column.
  std::vector<ExprPtr> to_parent_;      // Casts of the child's values; null where they encode alike.
  std::vector<ExprPtr> to_child_;
  RowDecoder parent_decoder_;
  RowDecoder child_decoder_;  // Of the key's columns.
  RowDecoder whole_child_;
  const Index* child_index_ = nullptr;
  std::size_t child_index_parts_ = 0;

  Execution execution_;
  std::optional<TargetWriters> on_delete_;
  std::optional<TargetWriters> on_update_;

  Oid written_ = child_.oid;  // Or the leaf of it that has the row which is being checked.
  Bytes wanted_;              // The parent's key.
  Bytes other_key_;
  Bytes range_;
  std::vector<Value> event_values_;
  std::vector<Value> taken_;
  std::vector<Value> converted_;
  std::vector<Value> row_;
  std::vector<Value> new_row_;
  txn::Row entry_;
  txn::Row found_;
  Arena arena_;
};

}  // namespace tideline::sql
