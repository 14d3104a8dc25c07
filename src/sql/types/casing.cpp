#include "sql/types/casing.h"

#include <unicode/uchar.h>

#include <algorithm>
#include <array>
#include <vector>

#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using Version = std::array<std::uint8_t, U_MAX_VERSION_LENGTH>;

constexpr Version kVersion{15, 0};
constexpr char32_t kFirstNonAscii = 0x80;
// Of all the answers, as ICU 72 gives them.
constexpr std::uint64_t kDigestOfCases = 0x1d134b9f46159604;
constexpr std::uint64_t kDigestOfClasses = 0xd95d0918dfe9bd9f;

// A newer library knows characters that the rule does not. They stay without a case or a class.
bool is_known(UChar32 c) {
  Version age{};
  u_charAge(c, age.data());
  return age <= kVersion;
}

template <UChar32 (*Map)(UChar32)>
char32_t mapped(char32_t character) {
  const auto from = static_cast<UChar32>(character);
  const UChar32 to = Map(from);
  return to != from && is_known(from) && is_known(to) ? to : from;
}

// As PostgreSQL defines them for C.UTF-8. In ASCII they are those of POSIX.
bool has_class(char32_t character, CharacterClass wanted) {
  const auto c = static_cast<UChar32>(character);
  if (!is_known(c)) return false;
  const auto in_categories = [c](std::uint32_t mask) { return (U_GET_GC_MASK(c) & mask) != 0; };
  switch (wanted) {
    case CharacterClass::kAlpha:
      return u_isUAlphabetic(c) != 0;
    case CharacterClass::kUpper:
      return u_isUUppercase(c) != 0;
    case CharacterClass::kLower:
      return u_isULowercase(c) != 0;
    case CharacterClass::kSpace:
      return u_isUWhiteSpace(c) != 0;
    case CharacterClass::kPunct:
      return in_categories(U_GC_P_MASK | U_GC_S_MASK) && u_isUAlphabetic(c) == 0;
    case CharacterClass::kGraph:
      return !in_categories(U_GC_CC_MASK | U_GC_CS_MASK | U_GC_CN_MASK) && u_isUWhiteSpace(c) == 0;
    case CharacterClass::kPrint:
      return in_categories(U_GC_ZS_MASK) || has_class(character, CharacterClass::kGraph);
  }
  return false;
}

// FNV-1a, over the answer for each character.
std::uint64_t digest_of(std::uint64_t (*answer)(char32_t)) {
  std::uint64_t digest = 0xcbf29ce484222325;
  for (char32_t c = 0; c <= UCHAR_MAX_VALUE; ++c) digest = (digest ^ answer(c)) * 0x100000001b3;
  return digest;
}

bool library_is_of_version() {
  Version version{};
  u_getUnicodeVersion(version.data());
  return version == kVersion;
}

template <bool (*Agrees)()>
void require_library() {
  static const bool agrees = library_is_of_version() || Agrees();
  if (agrees) return;
  throw SqlError(sqlstate::kFeatureNotSupported,
                 "this shard's text follows Unicode 15.0, from which this program's ICU library departs")
      .with_origin(SqlError::Origin::kRefusalOfSession)
      .with_hint("Use a build with ICU 72 or 73.");
}

template <char (*InAscii)(char), UChar32 (*InUnicode)(UChar32)>
char32_t change_case(char32_t character, Casing casing) {
  if (character < kFirstNonAscii) return InAscii(static_cast<char>(character));
  if (casing == Casing::kAscii) return character;
  require_library<library_has_unicode_15_cases>();
  return mapped<InUnicode>(character);
}

}  // namespace

char32_t lower_of(char32_t character, Casing casing) {
  return change_case<to_lower, u_tolower>(character, casing);
}

char32_t upper_of(char32_t character, Casing casing) {
  return change_case<to_upper, u_toupper>(character, casing);
}

bool is_in_class(char32_t character, CharacterClass wanted, Casing casing) {
  if (character >= kFirstNonAscii) {
    if (casing == Casing::kAscii) return false;
    require_library<library_has_unicode_15_classes>();
  }
  return has_class(character, wanted);
}

std::span<const char32_t> cased_characters(Casing casing) {
  static const std::vector<char32_t> all = [] {
    constexpr char32_t kPastLastCased = 0x1F000;
    std::vector<char32_t> found;
    for (char32_t c = 0; c < kPastLastCased; ++c) {
      if (mapped<u_tolower>(c) != c || mapped<u_toupper>(c) != c) found.push_back(c);
    }
    return found;
  }();
  return {all.begin(), casing == Casing::kAscii ? std::ranges::lower_bound(all, kFirstNonAscii) : all.end()};
}

bool library_has_unicode_15_cases() {
  return kDigestOfCases == digest_of([](char32_t c) {
           return std::uint64_t{mapped<u_tolower>(c)} << 32 | mapped<u_toupper>(c);
         });
}

bool library_has_unicode_15_classes() {
  return kDigestOfClasses == digest_of([](char32_t c) {
           std::uint64_t classes = 0;
           for (int i = 0; i <= static_cast<int>(CharacterClass::kPrint); ++i)
             classes = 2 * classes + static_cast<int>(has_class(c, static_cast<CharacterClass>(i)));
           return classes;
         });
}

}  // namespace tideline::sql
