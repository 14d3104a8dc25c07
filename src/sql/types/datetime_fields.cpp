#include "sql/types/datetime_fields.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cmath>

#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr std::size_t kMaxFields = 25;
constexpr std::size_t kMaxFieldBytes = 256;

class FieldSplitter {
 public:
  explicit FieldSplitter(std::string_view text) : rest_(text) {}

  std::optional<Field> next(bool (*is_keyword)(std::string_view)) {
    while (is_space(peek()) || (std::ispunct(static_cast<unsigned char>(peek())) != 0 && !at_one_of(".+-"))) {
      rest_.remove_prefix(1);
    }
    if (rest_.empty()) return std::nullopt;
    text_.clear();
    const FieldKind kind = scan(is_keyword);
    return Field{kind, text_};
  }

 private:
  [[nodiscard]] char peek() const { return rest_.empty() ? '\0' : rest_[0]; }
  [[nodiscard]] bool at_one_of(std::string_view characters) const { return characters.contains(peek()); }
  static bool is_alphanumeric(char c) { return is_digit(c) || is_letter(c); }

  void take_one() {
    if (text_.size() == kMaxFieldBytes) throw DatetimeFault::kSyntax;
    text_ += to_lower(rest_[0]);
    rest_.remove_prefix(1);
  }
  void take_while(bool (*test)(char), std::string_view also = {}) {
    while (test(peek()) || at_one_of(also)) take_one();
  }

  FieldKind scan(bool (*is_keyword)(std::string_view)) {
    if (is_digit(peek())) return scan_digits();
    if (is_letter(peek())) {
      take_while(is_letter);
      if (!at_one_of("-/.") && (!at_one_of("+0123456789") || is_keyword(text_))) return FieldKind::kWord;
      take_while(is_alphanumeric, "+-/_.:");
      return FieldKind::kDate;
    }
    if (!at_one_of(".+-")) throw DatetimeFault::kSyntax;
    take_one();
    if (text_ == ".") {
      take_while(is_digit);
      return FieldKind::kNumber;
    }
    while (is_space(peek())) rest_.remove_prefix(1);
    if (is_digit(peek())) {
      take_while(is_digit, ":.-");
      return FieldKind::kSigned;
    }
    if (!is_letter(peek())) throw DatetimeFault::kSyntax;
    take_while(is_letter);
    return FieldKind::kWord;
  }

  FieldKind scan_digits() {
    take_while(is_digit);
    if (peek() == ':') {
      take_while(is_digit, ":.");
      return FieldKind::kTime;
    }
    if (!at_one_of("-/.")) return FieldKind::kNumber;
    const std::string_view separator = rest_.substr(0, 1);
    take_one();
    if (!is_digit(peek())) {
      take_while(is_alphanumeric, separator);
      return FieldKind::kDate;
    }
    take_while(is_digit);
    if (separator == "." && peek() != '.') return FieldKind::kNumber;
    take_while(is_digit, separator);
    return FieldKind::kDate;
  }

  std::string_view rest_;
  std::string text_;
};

}  // namespace

std::vector<Field> split_fields(std::string_view text, bool (*is_keyword)(std::string_view)) {
  FieldSplitter splitter(text);
  std::vector<Field> fields;
  fields.reserve(4);
  while (auto field = splitter.next(is_keyword)) {
    if (fields.size() == kMaxFields) throw DatetimeFault::kSyntax;
    fields.push_back(std::move(*field));
  }
  return fields;
}

std::optional<std::int64_t> take_number(std::string_view& text) {
  std::int64_t value = 0;
  const auto [end, failure] = std::from_chars(text.begin(), text.end(), value);
  if (failure == std::errc::result_out_of_range) throw DatetimeFault::kFieldRange;
  if (failure != std::errc()) return std::nullopt;
  text = {end, text.end()};
  return value;
}

double parse_fraction(std::string_view text) {
  if (text.empty() || text == ".") return 0;
  if (text[0] != '.' || !std::ranges::all_of(text.substr(1), is_digit)) throw DatetimeFault::kSyntax;
  double fraction = 0;
  std::from_chars(text.begin(), text.end(), fraction);
  return fraction;
}

ClockFields parse_clock(std::string_view text, bool two_parts_are_minutes) {
  const auto take_part = [&text] {
    if (!text.starts_with(':')) throw DatetimeFault::kSyntax;
    text.remove_prefix(1);
    return take_number(text).value_or(0);
  };
  ClockFields clock{.hours = take_number(text).value_or(0)};
  clock.minutes = take_part();
  if (text.starts_with(':')) {
    clock.seconds = take_part();
  } else if (text.starts_with('.') || two_parts_are_minutes) {
    clock = {.minutes = clock.hours, .seconds = clock.minutes};
  }
  clock.micros = std::llrint(parse_fraction(text) * 1e6);
  if (clock.hours < 0 || clock.minutes < 0 || clock.minutes > 59 || clock.seconds < 0 || clock.seconds > 60) {
    throw DatetimeFault::kFieldRange;
  }
  return clock;
}

}  // namespace tideline::sql
