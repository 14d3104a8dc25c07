#pragma once

#include <cstddef>
#include <cstdint>

namespace tideline {

// A page as other pages store it, which limits a node to 32 TiB. Page 0 is never pointed to.
using PageNumber = std::uint32_t;

// A serial number that is never reused, and the root page, which never moves. Zero is no tree.
enum class TreeId : std::uint64_t {};

constexpr TreeId make_tree_id(std::uint32_t serial, PageNumber root) {
  return TreeId{std::uint64_t{serial} << 32 | root};
}
constexpr std::uint32_t serial_of(TreeId tree) {
  return static_cast<std::uint32_t>(static_cast<std::uint64_t>(tree) >> 32);
}
constexpr PageNumber root_of(TreeId tree) { return static_cast<PageNumber>(tree); }

// Keys compare as unsigned bytes.
inline constexpr std::size_t kMaxKeyBytes = 1600;

enum class Direction : std::uint8_t { kForward, kBackward };

}  // namespace tideline
