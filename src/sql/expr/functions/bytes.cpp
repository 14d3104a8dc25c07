// Bytes: as text, and one by one.
#include <algorithm>
#include <array>
#include <bit>

#include "sql/expr/function.h"
#include "sql/types/io.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr std::string_view kBase64Digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
constexpr std::size_t kBase64LineBytes = 57;  // 76 characters.

constexpr unsigned byte_at(ByteView bytes, std::size_t at) { return static_cast<std::uint8_t>(bytes[at]); }

Value to_base64(const Call& call) {
  const ByteView bytes = call.text(0);
  const std::size_t size = (bytes.size() + 2) / 3 * 4 + bytes.size() / kBase64LineBytes;
  char* const text = call.allocate(size);
  char* end = text;
  for (std::size_t at = 0; at < bytes.size(); at += 3) {
    const std::size_t count = std::min<std::size_t>(3, bytes.size() - at);
    unsigned group = 0;
    for (std::size_t i = 0; i < 3; ++i) group = group << 8 | (i < count ? byte_at(bytes, at + i) : 0);
    for (std::size_t i = 0; i < 4; ++i) *end++ = i <= count ? kBase64Digits[group >> (18 - 6 * i) & 63] : '=';
    if ((at + count) % kBase64LineBytes == 0) *end++ = '\n';
  }
  return Value::bytes({text, size});
}

Value from_base64(const Call& call) {
  static constexpr auto kValues = [] {
    std::array<int, 256> values{};
    values.fill(-1);
    for (std::size_t i = 0; i < kBase64Digits.size(); ++i)
      values[byte_at(kBase64Digits, i)] = static_cast<int>(i);
    return values;
  }();
  char* const bytes = call.allocate(call.text(0).size() / 4 * 3);
  char* end = bytes;
  unsigned group = 0;
  int digits = 0;
  int group_bytes = 3;  // After padding, PostgreSQL keeps to the smaller number.
  for (const char c : call.text(0)) {
    if (c == ' ' || c == '\t' || c == '\n' || c == '\r') continue;
    if (c == '=' && group_bytes == 3) group_bytes = digits - 1;
    const int value = c == '=' ? 0 : kValues[static_cast<std::uint8_t>(c)];
    if (value < 0 || group_bytes < 1)
      throw SqlError(sqlstate::kInvalidParameterValue, "invalid symbol found while decoding base64 sequence");
    group = group << 6 | static_cast<unsigned>(value);
    if (++digits < 4) continue;
    for (int i = 0; i < group_bytes; ++i) *end++ = static_cast<char>(group >> (16 - 8 * i));
    digits = 0;
  }
  if (digits != 0) throw SqlError(sqlstate::kInvalidParameterValue, "invalid base64 end sequence");
  return Value::bytes({bytes, end});
}

Value to_escapes(const Call& call) {
  std::string text;
  for (const char c : call.text(0)) {
    if (const auto byte = static_cast<std::uint8_t>(c); byte == 0 || byte >= 0x80) {
      check_value_size(text.append(fmt::format("\\{:03o}", byte)).size());
    } else {
      text.append(c == '\\' ? 2 : 1, c);
    }
  }
  return call.keep(text);
}

Value from_escapes(const Call& call) {
  if (call.text(0).starts_with("\\x")) throw invalid_input("bytea", call.text(0));
  return parse_text(kBytea, call.text(0), call.environment(), call.arena());
}

template <bool Encodes>
Value recode(const Call& call) {
  const std::string name = lowercase(call.text(1));
  if (name == "hex") return Encodes ? hex_of(call, call.text(0)) : parse_hex(call.text(0), call.arena());
  if (name == "base64") return Encodes ? to_base64(call) : from_base64(call);
  if (name == "escape") return Encodes ? to_escapes(call) : from_escapes(call);
  throw SqlError(sqlstate::kInvalidParameterValue, "unrecognized encoding: \"{}\"", call.text(1));
}

Value convert_utf8(const Call& call) {
  std::string name = lowercase(call.text(1));
  std::erase_if(name, [](char c) { return !is_letter(c) && !is_digit(c); });
  if (name != "utf8" && name != "unicode") throw unsupported("an encoding other than UTF8");
  if (call.type_of(0) == kBytea) check_utf8(call.text(0));
  return call[0];
}

// The second argument, as the place of a byte or of a bit.
template <int PerByte>
std::size_t index_in(const Call& call) {
  const std::int64_t count = std::ssize(call.text(0)) * PerByte;
  if (call.integer(1) < 0 || call.integer(1) >= count)
    throw SqlError("2202E", "index {} out of valid range, 0..{}", call.integer(1), count - 1);
  return static_cast<std::size_t>(call.integer(1));
}

Value with_byte(const Call& call, std::size_t at, std::int64_t byte) {
  char* const copy = call.allocate(call.text(0).size());
  store_raw(copy, call.text(0));
  copy[at] = static_cast<char>(byte);
  return Value::bytes({copy, call.text(0).size()});
}

Value set_bit(const Call& call) {
  const std::size_t bit = index_in<8>(call);
  if (call.integer(2) != 0 && call.integer(2) != 1)
    throw SqlError(sqlstate::kInvalidParameterValue, "new bit must be 0 or 1");
  return with_byte(call, bit / 8,
                   (byte_at(call.text(0), bit / 8) & ~(1U << bit % 8)) | call.integer(2) << bit % 8);
}

Value bit_count(const Call& call) {
  std::int64_t count = 0;
  for (const char c : call.text(0)) count += std::popcount(static_cast<std::uint8_t>(c));
  return Value::integer(count);
}

}  // namespace

Value hex_of(const Call& call, ByteView bytes) {
  char* text = call.allocate(2 * bytes.size());
  write_hex(bytes, text);
  return Value::bytes({text, 2 * bytes.size()});
}

void add_byte_functions(FunctionTable& table) {
  const auto binary_form = [](const Call& c) {
    Bytes bytes;
    write_binary(c.type_of(0), c[0], c.environment(), bytes);
    return c.keep(bytes);
  };
  for (const auto& [name, type] :
       {std::pair("int2send", kInt2), {"int4send", kInt4}, {"int8send", kInt8}, {"uuid_send", kUuid}})
    table.add(name, {type}, kBytea, binary_form);
  table.add("encode", {kBytea, kText}, kText, recode<true>);
  table.add("decode", {kText, kText}, kBytea, recode<false>);
  table.add("convert_to", {kText, kName}, kBytea, convert_utf8).stable();
  table.add("convert_from", {kBytea, kName}, kText, convert_utf8).stable();
  table.add("get_byte", {kBytea, kInt4}, kInt4,
            [](const Call& c) { return Value::integer(byte_at(c.text(0), index_in<1>(c))); });
  table.add("set_byte", {kBytea, kInt4, kInt4}, kBytea,
            [](const Call& c) { return with_byte(c, index_in<1>(c), c.integer(2)); });
  table.add("get_bit", {kBytea, kInt8}, kInt4, [](const Call& c) {
    const std::size_t bit = index_in<8>(c);
    return Value::integer(byte_at(c.text(0), bit / 8) >> bit % 8 & 1);
  });
  table.add("set_bit", {kBytea, kInt8, kInt4}, kBytea, set_bit);
  table.add("bit_count", {kBytea}, kInt8, bit_count);
}

}  // namespace tideline::sql
