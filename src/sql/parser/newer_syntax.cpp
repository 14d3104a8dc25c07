// The grammar is PostgreSQL 15's. Four things that later versions accept are common enough to be
// rewritten for it, once it has refused them.
#include <algorithm>
#include <charconv>
#include <map>
#include <span>

#include "sql/error.h"
#include "sql/parser/parser.h"
#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// 1_000, 2_0e1_0, 0x1F, 0o17 or 0b11, as decimal digits.
std::optional<std::string> plain_digits(std::string_view token) {
  if (!is_digit(token[0]) || token.ends_with('_') || token.contains("__")) return std::nullopt;
  std::string digits(token);
  std::erase(digits, '_');
  const std::string lower = lowercase(token);
  const bool decimal =
      lower.find_first_not_of("0123456789_e") == std::string::npos && std::ranges::count(lower, 'e') <= 1;
  if (decimal) return lower.contains("_e") || lower.contains("e_") ? std::nullopt : std::optional(digits);
  const std::size_t prefix =
      token[0] == '0' ? std::string_view("box").find(to_lower(token[1])) : std::string_view::npos;
  if (prefix == std::string_view::npos) return std::nullopt;
  std::uint64_t value = 0;
  const char* end = digits.data() + digits.size();
  const auto read =
      std::from_chars(digits.data() + 2, end, value, prefix == 0 ? 2 : 8 * static_cast<int>(prefix));
  if (read.ec == std::errc::result_out_of_range)
    throw unsupported("a non-decimal literal of more than 64 bits");
  return read.ec == std::errc() && read.ptr == end ? std::optional(std::to_string(value)) : std::nullopt;
}

std::string with_plain_numbers(std::string_view text) {
  std::string rewritten;
  const char* copied = text.data();
  Tokens tokens(text);
  for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) {
    const std::optional<std::string> digits = plain_digits(token);
    if (!digits) continue;
    rewritten.append(copied, token.data()).append(*digits);
    copied = token.data() + token.size();
  }
  return rewritten.append(copied, text.data() + text.size());
}

// `start` is at the subquery's opening parenthesis.
std::string with_alias(std::string_view text, std::size_t start) {
  Tokens tokens(text.substr(start));
  int depth = 0;
  for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) {
    depth += static_cast<int>(token == "(") - static_cast<int>(token == ")");
    if (depth > 0) continue;
    const auto end = static_cast<std::size_t>(token.data() + token.size() - text.data());
    return fmt::format("{} \"subquery at {}\" {}", text.substr(0, end), start, text.substr(end));
  }
  return std::string(text);
}

// JSON_OBJECT(k VALUE v RETURNING jsonb) is jsonb_build_object(k, v), and JSON_ARRAY likewise if it keeps
// NULLs.
class JsonConstructors {
 public:
  static std::string rewrite(std::string_view text) {
    JsonConstructors found;
    Tokens tokens(text);
    for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) found.read(token);
    std::string rewritten;
    const char* copied = text.data();
    for (const auto& [start, edit] : found.edits_)
      rewritten.append(std::exchange(copied, edit.first), start).append(edit.second);
    return rewritten.append(copied, text.data() + text.size());
  }

 private:
  // The text in one pair of parentheses, without that in inner ones.
  struct Level {
    [[nodiscard]] std::string word(std::size_t from_end) const { return lowercase(last[from_end]); }

    std::array<std::string_view, 6> last;  // Backwards.
    std::vector<std::string_view> separators;
    std::size_t commas = 0;
  };

  void read(std::string_view token) {
    if ((token == ")" || token == "]") && levels_.size() > 1) {
      finish(levels_[levels_.size() - 2], levels_.back());
      levels_.pop_back();
    } else if (token == "(" || token == "[") {
      levels_.emplace_back();
      return;
    }
    Level& level = levels_.back();
    const bool follows_key =
        level.separators.size() == level.commas && !std::string_view(".,").contains(level.last[0]);
    if (follows_key && lowercase(token) == "value") level.separators.push_back(token);
    if (token == ",") ++level.commas;
    std::shift_right(level.last.begin(), level.last.end(), 1);
    level.last[0] = token;
  }

  void finish(const Level& caller, const Level& call) {
    const std::string type = call.word(0);
    if (call.word(1) != "returning" || (type != "json" && type != "jsonb") || caller.last[1] == ".") return;
    const bool is_empty = call.last[2].empty();
    const bool keeps_nulls = call.word(4) == "null" && call.word(3) == "on" && call.word(2) == "null";
    const bool is_array = caller.word(0) == "json_array" && (is_empty || keeps_nulls);
    if (!is_array &&
        (caller.word(0) != "json_object" || (!is_empty && call.separators.size() != call.commas + 1)))
      return;
    replace(caller.last[0], caller.last[0],
            fmt::format("pg_catalog.{}_build_{}", type, is_array ? "array" : "object"));
    replace(call.last[keeps_nulls ? 4 : 1], call.last[0], "");
    if (is_array) return;
    for (const std::string_view separator : call.separators) replace(separator, separator, ",");
  }

  void replace(std::string_view first, std::string_view last, std::string text) {
    edits_[std::to_address(first.begin())] = {std::to_address(last.end()), std::move(text)};
  }

  std::vector<Level> levels_{1};
  std::map<const char*, std::pair<const char*, std::string>> edits_;  // From where, to where, and by what.
};

// The options of a membership become the columns of a first role, which the old grammar takes:
// `GRANT a TO b WITH SET FALSE` is `GRANT "with"("set false"), a TO b`. Empty for any other statement.
std::string with_options_as_columns(std::span<const std::string_view> words) {
  const auto is = [&](std::size_t at, std::string_view word) {
    return at < words.size() && lowercase(words[at]) == word;
  };
  const auto text = [&](std::size_t from, std::size_t to) {
    return from < to ? std::string_view(words[from].data(), words[to - 1].data() + words[to - 1].size()) : "";
  };
  std::size_t with = 0;
  for (std::size_t at = 0; at < words.size(); ++at) {
    if (is(at, "on")) return {};
    if (is(at, "with")) with = at;
  }
  if (is(0, "revoke") && (is(1, "inherit") || is(1, "set")) && is(2, "option") && is(3, "for"))
    return fmt::format(R"(REVOKE "with"("{} option"), {})", lowercase(words[1]), text(4, words.size()));
  if (!is(0, "grant") || with == 0) return {};
  std::string options;
  std::size_t at = with;
  do {
    if ((!is(at + 2, "option") && !is(at + 2, "true") && !is(at + 2, "false")) ||
        !is_letter(words[at + 1][0]) || words[at + 1].contains('"'))
      return {};
    options += fmt::format(R"({}"{} {}")", options.empty() ? "" : ", ", lowercase(words[at + 1]),
                           lowercase(words[at + 2]));
    at += 3;
  } while (is(at, ","));
  return fmt::format(R"(GRANT "with"({}), {} {})", options, text(1, with), text(at, words.size()));
}

std::string with_older_memberships(std::string_view text) {
  std::string rewritten;
  const char* copied = text.data();
  std::vector<std::string_view> words;
  Tokens tokens(text);
  for (bool more = true; more;) {
    const std::string_view token = tokens.next();
    more = !token.empty();
    if (more && token != ";") {
      // Only the first word of any other statement is kept.
      if (words.empty() || lowercase(words[0]) == "grant" || lowercase(words[0]) == "revoke")
        words.push_back(token);
      continue;
    }
    if (const std::string older = with_options_as_columns(words); !older.empty()) {
      rewritten.append(copied, words[0].data()).append(older);
      copied = words.back().data() + words.back().size();
    }
    words.clear();
  }
  return rewritten.append(copied, text.data() + text.size());
}

}  // namespace

std::optional<std::string> rewrite_newer_syntax(std::string_view text, const SqlError& refusal) {
  std::string rewritten;
  if (refusal.message.starts_with("trailing junk after numeric literal")) {
    rewritten = with_plain_numbers(text);
  } else if (refusal.message.ends_with(" in FROM must have an alias") && refusal.location >= 0) {
    rewritten = with_alias(text, static_cast<std::size_t>(refusal.location));
  } else if (refusal.message.starts_with("syntax error")) {
    rewritten = with_older_memberships(text);
    if (rewritten == text) rewritten = JsonConstructors::rewrite(text);
  }
  return rewritten.empty() || rewritten == text ? std::nullopt : std::optional(rewritten);
}

}  // namespace tideline::sql
