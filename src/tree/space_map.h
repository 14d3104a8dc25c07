// The body of a space map: a header, and an entry for each extent of its group.
#pragma once

#include "tree/space.h"

namespace tideline::space_map {

struct MapHeader {
  PageKind kind = PageKind::kSpaceMap;
  std::array<std::uint8_t, 3> unused{};
  std::uint32_t extents = 0;  // In all groups. Kept by the first map alone.
};

struct MapEntry {
  Owner owner = 0;
  std::uint32_t used = 0;
};

constexpr std::size_t entry_offset(std::uint32_t extent) {
  return sizeof(MapHeader) + extent % Space::kGroupExtents * sizeof(MapEntry);
}
inline MapEntry entry_of(const char* map, std::uint32_t extent) {
  return load<MapEntry>(map + entry_offset(extent));
}

}  // namespace tideline::space_map
