// The rows that one statement has updated or erased itself. A join or a WITH may bring such a row again,
// which is then passed over. To pass over one that a function or a trigger has changed would lose the
// statement's change.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "sql/exec/execution.h"
#include "sql/spill/keyed_store.h"

namespace tideline::sql {

class ChangedRows {
 public:
  explicit ChangedRows(Execution& execution) : execution_(execution), memory_(execution.memory()) {}

  static ChangedRows& of(Execution& execution) {
    if (!execution.changed_rows) execution.changed_rows = std::make_shared<ChangedRows>(execution);
    return *execution.changed_rows;
  }
  static std::size_t name_of(const Table& table, ByteView key) {
    return std::hash<ByteView>()(key) + table.oid;
  }

  void add(std::size_t name);
  [[nodiscard]] bool contains(std::size_t name);

 private:
  void store_recent();

  Execution& execution_;
  boost::unordered_flat_set<std::size_t> recent_;
  MemoryCharge memory_;
  // On disk. Each place is null or holds twice as many as the place before it can, so they are few.
  std::vector<std::unique_ptr<KeyedStore>> earlier_;
};

}  // namespace tideline::sql
