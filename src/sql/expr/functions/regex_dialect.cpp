#include "sql/expr/functions/regex_dialect.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/bytes.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr char32_t kFirstNonAscii = 0x80;
constexpr int kMostRepetitions = 1000;                   // RE2's limit. PostgreSQL's is 255.
constexpr std::size_t kMostTranslatedBytes = 16 * kMiB;  // RE2 would refuse far less.

SqlError invalid_regex(std::string_view why) {
  return {sqlstate::kInvalidRegularExpression, "invalid regular expression: {}", why};
}

// For the start of `rest`, which is unknown here. Throws if PostgreSQL does not know it either.
void check_foreign_syntax(std::string_view before, std::string_view rest) {
  const auto is_among = [&](std::size_t at, std::string_view all) {
    return at < rest.size() && all.contains(rest[at]);
  };
  if (rest[0] == '\\') {
    const std::size_t hex_digits =
        std::min(rest.find_first_not_of("0123456789abcdefABCDEF", 2), rest.size()) - 2;
    if ((is_letter(rest[1]) && !is_among(1, "abBcefuUvxAmMyYZ")) || (rest[1] == 'x' && hex_digits < 1) ||
        (rest[1] == 'u' && hex_digits < 4) || (rest[1] == 'U' && hex_digits < 8))
      throw invalid_regex("invalid escape \\ sequence");
    if (is_among(1, "123456789") && !is_among(2, "0123456789") && !before.contains(')'))
      throw invalid_regex("invalid backreference number");
  }
  if (before.contains('[')) return;  // In brackets the others are plain characters.
  if ((rest.starts_with("(?") && !is_among(2, before.empty() ? "=!<#bceimnpqstwx" : "=!<#")) ||
      (rest.starts_with("***") && !(before.empty() && is_among(3, ":="))))
    throw invalid_regex("quantifier operand invalid");
}

void refuse_dialect(std::string_view pattern) {
  for (std::size_t at = 0; at < pattern.size(); ++at) {
    const std::string_view rest = pattern.substr(at);
    const bool escape = rest.size() > 1 && rest[0] == '\\';
    if ((escape && (is_letter(rest[1]) || is_digit(rest[1])) &&
         !std::string_view("dDwWsSnrt").contains(rest[1])) ||
        (rest.starts_with("(?") && !rest.starts_with("(?:")) || rest.starts_with("***") ||
        rest.starts_with("[.") || rest.starts_with("[=") || rest.starts_with("[:<") ||
        rest.starts_with("[:>")) {
      check_foreign_syntax(pattern.substr(0, at), rest);
      throw unsupported(fmt::format("\"{}\" in a regular expression", first_characters(rest, 3)));
    }
    if (escape) ++at;
  }
}

void append_literal(char32_t c, std::string& out) {
  if (c < kFirstNonAscii && !is_letter(static_cast<char>(c)) && !is_digit(static_cast<char>(c))) out += '\\';
  append_utf8(c, out);
}

void append_range(char32_t first, char32_t last, std::string& out) {
  append_literal(first, out);
  if (last != first) append_literal(last, out += '-');
}

class Translator {
 public:
  Translator(std::string_view pattern, RegexRules rules, std::span<const char32_t> alphabet)
      : rest_(pattern), rules_(rules), alphabet_(alphabet) {}

  TranslatedRegex run() {
    while (!rest_.empty()) {
      if (take("[")) {
        add_brackets();
      } else if (at_class()) {
        out_ += '[';
        add_class();
        out_ += ']';
      } else if (at_repeated_anchor()) {
        throw invalid_regex("quantifier operand invalid");
      } else if (rest_.size() > 1 && rest_[0] == '{' && is_digit(rest_[1])) {
        add_bound();
      } else if (std::string_view("^$.|()*+?:").contains(rest_[0]) || is_digit(rest_[0])) {
        out_ += static_cast<char>(take_code_point(rest_));
      } else {
        add_character(take_literal());
      }
      check_size();
    }
    return {std::move(out_), !classes_.empty() && rules_.casing != Casing::kAscii};
  }

 private:
  bool take(std::string_view prefix) {
    if (!rest_.starts_with(prefix)) return false;
    rest_.remove_prefix(prefix.size());
    return true;
  }

  void check_size() const {
    if (out_.size() > kMostTranslatedBytes) throw invalid_regex("regular expression is too complex");
  }

  char32_t take_literal() {
    if (take("\\n")) return '\n';
    if (take("\\r")) return '\r';
    if (take("\\t")) return '\t';
    if (take("\\") && rest_.empty()) throw invalid_regex("invalid escape \\ sequence");
    return take_code_point(rest_);
  }

  // As in PostgreSQL, a letter in title case then matches the other two cases, and not itself.
  void add_cases(char32_t c) {
    append_literal(lower_of(c, rules_.casing), out_);
    append_literal(upper_of(c, rules_.casing), out_);
  }

  void add_character(char32_t c) {
    if (!rules_.fold_case) return append_literal(c, out_);
    out_ += '[';
    add_cases(c);
    out_ += ']';
  }

  void add_range(char32_t first, char32_t last) {
    if (first > last) throw invalid_regex("invalid character range");
    append_range(first, last, out_);
    if (!rules_.fold_case) return;
    const std::span<const char32_t> cased = cased_characters(rules_.casing);
    for (auto c = std::ranges::lower_bound(cased, first); c != cased.end() && *c <= last; ++c) add_cases(*c);
  }

  [[nodiscard]] bool at_class(bool in_brackets = false) const {
    return (in_brackets && rest_.starts_with("[:")) ||
           (rest_.size() > 1 && rest_[0] == '\\' && std::string_view("dDwWsS").contains(rest_[1]));
  }
  [[nodiscard]] bool at_repeated_anchor() const {
    if (rest_.size() < 2 || (rest_[0] != '^' && rest_[0] != '$')) return false;
    return std::string_view("*+?").contains(rest_[1]) ||
           (rest_[1] == '{' && rest_.size() > 2 && is_digit(rest_[2]));
  }
  [[nodiscard]] bool at_range() const { return rest_.size() > 1 && rest_[0] == '-' && rest_[1] != ']'; }

  int take_count() {
    int count = 0;
    for (; !rest_.empty() && is_digit(rest_[0]); rest_.remove_prefix(1)) {
      count = count * 10 + (rest_[0] - '0');
      if (count > kMostRepetitions) throw invalid_regex("invalid repetition count(s)");
    }
    return count;
  }

  // RE2 would take one that it cannot read for text.
  void add_bound() {
    take("{");
    out_.append("{").append(std::to_string(take_count()));
    if (take(",")) out_.append(",").append(rest_.starts_with('}') ? "" : std::to_string(take_count()));
    if (!take("}")) throw invalid_regex("invalid repetition count(s)");
    out_ += '}';
  }

  void add_brackets() {
    out_ += take("^") ? "[^" : "[";
    do {  // At first, a ] is a member.
      if (rest_.empty()) throw invalid_regex("brackets [] not balanced");
      add_member();
      if (at_range()) throw invalid_regex("invalid character range");
      check_size();
    } while (!take("]"));
    out_ += ']';
  }

  void add_member() {
    if (at_class(true)) return add_class();
    const char32_t first = take_literal();
    if (!at_range()) return rules_.fold_case ? add_cases(first) : append_literal(first, out_);
    take("-");
    if (at_class(true)) throw invalid_regex("invalid character range");
    add_range(first, take_literal());
  }

  void add_class() {
    const std::size_t end = rest_[0] == '\\' ? 0 : rest_.find(":]", 2);
    if (end == std::string_view::npos) throw invalid_regex("brackets [] not balanced");
    const std::string_view written = rest_.substr(0, end + 2);
    take(written);
    if (written == "\\d" || written == "\\D" || written == "[:digit:]" || written == "[:xdigit:]" ||
        written == "[:ascii:]" || written == "[:blank:]") {
      out_ += written;
    } else if (written == "[:cntrl:]") {
      out_ += R"(\x00-\x1f\x7f-\x9f)";
    } else {
      const auto [known, added] = classes_.try_emplace(written);
      if (added) known->second = members_of(written);
      out_ += known->second;
    }
  }

  [[nodiscard]] bool is_member(char32_t c, std::string_view written) const {
    using enum CharacterClass;
    const auto is = [&](CharacterClass wanted) { return is_in_class(c, wanted, rules_.casing); };
    if (written == "\\W") return !is_member(c, "\\w");
    if (written == "\\S") return !is(kSpace);
    if (written == "\\w" || written == "[:word:]") return c == '_' || is_member(c, "[:alnum:]");
    if (written == "\\s" || written == "[:space:]") return is(kSpace);
    if (written == "[:alnum:]") return is(kAlpha) || (c >= '0' && c <= '9');
    if (written == "[:alpha:]") return is(kAlpha);
    if (written == "[:upper:]") return is(rules_.fold_case ? kAlpha : kUpper);
    if (written == "[:lower:]") return is(rules_.fold_case ? kAlpha : kLower);
    if (written == "[:punct:]") return is(kPunct);
    if (written == "[:graph:]") return is(kGraph);
    if (written == "[:print:]") return is(kPrint);
    throw invalid_regex("invalid character class");
  }

  // A range may span characters that are not in the alphabet, since no text has them.
  [[nodiscard]] std::string members_of(std::string_view written) const {
    std::string ranges;
    const auto add_runs = [&](const auto& characters) {
      const auto is_in = [&](char32_t c) { return is_member(c, written); };
      for (auto end = characters.begin(); end != characters.end();) {
        const auto first = std::ranges::find_if(end, characters.end(), is_in);
        end = std::ranges::find_if_not(first, characters.end(), is_in);
        if (first != end) append_range(*first, *std::ranges::prev(end), ranges);
      }
    };
    add_runs(std::views::iota(char32_t{1}, kFirstNonAscii));
    if (rules_.casing != Casing::kAscii) {
      add_runs(alphabet_);
    } else if (is_member(kFirstNonAscii, written)) {
      ranges += R"(\x80-\x{10ffff})";
    }
    return ranges;
  }

  std::string_view rest_;
  RegexRules rules_;
  std::span<const char32_t> alphabet_;
  std::map<std::string_view, std::string> classes_;
  std::string out_;
};

}  // namespace

TranslatedRegex translate_regex(std::string_view pattern, RegexRules rules,
                                std::span<const char32_t> alphabet) {
  refuse_dialect(pattern);
  return Translator(pattern, rules, alphabet).run();
}

}  // namespace tideline::sql
