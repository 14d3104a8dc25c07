// json and jsonb as rows.
#include "sql/expr/composites.h"
#include "sql/expr/functions/json_parts.h"
#include "sql/types/array.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

// What a row is made of.
enum class Part : std::uint8_t { kElement, kElementAsText, kObjectElement, kKey, kMember };

class Items final : public ValueSet {
 public:
  Items(Json json, Part part) : json_(json), items_(json_), part_(part) {}

  std::optional<Value> next(Arena& arena) override {
    if (!items_.next()) return std::nullopt;
    const Json value = items_.value();
    if (part_ == Part::kKey) return json_as_text(items_.key(), arena);
    if (part_ == Part::kMember) return Value::bytes({items_.key().data(), value.data() + value.size()});
    if (part_ == Part::kObjectElement && json_kind(value) != JsonKind::kObject)
      throw invalid_argument("argument must be an array of objects");
    return part_ == Part::kElementAsText ? json_as_text(value, arena) : Value::bytes(value);
  }

 private:
  std::string json_;
  JsonItems items_;
  Part part_;
};

Json require_kind(const Call& call, Json json, JsonKind kind) {
  if (json_kind(json) == kind) return json;
  throw SqlError(sqlstate::kInvalidParameterValue, "cannot call {} on a non-{}", function_name(call.expr),
                 kind == JsonKind::kArray ? "array" : "object");
}

template <Part Wanted>
std::unique_ptr<ValueSet> open_items(const Call& call) {
  // Only json_array_elements() decodes no string.
  const Json json = Wanted == Part::kElement ? trim_spaces(call.text(0)) : document_of(call);
  return std::make_unique<Items>(
      require_kind(call, json, Wanted >= Part::kKey ? JsonKind::kObject : JsonKind::kArray), Wanted);
}

Value key_of_member(const Call& call) {
  return json_as_text(call.text(0).substr(0, json_value_length(call.text(0))), call.arena());
}

Value value_of_member(const Call& call) {
  const Json member = call.text(0);
  const Json value = member.substr(member.find_first_not_of(" \t\n\r:", json_value_length(member)));
  return call.result_type() == kText ? json_as_text(value, call.arena()) : Value::bytes(value);
}

Value populate(const Call& call, Json object, TypeId type, Value base);

// A string is read as the type's text, and so is anything else but an array for an array.
Value convert(const Call& call, Json json, Type type, Value base = {}) {
  if (json_kind(json) == JsonKind::kNull) return {};
  if (type.id == kJson || type.id == kJsonb) {
    const bool is_string = json_kind(json) == JsonKind::kString;  // Its escapes are written anew.
    return type.id == kJsonb || is_string
               ? call.keep(normalize_jsonb(json, [&] { call.environment().check_interrupts(); }))
               : Value::bytes(json);
  }
  if (is_composite(type.id) && json_kind(json) != JsonKind::kString)
    return populate(call, json, type.id, base);
  if (!is_array(type.id) || json_kind(json) == JsonKind::kString)
    return parse_text(type, json_as_text(json, call.arena()).as_bytes(), call.environment(), call.arena());
  if (json_kind(json) != JsonKind::kArray)
    throw SqlError(sqlstate::kInvalidTextRepresentation, "expected JSON array");
  ArrayBuilder array;
  for (JsonItems items(json); items.next();) {
    if (array.size() == 0 && json_kind(items.value()) == JsonKind::kArray)
      throw unsupported("an array of more than one dimension");
    array.add(convert(call, items.value(), {info_of(type.id).element, type.modifier}));
  }
  return array.finish(call.arena());
}

// The fields that the object lacks come from `base`, which may be NULL.
Value populate(const Call& call, Json object, TypeId type, Value base) {
  if (type == kRecord) throw unsupported("filling a row without a declared type from JSON");
  if (!is_composite(type))
    throw SqlError(sqlstate::kDatatypeMismatch, "first argument of {} must be a row type",
                   function_name(call.expr));
  require_kind(call, object, JsonKind::kObject);
  CompositeBuilder row;
  for (const CompositeField& field : call.environment().fields_of_type(type)) {
    call.environment().check_interrupts();
    FieldValue value{field.name, field.type.id, {}};
    if (!base.is_null()) value = find_field(base, field.name).value_or(value);
    if (const std::optional<Json> member = json_member(kJson, object, field.name))
      value = {field.name, field.type.id,
               convert(call, *member, field.type, value.type == field.type.id ? value.value : Value())};
    row.add({field.name, field.type.id,
             assign_value(value.value, value.type, {field.type, field.domain}, call.context)});
  }
  return row.finish(call.arena());
}

Value populate_record(const Call& call) {
  return call[1].is_null() ? call[0] : populate(call, document_of(call, 1), call.result_type(), call[0]);
}

std::unique_ptr<ValueSet> populate_records(const Call& call) {
  if (call[1].is_null()) return empty_set();
  ArrayBuilder rows;
  for (JsonItems items(require_kind(call, document_of(call, 1), JsonKind::kArray)); items.next();)
    rows.add(populate(call, items.value(), call.result_type(), call[0]));
  return set_of_copied_elements(call, rows.finish(call.arena()));
}

template <TypeId Source>
Value listed_column(const Call& call) {
  const std::optional<Json> member = json_member(Source, call.text(0), call.text(1));
  return member ? convert(call, *member, call.expr.type) : Value();
}

Value whole_object(const Call& call) {
  return Value::bytes(require_kind(call, document_of(call), JsonKind::kObject));
}

}  // namespace

void add_json_sets(FunctionTable& table) {
  // PostgreSQL ignores the third argument.
  table.add("json_populate_record", {kAnyElement, kJson, kBool}, kAnyElement, populate_record)
      .stable()
      .taking_nulls();
  table.add("json_populate_recordset", {kAnyElement, kJson, kBool}, kAnyElement)
      .stable()
      .taking_nulls()
      .open = populate_records;
  for (const TypeId type : {kJson, kJsonb}) {
    const bool plain = type == kJson;
    const Function listed{.name = "",
                          .result = kAnyType,
                          .body = plain ? listed_column<kJson> : listed_column<kJsonb>,
                          .volatility = Volatility::kStable};
    table
        .add(plain ? "json_populate_record" : "jsonb_populate_record", {kAnyElement, type}, kAnyElement,
             populate_record)
        .stable()
        .taking_nulls();
    table
        .add(plain ? "json_populate_recordset" : "jsonb_populate_recordset", {kAnyElement, type}, kAnyElement)
        .stable()
        .taking_nulls()
        .open = populate_records;
    const auto add_elements = [&](std::string_view name, TypeId result, auto open) {
      Function& function = table.add(name, {type}, result);
      function.open = open;
      function.column_name = "value";
    };
    add_elements(plain ? "json_array_elements" : "jsonb_array_elements", type, open_items<Part::kElement>);
    add_elements(plain ? "json_array_elements_text" : "jsonb_array_elements_text", kText,
                 open_items<Part::kElementAsText>);
    table.add(plain ? "json_object_keys" : "jsonb_object_keys", {type}, kText).open = open_items<Part::kKey>;
    for (const auto& [name, result] : {std::pair(plain ? "json_each" : "jsonb_each", type),
                                       {plain ? "json_each_text" : "jsonb_each_text", kText}}) {
      table
          .add_packed(name, {type},
                      {{.name = "key", .result = kText, .body = key_of_member},
                       {.name = "value", .result = result, .body = value_of_member}})
          .open = open_items<Part::kMember>;
    }
    table.add_packed(plain ? "json_to_record" : "jsonb_to_record", {type}, {listed}).stable().body =
        whole_object;
    table.add_packed(plain ? "json_to_recordset" : "jsonb_to_recordset", {type}, {listed}).stable().open =
        open_items<Part::kObjectElement>;
  }
}

}  // namespace tideline::sql
