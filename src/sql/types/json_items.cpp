#include "sql/types/json_items.h"

#include <algorithm>
#include <bit>

#include "sql/error.h"
#include "sql/types/json.h"
#include "sql/types/key_codec.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// Skips white space and separators. False at the end of the text or of the array or object.
bool reach_item(std::string_view& rest) {
  while (!rest.empty() && (is_space(rest[0]) || rest[0] == ',' || rest[0] == ':')) rest.remove_prefix(1);
  return !rest.empty() && rest[0] != ']' && rest[0] != '}';
}

std::size_t end_of_string(std::string_view text, std::size_t opening_quote) {
  for (std::size_t at = opening_quote;;) {
    at = text.find('"', at + 1);
    const std::size_t backslashes = at - 1 - text.find_last_not_of('\\', at - 1);
    if (backslashes % 2 == 0) return at + 1;
  }
}

std::string_view take_value(std::string_view& rest) {
  const std::string_view value = rest.substr(0, json_value_length(rest));
  rest.remove_prefix(value.size());
  return value;
}

// Takes a value off `rest` in one pass, however deep it is. An object is ordered as the array of its
// keys and values would be.
void append_sort_key(std::string_view& rest, Bytes& out, int depth = 0) {
  check_json_walk(depth);
  const JsonKind kind = json_kind(rest);
  out += static_cast<char>(kind);
  if (kind == JsonKind::kNumber) {
    Arena arena;
    append_key(TypeId::kNumeric, parse_numeric(take_value(rest), arena), {}, out);
  } else if (kind == JsonKind::kString) {
    append_key(TypeId::kText, Value::bytes(unquote_json(take_value(rest))), {}, out);
  } else if (kind < JsonKind::kArray) {
    out += take_value(rest)[0];
  } else {
    const std::size_t count_at = out.size();
    std::uint32_t count = 0;
    out += bytes_of(count);
    for (rest.remove_prefix(1); reach_item(rest); ++count) append_sort_key(rest, out, depth + 1);
    rest.remove_prefix(1);
    store(&out[count_at], std::byteswap(count));
  }
}

}  // namespace

void check_json_walk(int depth) {
  // Release 0.5.0 could store values past the limit, whose index entries must still be found.
  if (depth > 2 * kMaxJsonDepth) throw SqlError(sqlstate::kStatementTooComplex, "JSON is nested too deeply");
}

JsonKind json_kind(std::string_view value) {
  switch (value[0]) {
    case 'n':
      return JsonKind::kNull;
    case '"':
      return JsonKind::kString;
    case 't':
    case 'f':
      return JsonKind::kBoolean;
    case '[':
      return JsonKind::kArray;
    case '{':
      return JsonKind::kObject;
    default:
      return JsonKind::kNumber;
  }
}

std::size_t json_value_length(std::string_view text) {
  if (text[0] == '"') return end_of_string(text, 0);
  if (is_json_scalar(text)) return std::min(text.size(), text.find_first_of(" \t\n\r,]}"));
  std::size_t at = 1;
  for (int depth = 1; depth > 0;) {
    const char c = text[at];
    depth += static_cast<int>(c == '[' || c == '{') - static_cast<int>(c == ']' || c == '}');
    at = c == '"' ? end_of_string(text, at) : at + 1;
  }
  return at;
}

JsonItems::JsonItems(std::string_view value)
    : has_keys_(json_kind(value) == JsonKind::kObject), rest_(value.substr(is_json_scalar(value) ? 0 : 1)) {}

bool JsonItems::next() {
  if (has_keys_ && reach_item(rest_)) key_ = take_value(rest_);
  if (!reach_item(rest_)) return false;
  value_ = take_value(rest_);
  return true;
}

std::int64_t count_json_items(std::string_view value) {
  std::int64_t count = 0;
  for (JsonItems items(value); items.next();) ++count;
  return count;
}

Bytes jsonb_sort_key(std::string_view jsonb) {
  Bytes key;
  if (jsonb != "[]") append_sort_key(jsonb, key);  // PostgreSQL puts that one value before all others.
  return key;
}

}  // namespace tideline::sql
