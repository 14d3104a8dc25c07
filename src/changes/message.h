#pragma once

#include <bit>
#include <concepts>

#include "base/bytes.h"

namespace tideline::changes {

// Appends fields of a pgoutput message: integers in network order, and texts with a zero after them.
inline void put_field(Bytes& message, std::string_view text) { message.append(text).push_back('\0'); }
void put_field(Bytes& message, std::integral auto number) { message += bytes_of(std::byteswap(number)); }
void put_fields(Bytes& message, const auto&... fields) { (put_field(message, fields), ...); }

}  // namespace tideline::changes
