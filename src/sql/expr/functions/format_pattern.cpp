#include "sql/expr/functions/format_pattern.h"

#include <array>

namespace tideline::sql {

std::string ordinal_ending(std::string_view digits, bool capitals) {
  if (!is_digit(digits.back()))
    throw SqlError(sqlstate::kInvalidTextRepresentation, "\"{}\" is not a number", digits);
  const bool is_teen = digits.size() > 1 && digits[digits.size() - 2] == '1';
  const std::size_t last = is_teen || digits.back() > '3' ? 0 : digits.back() - '0';
  return std::string(std::string_view(capitals ? "THSTNDRD" : "thstndrd").substr(2 * last, 2));
}

std::string roman_numeral(int number, bool capitals) {
  constexpr auto kSigns = std::to_array<std::pair<int, std::string_view>>({{1000, "M"},
                                                                           {900, "CM"},
                                                                           {500, "D"},
                                                                           {400, "CD"},
                                                                           {100, "C"},
                                                                           {90, "XC"},
                                                                           {50, "L"},
                                                                           {40, "XL"},
                                                                           {10, "X"},
                                                                           {9, "IX"},
                                                                           {5, "V"},
                                                                           {4, "IV"},
                                                                           {1, "I"}});
  std::string numeral;
  for (const auto& [value, sign] : kSigns) {
    for (; number >= value; number -= value) numeral += sign;
  }
  return capitals ? numeral : lowercase(numeral);
}

}  // namespace tideline::sql
