// Keys whose bytes sort as their values do, for trees, sorts, grouping and hash joins.
//
// K1. Values give the same bytes exactly when they are equal, or both NULL.
// K2. No part is a prefix of another, so parts can be concatenated.
// K3. A part starts with neither 0x00 nor 0xFF, so `prefix + kAfterKeyPrefix` lies after every key
//     that starts with those parts and before every later one.
// K4. Types of one Representation encode alike: a bigint can bound a smallint column.
#pragma once

#include "sql/types/value.h"

namespace tideline::sql {

inline constexpr char kAfterKeyPrefix = '\xFF';

struct KeyOrder {
  bool descending = false;
  bool nulls_first = false;  // In the final order. SQL's default is the same as `descending`.
  bool operator==(const KeyOrder&) const = default;
};

void append_key(TypeId type, Value value, KeyOrder order, Bytes& out);
// Takes one part off the front of `key`. The value points into `arena` or the key.
[[nodiscard]] Value take_key(TypeId type, KeyOrder order, ByteView& key, Arena& arena);
void skip_key(TypeId type, KeyOrder order, ByteView& key);
// Whether take_key() gives back an identical value, not just an equal one: a numeric loses its
// scale, char(n) its padding, an interval its units and a float the sign of zero.
[[nodiscard]] bool key_is_lossless(TypeId type);

}  // namespace tideline::sql
