// Records in the order of their arrival, which several may read while more are added.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sql/spill/run.h"

namespace tideline::sql {

class RowStore {
 public:
  class Reader {
   public:
    explicit Reader(const RowStore& store) : store_(&store), memory_(store.account_) {}

    // Nothing while there is no further record. It is valid until this reader's next call.
    std::optional<ByteView> next();

   private:
    ByteView block();

    const RowStore* store_;
    std::size_t block_ = 0;
    std::size_t offset_ = 0;
    std::optional<RunReader> on_disk_;
    Bytes record_;
    MemoryCharge memory_;
  };

  RowStore(Workspace& workspace, Overseer& session)
      : workspace_(workspace),
        account_(session.memory),
        grant_(workspace, session),
        tail_memory_(session.memory) {}

  void add(ByteView record);
  // Ends its readers.
  void reset() noexcept;
  [[nodiscard]] bool empty() const { return blocks_.empty() && tail_.empty(); }

 private:
  struct Block {
    Bytes in_memory;  // Empty if it is on disk.
    Run on_disk;
  };

  void seal_tail();

  Workspace& workspace_;
  MemoryAccount* account_;
  MemoryGrant grant_;
  MemoryCharge tail_memory_;
  std::vector<Block> blocks_;
  Bytes tail_;  // The block after those.
  std::uint64_t held_bytes_ = 0;
  std::unique_ptr<RunFile> file_;
};

}  // namespace tideline::sql
