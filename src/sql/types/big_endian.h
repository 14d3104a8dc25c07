// Network byte order, for binary values and keys.
#pragma once

#include <bit>
#include <concepts>

#include "base/bytes.h"
#include "sql/error.h"

namespace tideline::sql {

template <std::integral T>
void put_big_endian(T value, Bytes& out) {
  out.append(bytes_of(std::byteswap(value)));
}

// Reads a value that a client sent in binary.
class BinaryReader {
 public:
  explicit BinaryReader(ByteView bytes) : rest_(bytes) {}

  ByteView take(std::size_t size) {
    if (size > rest_.size())
      throw SqlError(sqlstate::kProtocolViolation, "insufficient data left in message");
    const ByteView bytes = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return bytes;
  }
  template <std::integral T>
  T get() {
    return std::byteswap(load<T>(take(sizeof(T)).data()));
  }
  ByteView take_rest() { return take(rest_.size()); }
  void expect_end() const {
    if (!rest_.empty())
      throw SqlError(sqlstate::kInvalidBinaryRepresentation, "incorrect binary data format");
  }

 private:
  ByteView rest_;
};

}  // namespace tideline::sql
