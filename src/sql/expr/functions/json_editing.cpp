// Changing jsonb. Its text is in normal form, so an edit is spliced in and nothing else is parsed.
#include <algorithm>

#include "sql/expr/functions/json_parts.h"
#include "sql/types/array.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

enum class Edit : std::uint8_t { kReplace, kReplaceOrAdd, kInsertBefore, kInsertAfter, kRemove };

// The order of an object's keys.
bool goes_before(std::string_view left, std::string_view right) {
  return std::pair(left.size(), left) < std::pair(right.size(), right);
}

// Where a step of a path leads within an array or an object.
struct Place {
  bool exists = false;
  Json item;   // With its key. For one that does not exist, that which would follow it; empty at the end.
  Json value;  // Its last part.
};

Place place_of(const JsonItems& items, bool exists) {
  const char* start = (items.key().empty() ? items.value() : items.key()).data();
  return {exists, {start, items.value().data() + items.value().size()}, items.value()};
}

Place find_key(Json object, std::string_view key) {
  std::string room;
  for (JsonItems members(object); members.next();) {
    const std::string_view own = json_string_text(members.key(), room);
    if (!goes_before(own, key)) return place_of(members, own == key);
  }
  return {.item = object.substr(object.size() - 1, 0)};
}

Place find_index(Json array, std::int64_t index) {
  if (index < 0) index += count_json_items(array);
  for (JsonItems elements(array); elements.next(); --index) {
    if (index <= 0) return place_of(elements, index == 0);
  }
  return {.item = array.substr(array.size() - 1, 0)};
}

// The first argument, with `parts` in the place of `old`.
Value splice(const Call& call, Json old, std::initializer_list<std::string_view> parts) {
  const Json whole = call.text(0);
  const auto before = static_cast<std::size_t>(old.data() - whole.data());
  std::size_t size = whole.size() - old.size();
  for (const std::string_view part : parts) size += part.size();
  char* const edited = call.allocate(size);
  char* end = store_raw(edited, whole.substr(0, before));
  for (const std::string_view part : parts) end = store_raw(end, part);
  store_raw(end, whole.substr(before + old.size()));
  return Value::bytes({edited, size});
}

Value remove_item(const Call& call, Json parent, Json item) {
  constexpr std::size_t kComma = JsonBuilder::kNormal.comma.size();
  if (item.data() != parent.data() + 1) return splice(call, {item.data() - kComma, item.size() + kComma}, {});
  return splice(call, parent.substr(1, std::min(item.size() + kComma, parent.size() - 2)), {});
}

Value edit_item(const Call& call, Json parent, const Place& place, std::string_view step, Edit edit,
                Json value) {
  const bool object = json_kind(parent) == JsonKind::kObject;
  if (!place.exists && (edit == Edit::kRemove || edit == Edit::kReplace)) return call[0];
  if (edit == Edit::kRemove) return remove_item(call, parent, place.item);
  if (place.exists && edit <= Edit::kReplaceOrAdd) return splice(call, place.value, {value});
  if (place.exists && object) {
    throw invalid_argument("cannot replace existing key")
        .with_hint("Try using the function jsonb_set to replace key value.");
  }
  const std::string key = object ? quote_json(step) + ": " : "";
  const std::string_view comma = parent.size() > 2 ? JsonBuilder::kNormal.comma : "";
  if (place.item.empty() || (place.exists && edit == Edit::kInsertAfter))
    return splice(call, place.item.substr(place.item.size()), {comma, key, value});
  return splice(call, place.item.substr(0, 0), {key, value, comma});
}

Value edit_at_path(const Call& call, Edit edit, Json value = {}) {
  Json part = call.text(0);
  if (is_json_scalar(part))
    throw invalid_argument(edit == Edit::kRemove ? "cannot delete path in scalar"
                                                 : "cannot set path in scalar");
  if (part.size() == 2 && (edit == Edit::kRemove || edit == Edit::kReplace)) return call[0];
  ArrayReader path(call[1]);
  for (std::size_t level = 1; !path.done(); ++level) {
    if (call[0].is_large()) call.environment().check_interrupts();
    const Value step = path.next();
    if (step.is_null())
      throw SqlError(sqlstate::kNullValueNotAllowed, "path element at position {} is null", level);
    if (is_json_scalar(part)) break;
    Place place;
    if (json_kind(part) == JsonKind::kObject) {
      place = find_key(part, step.as_bytes());
    } else if (const std::optional<std::int32_t> index = json_index(step.as_bytes())) {
      place = find_index(part, *index);
    } else {
      throw SqlError(sqlstate::kInvalidTextRepresentation,
                     "path element at position {} is not an integer: \"{}\"", level, step.as_bytes());
    }
    if (path.done()) {
      const Value edited = edit_item(call, part, place, step.as_bytes(), edit, value);
      if (level + value.size() / 2 > kMaxJsonDepth) check_json(edited.as_bytes());  // It may be too deep.
      return edited;
    }
    if (!place.exists) break;
    part = place.value;
  }
  return call[0];
}

Edit way_to_set(const Call& call) {
  return call.args.size() == 3 || call[3].is_true() ? Edit::kReplaceOrAdd : Edit::kReplace;
}

Value set(const Call& call) { return edit_at_path(call, way_to_set(call), call.text(2)); }
Value remove_path(const Call& call) { return edit_at_path(call, Edit::kRemove); }

Value insert(const Call& call) {
  const bool after = call.args.size() == 4 && call[3].is_true();
  return edit_at_path(call, after ? Edit::kInsertAfter : Edit::kInsertBefore, call.text(2));
}

Value set_lax(const Call& call) {
  if (call[0].is_null() || call[1].is_null() || (call.args.size() > 3 && call[3].is_null())) return {};
  const Value given = call.args.size() == 5 ? call[4] : Value::bytes("use_json_null");
  if (!given.is_null() && !call[2].is_null()) return set(call);
  const std::string_view treatment = given.is_null() ? "" : given.as_bytes();
  if (treatment == "use_json_null") return edit_at_path(call, way_to_set(call), "null");
  if (treatment == "delete_key") return remove_path(call);
  if (treatment == "return_target") return call[0];
  if (treatment == "raise_exception")
    throw SqlError(sqlstate::kNullValueNotAllowed, "JSON value must not be null");
  throw invalid_argument(
      R"(null_value_treatment must be "delete_key", "return_target", "use_json_null", or "raise_exception")");
}

Value concatenate(const Call& call) {
  const bool objects =
      json_kind(call.text(0)) == JsonKind::kObject && json_kind(call.text(1)) == JsonKind::kObject;
  JsonBuilder joined(objects ? JsonKind::kObject : JsonKind::kArray, JsonBuilder::kNormal);
  for (const Json side : {call.text(0), call.text(1)}) {
    if (!objects && json_kind(side) == JsonKind::kObject) {
      joined.add(side);
      continue;
    }
    for (JsonItems items(side); items.next();) joined.add(items.value(), items.key());
  }
  return joined.to_value(call);
}

Json container_of(const Call& call) {
  if (is_json_scalar(call.text(0))) throw invalid_argument("cannot delete from scalar");
  return call.text(0);
}

Value remove_by_index(const Call& call) {
  const Json array = container_of(call);
  if (json_kind(array) == JsonKind::kObject)
    throw invalid_argument("cannot delete from object using integer index");
  const Place place = find_index(array, call.integer(1));
  return place.exists ? remove_item(call, array, place.item) : call[0];
}

// Members with these keys, or elements that are these strings.
Value remove_by_name(const Call& call) {
  const Json whole = container_of(call);
  const bool one = call.type_of(1) == kText;
  const MemoryCharge charge(call.environment().memory, one ? 0 : ArrayReader(call[1]).size() * sizeof(Value));
  std::vector<Value> names = one ? std::vector{call[1]} : array_elements(call[1]);
  std::erase_if(names, std::mem_fn(&Value::is_null));
  std::ranges::sort(names, {}, &Value::as_bytes);
  JsonBuilder rest(json_kind(whole), JsonBuilder::kNormal);
  std::string room;
  for (JsonItems items(whole); items.next();) {
    const Json name = items.key().empty() ? items.value() : items.key();
    if (json_kind(name) != JsonKind::kString ||
        !std::ranges::binary_search(names, json_string_text(name, room), {}, &Value::as_bytes))
      rest.add(items.value(), items.key());
  }
  return call.keep(rest.close());
}

// Calls `visit` with each bracket, comma, colon and scalar. It takes one pass, however deep the nesting is.
void for_each_token(Json json, auto visit) {
  while (!json.empty()) {
    const bool is_mark = is_space(json[0]) || std::string_view("[]{},:").contains(json[0]);
    const Json token = json.substr(0, is_mark ? 1 : json_value_length(json));
    json.remove_prefix(token.size());
    if (!is_space(token[0])) visit(token);
  }
}

Value strip_nulls(const Call& call) {
  const bool in_arrays = call.args.size() == 2 && call[1].is_true();
  const JsonBuilder::Spacing spacing =
      call.result_type() == kJson ? JsonBuilder::kTight : JsonBuilder::kNormal;
  std::string text;
  std::size_t item_start = 0;  // Before its comma.
  char previous = '\0';
  for_each_token(document_of(call), [&](Json token) {
    const char before = std::exchange(previous, token[0]);
    if (token == "null" && before != '\0' && (before == ':' || in_arrays)) {
      text.resize(item_start);
    } else if (token == ",") {
      item_start = text.size();
      if (text.back() != '[' && text.back() != '{') text += spacing.comma;
    } else if (token == ":") {
      text += spacing.colon;
    } else if (token[0] == '"' && token.contains('\\')) {
      append_quoted_json(unquote_json(token), text);
    } else {
      text += token;
      if (token == "[" || token == "{") item_start = text.size();
    }
  });
  return call.keep(text);
}

Value pretty(const Call& call) {
  constexpr std::size_t kIndent = 4;
  std::string text;
  std::size_t depth = 0;
  bool starts_line = false;
  for_each_token(call.text(0), [&](Json token) {
    const bool opens = token == "[" || token == "{";
    const bool closes = token == "]" || token == "}";
    if (closes) --depth;
    if (starts_line || closes) text.append("\n").append(kIndent * depth, ' ');
    check_value_size(text.append(token == ":" ? ": " : token).size());
    if (opens) ++depth;
    starts_line = opens || token == ",";
  });
  return call.keep(text);
}

}  // namespace

void add_json_editors(FunctionTable& table) {
  const TypeId path = array_of(kText);
  table.add("||", {kJsonb, kJsonb}, kJsonb, concatenate);
  table.add("-", {kJsonb, kText}, kJsonb, remove_by_name);
  table.add("-", {kJsonb, path}, kJsonb, remove_by_name);
  table.add("-", {kJsonb, kInt4}, kJsonb, remove_by_index);
  table.add("#-", {kJsonb, path}, kJsonb, remove_path);
  table.add("jsonb_set", {kJsonb, path, kJsonb, kBool}, kJsonb, set)
      .named({{"jsonb_in"}, {"path"}, {"replacement"}, {"create_if_missing", "true"}});
  table.add("jsonb_insert", {kJsonb, path, kJsonb, kBool}, kJsonb, insert)
      .named({{"jsonb_in"}, {"path"}, {"replacement"}, {"insert_after", "false"}});
  table.add("jsonb_set_lax", {kJsonb, path, kJsonb, kBool, kText}, kJsonb, set_lax)
      .taking_nulls()
      .named({{"jsonb_in"},
              {"path"},
              {"replacement"},
              {"create_if_missing", "true"},
              {"null_value_treatment", "use_json_null"}});
  for (const auto& [name, type] : {std::pair("json_strip_nulls", kJson), {"jsonb_strip_nulls", kJsonb}})
    table.add(name, {type, kBool}, type, strip_nulls).named({{"target"}, {"strip_in_arrays", "false"}});
  table.add("jsonb_pretty", {kJsonb}, kText, pretty);
}

}  // namespace tideline::sql
