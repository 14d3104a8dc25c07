// Byte strings, and the little-endian encoding that every stored or sent format uses.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

namespace tideline {

static_assert(std::endian::native == std::endian::little);

using Bytes = std::string;
using ByteView = std::string_view;
using ByteSpan = std::span<char>;

inline constexpr std::uint64_t kKiB = 1024;
inline constexpr std::uint64_t kMiB = 1024 * kKiB;
inline constexpr std::uint64_t kGiB = 1024 * kMiB;

template <class T>
concept Plain = std::is_trivially_copyable_v<T>;

template <Plain T>
T load(const char* from) {
  T value;
  std::memcpy(static_cast<void*>(&value), from, sizeof value);
  return value;
}

template <Plain T>
void store(char* to, const T& value) {
  std::memcpy(to, &value, sizeof value);
}

template <Plain T>
ByteView bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

inline ByteView view_of(std::span<const char> bytes) { return {bytes.data(), bytes.size()}; }

// Gives the end of the copy. GCC 12 compiles std::ranges::copy of constant characters to a loop over bytes.
inline char* store_raw(char* to, ByteView bytes) { return to + bytes.copy(to, bytes.size()); }

// Calls `put` with each byte of the varint: seven bits at a time, the lowest first.
template <class Put>
void encode_varint(std::uint64_t value, Put put) {
  for (; value >= 0x80; value >>= 7) put(static_cast<char>(value | 0x80));
  put(static_cast<char>(value));
}

// Appends to a byte string that the caller owns.
class Encoder {
 public:
  explicit Encoder(Bytes& out) : out_(out) {}

  template <Plain T>
  Encoder& put(const T& value) {
    return put_raw(bytes_of(value));
  }
  Encoder& put_raw(ByteView bytes) {
    out_.append(bytes);
    return *this;
  }
  Encoder& put_varint(std::uint64_t value) {
    encode_varint(value, [this](char byte) { out_.push_back(byte); });
    return *this;
  }
  Encoder& put_sized(ByteView bytes) { return put_varint(bytes.size()).put_raw(bytes); }

 private:
  Bytes& out_;
};

// Reads untrusted bytes. Past the end it yields zeros and empty views, and ok() turns false.
class Decoder {
 public:
  explicit Decoder(ByteView in) : rest_(in) {}

  template <Plain T>
  T get() {
    const ByteView bytes = get_raw(sizeof(T));
    return bytes.size() == sizeof(T) ? load<T>(bytes.data()) : T{};
  }
  ByteView get_raw(std::uint64_t size) {
    if (size > rest_.size()) {
      ok_ = false;
      rest_ = {};
      return {};
    }
    const ByteView bytes = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return bytes;
  }
  std::uint64_t get_varint() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = get<std::uint8_t>();
      value |= std::uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return value;
    }
    ok_ = false;
    return 0;
  }
  ByteView get_sized() { return get_raw(get_varint()); }

  [[nodiscard]] ByteView rest() const { return rest_; }
  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] bool finished() const { return ok_ && rest_.empty(); }

 private:
  ByteView rest_;
  bool ok_ = true;
};

}  // namespace tideline
