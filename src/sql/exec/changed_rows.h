// The rows that one statement has updated or erased itself. A join or a WITH may bring such a row again,
// which is then passed over. To pass over one that a function or a trigger has changed would lose the
// statement's change.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "sql/exec/execution.h"

namespace tideline::sql {

class ChangedRows {
 public:
  explicit ChangedRows(MemoryAccount* account) : memory_(account) {}

  static ChangedRows& of(Execution& execution) {
    if (!execution.changed_rows) execution.changed_rows = std::make_shared<ChangedRows>(execution.memory());
    return *execution.changed_rows;
  }
  static std::size_t name_of(const Table& table, ByteView key) {
    return std::hash<ByteView>()(key) + table.oid;
  }

  void add(std::size_t name) {
    names_.insert(name);
    memory_.resize(names_.bucket_count() * (sizeof name + 1));
  }
  [[nodiscard]] bool contains(std::size_t name) const { return names_.contains(name); }

 private:
  boost::unordered_flat_set<std::size_t> names_;
  MemoryCharge memory_;
};

}  // namespace tideline::sql
