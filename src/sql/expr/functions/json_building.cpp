// Making json and jsonb from SQL values, also as aggregates.
#include "sql/expr/functions/json_parts.h"
#include "sql/types/array.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr SqlState kArraySubscriptError = "2202E";
constexpr JsonBuilder::Spacing kOnLines = {",\n ", ":"};

SqlError null_key(SqlState state = sqlstate::kNullValueNotAllowed) {
  return {state, "null value not allowed for object key"};
}

void append_argument(const Call& call, std::size_t i, std::string& out) {
  append_json(call.type_of(i), call[i], call.environment(), out);
}

Value to_json(const Call& call) {
  std::string text;
  append_argument(call, 0, text);
  return json_result(call, text);
}

// array_to_json() and row_to_json(). With a true second argument, each item has a line.
Value to_json_on_lines(const Call& call) {
  const Value whole = to_json(call);
  if (call.args.size() == 1 || call[1].is_false()) return whole;
  JsonBuilder lines(json_kind(whole.as_bytes()), kOnLines);
  for (JsonItems items(whole.as_bytes()); items.next();) lines.add(items.value(), items.key());
  return lines.to_value(call);
}

Value row_as_json(const Call& call) {
  if (call[0].is_false()) return {};
  JsonBuilder row(JsonKind::kObject, JsonBuilder::kTight);
  for (std::size_t i = 1; i < call.args.size(); i += 2) append_argument(call, i + 1, row.next(call.text(i)));
  return row.to_value(call);
}

Value build_array(const Call& call) {
  JsonBuilder array(JsonKind::kArray, JsonBuilder::kWide);
  for (std::size_t i = 0; i < call.args.size(); ++i) append_argument(call, i, array.next());
  return array.to_value(call);
}

Value build_object(const Call& call) {
  if (call.args.size() % 2 != 0) throw invalid_argument("argument list must have even number of elements");
  JsonBuilder object(JsonKind::kObject, JsonBuilder::kWide);
  std::string key;
  for (std::size_t i = 0; i < call.args.size(); i += 2, key.clear()) {
    if (call[i].is_null())
      throw call.result_type() == kJson ? null_key() : null_key(sqlstate::kInvalidParameterValue);
    append_json_key(call.type_of(i), call[i], call.environment(), key);
    append_argument(call, i + 1, object.next(key));
  }
  return object.to_value(call);
}

// From one array of keys and values in turn, or from an array of each.
Value object_of_arrays(const Call& call) {
  ArrayReader keys(call[0]);
  ArrayReader second(call.args.back());
  const bool in_turn = call.args.size() == 1;
  if (in_turn && keys.size() % 2 != 0)
    throw SqlError(kArraySubscriptError, "array must have even number of elements");
  if (keys.size() != second.size()) throw SqlError(kArraySubscriptError, "mismatched array dimensions");
  JsonBuilder object(JsonKind::kObject, JsonBuilder::kWide);
  while (!keys.done()) {
    const Value key = keys.next();
    if (key.is_null()) throw null_key();
    append_json(kText, (in_turn ? keys : second).next(), call.environment(),
                object.next(quote_json(key.as_bytes())));
  }
  return object.to_value(call);
}

// An array of its one argument, or an object of its two.
template <bool SkipsNulls>
class Gathered final : public Placeable<Gathered<SkipsNulls>> {
 public:
  explicit Gathered(const Expr& call)
      : is_object_(call.function->parameters.size() == 2),
        is_jsonb_(call.type.id == kJsonb),
        key_type_(call.args[0]->type.id),
        value_type_(call.args[is_object_ ? 1 : 0]->type.id),
        on_lines_(!is_object_ && (is_array(value_type_) || is_composite(value_type_) ||
                                  call.function->name == kRowsAsJson)) {}

  void add(std::span<const Value> args, const FormatContext& context) override {
    const Value value = args[is_object_ ? 1 : 0];
    if (is_object_ && args[0].is_null())
      throw is_jsonb_ ? null_key(sqlstate::kInvalidParameterValue) : null_key();
    context_ = &context;
    if (SkipsNulls && value.is_null()) return;
    if (!items_.empty()) items_ += on_lines_ && !value.is_null() ? ", \n " : ", ";
    if (is_object_) {
      append_json_key(key_type_, args[0], context, items_);
      items_ += " : ";
    }
    append_json(value_type_, value, context, items_);
  }
  [[nodiscard]] Value result(Arena& arena) const override {
    if (context_ == nullptr) return {};
    const std::string text = is_object_ ? "{ " + items_ + " }" : "[" + items_ + "]";
    check_value_size(text.size());
    if (!is_jsonb_) check_json_depth(text);
    return Value::bytes(is_jsonb_
                            ? arena.copy(normalize_jsonb(text, [this] { context_->check_conversion(); }))
                            : arena.copy(text));
  }
  void reset() override {
    items_.clear();
    context_ = nullptr;
  }
  [[nodiscard]] std::size_t outside_bytes() const override { return items_.capacity(); }

 private:
  bool is_object_;
  bool is_jsonb_;
  TypeId key_type_;
  TypeId value_type_;
  bool on_lines_;
  const FormatContext* context_ = nullptr;  // The session, once there is a row.
  std::string items_;
};

template <bool SkipsNulls>
std::unique_ptr<Accumulator> gathered(const Expr& call) {
  return std::make_unique<Gathered<SkipsNulls>>(call);
}

}  // namespace

void add_json_builders(FunctionTable& table) {
  const TypeId texts = array_of(kText);
  for (const TypeId type : {kJson, kJsonb}) {
    const bool plain = type == kJson;
    table.add(plain ? "to_json" : "to_jsonb", {kAnyElement}, type, to_json).stable().taking_rows();
    for (const auto& [name, body] :
         {std::pair(plain ? "json_build_array" : "jsonb_build_array", &build_array),
          {plain ? "json_build_object" : "jsonb_build_object", &build_object}}) {
      table.add(name, {}, type, body).stable().taking_rows();
      table.add(name, {kAnyType}, type, body).stable().taking_nulls().repeating_last();
    }
    table.add(plain ? "json_object" : "jsonb_object", {texts}, type, object_of_arrays);
    table.add(plain ? "json_object" : "jsonb_object", {texts, texts}, type, object_of_arrays);
    table.add(plain ? "json_agg" : "jsonb_agg", {kAnyElement}, type).stable().taking_rows().accumulate =
        gathered<false>;
    table.add(plain ? "json_object_agg" : "jsonb_object_agg", {kAnyType, kAnyType}, type)
        .stable()
        .taking_rows()
        .accumulate = gathered<false>;
    table.add(plain ? "json_agg_strict" : "jsonb_agg_strict", {kAnyElement}, type).stable().accumulate =
        gathered<true>;
    table.add(plain ? "json_object_agg_strict" : "jsonb_object_agg_strict", {kAnyType, kAnyType}, type)
        .stable()
        .accumulate = gathered<true>;
  }
  table.add("array_to_json", {kAnyArray}, kJson, to_json_on_lines).stable();
  table.add("array_to_json", {kAnyArray, kBool}, kJson, to_json_on_lines).stable();
  table.add("row_to_json", {kJson}, kJson, to_json_on_lines).stable().taking_rows();
  table.add("row_to_json", {kJson, kBool}, kJson, to_json_on_lines).stable();
  table.add(kRowAsJson, {kAnyType}, kJson, row_as_json).stable().taking_nulls().repeating_last();
  table.add(kRowsAsJson, {kJson}, kJson).stable().accumulate = gathered<false>;
}

}  // namespace tideline::sql
