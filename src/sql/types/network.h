// inet and cidr.
#pragma once

#include "sql/types/big_endian.h"
#include "sql/types/value.h"

namespace tideline::sql {

struct NetworkAddress {
  __extension__ using Bits = unsigned __int128;

  static NetworkAddress of(Value value);
  // The width, the network, the mask's length and the address, so that the bytes sort as the values do.
  [[nodiscard]] Value to_value(Arena& arena) const;

  [[nodiscard]] Bits all_ones() const { return ~Bits{0} >> (128 - width); }
  [[nodiscard]] Bits host_mask() const { return mask_length == width ? 0 : all_ones() >> mask_length; }
  [[nodiscard]] NetworkAddress network() const { return {address & ~host_mask(), width, mask_length}; }
  [[nodiscard]] std::string to_string(bool with_mask) const;

  Bits address = 0;
  int width = 32;  // Or 128.
  int mask_length = 32;
};

[[nodiscard]] NetworkAddress parse_network(TypeId type, std::string_view text);
[[nodiscard]] NetworkAddress parse_network_binary(TypeId type, BinaryReader& in);
void write_network(TypeId type, Value value, Bytes& out);
void write_network_binary(TypeId type, Value value, Bytes& out);

}  // namespace tideline::sql
