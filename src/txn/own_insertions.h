#pragma once

#include <array>

#include "base/bytes.h"
#include "tree/ids.h"

namespace tideline::txn {

// For a few trees, the last row that the transaction inserted, while that is surely as it was left. Nobody
// else can change it. So forget() must hear of every other write to its tree, and clear() of every undoing.
class OwnInsertions {
 public:
  void note(TreeId tree, ByteView key, std::uint64_t write_number) {
    Last& last = last_[place_of(tree)];
    if (key.size() > last.key.size()) return;
    last.tree = tree;
    last.write_number = write_number;
    last.key_bytes = static_cast<std::uint8_t>(key.copy(last.key.data(), last.key.size()));
    known_ |= 1U << place_of(tree);
  }
  void forget(TreeId tree) { known_ &= ~(1U << place_of(tree)); }
  void clear() { known_ = 0; }

  // Among the transaction's first `writes`.
  [[nodiscard]] bool has(TreeId tree, ByteView key, std::uint64_t writes) const {
    const Last& last = last_[place_of(tree)];
    return (known_ >> place_of(tree) & 1) != 0 && last.tree == tree && last.write_number <= writes &&
           ByteView(last.key.data(), last.key_bytes) == key;
  }

 private:
  static constexpr std::size_t kPlaces = 8;
  static std::size_t place_of(TreeId tree) { return serial_of(tree) % kPlaces; }

  struct Last {
    TreeId tree{};
    std::uint64_t write_number = 0;
    std::uint8_t key_bytes = 0;
    std::array<char, 47> key{};
  };

  unsigned known_ = 0;  // A bit for each place.
  std::array<Last, kPlaces> last_;
};

}  // namespace tideline::txn
