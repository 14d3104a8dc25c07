#include "sql/expr/functions/json_parts.h"

#include <charconv>

#include "sql/types/array.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

// ISO 8601 has a T before the time, and always the minutes of the offset.
std::string with_iso_time(TypeId type, std::string text) {
  const std::size_t gap = text.find(' ');
  if (gap == std::string::npos) return text;  // An infinity.
  text[gap] = 'T';
  const std::size_t end = std::min(text.size(), text.find(' '));
  if (type == kTimestampTz && text[end - 3] != ':') text.insert(end, ":00");
  return text;
}

}  // namespace

Json document_of(const Call& call, std::size_t argument) {
  const Json json = call.text(argument);
  if (call.type_of(argument) == kJson && json.contains("\\u"))
    (void)normalize_jsonb(json, [&] { call.environment().check_interrupts(); });
  return trim_spaces(json);
}

std::string_view json_kind_name(Json json) {
  constexpr std::array<std::string_view, 6> kNames = {"null",    "string", "number",
                                                      "boolean", "array",  "object"};
  return kNames[std::to_underlying(json_kind(json))];
}

std::string_view json_string_text(Json quoted, std::string& room) {
  if (quoted.contains('\\')) return room = unquote_json(quoted);
  return quoted.substr(1, quoted.size() - 2);
}

bool is_json_string(Json json, std::string_view text) {
  std::string room;
  return json_kind(json) == JsonKind::kString && json_string_text(json, room) == text;
}

std::optional<Json> json_member(TypeId type, Json object, std::string_view key) {
  std::optional<Json> found;
  if (json_kind(object) != JsonKind::kObject) return found;
  for (JsonItems members(object); members.next();) {
    if (is_json_string(members.key(), key)) found = members.value();
    if (found && type == kJsonb) break;
  }
  return found;
}

std::optional<Json> json_element(Json array, std::int64_t index) {
  if (json_kind(array) == JsonKind::kObject) return std::nullopt;
  if (index < 0) index += count_json_items(array);
  for (JsonItems elements(array); elements.next(); --index) {
    if (index == 0) return elements.value();
  }
  return std::nullopt;
}

std::optional<std::int32_t> json_index(std::string_view step) {
  while (!step.empty() && is_space(step[0])) step.remove_prefix(1);
  if (step.starts_with('+') && !step.starts_with("+-")) step.remove_prefix(1);
  std::int32_t index = 0;
  const auto [end, error] = std::from_chars(step.begin(), step.end(), index);
  return error == std::errc() && end == step.end() ? std::optional(index) : std::nullopt;
}

Value json_as_text(Json json, Arena& arena) {
  if (json_kind(json) == JsonKind::kNull) return {};
  if (json_kind(json) != JsonKind::kString) return Value::bytes(json);
  std::string room;
  const std::string_view text = json_string_text(json, room);
  return Value::bytes(room.empty() ? text : arena.copy(text));
}

void append_json(TypeId type, Value value, const FormatContext& context, std::string& out) {
  if (value.is_null()) {
    out += "null";
  } else if (type == kBool) {
    out += value.is_true() ? "true" : "false";
  } else if (type == kJson || type == kJsonb) {
    out += value.as_bytes();
  } else if (is_integer(type)) {
    write_text(type, value, context, out);
  } else if (type == kText || type == kVarchar || type == kUnknown) {
    append_quoted_json(value.as_bytes(), out);
  } else if (is_composite(type)) {
    JsonBuilder object(JsonKind::kObject, JsonBuilder::kTight);
    for (CompositeReader fields(value); !fields.done();) {
      const FieldValue field = fields.next();
      append_json(field.type, field.value, context, object.next(quote_json(field.name)));
    }
    out += object.close();
  } else if (is_array(type)) {
    JsonBuilder array(JsonKind::kArray, JsonBuilder::kTight);
    for (ArrayReader items(value); !items.done();)
      append_json(info_of(type).element, items.next(), context, array.next());
    out += array.close();
  } else if (std::string text = to_text(type, value, context); type == kTimestamp || type == kTimestampTz) {
    append_quoted_json(with_iso_time(type, std::move(text)), out);
  } else if (info_of(type).category == 'N' && !is_oid(type) && is_digit(text.back())) {
    out += text;
  } else {
    append_quoted_json(text, out);
  }
  check_value_size(out.size());
}

void append_json_key(TypeId type, Value key, const FormatContext& context, std::string& out) {
  if (type == kJson || type == kJsonb || is_array(type) || is_composite(type))
    throw invalid_argument("key value must be scalar, not array, composite, or json");
  const std::size_t start = out.size();
  append_json(type, key, context, out);
  if (out[start] != '"') out.insert(start, 1, '"') += '"';
}

std::string& JsonBuilder::next(Json key) {
  check_value_size(text_.size());
  if (text_.size() > 1) text_ += spacing_.comma;
  if (!key.empty()) text_.append(key).append(spacing_.colon);
  return text_;
}

Value JsonBuilder::to_value(const Call& call) { return json_result(call, close()); }

Value json_result(const Call& call, Json text) {
  if (call.result_type() != kJson)
    return call.keep(normalize_jsonb(text, [&] { call.environment().check_interrupts(); }));
  check_json_depth(text);
  return call.keep(text);
}

}  // namespace tideline::sql
