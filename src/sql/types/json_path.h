// SQL/JSON paths. A jsonpath value is the text that PostgreSQL would give back for it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tideline::sql {

struct PathNode {
  enum Kind : std::uint8_t {
    kRoot,
    kCurrent,
    kLast,
    kLiteral,   // `text` is its JSON.
    kVariable,  // `text` is its name as a JSON string.
    // These apply to each item of args[0].
    kMember,  // `text` is the key as a JSON string.
    kAnyMember,
    kElements,  // Each further argument is a subscript or a kRange.
    kAnyElement,
    kFilter,
    kSize,
    kType,
    // These have their operator in `text`.
    kRange,
    kSum,
    kProduct,
    // From here on, predicates.
    kOr,
    kAnd,
    kComparison,  // Also "starts with".
    kNot,
    kExists,
    kIsUnknown,
  };

  Kind kind = kRoot;
  std::string text;
  std::vector<PathNode> args;
  int depth = 1;
};

struct JsonPath {
  // Throws 42601, or 0A000 for what only PostgreSQL has, or an error of class 54.
  static JsonPath parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;

  bool strict = false;
  PathNode root;
};

}  // namespace tideline::sql
