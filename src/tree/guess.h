// Descents for many keys at once. Each step of one descent waits for memory, or for the disk; side by side
// they wait once for each level.
#pragma once

#include <span>

#include "pages/pages.h"
#include "tree/ids.h"

namespace tideline {

struct LeafGuess {
  TreeId tree{};
  ByteView key;
  PageNumber page = 0;  // In the end a hint for Tree::find(): 0 if the root is the leaf, or on any failure.
  std::uint8_t level = 0;
  bool whole = true;  // Or else the key is only near a new one that will be inserted.
};

// Also reads the leaves that no stub stands in for, and starts loading their first slots into the processor's
// cache.
void guess_and_warm_leaves(PageCache& cache, std::span<LeafGuess> guesses);

}  // namespace tideline
