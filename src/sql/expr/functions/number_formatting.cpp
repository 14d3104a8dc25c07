// to_char() of numbers, and to_number(). Signs and separators are those of the locale "C".
#include <algorithm>
#include <array>
#include <cfloat>
#include <cmath>

#include "sql/expr/functions/format_pattern.h"
#include "sql/types/numeric.h"

namespace tideline::sql {
namespace {

using enum TypeId;

enum class Mark : std::uint8_t {
  kNine,
  kZero,
  kPoint,  // These three take the number's characters in turn.
  kComma,
  kCurrency,
  kExponent,
  kUnpadded,
  kMinus,
  kPlus,
  kBrackets,
  kRoman,
  kSign,
  kAnchoredSign,
  kOrdinal,
  kShift,
  kBlank,
  kIdle,
  kLiteral,
};
using enum Mark;

struct NumberPart {
  std::string_view text;
  Mark mark;
};

constexpr auto kKeywords = std::to_array<NumberPart>(
    {{"9", kNine},         {"0", kZero},      {".", kPoint},       {"D", kPoint},     {",", kComma},
     {"G", kComma},        {"L", kCurrency},  {"EEEE", kExponent}, {"FM", kUnpadded}, {"MI", kMinus},
     {"PL", kPlus},        {"PR", kBrackets}, {"RN", kRoman},      {"SG", kSign},     {"SP", kIdle},
     {"S", kAnchoredSign}, {"TH", kOrdinal},  {"V", kShift},       {"B", kBlank},     {"C", kIdle}});

// It points into the text.
class NumberPattern {
 public:
  NumberPattern(std::string_view text, Overseer& overseer) {
    while (!text.empty()) {
      if (text.size() > kKiB) overseer.check_interrupts();
      const auto* keyword = std::ranges::find_if(kKeywords, [&](const NumberPart& each) {
        const std::string_view start = text.substr(0, each.text.size());
        return start == each.text || std::ranges::equal(start, each.text, {}, {}, to_lower);
      });
      if (keyword == kKeywords.end()) {
        take_pattern_text(text, [&](std::string_view character, bool /*quoted*/) {
          parts.push_back({character, kLiteral});
        });
        continue;
      }
      add({text.substr(0, keyword->text.size()), keyword->mark});
      text.remove_prefix(keyword->text.size());
    }
  }

  [[nodiscard]] bool has(Mark mark) const { return (marks_ >> std::to_underlying(mark) & 1) != 0; }
  [[nodiscard]] bool has_any(std::initializer_list<Mark> marks) const {
    return std::ranges::any_of(marks, [this](Mark mark) { return has(mark); });
  }

  std::vector<NumberPart> parts;
  int whole_digits = 0;
  int decimals = 0;
  int shift = 0;                // The nines after V.
  int first_zero = 0;           // The place from which leading zeros are written, if it has(kZero).
  int after_zeros = 0;          // The place after the last 0.
  int digits_before_sign = -1;  // Those before S, unless that follows the point.

 private:
  [[nodiscard]] bool conflicts(Mark mark) const {
    if (has(kExponent)) return true;
    switch (mark) {
      case kNine:
      case kZero:
        return has(kBrackets);
      case kPoint:
        return has_any({kPoint, kShift});
      case kShift:
        return has(kPoint);
      case kAnchoredSign:
        return has_any({kAnchoredSign, kMinus, kPlus, kSign, kBrackets});
      case kMinus:
      case kPlus:
      case kSign:
        return has(kAnchoredSign);
      case kBrackets:
        return has_any({kAnchoredSign, kMinus, kPlus, kSign});
      case kExponent:
        return has_any({kBlank, kUnpadded, kAnchoredSign, kBrackets, kMinus, kPlus, kSign, kRoman, kShift});
      default:
        return mark == kRoman && has(kRoman);
    }
  }

  void add(NumberPart part) {
    const auto refuse = [&] {
      throw SqlError(sqlstate::kSyntaxError, "\"{}\" does not go with what precedes it in the pattern",
                     part.text);
    };
    if (conflicts(part.mark)) refuse();
    parts.push_back(part);
    bool counts = part.mark != kBlank || whole_digits + decimals == 0;
    if (part.mark == kZero) {
      counts = !has(kPoint);
      if (counts && !has(kZero)) first_zero = whole_digits;
      ++(has(kPoint) ? decimals : whole_digits);
      after_zeros = whole_digits + decimals;
    } else if (part.mark == kNine) {
      ++(has(kShift) ? shift : (has(kPoint) ? decimals : whole_digits));
    } else if (part.mark == kAnchoredSign && !has(kPoint)) {
      digits_before_sign = whole_digits;
    }
    if (counts) marks_ |= 1U << std::to_underlying(part.mark);
    if (has(kRoman) &&
        has_any({kZero, kPoint, kBlank, kAnchoredSign, kBrackets, kMinus, kPlus, kSign, kShift}))
      refuse();
  }

  std::uint32_t marks_ = 0;
};

class NumberWriter {
 public:
  // `digits` may have a minus and a point, and `decimals` follow that.
  NumberWriter(const NumberPattern& pattern, std::string digits, int decimals)
      : pattern_(pattern),
        digits_(std::move(digits)),
        decimals_(decimals),
        negative_(digits_.starts_with('-')),
        unpadded_(pattern.has(kUnpadded)),
        brackets_(pattern.has(kBrackets) &&
                  (negative_ || !unpadded_ || pattern.has_any({kPlus, kMinus, kSign}))) {
    if (negative_) digits_.erase(0, 1);
    const int whole = pattern.whole_digits + pattern.shift;
    const int given = static_cast<int>(std::min(digits_.size(), digits_.find('.')));
    if (given > whole) digits_ = std::string(whole, '#') + '.' + std::string(decimals, '#');
    padding_ = std::max(whole - given, 0);
    owes_sign_ = !pattern.has_any({kMinus, kSign}) &&
                 (pattern.has_any({kPlus, kAnchoredSign}) || negative_ || !unpadded_);
    sign_leads_ = pattern.digits_before_sign >= 0 && pattern.digits_before_sign != whole;
    places_ = whole + decimals - static_cast<int>(padding_ == 0 && !owes_sign_) +
              static_cast<int>(pattern.has(kPoint));
    if (unpadded_ && pattern.has(kPoint) && digits_.contains('.')) {
      const int last_zero = std::min(static_cast<int>(digits_.size()) - 1, pattern.after_zeros - padding_);
      last_shown_ = std::max(static_cast<int>(digits_.find_last_not_of('0')), last_zero);
    }
  }

  std::string write(std::string_view roman = {}) {
    for (const NumberPart& part : pattern_.parts) {
      if (part.mark > kPoint) {
        write_mark(part, roman);
      } else if (!pattern_.has(kRoman)) {
        write_place(part.mark);
      }
    }
    out_.resize(std::min(out_.size(), out_.find('\0')));
    return std::move(out_);
  }

 private:
  void space() {
    if (!unpadded_) out_ += ' ';
  }
  void write_if(bool condition, char c) { condition ? void(out_ += c) : space(); }

  void write_mark(const NumberPart& part, std::string_view roman) {
    constexpr std::size_t kRomanWidth = 15;
    switch (part.mark) {
      case kComma:
        return write_if(after_digit_, ',');
      case kMinus:
        return write_if(negative_, '-');
      case kPlus:
        return write_if(!negative_ && roman.empty(), '+');
      case kSign:
        return write_if(true, negative_ ? '-' : '+');
      case kCurrency:
        return write_if(true, ' ');
      case kRoman:
        out_.append(unpadded_ ? 0 : kRomanWidth - roman.size(), ' ') +=
            part.text[0] == 'r' ? lowercase(roman) : std::string(roman);
        return;
      case kOrdinal:
        if (roman.empty() && digits_[0] != '#' && !negative_ && !pattern_.has(kPoint))
          out_ += ordinal_ending(digits_, part.text[0] == 'T');
        return;
      default:
        if (part.mark == kLiteral) out_ += part.text;
    }
  }

  // The 0 of 0.5 is left out.
  [[nodiscard]] bool at_lone_zero() const {
    return !pattern_.has(kZero) && next_ == 0 && digits_[0] == '0' && decimals_ != 0;
  }
  [[nodiscard]] bool shows_no_decimal() const { return last_shown_ >= 0 && digits_[last_shown_] == '.'; }

  void write_leading_sign() {
    if (pattern_.has(kAnchoredSign)) {
      if (!sign_leads_) return;
      out_ += negative_ ? '-' : '+';
    } else if (brackets_) {
      out_ += negative_ ? '<' : ' ';
    } else {
      write_if(negative_, '-');
    }
    owes_sign_ = false;
  }

  // Where the pattern has more places than the number, a NUL is written, and the result ends there.
  void write_next_digit(Mark mark) {
    const char c = digits_[next_];
    if (c == '.') {
      out_ += c;
    } else if (last_shown_ < 0 || next_ <= last_shown_ || mark == kZero) {
      after_digit_ = !at_lone_zero();
      write_if(after_digit_ || shows_no_decimal(), c);
    }
    if (c != '\0') ++next_;
  }

  void write_place(Mark mark) {
    const bool has_zeros = pattern_.has(kZero);
    after_digit_ = false;
    if (owes_sign_ && (place_ >= padding_ || (has_zeros && pattern_.first_zero == place_)) &&
        (!at_lone_zero() || shows_no_decimal()))
      write_leading_sign();
    if (place_ >= padding_) {
      write_next_digit(mark);
    } else {
      after_digit_ = has_zeros && pattern_.first_zero <= place_;
      write_if(after_digit_, '0');
    }
    if (++place_ != places_ || last_shown_ == next_) return;
    if (brackets_ && !owes_sign_) {
      out_ += negative_ ? '>' : ' ';
    } else if (pattern_.has(kAnchoredSign) && !sign_leads_) {
      out_ += negative_ ? '-' : '+';
    }
  }

  const NumberPattern& pattern_;
  std::string digits_;
  int decimals_;
  bool negative_;
  bool unpadded_;
  bool brackets_;
  bool owes_sign_ = false;
  bool sign_leads_ = false;
  bool after_digit_ = false;
  int padding_ = 0;      // Places before the first digit.
  int places_ = 0;       // After so many, a closing sign is due.
  int last_shown_ = -1;  // In `digits_`, if trailing zeros are dropped.
  int place_ = 0;
  int next_ = 0;
  std::string out_;
};

bool is_float(const Call& call) { return call.type_of(0) == kFloat4 || call.type_of(0) == kFloat8; }

Value as_numeric(const Call& call) {
  return call.type_of(0) == kNumeric ? call[0] : Value::decimal(call.integer(0), 0);
}

Value times_power_of_ten(Value number, int power, Arena& arena) {
  return numeric_multiply(number, parse_numeric(fmt::format("1e{}", power), arena), arena);
}

std::string rounded_text(Value number, int decimals, Arena& arena) {
  std::string text;
  write_numeric(numeric_round(number, decimals, Rounding::kHalfAwayFromZero, arena), text);
  return text;
}

std::string scientific(const Call& call, const NumberPattern& pattern) {
  std::string text;
  if (is_float(call) ? !std::isfinite(call.real(0)) : !is_finite(numeric_class(as_numeric(call)))) {
    text = std::string(pattern.whole_digits, '#') + '.' + std::string(pattern.decimals + 4, '#');
  } else if (is_float(call) || call.type_of(0) == kInt4) {
    text = fmt::format("{:.{}e}", is_float(call) ? call.real(0) : static_cast<double>(call.integer(0)),
                       pattern.decimals);
  } else {
    const NumericDigits number = numeric_digits(as_numeric(call));
    const int power =
        number.digits.empty() ? 0 : number.exponent + static_cast<int>(number.digits.size()) - 1;
    text = rounded_text(times_power_of_ten(as_numeric(call), -power, call.arena()), pattern.decimals,
                        call.arena()) +
           fmt::format("e{:+03}", power);
  }
  return text.starts_with('-') ? text : ' ' + text;
}

std::string in_roman(const Call& call, const NumberPattern& pattern) {
  constexpr int kLargest = 3999;
  const std::string text =
      is_float(call) ? fmt::format("{:.0f}", call.real(0)) : rounded_text(as_numeric(call), 0, call.arena());
  const auto number =
      static_cast<int>(text.size() <= 4 && is_digit(text[0]) ? parse_integer(kInt4, text) : 0);
  return NumberWriter(pattern, "0", 0)
      .write(number < 1 || number > kLargest ? std::string(15, '#') : roman_numeral(number, true));
}

// A float shows no more digits than it has.
std::string float_in_places(const Call& call, const NumberPattern& pattern) {
  const bool is_real = call.type_of(0) == kFloat4;
  double value = call.real(0) * std::pow(10.0, pattern.shift);
  if (is_real) value = static_cast<float>(call.real(0)) * static_cast<float>(std::pow(10.0, pattern.shift));
  const auto text = [](double number, int decimals) {
    if (std::isfinite(number)) return fmt::format("{:.{}f}", number, decimals);
    std::string word;
    write_float(kFloat8, number, 1, word);
    return word;
  };
  const int spare = (is_real ? FLT_DIG : DBL_DIG) - static_cast<int>(text(std::abs(value), 0).size());
  const int decimals = std::clamp(spare, 0, pattern.decimals);
  return NumberWriter(pattern, text(value, decimals), decimals).write();
}

Value to_char(const Call& call) {
  if (call.text(1).empty()) return call[1];
  return call.keep(with_pattern<NumberPattern>(call, [&](const NumberPattern& pattern) {
    if (pattern.has(kExponent)) return scientific(call, pattern);
    if (pattern.has(kRoman)) return in_roman(call, pattern);
    if (is_float(call)) return float_in_places(call, pattern);
    Value number = as_numeric(call);
    if (pattern.shift > 0) number = times_power_of_ten(number, pattern.shift, call.arena());
    if (pattern.shift > 0 && is_integer(call.type_of(0))) {
      (void)numeric_to_integer(number, call.type_of(0));
      (void)numeric_to_integer(times_power_of_ten(Value::decimal(1, 0), pattern.shift, call.arena()),
                               call.type_of(0));
    }
    return NumberWriter(pattern, rounded_text(number, pattern.decimals, call.arena()), pattern.decimals)
        .write();
  }));
}

class NumberReader {
 public:
  NumberReader(const NumberPattern& pattern, std::string_view text) : pattern_(pattern), rest_(text) {}

  Value read(Arena& arena) {
    if (pattern_.has_any({kExponent, kRoman, kShift})) throw unsupported("EEEE, RN or V in to_number()");
    for (const NumberPart& part : pattern_.parts) {
      if (!rest_.empty()) read_part(part.mark);
    }
    const std::string text = sign_ + digits_.substr(0, digits_.size() - (digits_.ends_with('.') ? 1 : 0));
    return numeric_fit(parse_numeric(arena.copy(text), arena), {pattern_.whole_digits + decimals_, decimals_},
                       arena);
  }

 private:
  void skip() { rest_.remove_prefix(first_characters(rest_, 1).size()); }
  void skip_decoration() {
    if (!rest_.empty() && !std::string_view("0123456789.,+-").contains(rest_[0])) skip();
  }
  bool take_sign_among(std::string_view signs) {
    if (rest_.empty() || !signs.contains(rest_[0])) return false;
    sign_ = rest_[0] == '+' ? '+' : '-';
    skip();
    return true;
  }

  void read_part(Mark mark) {
    if (mark <= kPoint) return read_place(mark);
    if (mark == kLiteral || (mark == kComma && !pattern_.has(kUnpadded) && rest_[0] == ',')) return skip();
    const bool missed_sign = (mark == kMinus && !take_sign_among("-")) ||
                             (mark == kPlus && !take_sign_among("+")) ||
                             (mark == kSign && !take_sign_among("+-"));
    const bool ordinal = mark == kOrdinal && !pattern_.has(kPoint);
    if (missed_sign || ordinal || mark == kCurrency) skip_decoration();
    if (ordinal) skip_decoration();
  }

  // It uses up a character even if that is no digit.
  void read_place(Mark mark) {
    if (rest_[0] == ' ') skip();
    if (sign_ == ' ' && mark != kPoint && !has_digit_)
      take_sign_among(pattern_.has(kBrackets) ? "+-<" : "+-");
    if (rest_.empty()) return;
    const char c = rest_[0];
    rest_.remove_prefix(1);
    if (is_digit(c) && has_point_ && decimals_ == pattern_.decimals) return;
    const bool taken = is_digit(c) || (c == '.' && pattern_.has(kPoint) && !has_point_);
    if (taken) {
      digits_ += c;
      decimals_ += static_cast<int>(has_point_);
      (c == '.' ? has_point_ : has_digit_) = true;
    }
    if (sign_ != ' ' || !has_digit_) return;
    if (taken && pattern_.has(kAnchoredSign)) take_sign_among("+-");
    if (!taken && pattern_.has_any({kMinus, kPlus, kSign}) && (c == '-' || c == '+')) sign_ = c;
  }

  const NumberPattern& pattern_;
  std::string_view rest_;
  char sign_ = ' ';
  std::string digits_;
  bool has_digit_ = false;
  bool has_point_ = false;
  int decimals_ = 0;
};

Value to_number(const Call& call) {
  if (call.text(1).empty()) return {};
  return with_pattern<NumberPattern>(call, [&](const NumberPattern& pattern) {
    return NumberReader(pattern, call.text(0)).read(call.arena());
  });
}

}  // namespace

void add_number_formatting(FunctionTable& table) {
  for (const TypeId type : {kNumeric, kInt4, kInt8, kFloat4, kFloat8})
    table.add("to_char", {type, kText}, kText, to_char).stable();
  table.add("to_number", {kText, kText}, kNumeric, to_number).stable();
}

}  // namespace tideline::sql
