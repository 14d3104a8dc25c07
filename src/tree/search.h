// Comparing keys, and finding a key's child in an inner node. For this folder.
#pragma once

#include <bit>

#include "tree/node.h"

namespace tideline::tree_search {

// The first eight bytes, padded with zeros, as a number that orders as they do.
[[gnu::always_inline]] inline std::uint64_t head_of(ByteView key) {
  const std::size_t size = key.size();
  // A short key is covered by pieces that may overlap.
  const auto piece = [&]<class Word>(Word, std::size_t at) {
    return std::uint64_t{load<Word>(key.data() + at)} << 8 * at;
  };
  if (size >= 8) return std::byteswap(load<std::uint64_t>(key.data()));
  if (size >= 4) return std::byteswap(piece(std::uint32_t{}, 0) | piece(std::uint32_t{}, size - 4));
  if (size >= 2) return std::byteswap(piece(std::uint16_t{}, 0) | piece(std::uint16_t{}, size - 2));
  return size == 0 ? 0 : std::byteswap(piece(std::uint8_t{}, 0));
}

// Most keys differ early, and then this saves a call.
[[gnu::always_inline]] inline bool before(ByteView left, ByteView right) {
  const std::uint64_t left_head = head_of(left);
  const std::uint64_t right_head = head_of(right);
  return left_head != right_head ? left_head < right_head : left < right;
}

// See Slot::digest.
inline std::uint16_t inner_digest(ByteView low, ByteView high, ByteView key) {
  const std::size_t shared = std::ranges::mismatch(low, high).in1 - low.begin();
  return static_cast<std::uint16_t>(head_of(key.substr(std::min(shared, key.size()))) >> 48);
}

template <class Node>
std::size_t child_index_in(const Node& node, Target target) {
  std::size_t first = 0;
  std::size_t past = node.count();
  if (target.just_before && target.key.empty()) return past - 1;
  const std::uint16_t wanted = inner_digest(node.low(), node.high(), target.key);
  while (past - first > 1) {
    const std::size_t middle = (first + past) / 2;
    if (const std::uint16_t digest = node.slot(kFenceSlots + middle).digest; digest != wanted) {
      (digest < wanted ? first : past) = middle;
      continue;
    }
    const ByteView key = node.key(middle);
    const bool reached = target.just_before ? before(key, target.key) : !before(target.key, key);
    (reached ? first : past) = middle;
  }
  return first;
}

}  // namespace tideline::tree_search
