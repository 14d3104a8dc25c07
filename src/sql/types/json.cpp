#include "sql/types/json.h"

#include <algorithm>
#include <vector>

#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::string_view kEscapeLetters = "\"\\bfnrt/";
constexpr std::string_view kEscapedCharacters = "\"\\\b\f\n\r\t/";

// How many of its first bytes need no escape.
std::size_t plain_length(std::string_view text) {
  const auto is_special = [](char c) { return static_cast<std::uint8_t>(c) < ' ' || c == '"' || c == '\\'; };
  return std::ranges::find_if(text, is_special) - text.begin();
}

// One of an object, in the text that is being written.
struct Member {
  [[nodiscard]] auto order() const { return std::pair<std::size_t, std::string_view>(key.size(), key); }

  std::string key;
  std::size_t start;
  std::size_t end;
};

// Rewrites the members, with which `out` ends, in the order of their keys. Of equal ones the last stays.
void put_in_order(std::vector<Member>& members, std::string& out) {
  if (std::ranges::adjacent_find(members, std::greater_equal(), &Member::order) == members.end()) return;
  const std::size_t first = members[0].start;
  const std::string written = out.substr(first);
  out.resize(first);
  std::ranges::stable_sort(members, {}, &Member::order);
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (i + 1 < members.size() && members[i + 1].key == members[i].key) continue;
    if (out.size() > first) out += ", ";
    out.append(written, members[i].start - first, members[i].end - members[i].start);
  }
}

// Each step writes the normal form to `out`, or only checks the syntax when `out` is null.
class JsonParser {
 public:
  explicit JsonParser(std::string_view text, std::function<void()> check_interrupts = {})
      : rest_(text), check_interrupts_(std::move(check_interrupts)) {}

  void document(std::string* out) {
    value(0, out);
    skip_spaces();
    if (!rest_.empty()) expected("end of input");
  }

  std::string lone_string() {
    take_here("\"");
    return string(true);
  }

 private:
  [[noreturn]] static void invalid(std::string detail) {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type json")
        .with_detail(std::move(detail));
  }
  [[noreturn]] void expected(std::string_view what) const {
    if (rest_.empty()) invalid("The input string ended unexpectedly.");
    invalid(fmt::format("Expected {}, but found \"{}\".", what, first_characters(rest_, 20)));
  }

  void count_work(std::size_t bytes) {
    unchecked_work_ += bytes;
    if (unchecked_work_ < 64 * kKiB || !check_interrupts_) return;
    unchecked_work_ = 0;
    check_interrupts_();
  }

  void skip_spaces() {
    while (!rest_.empty() && (rest_[0] == ' ' || rest_[0] == '\n' || rest_[0] == '\t' || rest_[0] == '\r'))
      rest_.remove_prefix(1);
  }
  bool take_here(std::string_view token) {
    if (!rest_.starts_with(token)) return false;
    rest_.remove_prefix(token.size());
    return true;
  }
  bool take(std::string_view token) {
    skip_spaces();
    return take_here(token);
  }

  void value(int depth, std::string* out) {
    if (depth > kMaxJsonDepth) {
      throw SqlError(sqlstate::kStatementTooComplex, "JSON is nested more than {} levels deep",
                     kMaxJsonDepth);
    }
    constexpr std::size_t kWorkOfValue = 64;  // Like copying so many bytes.
    count_work(kWorkOfValue);
    if (take("{")) return object(depth, out);
    if (take_here("[")) return array(depth, out);
    if (take_here("\"")) {
      if (const std::size_t plain = plain_length(rest_); rest_.substr(plain).starts_with('"')) {
        if (out != nullptr) out->append(rest_.data() - 1, plain + 2);
        return rest_.remove_prefix(plain + 1);
      }
      const std::string text = string(out != nullptr);
      if (out != nullptr) append_quoted_json(text, *out);
      return;
    }
    for (const std::string_view word : {"true", "false", "null"}) {
      if (!take_here(word)) continue;
      if (out != nullptr) *out += word;
      return;
    }
    number(out);
  }

  void array(int depth, std::string* out) {
    if (out != nullptr) *out += '[';
    for (bool first = true; !take("]"); first = false) {
      if (!first && !take(",")) expected(R"("," or "]")");
      if (!first && out != nullptr) *out += ", ";
      value(depth + 1, out);
    }
    if (out != nullptr) *out += ']';
  }

  void object(int depth, std::string* out) {
    constexpr std::size_t kUsualMembers = 8;
    std::vector<Member> members;
    if (out != nullptr) {
      members.reserve(kUsualMembers);
      *out += '{';
    }
    for (bool first = true; !take("}"); first = false) {
      if (!first && !take(",")) expected(R"("," or "}")");
      if (!take("\"")) expected("string");
      std::string key = string(out != nullptr);
      if (!take(":")) expected(R"(":")");
      if (out == nullptr) {
        value(depth + 1, nullptr);
        continue;
      }
      if (!first) *out += ", ";
      const std::size_t start = out->size();
      append_quoted_json(key, *out);
      value(depth + 1, &out->append(": "));
      members.push_back({std::move(key), start, out->size()});
    }
    if (out == nullptr) return;
    if (!members.empty()) count_work(out->size() - members[0].start);
    put_in_order(members, *out);
    *out += '}';
  }

  void digits() {
    if (rest_.empty() || !is_digit(rest_[0])) expected("JSON value");
    while (!rest_.empty() && is_digit(rest_[0])) rest_.remove_prefix(1);
  }

  void number(std::string* out) {
    const char* start = rest_.data();
    take_here("-");
    if (!take_here("0")) digits();
    if (take_here(".")) digits();
    if (take_here("e") || take_here("E")) {
      take_sign(rest_);
      digits();
    }
    if (out == nullptr) return;
    Arena arena;
    const std::size_t before = out->size();
    write_numeric(parse_numeric({start, rest_.data()}, arena), *out);
    // An exponent can make a few bytes into 131,072.
    number_bytes_ += out->size() - before;
    check_value_size(number_bytes_);
  }

  char32_t code_unit() {
    char32_t unit = 0;
    for (int i = 0; i < 4; ++i, rest_.remove_prefix(1)) {
      if (rest_.empty() || hex_digit(rest_[0]) < 0)
        invalid(R"("\u" must be followed by four hexadecimal digits.)");
      unit = 16 * unit + static_cast<char32_t>(hex_digit(rest_[0]));
    }
    return unit;
  }

  char32_t code_point(char32_t unit) {
    if (unit == 0) {
      throw SqlError(sqlstate::kUntranslatableCharacter, "unsupported Unicode escape sequence")
          .with_detail("\\u0000 cannot be converted to text.");
    }
    if (unit < 0xD800 || unit > 0xDFFF) return unit;
    const char32_t low = unit < 0xDC00 && take_here("\\u") ? code_unit() : 0;
    if (low < 0xDC00 || low > 0xDFFF) invalid("Unicode low surrogate must follow a high surrogate.");
    return 0x10000 + ((unit - 0xD800) << 10) + (low - 0xDC00);
  }

  // After the opening quote.
  std::string string(bool decode) {
    std::string text;
    while (!take_here("\"")) {
      if (rest_.empty()) expected("a closing quote");
      char c = rest_[0];
      if (static_cast<std::uint8_t>(c) < ' ') {
        invalid(fmt::format("Character with value 0x{:02x} must be escaped.", static_cast<int>(c)));
      }
      if (take_here("\\u")) {
        const char32_t unit = code_unit();
        if (decode) append_utf8(code_point(unit), text);
        continue;
      }
      if (take_here("\\")) {
        const std::size_t at = rest_.empty() ? std::string_view::npos : kEscapeLetters.find(rest_[0]);
        if (at == std::string_view::npos) expected("an escape sequence");
        c = kEscapedCharacters[at];
      }
      rest_.remove_prefix(1);
      if (decode) text += c;
    }
    return text;
  }

  std::string_view rest_;
  std::function<void()> check_interrupts_;
  std::size_t unchecked_work_ = 0;
  std::size_t number_bytes_ = 0;
};

}  // namespace

void append_quoted_json(std::string_view text, std::string& out) {
  out += '"';
  for (std::size_t plain = plain_length(text); plain < text.size(); plain = plain_length(text)) {
    out += text.substr(0, plain);
    if (const std::size_t at = kEscapedCharacters.find(text[plain]); at != std::string_view::npos) {
      out.append({'\\', kEscapeLetters[at]});
    } else {
      out += fmt::format("\\u{:04x}", static_cast<int>(text[plain]));
    }
    text.remove_prefix(plain + 1);
  }
  out.append(text) += '"';
}

std::string quote_json(std::string_view text) {
  std::string quoted;
  append_quoted_json(text, quoted);
  return quoted;
}

std::string unquote_json(std::string_view quoted) { return JsonParser(quoted).lone_string(); }

void check_json(std::string_view text) { JsonParser(text).document(nullptr); }

void check_json_depth(std::string_view built) {
  if (std::ranges::count_if(built, [](char c) { return c == '[' || c == '{'; }) >= kMaxJsonDepth)
    check_json(built);
}

std::string normalize_jsonb(std::string_view text, const std::function<void()>& check_interrupts) {
  std::string normal;
  JsonParser(text, check_interrupts).document(&normal);
  check_value_size(normal.size());
  return normal;
}

}  // namespace tideline::sql
