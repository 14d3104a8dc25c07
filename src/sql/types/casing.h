// Which characters are letters, and what their other case is. Indexes and checks depend on the answers, so a
// rule never changes: a later version of Unicode would be another rule.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace tideline::sql {

// These numbers are stored.
enum class Casing : std::uint8_t {
  kAscii = 0,      // As PostgreSQL's "C".
  kUnicode15 = 1,  // As its builtin "C.UTF-8", for the characters of Unicode 15.0.
};

// As in regular expressions.
enum class CharacterClass : std::uint8_t { kAlpha, kUpper, kLower, kSpace, kPunct, kGraph, kPrint };

// These throw 0A000 for a character outside ASCII if the ICU library would depart from the rule.
[[nodiscard]] char32_t lower_of(char32_t character, Casing casing);
[[nodiscard]] char32_t upper_of(char32_t character, Casing casing);
[[nodiscard]] bool is_in_class(char32_t character, CharacterClass wanted, Casing casing);
// Those that have another case, in order.
[[nodiscard]] std::span<const char32_t> cased_characters(Casing casing);

// Whether the library gives every answer of kUnicode15. Each takes about a tenth of a second.
[[nodiscard]] bool library_has_unicode_15_cases();
[[nodiscard]] bool library_has_unicode_15_classes();

}  // namespace tideline::sql
