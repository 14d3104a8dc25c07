// How a table's rows and index entries map to the keys and values of trees.
#pragma once

#include <vector>

#include "sql/catalog/schema.h"
#include "sql/expr/context.h"

namespace tideline::sql {

// Takes some columns out of a key.
class KeyDecoder {
 public:
  KeyDecoder() = default;
  // Those of `parts` that are `wanted` and that a key gives back exactly.
  KeyDecoder(std::span<const KeyPart> parts, const std::vector<bool>& wanted);

  void decode(ByteView key, Value* row, Arena& arena) const {
    for (const auto& [part, taken] : steps_) {
      if (taken) {
        row[part.column] = take_key(part.type, part.order, key, arena);
      } else {
        skip_key(part.type, part.order, key);
      }
    }
  }

 private:
  std::vector<std::pair<KeyPart, bool>> steps_;
};

// Takes the wanted columns out of a stored row, and leaves the others alone.
class RowDecoder {
 public:
  RowDecoder(const Table& table, const std::vector<bool>& wanted);
  explicit RowDecoder(const Table& table)
      : RowDecoder(table, std::vector<bool>(table.columns.size(), true)) {}

  // For the rows of another table of the same tree of partitions.
  void turn_to(const Table& partition, const std::vector<bool>& wanted) {
    if (&partition != table_ && partition.index_shape != table_->index_shape) *this = {partition, wanted};
    table_ = &partition;
  }

  [[nodiscard]] const Table& table() const { return *table_; }
  [[nodiscard]] txn::Fetch fetch() const { return stored_.empty() ? txn::Fetch::kKeys : txn::Fetch::kValues; }
  [[nodiscard]] txn::Columns used() const { return used_; }
  void decode(const txn::Row& stored, Value* row, Arena& arena) const {
    key_.decode(stored.key, row, arena);
    if (!stored_.empty()) table_->codec.decode(stored.value, stored_, {row, table_->columns.size()});
  }

 private:
  const Table* table_;
  KeyDecoder key_;
  std::vector<std::uint16_t> stored_;
  txn::Columns used_ = txn::kNoColumns;
};

// Under the default settings, whatever the session's.
[[nodiscard]] Value evaluate_for_index(const StoredExpr& expr, const EvalContext& context);

// A row's entry in a secondary index.
struct IndexEntry {
  // `context.row` is the row. Afterwards `present` is false if a partial index leaves it out.
  void build(const Index& index, EvalContext& context, ByteView row_key);
  // False also in a unique index, if a NULL makes the key distinct from all others.
  [[nodiscard]] bool is_unique() const { return exclusive; }
  [[nodiscard]] bool same_as(const IndexEntry& other) const {
    return present == other.present && (!present || (key == other.key && value == other.value));
  }

  bool present = false;
  bool exclusive = false;
  Bytes key;
  Bytes value;
};

// Takes the wanted columns out of an entry of a secondary index: from its parts, its INCLUDE and its row's
// key.
class EntryDecoder {
 public:
  EntryDecoder(const Table& table, const Index& index, const std::vector<bool>& wanted);

  void decode(const txn::Row& entry, Value* row, Arena& arena) const;

 private:
  const Index& index_;
  KeyDecoder parts_;
  KeyDecoder row_key_;
  std::vector<bool> wanted_;
};

// The key of the row that an entry of a secondary index stands for.
[[nodiscard]] ByteView row_key_of(const Index& index, const txn::Row& entry);

// Replaces `out` with a row's stored value. `memory` first grows to pay for a large one.
void encode_row(const Table& table, const Value* row, Bytes& out, MemoryCharge& memory);

// The key of a new row: its primary key, or else the next row number.
void append_row_key(txn::Transaction& transaction, const Table& table, const Value* row, Bytes& out);

// "(a, b)=(1, x)", from the start of a key of `index`.
[[nodiscard]] std::string describe_key(const Table& table, const Index& index, ByteView key,
                                       const FormatContext& context);

}  // namespace tideline::sql
