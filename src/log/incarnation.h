// A name is not an identity: a retired machine or a copied folder has a member's name too.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

namespace tideline {

// One run of a node's process, drawn at random when it starts. Nothing on disk could serve, as that is
// copied with the folder. Tools have none.
enum class Incarnation : std::uint64_t { kNone };

// The incarnations under which one primary has admitted a member, oldest first. It counts only the last, and
// never an earlier one again. So the last, once it has caught up, holds all that any of them saved.
using Lineage = std::vector<Incarnation>;

// A standby as a primary counts it: one incarnation under one name.
[[nodiscard]] inline std::string seat_of(const std::string& name, Incarnation incarnation) {
  if (incarnation == Incarnation::kNone) return name;
  return fmt::format("{}#{:x}", name, std::to_underlying(incarnation));
}

}  // namespace tideline
