// What the patterns of to_char(), to_date() and their kin have in common.
#pragma once

#include <memory>
#include <string>

#include "runtime/task_local.h"
#include "sql/expr/function.h"
#include "sql/types/text.h"

namespace tideline::sql {

// Takes what is no keyword off a pattern: one character, or all between double quotes. Calls `add` with each
// character, and whether it was quoted.
void take_pattern_text(std::string_view& rest, auto add) {
  const auto add_next = [&](bool quoted) {
    const std::string_view character = first_characters(rest, 1);
    rest.remove_prefix(character.size());
    add(character, quoted);
  };
  if (!rest.starts_with('"')) {
    if (rest.starts_with("\\\"")) rest.remove_prefix(1);
    return add_next(false);
  }
  for (rest.remove_prefix(1); !rest.empty() && rest[0] != '"'; add_next(true)) {
    if (rest[0] == '\\' && rest.size() > 1) rest.remove_prefix(1);
  }
  if (!rest.empty()) rest.remove_prefix(1);
}

// Calls `use` with the second argument as a Pattern. The session keeps the last short one, since most
// statements use one for all rows.
template <class Pattern>
auto with_pattern(const Call& call, auto use) {
  constexpr std::size_t kMostKeptBytes = 256;
  constexpr std::size_t kBytesPerCharacter = 64;  // At most, while its list of parts grows.
  struct Last {
    std::string text;
    std::unique_ptr<Pattern> parsed;
  };
  const std::string_view text = call.text(1);
  if (text.size() > kMostKeptBytes) {
    const MemoryCharge charge(call.environment().memory, text.size() * kBytesPerCharacter);
    return use(Pattern(text, call.environment()));
  }
  Last& last = task_local<Last>();
  if (!last.parsed || last.text != text) {
    last.parsed.reset();
    last.text = text;
    last.parsed = std::make_unique<Pattern>(last.text, call.environment());
  }
  return use(*last.parsed);
}

// "st" for 1, "th" for 11 and so on.
[[nodiscard]] std::string ordinal_ending(std::string_view digits, bool capitals);
[[nodiscard]] std::string roman_numeral(int number, bool capitals);

}  // namespace tideline::sql
