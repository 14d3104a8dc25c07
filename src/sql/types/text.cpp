#include "sql/types/text.h"

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"

namespace tideline::sql {
namespace {

constexpr bool is_continuation(char c) { return (static_cast<std::uint8_t>(c) & 0xC0) == 0x80; }

std::size_t sequence_length(std::uint8_t lead) {
  if (lead < 0xC0 || lead >= 0xF8) return 1;
  if (lead < 0xE0) return 2;
  return lead < 0xF0 ? 3 : 4;
}

// Refuses overlong forms, surrogates and anything past U+10FFFF.
bool is_valid_sequence(std::string_view bytes) {
  const auto lead = static_cast<std::uint8_t>(bytes[0]);
  if (lead < 0x80) return lead != 0;
  if (lead < 0xC2 || lead > 0xF4 || bytes.size() != sequence_length(lead)) return false;
  if (!std::ranges::all_of(bytes.substr(1), is_continuation)) return false;
  const auto second = static_cast<std::uint8_t>(bytes[1]);
  return (lead != 0xE0 || second >= 0xA0) && (lead != 0xED || second < 0xA0) &&
         (lead != 0xF0 || second >= 0x90) && (lead != 0xF4 || second < 0x90);
}

bool is_plain_ascii(std::uint64_t word) {
  constexpr std::uint64_t kOnes = 0x0101010101010101;
  return ((word | (word - kOnes)) & (kOnes << 7)) == 0;  // A zero byte borrows into its top bit.
}

// The words that PostgreSQL's grammar does not take as a column's name everywhere.
constexpr std::string_view kKeywords =
    " all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean "
    "both case"
    " cast char character check coalesce collate collation column concurrently constraint create cross"
    " current_catalog current_date current_role current_schema current_time current_timestamp current_user "
    "dec"
    " decimal default deferrable desc distinct do else end except exists extract false fetch float for "
    "foreign"
    " freeze from full grant greatest group grouping having ilike in initially inner inout int integer "
    "intersect"
    " interval into is isnull join json json_array json_arrayagg json_exists json_object json_objectagg "
    "json_query"
    " json_scalar json_serialize json_table json_value lateral leading least left like limit localtime"
    " localtimestamp merge_action national natural nchar none normalize not notnull null nullif numeric "
    "offset on"
    " only or order out outer overlaps overlay placing position precision primary real references returning "
    "right"
    " row select session_user setof similar smallint some substring symmetric system_user table tablesample "
    "then"
    " time timestamp to trailing treat trim true union unique user using values varchar variadic verbose "
    "when where"
    " window with xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot"
    " xmlserialize xmltable ";

std::string enclose(std::string_view text, char quote) {
  std::string quoted(1, quote);
  for (const char c : text) {
    if (c == quote) quoted += c;
    quoted += c;
  }
  return quoted + quote;
}

}  // namespace

void check_utf8(std::string_view text) {
  // Most texts are plain. The last word overlaps those before it.
  if (text.size() >= 8 && is_plain_ascii(load<std::uint64_t>(text.data() + text.size() - 8))) {
    while (text.size() > 8 && is_plain_ascii(load<std::uint64_t>(text.data()))) text.remove_prefix(8);
    if (text.size() <= 8) return;
  }
  while (!text.empty()) {
    if (text.size() >= 8 && is_plain_ascii(load<std::uint64_t>(text.data()))) {
      text.remove_prefix(8);
      continue;
    }
    if (static_cast<signed char>(text[0]) > 0) {
      text.remove_prefix(1);
      continue;
    }
    const std::string_view sequence = text.substr(0, sequence_length(static_cast<std::uint8_t>(text[0])));
    if (!is_valid_sequence(sequence)) {
      std::string shown;
      for (const char c : sequence) shown += fmt::format(" 0x{:02x}", static_cast<std::uint8_t>(c));
      throw SqlError(sqlstate::kCharacterNotInRepertoire, "invalid byte sequence for encoding \"UTF8\":{}",
                     shown);
    }
    text.remove_prefix(sequence.size());
  }
}

std::size_t count_characters(std::string_view text) {
  return text.size() - static_cast<std::size_t>(std::ranges::count_if(text, is_continuation));
}

std::string_view first_characters(std::string_view text, std::size_t count) {
  if (count >= text.size()) return text;
  std::size_t end = 0;
  for (; count > 0 && end < text.size(); --count)
    end += sequence_length(static_cast<std::uint8_t>(text[end]));
  return text.substr(0, end);
}

std::string_view clip_to_bytes(std::string_view text, std::size_t bytes) {
  if (bytes >= text.size()) return text;
  while (bytes > 0 && is_continuation(text[bytes])) --bytes;
  return text.substr(0, bytes);
}

void append_utf8(char32_t code_point, std::string& out) {
  if (code_point < 0x80) {
    out += static_cast<char>(code_point);
    return;
  }
  const int tail = 1 + static_cast<int>(code_point >= 0x800) + static_cast<int>(code_point >= 0x10000);
  out += static_cast<char>((0xFF80U >> tail) | (code_point >> (6 * tail)));
  for (int i = tail - 1; i >= 0; --i) out += static_cast<char>(0x80 | ((code_point >> (6 * i)) & 0x3F));
}

char32_t take_code_point(std::string_view& text) {
  const auto lead = static_cast<std::uint8_t>(text[0]);
  const std::string_view sequence = text.substr(0, sequence_length(lead));
  text.remove_prefix(sequence.size());
  char32_t code_point = sequence.size() == 1 ? lead : lead & (0x7FU >> sequence.size());
  for (const char c : sequence.substr(1)) code_point = code_point << 6 | (c & 0x3F);
  return code_point;
}

bool is_ascii(std::string_view text) {
  std::uint8_t bits = 0;
  for (const char c : text) bits |= static_cast<std::uint8_t>(c);
  return bits < 0x80;
}

std::string lowercase(std::string_view text) {
  std::string lower(text);
  std::ranges::transform(lower, lower.begin(), to_lower);
  return lower;
}

std::string_view trim_spaces(std::string_view text) {
  while (!text.empty() && is_space(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_space(text.back())) text.remove_suffix(1);
  return text;
}

SqlError invalid_input(std::string_view type, std::string_view text) {
  return {sqlstate::kInvalidTextRepresentation, "invalid input syntax for type {}: \"{}\"", type, text};
}

void write_hex(std::string_view bytes, char* to) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  for (const char c : bytes) {
    *to++ = kDigits[static_cast<std::uint8_t>(c) >> 4];
    *to++ = kDigits[c & 0xF];
  }
}

std::string quote_identifier(std::string_view name) {
  const auto is_plain = [](char c) { return (c >= 'a' && c <= 'z') || is_digit(c) || c == '_'; };
  const bool plain = !name.empty() && !is_digit(name[0]) && std::ranges::all_of(name, is_plain) &&
                     !kKeywords.contains(fmt::format(" {} ", name));
  return plain ? std::string(name) : enclose(name, '"');
}

std::string quote_literal(std::string_view text) { return enclose(text, '\''); }

std::vector<std::string> split_name(std::string_view text) {
  std::vector<std::string> parts = split_identifiers(text, '.');
  if (parts.empty()) throw SqlError(sqlstate::kInvalidName, "invalid name syntax");
  return parts;
}

std::vector<std::string> split_identifiers(std::string_view text, char separator) {
  const auto invalid = [] { return SqlError(sqlstate::kInvalidName, "invalid name syntax"); };
  std::vector<std::string> parts;
  if (trim_spaces(text).empty()) return parts;
  for (text = trim_spaces(text);; text = trim_spaces(text.substr(1))) {
    std::string part;
    if (text.starts_with('"')) {
      while (text.starts_with('"')) {
        const std::size_t end = text.find('"', 1);
        if (end == std::string_view::npos) throw invalid();
        part += text.substr(1, end - 1);
        text.remove_prefix(end + 1);
        if (text.starts_with('"')) part += '"';
      }
    } else {
      part = lowercase(text.substr(0, text.find_first_of(std::string(" \t\n\r") + separator)));
      if (part.empty()) throw invalid();
      text.remove_prefix(part.size());
    }
    parts.emplace_back(clip_to_bytes(part, kMaxNameBytes));
    text = trim_spaces(text);
    if (text.empty()) return parts;
    if (text[0] != separator) throw invalid();
  }
}

}  // namespace tideline::sql
