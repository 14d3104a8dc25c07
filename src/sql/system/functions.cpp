// The functions with which clients describe what is in the catalog.
#include <algorithm>

#include "sql/catalog/table_history.h"
#include "sql/exec/notifications.h"
#include "sql/exec/runtime.h"
#include "sql/expr/function.h"
#include "sql/parser/keywords.h"
#include "sql/system/definitions.h"
#include "sql/system/partition_views.h"
#include "sql/system/policy_views.h"
#include "sql/system/publication_views.h"
#include "sql/system/sizes.h"
#include "sql/system/statement_view.h"
#include "sql/system/transaction_functions.h"
#include "sql/system/trigger_views.h"
#include "sql/types/array.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

const Catalog& catalog_of(const Call& call) { return call.environment().catalog(); }
Spelling spelling_of(const Call& call, std::size_t pretty) {
  return {call.environment(), pretty < call.args.size() && call[pretty].is_true()};
}
Value nothing(const Call& /*call*/) { return {}; }

Value format_type(const Call& call) {
  if (call[0].is_null()) return {};
  const std::optional<TypeId> type = find_type(call.oid(0));
  if (!type)
    return call.keep(
        call.environment().name_of_object(kRegtype, call.oid(0)).value_or(call.oid(0) == 0 ? "-" : "???"));
  const auto modifier = static_cast<std::int32_t>(call[1].is_null() ? -1 : call.integer(1));
  if (*type == kBpchar && modifier < 0 && !call[1].is_null()) return Value::bytes("bpchar");
  if (*type == kBit && modifier < 0 && !call[1].is_null()) return Value::bytes(R"("bit")");
  return call.keep(type_name({*type, modifier}));
}

// The views give the text of a stored expression, or a list of them, which finds each again within its table.
Value expression(const Call& call) {
  const Table* table = catalog_of(call).find_table(call.oid(1));
  if (table != nullptr && call.text(0) == kPartitionBound)
    return call.keep(bound_definition(catalog_of(call), *table, call.environment()));
  if (const auto policy =
          table != nullptr ? policy_text(*table, call.text(0), call.environment()) : std::nullopt)
    return call.keep(*policy);
  std::vector<const StoredExpr*> stored =
      table != nullptr ? expressions_of(*table) : expressions_of_domains(catalog_of(call));
  std::ranges::sort(stored, std::greater(), [](const StoredExpr* expr) { return expr->text.size(); });
  std::string shown;
  for (std::string_view rest = call.text(0);; rest.remove_prefix(2)) {
    const auto found =
        std::ranges::find_if(stored, [&](const StoredExpr* expr) { return rest.starts_with(expr->text); });
    if (found == stored.end()) return {};
    shown += expression_text(**found, table, spelling_of(call, 2));
    rest.remove_prefix((*found)->text.size());
    if (!rest.starts_with(", ")) return rest.empty() ? call.keep(shown) : Value();
    check_value_size(shown.append(", ").size());
  }
}

Value index_text(const Call& call) {
  const ListedRelation* relation = relation_with_oid(catalog_of(call), call.oid(0));
  if (relation == nullptr || relation->index == nullptr) return {};
  const std::int64_t position = call.args.size() > 1 ? call.integer(1) : 0;
  if (position == 0)
    return call.keep(index_definition(*relation->table, *relation->index, spelling_of(call, 2)));
  if (position < 0 || position > std::ssize(relation->attributes)) return Value::bytes("");
  return call.keep(index_column(*relation->table, *relation->index, static_cast<std::size_t>(position - 1),
                                spelling_of(call, 2)));
}

Value view_text(const Call& call) {
  const Oid oid =
      call.type_of(0) == kText ? parse_object_name(kRegclass, call.text(0), call.environment()) : call.oid(0);
  const std::optional<std::string> text = definition_of_view(oid, call.environment());
  return text ? call.keep(*text) : Value();
}

Value constraint_text(const Call& call) {
  const auto& all = listing_of(catalog_of(call)).constraints;
  const auto found = all.find(call.oid(0));
  return found == all.end() ? Value() : call.keep(constraint_definition(found->second, spelling_of(call, 1)));
}

Value description(const Call& call, Oid catalog, std::int64_t column) {
  const auto& all = listing_of(catalog_of(call)).descriptions;
  const auto found = all.find({call.oid(0), catalog, column});
  return found == all.end() ? Value() : call.keep(found->second);
}

Value object_description(const Call& call) {
  if (call.args.size() == 2) {
    const SystemView* catalog = find_system_view(kCatalogSchemaOid, call.text(1));
    return catalog == nullptr ? Value() : description(call, catalog->oid, 0);
  }
  for (const Oid catalog : {kPgClassOid, kPgConstraintOid, kPgTypeOid, kPgProcOid, kPgNamespaceOid}) {
    if (const Value text = description(call, catalog, 0); !text.is_null()) return text;
  }
  return {};
}

Value table_is_visible(const Call& call) {
  const ListedRelation* relation = relation_with_oid(catalog_of(call), call.oid(0));
  if (relation == nullptr) return {};
  if (relation->kind == 'c')
    return Value::boolean(call.environment().find_user_type("", relation->name) ==
                          NamedType{row_type_of(relation->oid)});
  return Value::boolean(call.environment().find_relation(quote_identifier(relation->name)) == relation->oid);
}

Value type_is_visible(const Call& call) {
  if (!type_with_oid(catalog_of(call), call.oid(0))) return {};
  const UserType* type =
      find_user_type(catalog_of(call), call.oid(0) & ~Oid{1});  // An array goes with its element.
  return Value::boolean(type == nullptr ||
                        call.environment().session().resolve_type(catalog_of(call), "", type->name) == type);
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
      return call.keep(qualified_name(catalog, sequence->schema, sequence->name));
  }
  return {};
}

Value find_by_name(const Call& call) {
  try {
    return Value::integer(parse_object_name(call.result_type(), call.text(0), call.environment()));
  } catch (const SqlError& error) {
    if (error.state == sqlstate::kFeatureNotSupported || error.state == sqlstate::kInsufficientPrivilege ||
        error.state == sqlstate::kSyntaxError)
      throw;
    return {};
  }
}

Value last_sequence_value(const Call& call) {
  const auto state = sequence_state(call.environment(), call.oid(0));
  return state && state->called ? Value::integer(state->last) : Value();
}

Value sequence_field(const Call& call) {
  const std::optional<txn::SequenceState> state = sequence_state(call.environment(), call.oid(0));
  if (!state) return {};
  return call.result_type() == kBool ? Value::boolean(state->called) : Value::integer(state->last);
}

// The names or the values of "name=value".
std::unique_ptr<ValueSet> option_parts(const Call& call) {
  ArrayBuilder parts;
  for (const Value option : array_elements(call[0])) {
    const std::string_view text = option.is_null() ? "" : option.as_bytes();
    const std::size_t equals = text.find('=');
    if (function_name(call.expr) == "option_name") {
      parts.add(Value::bytes(text.substr(0, equals)));
    } else {
      parts.add(equals == std::string_view::npos ? Value() : Value::bytes(text.substr(equals + 1)));
    }
  }
  return set_of_elements(parts.finish(call.arena()));
}

// What is built in is in pg_catalog, and so always visible.
Value built_in_is_visible(const Call& call, std::string_view catalog) {
  const SystemView& view = *find_system_view(kCatalogSchemaOid, catalog);
  Value found;
  view.produce(catalog_of(call), call.environment(),
               {std::vector<bool>(view.fields.size()), {{0, comparator_for(kOid), OwnedValue(call[0])}}},
               [&](std::span<const Value> /*row*/) { found = Value::boolean(true); });
  return found;
}

std::unique_ptr<ValueSet> keyword_column(const Call& call) {
  constexpr std::array<std::string_view, 4> kKinds = {"unreserved",
                                                      "unreserved (cannot be function or type name)",
                                                      "reserved (can be function or type name)", "reserved"};
  const std::string_view column = function_name(call.expr);
  const auto value_of = [&](const Keyword& keyword) {
    const std::size_t kind = std::to_underlying(keyword.kind);
    if (column == "word") return Value::bytes(keyword.word);
    if (column == "catcode") return Value::integer(std::string_view("UCTR")[kind]);
    if (column == "barelabel") return Value::boolean(!keyword.needs_as);
    if (column == "catdesc") return Value::bytes(kKinds.at(kind));
    return Value::bytes(keyword.needs_as ? "requires AS" : "can be bare label");
  };
  ArrayBuilder values;
  for (const Keyword& keyword : all_keywords()) values.add(value_of(keyword));
  return set_of_elements(values.finish(call.arena()));
}

// For `tideline salvage`, which must not put old units back. It takes a column's attrelid and attnum.
Value conversions_of_column(const Call& call) {
  txn::Transaction& transaction = call.environment().session().transaction;
  return Value::integer(count_conversions(transaction, must(transaction.snapshot()), call.oid(0),
                                          static_cast<std::uint16_t>(call.integer(1) - 1)));
}

// For the same, which must know of keys that came and went. The oid of each is followed by its table's.
Value added_keys_of_table(const Call& call) {
  txn::Transaction& transaction = call.environment().session().transaction;
  ArrayBuilder oids;
  for (const AddedKey& added : keys_added_to(transaction, must(transaction.snapshot()), call.oid(0))) {
    oids.add(Value::integer(added.key));
    oids.add(Value::integer(added.child));
  }
  return oids.finish(call.arena());
}

// For the same. Where this differs between two moments, that list may lack a key of this table.
Value unknown_writer_of_table(const Call& call) {
  txn::Transaction& transaction = call.environment().session().transaction;
  const txn::Snapshot snapshot = must(transaction.snapshot());
  const std::optional<txn::TransactionId> writer = writer_of_definition(transaction, snapshot, call.oid(0));
  if (!writer) return {};
  return Value::integer(
      static_cast<std::int64_t>(last_unknown_writer(transaction, snapshot, call.oid(0), *writer)));
}

}  // namespace

void add_catalog_functions(FunctionTable& table) {
  add_size_functions(table);
  table.add("format_type", {kOid, kInt4}, kText, format_type).stable().taking_nulls();
  table.add("pg_get_expr", {kText, kOid}, kText, expression).stable();
  table.add("pg_get_expr", {kText, kOid, kBool}, kText, expression).stable();
  table.add("pg_get_indexdef", {kOid}, kText, index_text).stable();
  table.add("pg_get_indexdef", {kOid, kInt4, kBool}, kText, index_text).stable();
  for (const TypeId name : {kOid, kText}) {
    table.add("pg_get_viewdef", {name}, kText, view_text).stable();
    table.add("pg_get_viewdef", {name, kBool}, kText, view_text).stable();
  }
  table.add("pg_get_constraintdef", {kOid}, kText, constraint_text).stable();
  table.add("pg_get_constraintdef", {kOid, kBool}, kText, constraint_text).stable();
  table.add("pg_get_serial_sequence", {kText, kText}, kText, serial_sequence).stable();
  table
      .add("pg_get_userbyid", {kOid}, kName,
           [](const Call& c) { return c.keep(role_name(catalog_of(c), c.oid(0))); })
      .stable();
  table.add("pg_table_is_visible", {kOid}, kBool, table_is_visible).stable();
  table.add("pg_type_is_visible", {kOid}, kBool, type_is_visible).stable();
  table
      .add("pg_collation_is_visible", {kOid}, kBool,
           [](const Call& c) { return built_in_is_visible(c, "pg_collation"); })
      .stable();
  table
      .add("pg_opclass_is_visible", {kOid}, kBool,
           [](const Call& c) { return built_in_is_visible(c, "pg_opclass"); })
      .stable();

  table.add_record("pg_get_keywords", {}, Volatility::kStable,
                   {{.name = "word", .result = kText, .open = keyword_column},
                    {.name = "catcode", .result = kChar, .open = keyword_column},
                    {.name = "barelabel", .result = kBool, .open = keyword_column},
                    {.name = "catdesc", .result = kText, .open = keyword_column},
                    {.name = "baredesc", .result = kText, .open = keyword_column}});
  table.add("obj_description", {kOid}, kText, object_description).stable();
  table.add("obj_description", {kOid, kName}, kText, object_description).stable();
  table
      .add("col_description", {kOid, kInt4}, kText,
           [](const Call& c) { return description(c, kPgClassOid, c.integer(1)); })
      .stable();
  table.add("pg_encoding_to_char", {kInt4}, kName, [](const Call& c) {
    if (c.integer(0) != kUtf8Encoding) throw unsupported("an encoding other than UTF8");
    return Value::bytes("UTF8");
  });
  table.add("to_regclass", {kText}, kRegclass, find_by_name).stable();
  table.add("to_regtype", {kText}, kRegtype, find_by_name).stable();
  table.add("to_regproc", {kText}, kRegproc, find_by_name).stable();
  table.add("to_regprocedure", {kText}, kRegprocedure, find_by_name).stable();
  table.add("to_regnamespace", {kText}, kRegnamespace, find_by_name).stable();
  table.add("to_regrole", {kText}, kRegrole, find_by_name).stable();
  table
      .add("acldefault", {kChar, kOid}, array_of(kText),
           [](const Call& c) {
             return access_list(catalog_of(c), static_cast<char>(c.integer(0)), c.oid(1), {}, c.arena());
           })
      .stable();
  table.add_record("pg_get_sequence_data", {kRegclass}, Volatility::kVolatile,
                   {{.name = "last_value", .result = kInt8, .body = sequence_field},
                    {.name = "is_called", .result = kBool, .body = sequence_field}});
  table.add("pg_sequence_last_value", {kRegclass}, kInt8, last_sequence_value).changing();
  table.add_record("pg_options_to_table", {array_of(kText)}, Volatility::kStable,
                   {{.name = "option_name", .result = kText, .open = option_parts},
                    {.name = "option_value", .result = kText, .open = option_parts}});
  table.add("tideline_conversions", {kOid, kInt2}, kInt8, conversions_of_column).changing();
  table.add("tideline_added_keys", {kOid}, array_of(kOid), added_keys_of_table).changing();
  table.add("tideline_unknown_writer", {kOid}, kInt8, unknown_writer_of_table).changing();
  add_publication_functions(table);
  add_transaction_functions(table);
  add_notification_functions(table);
  add_statement_reset(table);
  add_trigger_functions(table);
  add_policy_functions(table);
  add_partition_functions(table);

  // There are no extended statistics, and no comments on shared objects.
  table.add("pg_get_statisticsobjdef_columns", {kOid}, kText, nothing).stable();
  table.add("shobj_description", {kOid, kName}, kText, nothing).stable();
}

}  // namespace tideline::sql
