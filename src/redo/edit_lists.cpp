#include "redo/edit_lists.h"

#include <mutex>

namespace tideline {
namespace {

constexpr std::size_t kSlabBytes = 4 * kMiB;

}  // namespace

ListMemory::Block* ListMemory::take() {
  const std::lock_guard lock(mutex_);
  if (free_.empty()) {
    char* const slab = slabs_.emplace_back(kSlabBytes).data();
    for (std::size_t offset = 0; offset < kSlabBytes; offset += kBlockBytes)
      free_.push_back(&blocks_.emplace_back(slab + offset));
  }
  Block* const block = free_.back();
  free_.pop_back();
  block->holders = 1;
  ++blocks_in_use_;
  return block;
}

void ListMemory::release(Block* block) {
  if (--block->holders != 0) return;
  const std::lock_guard lock(mutex_);
  free_.push_back(block);
  --blocks_in_use_;
}

}  // namespace tideline
