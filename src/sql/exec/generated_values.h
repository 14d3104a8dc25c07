#pragma once

#include "sql/catalog/schema.h"
#include "sql/exec/execution.h"

namespace tideline::sql {

// Computes the generated columns of rows that are about to be written.
class GeneratedValues {
 public:
  GeneratedValues(Execution& execution, const Table& table);

  // Keeps to those that are `changed` or read such a column, and marks them too.
  void limit_to(std::vector<bool>& changed);
  // As BEFORE triggers see them.
  void clear(Value* row) const {
    for (const std::uint16_t column : columns_) row[column] = {};
  }
  // The values last until the next call.
  void fill(Value* row) {
    if (!columns_.empty()) [[unlikely]]
      compute(row);
  }
  void release_buffers() noexcept { arena_.reset(); }

 private:
  void compute(Value* row);

  Execution& execution_;
  const Table& table_;
  std::vector<std::uint16_t> columns_;
  Arena arena_{execution_.memory()};
};

}  // namespace tideline::sql
