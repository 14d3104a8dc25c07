// The keywords of the grammar.
#pragma once

#include <string_view>
#include <vector>

namespace tideline::sql {

struct Keyword {
  // In the parser's order.
  enum class Kind : unsigned char { kUnreserved, kColumnName, kTypeOrFunctionName, kReserved };

  std::string_view word;
  Kind kind;
  bool needs_as;  // To be the heading of a result's column.
};

[[nodiscard]] std::vector<Keyword> all_keywords();  // In alphabetical order.

}  // namespace tideline::sql
