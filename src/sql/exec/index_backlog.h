#pragma once

#include <memory>

#include "sql/catalog/rows.h"
#include "sql/exec/execution.h"
#include "sql/spill/sorter.h"

namespace tideline::sql {

// One statement's changes to index entries that cannot meet a duplicate. The first few are made at
// once. The rest wait for the statement's end and are made in key order, so that an index larger than
// the cache is read once and not once a row. Nobody can tell: a statement does not see its own
// writes, and the entries belong to rows that it has locked.
class IndexBacklog {
 public:
  IndexBacklog(Execution& execution, const Table& table) : execution_(execution), table_(table) {}

  void insert(const Index& index, const IndexEntry& entry) {
    add(index, Action::kInsert, entry.key, entry.value);
  }
  void erase(const Index& index, const IndexEntry& entry) { add(index, Action::kErase, entry.key, {}); }
  void finish();
  void discard() noexcept;

 private:
  // In this order, as one row may take the key that another has left.
  enum class Action : char { kErase, kInsert };

  void add(const Index& index, Action action, ByteView key, ByteView value);
  void apply(const Index& index, Action action, ByteView key, ByteView value);

  Execution& execution_;
  const Table& table_;
  std::size_t applied_ = 0;
  std::unique_ptr<Sorter> waiting_;
  Bytes sort_key_;
};

[[noreturn]] void fail_index_mismatch(const Index& index);

}  // namespace tideline::sql
