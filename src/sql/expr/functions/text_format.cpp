// format(), and quoting for SQL.
#include "sql/expr/function.h"
#include "sql/types/numbers.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

// It reads the same whatever standard_conforming_strings is.
std::string as_literal(std::string_view text) {
  if (!text.contains('\\')) return quote_literal(text);
  std::string doubled;
  for (const char byte : text) doubled.append(byte == '\\' ? 2 : 1, byte);
  return "E" + quote_literal(doubled);
}

Value quote_value(const Call& call) {
  return call[0].is_null() ? Value::bytes("NULL") : call.keep(as_literal(call.text(0)));
}

class Formatter {
 public:
  explicit Formatter(const Call& call) : call_(call), rest_(call.text(0)) {}

  Value run() {
    for (std::size_t at = rest_.find('%'); at != std::string_view::npos; at = rest_.find('%')) {
      out_ += rest_.substr(0, at);
      rest_.remove_prefix(at + 1);
      if (take('%')) {
        out_ += '%';
      } else {
        add_specifier();
      }
      check_value_size(out_.size());
    }
    return call_.keep(out_.append(rest_));
  }

 private:
  static SqlError invalid(std::string_view why) { return {sqlstate::kInvalidParameterValue, "{}", why}; }
  static SqlError too_large() { return {sqlstate::kNumericOutOfRange, "number is out of range"}; }

  [[nodiscard]] char peek() const {
    if (rest_.empty())
      throw invalid("unterminated format() type specifier").with_hint(R"(For a single "%" use "%%".)");
    return rest_[0];
  }
  bool take(char c) {
    if (peek() != c) return false;
    rest_.remove_prefix(1);
    return true;
  }
  std::optional<std::int64_t> take_number() {
    std::optional<std::int64_t> number;
    for (; is_digit(peek()); rest_.remove_prefix(1)) {
      number = 10 * number.value_or(0) + (peek() - '0');
      if (!fits<std::int32_t>(*number)) throw too_large();
    }
    return number;
  }
  static std::size_t position(std::int64_t number) {
    if (number == 0) throw invalid("format specifies argument 0, but arguments are numbered from 1");
    return static_cast<std::size_t>(number);
  }

  // That at `place`, or for 0 the next.
  std::optional<std::string> argument(std::size_t place) {
    if (place != 0) next_ = place;
    if (next_ >= call_.args.size()) throw invalid("too few arguments for format()");
    const std::size_t i = next_++;
    if (call_[i].is_null()) return std::nullopt;
    return to_text(call_.type_of(i), call_[i], call_.environment());
  }

  // %[position$][-][width]type, where the width may be * or *position$.
  void add_specifier() {
    std::size_t place = 0;
    bool to_left = false;
    std::optional<std::size_t> place_of_width;
    std::optional<std::int64_t> number = take_number();
    if (!number || take('$')) {
      if (number) place = position(*number);
      while (take('-')) to_left = true;
      const bool indirect = take('*');
      number = take_number();
      if (indirect && number && !take('$')) throw invalid(R"(width argument position must be ended by "$")");
      if (indirect) place_of_width = number ? position(*number) : 0;
    }
    const char type = peek();
    if (type != 's' && type != 'I' && type != 'L')
      throw invalid(fmt::format("unrecognized format() type specifier \"{}\"", first_characters(rest_, 1)));
    rest_.remove_prefix(1);
    const std::int64_t width =
        place_of_width ? parse_integer(kInt4, argument(*place_of_width).value_or("0")) : number.value_or(0);
    add_padded(converted(type, argument(place)), width, to_left);
  }

  static std::string converted(char type, std::optional<std::string> text) {
    if (type == 's') return std::move(text).value_or("");
    if (type == 'L') return text ? as_literal(*text) : "NULL";
    if (!text)
      throw SqlError(sqlstate::kNullValueNotAllowed, "null values cannot be formatted as an SQL identifier");
    return quote_identifier(*text);
  }

  void add_padded(std::string_view text, std::int64_t width, bool to_left) {
    if (width == INT32_MIN) throw too_large();
    const auto wanted = static_cast<std::size_t>(std::abs(width));
    const std::size_t padding = wanted == 0 ? 0 : wanted - std::min(wanted, count_characters(text));
    check_value_size(out_.size() + padding);
    to_left = to_left || width < 0;
    out_.append(to_left ? 0 : padding, ' ').append(text).append(to_left ? padding : 0, ' ');
  }

  const Call& call_;
  std::string_view rest_;
  std::size_t next_ = 1;
  std::string out_;
};

Value format(const Call& call) { return call[0].is_null() ? Value() : Formatter(call).run(); }

}  // namespace

void add_text_formatting(FunctionTable& table) {
  table.add("format", {kText}, kText, format).stable();
  table.add("format", {kText, kAnyType}, kText, format).stable().taking_nulls().repeating_last();
  table.add("quote_ident", {kText}, kText, [](const Call& c) { return c.keep(quote_identifier(c.text(0))); });
  table.add("quote_literal", {kText}, kText, quote_value);
  table.add("quote_nullable", {kText}, kText, quote_value).taking_nulls();
  for (const std::string_view name : {"quote_literal", "quote_nullable"})
    table.add(name, {kAnyAsText}, kText);
  for (const std::string_view name : {"quote_literal", "quote_nullable"}) table.refuse(name, {kAnyArray});
}

}  // namespace tideline::sql
