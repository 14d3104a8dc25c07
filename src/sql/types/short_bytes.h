#pragma once

#include <array>

#include "base/bytes.h"

namespace tideline::sql {

// Gathers a few small fields, since each append to a string costs more than they do. They must fit
// in 32 bytes.
class ShortBytes {  // NOLINT(*-member-init)
 public:
  template <Plain T>
  ShortBytes& put(const T& value) {
    store(&bytes_[size_], value);
    size_ += sizeof value;
    return *this;
  }
  ShortBytes& put_varint(std::uint64_t value) {
    encode_varint(value, [this](char byte) { put(byte); });
    return *this;
  }
  [[nodiscard]] ByteView view() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, 32> bytes_;
  std::size_t size_ = 0;
};

}  // namespace tideline::sql
