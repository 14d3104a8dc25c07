#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "base/memory.h"
#include "pages/edit.h"
#include "runtime/sync.h"

namespace tideline {

// Where lists of copied edits wait. A block is used again as soon as its lists are gone. Thread-safe.
class ListMemory {
 public:
  static constexpr std::size_t kBlockBytes = 256 * kKiB;
  struct Block {
    char* bytes;
    std::atomic<std::uint32_t> holders = 0;
  };

  // The caller is its one holder.
  [[nodiscard]] Block* take();
  void release(Block* block);
  [[nodiscard]] std::uint64_t bytes_in_use() const { return blocks_in_use_ * kBlockBytes; }

 private:
  std::atomic<std::uint64_t> blocks_in_use_ = 0;
  Mutex mutex_;  // Guards the rest.
  std::vector<AlignedBuffer> slabs_;
  std::deque<Block> blocks_;
  std::vector<Block*> free_;
};

// Edits to one section, in log order. It holds its block.
struct EditList {
  ListMemory::Block* block;
  std::uint32_t offset;
  std::uint32_t size;

  [[nodiscard]] ByteView bytes() const { return {block->bytes + offset, size}; }
};

}  // namespace tideline
