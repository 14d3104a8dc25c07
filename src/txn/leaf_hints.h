#pragma once

#include <array>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "pages/pages.h"
#include "tree/ids.h"

namespace tideline::txn {

// Guesses at the leaves of a session's keys, which spare descents. A wrong one costs only time.
class LeafHints {
 public:
  // Zero for none.
  [[nodiscard]] PageNumber of(TreeId tree, ByteView key) {
    const Recent& recent = recent_[serial_of(tree) % recent_.size()];
    if (recent.tree == tree && (recent.repeated || recent.key == Start(key))) return recent.leaf;
    // Statements come in the order in which they were expected, and few are skipped.
    for (std::size_t at = next_; at < std::min(next_ + kMostSkipped, expected_.size()); ++at) {
      if (expected_[at].tree != tree || !key.starts_with(key_of(expected_[at], expected_[at].known_bytes)))
        continue;
      next_ = at;
      return expected_[at].leaf;
    }
    return 0;
  }

  // Where a descent ended. That helps the same key again, and keys that come in order.
  void remember(TreeId tree, ByteView key, PageNumber leaf) {
    Recent& recent = recent_[serial_of(tree) % recent_.size()];
    const Start start(key);
    const bool same_leaf = recent.tree == tree && recent.leaf == leaf;
    recent = {tree, leaf, start, same_leaf && (recent.repeated || recent.key != start)};
  }

  // Remembers a key that will soon be looked for, of which only the first `known_bytes` are certain.
  void expect(TreeId tree, ByteView key, std::size_t known_bytes);
  // Finds the leaves of those since the last call.
  void read_expected(PageCache& cache);

 private:
  static constexpr std::size_t kMostSkipped = 6;

  // Enough of a key to tell it from most others.
  class Start {
   public:
    Start() = default;
    explicit Start(ByteView key) : size_(key.copy(bytes_.data(), bytes_.size())) {}
    bool operator==(const Start&) const = default;

   private:
    std::array<char, 19> bytes_{};
    std::uint8_t size_ = 0;
  };
  struct Recent {
    TreeId tree{};
    PageNumber leaf = 0;
    Start key;
    bool repeated = false;
  };
  struct Expected {
    TreeId tree{};
    PageNumber leaf = 0;
    std::uint32_t key_offset = 0;  // In `keys_`.
    std::uint16_t key_bytes = 0;
    std::uint16_t known_bytes = 0;
  };

  [[nodiscard]] ByteView key_of(const Expected& expected, std::size_t bytes) const {
    return {keys_.data() + expected.key_offset, bytes};
  }

  std::array<Recent, 16> recent_;
  std::vector<Expected> expected_;
  Bytes keys_;
  std::size_t next_ = 0;
  bool read_ = false;
};

}  // namespace tideline::txn
