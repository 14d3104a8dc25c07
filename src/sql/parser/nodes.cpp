#include "sql/parser/nodes.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/bytes.h"
#include "sql/error.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using Naming = std::pair<std::string_view, std::string_view>;

constexpr auto kClauseNames = std::to_array<Naming>({
    {"access_method", "USING"},
    {"coldeflist", "a column definition list"},
    {"coll_clause", "COLLATE"},
    {"collation", "COLLATE"},
    {"concurrent", "CONCURRENTLY"},
    {"expr", "an index on an expression"},
    {"including", "INCLUDE"},
    {"index_including_params", "INCLUDE"},
    {"indexname", "USING INDEX"},
    {"indexspace", "TABLESPACE"},
    {"indirection", "assignment to a subscript or field"},
    {"inh_relations", "INHERITS"},
    {"initdeferred", "INITIALLY DEFERRED"},
    {"into_clause", "SELECT INTO"},
    {"is_no_inherit", "NO INHERIT"},
    {"is_program", "COPY with PROGRAM"},
    {"is_rowsfrom", "ROWS FROM"},
    {"of_typename", "a typed table"},
    {"opclass", "an operator class"},
    {"oncommit", "ON COMMIT"},
    {"partbound", "PARTITION OF"},
    {"partspec", "PARTITION BY"},
    {"skip_validation", "NOT VALID"},
    {"table_space", "TABLESPACE"},
    {"tablespacename", "TABLESPACE"},
    {"use_op", "ORDER BY ... USING"},
    {"with_check_option", "WITH CHECK OPTION"},
});

constexpr auto kNodeNames = std::to_array<Naming>({
    {"composite_type_stmt", "CREATE TYPE"},
    {"create_enum_stmt", "CREATE TYPE"},
    {"create_trig_stmt", "CREATE TRIGGER"},
    {"createdb_stmt", "CREATE DATABASE"},
    {"define_stmt", "CREATE AGGREGATE, OPERATOR, TYPE or COLLATION"},
    {"dropdb_stmt", "DROP DATABASE"},
    {"range_table_sample", "TABLESAMPLE"},
    {"rule_stmt", "CREATE RULE"},
    {"table_like_clause", "CREATE TABLE ... LIKE"},
});

// "window_clause" is "WINDOW", and "DropColumn" is "DROP COLUMN".
std::string in_words(std::string_view name) {
  for (const std::string_view suffix : {"_stmt", "_clause"}) {
    if (name.ends_with(suffix)) name.remove_suffix(suffix.size());
  }
  std::string words;
  bool after_lower = false;
  for (const char c : name) {
    const bool lower = c >= 'a' && c <= 'z';
    if (c == '_' || (after_lower && !lower)) words += ' ';
    if (c != '_') words += lower ? static_cast<char>(c - 'a' + 'A') : c;
    after_lower = lower;
  }
  return words;
}

std::string name_in(std::span<const Naming> names, std::string_view field) {
  const auto found = std::ranges::find(names, field, &Naming::first);
  return found == names.end() ? in_words(field) : std::string(found->second);
}

bool is_set(const ProtobufCFieldDescriptor& field, const char* message) {
  if (field.label == PROTOBUF_C_LABEL_REPEATED)
    return load<std::size_t>(message + field.quantifier_offset) > 0;
  const char* member = message + field.offset;
  switch (field.type) {
    case PROTOBUF_C_TYPE_MESSAGE:
      return load<const void*>(member) != nullptr;
    case PROTOBUF_C_TYPE_STRING:
      return *load<const char*>(member) != '\0';
    case PROTOBUF_C_TYPE_ENUM:  // 0 is "undefined", and 1 the grammar's default.
      return load<std::int32_t>(member) > 1;
    default:
      return load<std::int32_t>(member) != 0;
  }
}

}  // namespace

void refuse_other_fields(const ProtobufCMessage& message, std::initializer_list<std::string_view> handled) {
  for (const auto& field : std::span(message.descriptor->fields, message.descriptor->n_fields)) {
    if (!is_set(field, reinterpret_cast<const char*>(&message))) continue;
    const std::string_view name = field.name;
    if (name != "location" && std::ranges::find(handled, name) == handled.end()) {
      throw unsupported(name_in(kClauseNames, name));
    }
  }
}

void for_each_node(const ProtobufCMessage& tree, const std::function<void(const Node&)>& visit) {
  const char* bytes = reinterpret_cast<const char*>(&tree);
  const auto enter = [&](const char* pointer) {
    if (const void* inner = load<const void*>(pointer))
      for_each_node(*static_cast<const ProtobufCMessage*>(inner), visit);
  };
  if (tree.descriptor == &pg_query__node__descriptor) {
    const Node& node = *reinterpret_cast<const Node*>(&tree);
    visit(node);
    if (const auto* field = protobuf_c_message_descriptor_get_field(tree.descriptor, node.node_case))
      enter(bytes + field->offset);
    return;
  }
  for (const auto& field : std::span(tree.descriptor->fields, tree.descriptor->n_fields)) {
    if (field.type != PROTOBUF_C_TYPE_MESSAGE || (field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) != 0) continue;
    if (field.label != PROTOBUF_C_LABEL_REPEATED) {
      enter(bytes + field.offset);
      continue;
    }
    for (std::size_t i = 0; i < load<std::size_t>(bytes + field.quantifier_offset); ++i)
      enter(load<const char*>(bytes + field.offset) + i * sizeof(void*));
  }
}

bool ends_in_star(const Node& node) {
  return (NODE_IS(node, COLUMN_REF) && NODE_IS(*NODES(*node.column_ref, fields).back(), A_STAR)) ||
         (NODE_IS(node, A_INDIRECTION) && NODE_IS(*NODES(*node.a_indirection, indirection).back(), A_STAR));
}

std::vector<std::string> names_before_star(const PgQuery__ColumnRef& name) {
  const NodeList parts = NODES(name, fields);
  return strings_of(parts.first(parts.size() - (NODE_IS(*parts.back(), A_STAR) ? 1 : 0)));
}

std::vector<std::string> strings_of(NodeList nodes) {
  std::vector<std::string> strings;
  for (const Node* node : nodes) {
    if (!NODE_IS(*node, STRING)) throw unsupported(node_name(*node));
    strings.emplace_back(node->string->sval);
  }
  return strings;
}

std::string node_name(const Node& node) {
  const auto* field = protobuf_c_message_descriptor_get_field(&pg_query__node__descriptor, node.node_case);
  return field == nullptr ? "this syntax" : name_in(kNodeNames, field->name);
}

std::string enum_name(const ProtobufCEnumDescriptor& type, int value) {
  const ProtobufCEnumValue* found = protobuf_c_enum_descriptor_get_value(&type, value);
  const std::string_view name = found == nullptr ? "this" : found->name;
  return in_words(name.substr(name.find('_') + 1));
}

std::string option_text(const PgQuery__DefElem& option) {
  if (option.arg == nullptr)
    throw SqlError(sqlstate::kSyntaxError, "{} requires a parameter", option.defname);
  const Node& value = *option.arg;
  if (NODE_IS(value, STRING)) return value.string->sval;
  if (NODE_IS(value, INTEGER)) return std::to_string(value.integer->ival);
  if (NODE_IS(value, FLOAT)) return value.float_->fval;
  if (NODE_IS(value, BOOLEAN)) return value.boolean->boolval != 0 ? "true" : "false";
  if (NODE_IS(value, TYPE_NAME)) return strings_of(NODES(*value.type_name, names)).back();
  if (NODE_IS(value, A_CONST)) return constant_text(value);
  throw SqlError(sqlstate::kSyntaxError, "invalid argument for {}", option.defname);
}

bool option_flag(const PgQuery__DefElem& option) {
  const std::string text = option.arg == nullptr ? "true" : lowercase(option_text(option));
  if (text == "true" || text == "on" || text == "1") return true;
  if (text == "false" || text == "off" || text == "0") return false;
  throw SqlError(sqlstate::kSyntaxError, "{} requires a Boolean value", option.defname);
}

std::int64_t option_integer(const PgQuery__DefElem& option) {
  const std::string text = option_text(option);
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error == std::errc::result_out_of_range) {
    throw SqlError(sqlstate::kNumericOutOfRange, "value \"{}\" is out of range for type bigint", text);
  }
  if (error != std::errc() || end != text.data() + text.size()) {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type bigint: \"{}\"",
                   text);
  }
  return value;
}

std::string constant_text(const Node& node) {
  switch (NODE_IS(node, A_CONST) ? node.a_const->val_case : PG_QUERY__A__CONST__VAL__NOT_SET) {
    case PG_QUERY__A__CONST__VAL_IVAL:
      return std::to_string(node.a_const->ival->ival);
    case PG_QUERY__A__CONST__VAL_FVAL:
      return node.a_const->fval->fval;
    case PG_QUERY__A__CONST__VAL_SVAL:
      return node.a_const->sval->sval;
    case PG_QUERY__A__CONST__VAL_BOOLVAL:
      return node.a_const->boolval->boolval != 0 ? "true" : "false";
    default:
      throw unsupported(fmt::format("{} as a setting's value", node_name(node)));
  }
}

KeyOrder key_order(PgQuery__SortByDir direction, PgQuery__SortByNulls nulls) {
  const bool descending = direction == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
  return {descending, nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST ||
                          (descending && nulls != PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_LAST)};
}

KeyOrder key_order(const PgQuery__SortBy& item) {
  refuse_other_fields(item.base, {"node", "sortby_dir", "sortby_nulls"});
  return key_order(item.sortby_dir, item.sortby_nulls);
}

}  // namespace tideline::sql
