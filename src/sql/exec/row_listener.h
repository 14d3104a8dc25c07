// Whoever must know of each row that a statement changes: see S19 in ../README.md.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "sql/catalog/schema.h"

namespace tideline::sql {

struct Execution;

// Valid during the call. Rows are arrays with a value for each column.
struct RowChange {
  const Value* before = nullptr;  // Only the columns of mark_old_columns() are sure to be there.
  const Value* after = nullptr;   // An erasure has one if the row moves to another partition.
  ByteView key;                   // That of the new row, if there is one.
  enum class Kind : std::uint8_t { kInsert, kUpdate, kErase } kind;
  bool moved = false;           // An update has given it this key.
  bool written_before = false;  // An update has met this transaction's own version.
};

// One for each TableWriter, so it is part of a plan and keeps nothing of a session.
class RowListener {
 public:
  virtual ~RowListener() = default;

  virtual void mark_old_columns(std::vector<bool>& columns) const = 0;
  // No other columns will change.
  virtual void limit_updates_to(const std::vector<bool>& /*assigned*/) {}
  // One that says no may miss those changes, which can then be made in batches.
  [[nodiscard]] virtual bool needs_updates() const { return true; }
  [[nodiscard]] virtual bool needs_erasures() const { return true; }

  // Once for each row, in the order of the writes. The statement may still fail, and a batch's rows are not
  // yet in their trees. So a listener only queues its work, for the end of the statement or the commit.
  virtual void row_changed(const RowChange& change) = 0;
  // Follows the erasure of a row that moves, with what the other partition has stored. That is null if a
  // trigger has left the row out.
  virtual void row_arrived(const Value* /*before*/, const Value* /*stored*/) {}
};

// Gives null for a table that does not concern it. That may depend only on the execution's catalog.
using RowListenerSource = std::function<std::unique_ptr<RowListener>(const Execution&, const Table&)>;
using RowListeners = std::vector<std::unique_ptr<RowListener>>;

}  // namespace tideline::sql
