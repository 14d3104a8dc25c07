// The variables of a function, as one of its statements sees them. Each that it names becomes a parameter.
#pragma once

#include <cstdint>
#include <span>

namespace tideline::sql {

// What a name means if it is both a variable's and a column's.
enum class NameConflict : std::uint8_t { kError, kUseVariable, kUseColumn };

struct VariableUse {
  int location;             // Of a name or a $n, in the statement's text.
  std::uint32_t parameter;  // Its type is void if it stands for a field that the record lacks.
};

struct VariableUses {
  std::span<const VariableUse> uses;  // By location.
  NameConflict conflict = NameConflict::kError;
  std::span<const std::int32_t> modifiers;  // By parameter. The values obey them.
};

}  // namespace tideline::sql
