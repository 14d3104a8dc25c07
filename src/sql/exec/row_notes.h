// What a change of a published table leaves in the log, for src/changes to decode.
//
//   row      = action and flags, description (8), key (sized), old row (sized), stored value
//   TRUNCATE = action, pgoutput's options, description (8) ...
#pragma once

#include "sql/catalog/publications.h"
#include "sql/exec/execution.h"

namespace tideline::sql {

struct RowNote {
  static constexpr Actions kValueIsLarge = 128;  // Then it is the large value before this note.

  Actions action = 0;
  ByteView key;
  // The packed values of noted_old_columns(). If there are none, the old key of a row that has moved.
  ByteView old_row;
  ByteView value;
};

// For one TableWriter. It goes by the newest catalog, since a publication may be newer than the snapshot.
// None can begin to cover the table while the writer holds its lock.
class RowNotes {
 public:
  RowNotes(const Execution& execution, const Table& table);

  // Those that `before` must have. With any, updates and erasures cannot be made in batches.
  [[nodiscard]] static std::span<const std::uint16_t> old_columns(const Execution& execution,
                                                                  const Table& table);

  // Before a row is written.
  void expect(Actions action, ByteView value) const {
    if (txn::Transaction::is_large(value)) expect_large(action);
  }
  // After it, and before any other.
  void add(RowNote note, const Value* before = nullptr) {
    const Catalog& catalog = *execution_.runtime().latest_catalog();
    if (catalog.publishing) add(catalog, note, before);
  }
  void add(std::span<const txn::BatchWrite> written);

 private:
  void expect_large(Actions action) const;
  void add(const Catalog& catalog, RowNote note, const Value* before);

  const Execution& execution_;
  const Table& table_;
  bool has_old_values_;
  Bytes head_;
  Bytes old_values_;
};

void note_truncation(txn::Transaction& transaction, const Catalog& catalog, std::span<const Oid> tables,
                     bool cascades, bool restarts_identity);

}  // namespace tideline::sql
