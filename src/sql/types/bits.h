// bit and varbit. A value is its digits as text, which sort as the bits do.
#pragma once

#include "sql/types/big_endian.h"
#include "sql/types/value.h"

namespace tideline::sql {

// Binary digits, perhaps after a "b", or hexadecimal ones after an "x".
[[nodiscard]] Value parse_bits(std::string_view text, Arena& arena);
[[nodiscard]] Value parse_bits_binary(BinaryReader& in, Arena& arena);
void write_bits_binary(Value value, Bytes& out);
// See apply_modifier().
[[nodiscard]] Value fit_bits(Type type, Value value, bool explicit_cast, Arena& arena);

}  // namespace tideline::sql
