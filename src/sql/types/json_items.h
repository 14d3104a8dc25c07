// Looks into JSON text that is known to be valid.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace tideline::sql {

// In jsonb's sort order.
enum class JsonKind : std::uint8_t { kNull, kString, kNumber, kBoolean, kArray, kObject };

// `value` starts without white space.
[[nodiscard]] JsonKind json_kind(std::string_view value);
[[nodiscard]] inline bool is_json_scalar(std::string_view value) {
  return json_kind(value) < JsonKind::kArray;
}

// For a walk by recursion, at each level. Throws 54001.
void check_json_walk(int depth);

// Of the value that `text` starts with.
[[nodiscard]] std::size_t json_value_length(std::string_view text);

// Walks the elements of an array or the members of an object, as views of their text. A scalar is its own
// only element.
class JsonItems {
 public:
  explicit JsonItems(std::string_view value);

  bool next();
  [[nodiscard]] std::string_view key() const { return key_; }  // With its quotes and escapes.
  [[nodiscard]] std::string_view value() const { return value_; }

 private:
  bool has_keys_;
  std::string_view rest_;
  std::string_view key_;
  std::string_view value_;
};

[[nodiscard]] std::int64_t count_json_items(std::string_view value);

// Bytes that compare as jsonb values do. They are equal for 1.0 and 1.00.
[[nodiscard]] Bytes jsonb_sort_key(std::string_view jsonb);

}  // namespace tideline::sql
