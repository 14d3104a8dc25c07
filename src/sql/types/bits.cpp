#include "sql/types/bits.h"

#include <algorithm>

#include "sql/types/text.h"

namespace tideline::sql {

Value parse_bits(std::string_view text, Arena& arena) {
  const char base = text.empty() ? '\0' : to_lower(text[0]);
  if (base == 'b' || base == 'x') text.remove_prefix(1);
  const std::size_t bad = text.find_first_not_of(base == 'x' ? "0123456789abcdefABCDEF" : "01");
  if (bad != std::string_view::npos) {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "\"{}\" is not a valid {} digit",
                   first_characters(text.substr(bad), 1), base == 'x' ? "hexadecimal" : "binary");
  }
  if (base != 'x') return Value::bytes(text);
  const std::size_t size = 4 * text.size();
  check_value_size(size);
  char* digits = arena.allocate(size);
  for (std::size_t i = 0; i < size; ++i)
    digits[i] = (hex_digit(text[i / 4]) & (8 >> (i % 4))) != 0 ? '1' : '0';
  return Value::bytes({digits, size});
}

Value parse_bits_binary(BinaryReader& in, Arena& arena) {
  const std::size_t size = in.get<std::uint32_t>();
  if (size > INT32_MAX)
    throw SqlError(sqlstate::kInvalidBinaryRepresentation, "invalid length in external bit string");
  check_value_size(size);
  const ByteView packed = in.take((size + 7) / 8);
  char* digits = arena.allocate(size);
  for (std::size_t i = 0; i < size; ++i) digits[i] = (packed[i / 8] & (0x80 >> (i % 8))) != 0 ? '1' : '0';
  return Value::bytes({digits, size});
}

void write_bits_binary(Value value, Bytes& out) {
  const std::string_view digits = value.as_bytes();
  put_big_endian(static_cast<std::uint32_t>(digits.size()), out);
  for (std::size_t i = 0; i < digits.size(); ++i) {
    if (i % 8 == 0) out += '\0';
    if (digits[i] == '1') out.back() = static_cast<char>(out.back() | (0x80 >> (i % 8)));
  }
}

Value fit_bits(Type type, Value value, bool explicit_cast, Arena& arena) {
  constexpr SqlState kLengthMismatch = "22026";
  const std::string_view digits = value.as_bytes();
  const auto limit = static_cast<std::size_t>(type.modifier);
  const bool varies = type.id == TypeId::kVarbit;
  if (digits.size() == limit || (varies && digits.size() < limit)) return value;
  if (!explicit_cast) {
    if (varies) throw SqlError(sqlstate::kStringTooLong, "bit string too long for type {}", type_name(type));
    throw SqlError(kLengthMismatch, "bit string length {} does not match type {}", digits.size(),
                   type_name(type));
  }
  if (digits.size() > limit) return Value::bytes(digits.substr(0, limit));
  check_value_size(limit);
  char* padded = arena.allocate(limit);
  std::fill(std::ranges::copy(digits, padded).out, padded + limit, '0');
  return Value::bytes({padded, limit});
}

}  // namespace tideline::sql
