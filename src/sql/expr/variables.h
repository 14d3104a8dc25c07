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

// What a variable's value is known to obey.
struct VariableLimits {
  std::int32_t modifier = -1;
  std::uint32_t domain = 0;

  bool operator==(const VariableLimits&) const = default;
};

struct VariableUses {
  std::span<const VariableUse> uses;  // By location.
  NameConflict conflict = NameConflict::kError;
  std::span<const VariableLimits> limits;  // By parameter.
};

}  // namespace tideline::sql
