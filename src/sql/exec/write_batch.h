// Lets a statement that writes many rows write them a leaf at a time.
#pragma once

#include <functional>
#include <vector>

#include "sql/catalog/rows.h"
#include "sql/exec/runtime.h"
#include "sql/spill/sorter.h"

namespace tideline::sql {

// Writes to one tree, kept in their order until flush().
class WriteBuffer {
 public:
  // Must make the write with this number itself, by the calls for single rows.
  using Fallback = std::function<void(std::size_t number, const txn::BatchWrite& write)>;
  // Hears of the other writes, in their order with those.
  using Observer = std::function<void(std::span<const txn::BatchWrite> written)>;

  explicit WriteBuffer(MemoryAccount* account = nullptr) : arena_(account) {}

  void add(txn::BatchWrite::Action action, ByteView key, ByteView value,
           const txn::RowHeader* replaces = nullptr) {
    txn::BatchWrite& write = writes_.emplace_back();
    write.action = action;
    write.key = arena_.copy(key);
    write.value = arena_.copy(value);
    if (replaces != nullptr) write.replaces = *replaces;
    bytes_ += key.size() + value.size();
  }
  [[nodiscard]] std::size_t size() const { return writes_.size(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] bool full() const { return writes_.size() >= kMaxWrites || bytes_ >= kMaxBytes; }
  void flush(Runtime& runtime, const txn::Snapshot& snapshot, TreeId tree, const Fallback& fallback,
             const Observer& observer = {}) {
    runtime.check_interrupts();
    flush(runtime.transaction, snapshot, tree, fallback, observer);
  }
  void flush(txn::Transaction& transaction, const txn::Snapshot& snapshot, TreeId tree,
             const Fallback& fallback, const Observer& observer = {});

 private:
  static constexpr std::size_t kMaxWrites = 512;
  static constexpr std::size_t kMaxBytes = 60 * kKiB;

  std::vector<txn::BatchWrite> writes_;
  std::size_t bytes_ = 0;
  Arena arena_;
};

// Changes to secondary indexes, made in key order at the end of the statement. That is safe for
// entries that cannot conflict: their rows are locked, and the statement does not see its own writes.
class DeferredEntries {
 public:
  DeferredEntries(Runtime& runtime, const Table& table)
      : runtime_(runtime), table_(table), sorter_(runtime.services.workspace, runtime) {}

  // For the buffered row with this number, which may yet turn out not to be written.
  void propose(std::size_t row, const Index& index, const IndexEntry& entry, txn::BatchWrite::Action action);
  void withdraw(std::size_t row);
  // The remaining rows have been written.
  void accept();
  void apply(const txn::Snapshot& snapshot);

 private:
  struct Proposal {
    std::size_t row;
    ByteView key;      // The index's position, then the entry's key.
    ByteView payload;  // The action, then the entry's value.
    bool withdrawn = false;
  };

  void flush(const txn::Snapshot& snapshot, const Index& index);

  Runtime& runtime_;
  const Table& table_;
  std::vector<Proposal> proposals_;
  Arena arena_{runtime_.memory};
  Sorter sorter_;
  WriteBuffer buffer_;
};

[[nodiscard]] SqlError damaged_index(const Index& index);

}  // namespace tideline::sql
