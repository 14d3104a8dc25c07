// The functions with which clients describe what is in the catalog.
#include <algorithm>

#include "sql/expr/function.h"
#include "sql/system/objects.h"
#include "sql/types/object_names.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

const Catalog& catalog_of(const Call& call) { return call.environment().catalog(); }
bool flag(const Call& call, std::size_t i) { return i < call.args.size() && call[i].is_true(); }

Value format_type(const Call& call) {
  if (call[0].is_null()) return {};
  const std::optional<TypeId> type = find_type(call.oid(0));
  if (!type) return Value::bytes(call.oid(0) == 0 ? "-" : "???");
  const auto modifier = static_cast<std::int32_t>(call[1].is_null() ? -1 : call.integer(1));
  if (*type == kBpchar && modifier < 0 && !call[1].is_null()) return Value::bytes("bpchar");
  return call.keep(type_name({*type, modifier}));
}

// The views give a stored expression's text, which finds it again within its table.
Value expression(const Call& call) {
  const Table* table = catalog_of(call).find_table(call.oid(1));
  if (table == nullptr) return {};
  std::vector<const StoredExpr*> stored;
  for (const Column& column : table->columns) stored.push_back(&column.default_value);
  for (const Index& index : table->indexes) stored.push_back(&index.predicate);
  for (const Check& check : table->checks) stored.push_back(&check.condition);
  const auto found = std::ranges::find_if(
      stored, [&](const StoredExpr* expr) { return *expr && expr->text == call.text(0); });
  if (found == stored.end()) return {};
  return call.keep(deparse(*(*found)->bound, table->column_names(), flag(call, 2), &call.environment()));
}

Value index_text(const Call& call) {
  const std::optional<ListedRelation> relation = relation_with_oid(catalog_of(call), call.oid(0));
  if (!relation || relation->index == nullptr) return {};
  const std::int64_t position = call.args.size() > 1 ? call.integer(1) : 0;
  if (position == 0)
    return call.keep(index_definition(*relation->table, *relation->index, flag(call, 2), call.environment()));
  const std::vector<Attribute> keys = relation->attributes();
  return call.keep(position < 0 || position > std::ssize(keys)
                       ? ""
                       : quote_identifier(keys[static_cast<std::size_t>(position - 1)].name));
}

Value constraint_text(const Call& call) {
  const std::vector<ListedConstraint> all = list_constraints(catalog_of(call));
  const auto found = std::ranges::find(all, call.oid(0), &ListedConstraint::oid);
  return found == all.end() ? Value() : call.keep(found->definition(flag(call, 1), call.environment()));
}

Value description(const Call& call, std::int64_t column) {
  for (const Description& entry : list_descriptions(catalog_of(call))) {
    if (entry.object == call.oid(0) && entry.column == column) return call.keep(entry.text);
  }
  return {};
}

Value is_visible(const Call& call) {
  const std::optional<ListedRelation> relation = relation_with_oid(catalog_of(call), call.oid(0));
  if (!relation) return {};
  try {
    return Value::boolean(call.environment().find_relation(quote_identifier(relation->name)) ==
                          relation->oid);
  } catch (const SqlError&) {
    return Value::boolean(false);
  }
}

Value serial_sequence(const Call& call) {
  const Catalog& catalog = catalog_of(call);
  const Table* table = catalog.find_table(parse_object_name(kRegclass, call.text(0), call.environment()));
  const std::optional<std::uint16_t> column =
      table != nullptr ? table->find_column(call.text(1)) : std::nullopt;
  if (!column)
    throw SqlError(sqlstate::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", call.text(1),
                   call.text(0));
  for (const auto& [oid, sequence] : catalog.sequences) {
    if (sequence->owning_table == table->oid && sequence->owning_column == *column)
      return call.keep("public." + quote_identifier(sequence->name));
  }
  return {};
}

}  // namespace

void add_catalog_functions(FunctionTable& table) {
  table.add("format_type", {kOid, kInt4}, kText, format_type).stable().taking_nulls();
  table.add("pg_get_expr", {kText, kOid}, kText, expression).stable();
  table.add("pg_get_expr", {kText, kOid, kBool}, kText, expression).stable();
  table.add("pg_get_indexdef", {kOid}, kText, index_text).stable();
  table.add("pg_get_indexdef", {kOid, kInt4, kBool}, kText, index_text).stable();
  table.add("pg_get_constraintdef", {kOid}, kText, constraint_text).stable();
  table.add("pg_get_constraintdef", {kOid, kBool}, kText, constraint_text).stable();
  table.add("pg_get_serial_sequence", {kText, kText}, kText, serial_sequence).stable();
  table
      .add("pg_get_userbyid", {kOid}, kName,
           [](const Call& c) { return c.keep(role_name(catalog_of(c), c.oid(0))); })
      .stable();
  table.add("pg_table_is_visible", {kOid}, kBool, is_visible).stable();
  table
      .add("pg_type_is_visible", {kOid}, kBool,
           [](const Call& c) { return find_type(c.oid(0)) ? Value::boolean(true) : Value(); })
      .stable();
  table.add("obj_description", {kOid}, kText, [](const Call& c) { return description(c, 0); }).stable();
  table.add("obj_description", {kOid, kName}, kText, [](const Call& c) { return description(c, 0); })
      .stable();
  table
      .add("col_description", {kOid, kInt4}, kText,
           [](const Call& c) { return description(c, c.integer(1)); })
      .stable();
  table.add("pg_encoding_to_char", {kInt4}, kName, [](const Call& c) {
    if (c.integer(0) != kUtf8Encoding) throw unsupported("an encoding other than UTF8");
    return Value::bytes("UTF8");
  });
  table
      .add("to_regclass", {kText}, kRegclass,
           [](const Call& c) {
             const std::optional<Oid> oid = c.environment().find_relation(c.text(0));
             return oid ? Value::integer(*oid) : Value();
           })
      .stable();

  // There are no extended statistics, publications or partitions.
  table.add("pg_get_statisticsobjdef_columns", {kOid}, kText, [](const Call& /*call*/) { return Value(); })
      .stable();
  table
      .add("pg_relation_is_publishable", {kRegclass}, kBool,
           [](const Call& /*call*/) { return Value::boolean(false); })
      .stable();
  table.add("pg_partition_ancestors", {kRegclass}, kRegclass).stable().open = [](const Call& /*call*/) {
    return empty_set();
  };
}

}  // namespace tideline::sql
