// UTF-8, and SQL's ways to write names and strings.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "sql/error.h"

namespace tideline::sql {

inline constexpr std::size_t kMaxNameBytes = 63;

// Throws 22021 for invalid UTF-8 or a zero byte. All text from a client passes through here.
void check_utf8(std::string_view text);
[[nodiscard]] std::size_t count_characters(std::string_view text);
// The first `count` characters, or all.
[[nodiscard]] std::string_view first_characters(std::string_view text, std::size_t count);
// The longest prefix of whole characters within `bytes`.
[[nodiscard]] std::string_view clip_to_bytes(std::string_view text, std::size_t bytes);
void append_utf8(char32_t code_point, std::string& out);
// Removes the first character of valid text, which must not be empty.
char32_t take_code_point(std::string_view& text);
[[nodiscard]] bool is_ascii(std::string_view text);

[[nodiscard]] constexpr bool is_space(char c) { return c == ' ' || (c >= '\t' && c <= '\r'); }
[[nodiscard]] constexpr bool is_digit(char c) { return c >= '0' && c <= '9'; }
[[nodiscard]] constexpr char to_lower(char c) { return c >= 'A' && c <= 'Z' ? static_cast<char>(c + 32) : c; }
[[nodiscard]] constexpr char to_upper(char c) { return c >= 'a' && c <= 'z' ? static_cast<char>(c - 32) : c; }
[[nodiscard]] constexpr bool is_letter(char c) { return to_lower(c) >= 'a' && to_lower(c) <= 'z'; }
// -1 if it is none.
[[nodiscard]] constexpr int hex_digit(char c) {
  if (is_digit(c)) return c - '0';
  return to_lower(c) >= 'a' && to_lower(c) <= 'f' ? to_lower(c) - 'a' + 10 : -1;
}
[[nodiscard]] std::string lowercase(std::string_view text);
[[nodiscard]] std::string_view trim_spaces(std::string_view text);  // Any white space, both ends.
[[nodiscard]] constexpr std::string_view without_padding(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}
// 22P02, for text that is no value of the type.
[[nodiscard]] SqlError invalid_input(std::string_view type, std::string_view text);
// Writes two characters for each byte.
void write_hex(std::string_view bytes, char* to);

[[nodiscard]] std::string quote_identifier(std::string_view name);  // Only where needed.
[[nodiscard]] std::string quote_literal(std::string_view text);
// `Public."My table"` gives {public, My table}. Throws 42602.
[[nodiscard]] std::vector<std::string> split_name(std::string_view text);
// The same with any separator. An empty text gives no names.
[[nodiscard]] std::vector<std::string> split_identifiers(std::string_view text, char separator);

}  // namespace tideline::sql
