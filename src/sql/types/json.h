// json is kept as it was written; jsonb as the text that PostgreSQL would give back for it.
#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace tideline::sql {

inline constexpr int kMaxJsonDepth = 1000;

// Both throw 22P02 for bad syntax, and 54001 past kMaxJsonDepth.
void check_json(std::string_view text);
// Keys by length and then bytes, the last duplicate winning; numbers as numerics; uniform spacing.
// In long work it calls `check_interrupts` now and then.
[[nodiscard]] std::string normalize_jsonb(std::string_view text,
                                          const std::function<void()>& check_interrupts = {});
// For valid text that was put together from other values. Throws 54001 if it could not be read again.
void check_json_depth(std::string_view built);

// Between text and a JSON string.
void append_quoted_json(std::string_view text, std::string& out);
[[nodiscard]] std::string quote_json(std::string_view text);
[[nodiscard]] std::string unquote_json(std::string_view quoted);

}  // namespace tideline::sql
