// Looking into json and jsonb.
#include <algorithm>
#include <array>

#include "sql/expr/functions/json_parts.h"
#include "sql/types/array.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

std::optional<Json> step_into(const Call& call, Json json, Value step) {
  call.environment().check_interrupts();
  if (step.is_null()) return std::nullopt;
  if (json_kind(json) != JsonKind::kArray) return json_member(call.type_of(0), json, step.as_bytes());
  const std::optional<std::int32_t> index = json_index(step.as_bytes());
  return index ? json_element(json, *index) : std::nullopt;
}

Value as_result(const Call& call, std::optional<Json> part) {
  if (!part) return {};
  return call.result_type() == kText ? json_as_text(*part, call.arena()) : Value::bytes(*part);
}

Value by_key(const Call& call) {
  return as_result(call, json_member(call.type_of(0), document_of(call), call.text(1)));
}

Value by_index(const Call& call) {
  const Json whole = document_of(call);
  if (call.type_of(0) == kJson && is_json_scalar(whole)) return {};
  return as_result(call, json_element(whole, call.integer(1)));
}

Value by_path(const Call& call) {
  std::optional<Json> part = document_of(call);
  for (ArrayReader path(call[1]); part && !path.done();) part = step_into(call, *part, path.next());
  return as_result(call, part);
}

Value by_arguments(const Call& call) {
  std::optional<Json> part = document_of(call);
  for (std::size_t i = 1; part && i < call.args.size(); ++i) part = step_into(call, *part, call[i]);
  return as_result(call, part);
}

bool has_key(Json json, std::string_view key) {
  const bool object = json_kind(json) == JsonKind::kObject;
  for (JsonItems items(json); items.next();) {
    if (is_json_string(object ? items.key() : items.value(), key)) return true;
  }
  return false;
}

// ?| ends at the first key that it finds, and ?& at the first that it misses.
template <bool Any>
Value has_keys(const Call& call) {
  for (ArrayReader keys(call[1]); !keys.done();) {
    if (call[0].is_large() || call[1].is_large()) call.environment().check_interrupts();
    const Value key = keys.next();
    if (!key.is_null() && has_key(call.text(0), key.as_bytes()) == Any) return Value::boolean(Any);
  }
  return Value::boolean(!Any);
}

bool includes(Json outer, Json inner, Environment& environment, int depth = 0) {
  check_json_walk(depth);
  environment.check_interrupts();
  if (json_kind(outer) != json_kind(inner)) return false;
  if (is_json_scalar(inner)) return outer == inner || jsonb_sort_key(outer) == jsonb_sort_key(inner);
  for (JsonItems wanted(inner); wanted.next();) {
    bool found = false;
    for (JsonItems offered(outer); !found && offered.next();) {
      found =
          offered.key() == wanted.key() && includes(offered.value(), wanted.value(), environment, depth + 1);
    }
    if (!found) return false;
  }
  return true;
}

// At the top, an array also contains a bare scalar.
template <std::size_t Outer>
Value containment(const Call& call) {
  const Json outer = call.text(Outer);
  const Json inner = call.text(1 - Outer);
  const bool wraps = json_kind(outer) == JsonKind::kArray && is_json_scalar(inner);
  return Value::boolean(includes(outer, wraps ? fmt::format("[{}]", inner) : inner, call.environment()));
}

Value kind_name(const Call& call) { return Value::bytes(json_kind_name(trim_spaces(call.text(0)))); }

Value array_length(const Call& call) {
  const Json array = trim_spaces(call.text(0));
  if (json_kind(array) == JsonKind::kArray) return Value::integer(count_json_items(array));
  throw SqlError(sqlstate::kInvalidParameterValue, "cannot get array length of a {}",
                 is_json_scalar(array) ? "scalar" : "non-array");
}

}  // namespace

void add_json_functions(FunctionTable& table) {
  const TypeId path = array_of(kText);
  for (const TypeId type : {kJson, kJsonb}) {
    const bool plain = type == kJson;
    for (const auto& [name, result] : {std::pair("->", type), {"->>", kText}}) {
      table.add(name, {type, kText}, result, by_key);
      table.add(name, {type, kInt4}, result, by_index);
    }
    table.add("#>", {type, path}, type, by_path);
    table.add("#>>", {type, path}, kText, by_path);
    table.add(plain ? "json_extract_path" : "jsonb_extract_path", {type, kText}, type, by_arguments)
        .repeating_last();
    table
        .add(plain ? "json_extract_path_text" : "jsonb_extract_path_text", {type, kText}, kText, by_arguments)
        .repeating_last();
    table.add(plain ? "json_typeof" : "jsonb_typeof", {type}, kText, kind_name);
    table.add(plain ? "json_array_length" : "jsonb_array_length", {type}, kInt4, array_length);
  }
  // Drivers that take ? for a parameter use the names.
  for (const auto& [symbol, name, right, body] :
       std::initializer_list<std::tuple<const char*, const char*, TypeId, FunctionBody>>{
           {"?", "jsonb_exists", kText,
            [](const Call& c) { return Value::boolean(has_key(c.text(0), c.text(1))); }},
           {"?|", "jsonb_exists_any", path, has_keys<true>},
           {"?&", "jsonb_exists_all", path, has_keys<false>},
           {"@>", "jsonb_contains", kJsonb, containment<0>},
           {"<@", "jsonb_contained", kJsonb, containment<1>}}) {
    table.add(symbol, {kJsonb, right}, kBool, body);
    table.add(name, {kJsonb, right}, kBool, body);
  }
}

}  // namespace tideline::sql
