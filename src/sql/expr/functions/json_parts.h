// What the JSON functions share. json and jsonb are both held as text, and these look into it or build it.
#pragma once

#include <optional>
#include <string>

#include "sql/expr/function.h"
#include "sql/types/json.h"
#include "sql/types/json_items.h"

namespace tideline::sql {

using Json = std::string_view;

// A json value may have white space around it, and escapes that no text can hold.
[[nodiscard]] Json document_of(const Call& call, std::size_t argument = 0);
[[nodiscard]] std::string_view json_kind_name(Json json);
[[nodiscard]] bool is_json_string(Json json, std::string_view text);
// The text of a string. It may point into `quoted` or into `room`.
[[nodiscard]] std::string_view json_string_text(Json quoted, std::string& room);
// `type` is the object's. Of equal keys, which only json can have, the last counts.
[[nodiscard]] std::optional<Json> json_member(TypeId type, Json object, std::string_view key);
// A negative index counts from the end.
[[nodiscard]] std::optional<Json> json_element(Json array, std::int64_t index);
[[nodiscard]] std::optional<std::int32_t> json_index(std::string_view step);  // Of a path.
// As ->> gives it: a string without its quotes, and NULL for null.
[[nodiscard]] Value json_as_text(Json json, Arena& arena);

// Appends any SQL value, as to_json() writes it.
void append_json(TypeId type, Value value, const FormatContext& context, std::string& out);
// The same as a string. Throws 22023 for a type that cannot be a key.
void append_json_key(TypeId type, Value key, const FormatContext& context, std::string& out);

[[nodiscard]] inline SqlError invalid_argument(std::string_view why) {
  return {sqlstate::kInvalidParameterValue, "{}", why};
}

// The text of an array or an object, item by item.
class JsonBuilder {
 public:
  struct Spacing {
    std::string_view comma;
    std::string_view colon;
  };
  static constexpr Spacing kTight = {",", ":"};
  static constexpr Spacing kWide = {", ", " : "};
  static constexpr Spacing kNormal = {", ", ": "};  // That of jsonb.

  JsonBuilder(JsonKind kind, Spacing spacing)
      : text_(kind == JsonKind::kObject ? "{" : "["), spacing_(spacing) {}

  // Starts an item, and gives the text to append its value to.
  std::string& next(Json key = {});
  void add(Json value, Json key = {}) { next(key) += value; }
  // Call one of these, once. The second puts a jsonb result in its normal form.
  [[nodiscard]] const std::string& close() { return text_ += text_[0] == '{' ? '}' : ']'; }
  [[nodiscard]] Value to_value(const Call& call);

 private:
  std::string text_;
  Spacing spacing_;
};

// `text` as a value of the call's type, json or jsonb.
[[nodiscard]] Value json_result(const Call& call, Json text);

}  // namespace tideline::sql
