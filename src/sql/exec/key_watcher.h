// Tells the session's KeyChecks of those writes to one table that concern a foreign key.
#pragma once

#include "sql/exec/execution.h"

namespace tideline::sql {

class KeyWatcher {
 public:
  KeyWatcher(const Execution& execution, const Table& table);

  void limit_updates_to(const std::vector<bool>& assigned);
  [[nodiscard]] bool watches_updates() const;

  void inserted(const Value* row, ByteView row_key);
  void erased(const Value* row);
  // `own`: this transaction had written the row before. `moved`: `row_key` is new.
  void updated(const Value* before, const Value* after, ByteView row_key, bool own, bool moved);

 private:
  struct Watch {
    [[nodiscard]] std::size_t nulls_in(const Value* row) const;
    [[nodiscard]] bool needs_parent(const Value* row) const;

    const ForeignKey* key;
    Oid child;
    std::vector<std::uint16_t> columns;  // Of this table.
    bool assigned = false;
  };

  void pack(const Watch& watch, const Value* row);
  void add_for_child(const Watch& watch, const Value* row, ByteView row_key);
  void add_for_parent(const Watch& watch, const Value* before, const Value* after);

  const Execution& execution_;
  const Table& table_;
  std::vector<Watch> as_parent_;
  std::vector<Watch> as_child_;
  Bytes values_;
};

// Whether a key sees no difference: 1.0 is 1.00, and NULL is NULL.
[[nodiscard]] bool same_key_value(TypeId type, Value left, Value right);

}  // namespace tideline::sql
