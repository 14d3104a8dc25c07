#include "sql/session/recent_texts.h"

#include <algorithm>

#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMaxTexts = 32;
constexpr std::size_t kMaxTextBytes = 16 * kKiB;

bool has_quotes(std::string_view text) {
  const auto opens_dollar_quote = [](char first, char second) { return first == '$' && !is_digit(second); };
  return text.contains('\'') || std::ranges::adjacent_find(text, opens_dollar_quote) != text.end();
}

// A literal such as 'now' is read when its statement is planned, so that plan is good only once.
bool may_name_the_present(std::string_view text) {
  if (!has_quotes(text)) return false;
  const std::string lower = lowercase(text);
  for (std::size_t at = lower.find("now"); at != std::string::npos; at = lower.find("now", at + 1)) {
    if (lower[at + 3] != '(') return true;
  }
  return lower.contains("today") || lower.contains("tomorrow") || lower.contains("yesterday");
}

}  // namespace

std::string_view RecentTexts::key_of_query(std::string_view text) {
  const auto starts_literal = [](char c) { return is_digit(c) || c == '\'' || c == '$'; };
  return text.size() <= kMaxTextBytes && std::ranges::none_of(text, starts_literal) ? text : "";
}

std::string RecentTexts::key_of_parse(std::string_view text, std::span<const std::uint32_t> types) {
  std::string key;
  if (text.size() > kMaxTextBytes) return key;
  key.append(text).append(1, '\0').append(reinterpret_cast<const char*>(types.data()), types.size_bytes());
  return key;
}

std::shared_ptr<Prepared> RecentTexts::find(std::string_view key) const {
  const auto found = known_.find(key);
  return found == known_.end() ? nullptr : found->second;
}

void RecentTexts::remember(std::string_view key, const std::shared_ptr<Prepared>& prepared) {
  if (key.empty() || may_name_the_present(prepared->script->text())) return;
  if (known_.size() == kMaxTexts) known_.clear();
  known_[std::string(key)] = prepared;
}

}  // namespace tideline::sql
