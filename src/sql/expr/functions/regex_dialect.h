// Rewrites PostgreSQL's regular expressions for RE2, whose own classes and cases follow other rules.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "sql/types/casing.h"

namespace tideline::sql {

struct RegexRules {
  bool fold_case = false;
  Casing casing = Casing::kAscii;
  bool longest = false;  // Of the matches that start first.

  bool operator==(const RegexRules&) const = default;
};

struct TranslatedRegex {
  std::string pattern;
  bool needs_alphabet = false;  // It is right only for text within ASCII and the alphabet.
};

// A whole class of Unicode would take RE2 over a thousand instructions at each use. So classes get only their
// members in ASCII and in `alphabet`, which is sorted. Throws 0A000 where the dialects differ, and 2201B.
[[nodiscard]] TranslatedRegex translate_regex(std::string_view pattern, RegexRules rules,
                                              std::span<const char32_t> alphabet);

}  // namespace tideline::sql
