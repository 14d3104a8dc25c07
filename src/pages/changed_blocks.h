#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/cache_lines.h"
#include "pages/edit.h"

namespace tideline {

// Which blocks of a page's body have changed.
template <std::size_t kBytes>
class ChangedBlocksOf {
 public:
  static constexpr std::size_t kBlockBytes = kBytes;
  static constexpr std::size_t kBlocks = kPageBytes / kBlockBytes;

  void clear() { words_.fill(0); }
  void add_all() { words_.fill(~std::uint64_t{0}); }

  // Offsets in the body.
  void add(std::size_t begin, std::size_t end) {
    const std::size_t limit = std::min(kBlocks, (end + kBlockBytes - 1) / kBlockBytes);
    for (std::size_t block = begin / kBlockBytes; block < limit;) {
      const std::size_t count = std::min(limit - block, 64 - block % 64);
      words_[block / 64] |= ~std::uint64_t{0} >> (64 - count) << block % 64;
      block += count;
    }
  }

  void add(const Edit& edit) {
    if (edit.clears) return add_all();
    // Applying a malformed edit stops at the same run.
    for_each_run(edit, [this](std::size_t offset, ByteView bytes) {
      if (!bytes.empty()) add(offset, offset + bytes.size());
    });
  }

  [[nodiscard]] std::size_t bytes() const {
    std::size_t blocks = 0;
    for (const std::uint64_t word : words_) blocks += std::popcount(word);
    return blocks * kBlockBytes;
  }

  // Appends the changed stretches of `body`, as an edit's runs.
  void encode_runs(const char* body, Bytes& runs) const {
    for (std::size_t first = next(0, true); first * kBlockBytes < kPageBodyBytes;) {
      const std::size_t limit = next(first, false);
      const std::size_t begin = first * kBlockBytes;
      const std::size_t end = std::min(limit * kBlockBytes, kPageBodyBytes);
      append_run(runs, static_cast<std::uint16_t>(begin), {body + begin, end - begin});
      first = next(limit, true);
    }
  }

  // Starts loading them into the processor's cache.
  void warm(const char* body) const {
    for (std::size_t block = next(0, true); block < kBlocks; block = next(block + 1, true))
      warm_line(body + block * kBlockBytes);
  }

 private:
  // The first block from `block` on that has changed, or has not. kBlocks if there is none.
  [[nodiscard]] std::size_t next(std::size_t block, bool changed) const {
    for (; block < kBlocks; block += 64 - block % 64) {
      const std::uint64_t word = (changed ? words_[block / 64] : ~words_[block / 64]) >> block % 64;
      if (word != 0) return block + std::countr_zero(word);
    }
    return kBlocks;
  }

  std::array<std::uint64_t, kBlocks / 64> words_{};
};

using ChangedBlocks = ChangedBlocksOf<16>;  // Since a frame was clean.

}  // namespace tideline
