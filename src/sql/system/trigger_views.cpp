#include "sql/system/trigger_views.h"

#include "sql/exec/runtime.h"
#include "sql/expr/function.h"
#include "sql/system/view_builder.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

// In the order in which a definition lists them.
constexpr std::array kOperations = {Trigger::kInsert, Trigger::kDelete, Trigger::kUpdate, Trigger::kTruncate};

struct Listed {
  const Table& table;
  const Trigger& trigger;
  Trigger::Flags operation = 0;  // The information schema has a row for each.
};
using R = const Listed&;

std::vector<Listed> all_triggers(const Catalog& catalog, Environment& /*environment*/) {
  std::vector<Listed> all;
  for (const auto& [oid, found] : listing_of(catalog).triggers) all.push_back({*found.first, *found.second});
  return all;
}

std::string condition_text(R r, Spelling spelling) {
  return expression_text(r.trigger.condition, &r.table, spelling, RowNames::kOldAndNew);
}

std::string action_text(const Trigger& trigger, const FormatContext& names) {
  std::string arguments;
  for (const std::string& each : trigger.arguments)
    arguments += (arguments.empty() ? "" : ", ") + quote_literal(each);
  std::string function = object_name(kRegprocedure, trigger.function, names);
  return "EXECUTE FUNCTION " + function.insert(function.size() - 1, arguments);
}

std::string operations_text(R r) {
  std::string text;
  for (const Trigger::Flags operation : kOperations) {
    if (!r.trigger.has(operation)) continue;
    text.append(text.empty() ? "" : " OR ").append(Trigger::word_for(operation));
    for (std::size_t i = 0; operation == Trigger::kUpdate && i < r.trigger.columns.size(); ++i)
      text += (i == 0 ? " OF " : ", ") + quote_identifier(r.table.columns[r.trigger.columns[i]].name);
  }
  return text;
}

std::string definition(R r, Spelling spelling) {
  const Trigger& trigger = r.trigger;
  std::string text = fmt::format("CREATE {}TRIGGER {} {} {} ON {} ",
                                 trigger.is_constraint() ? "CONSTRAINT " : "", quote_identifier(trigger.name),
                                 trigger.timing(), operations_text(r), table_name(r.table, spelling));
  if (trigger.is_constraint()) {
    text += fmt::format("{}DEFERRABLE INITIALLY {} ", trigger.deferrable ? "" : "NOT ",
                        trigger.initially_deferred ? "DEFERRED" : "IMMEDIATE");
  }
  text += trigger.has(Trigger::kForRow) ? "FOR EACH ROW " : "FOR EACH STATEMENT ";
  if (trigger.condition) text += fmt::format("WHEN ({}) ", condition_text(r, spelling));
  return text + action_text(trigger, spelling.names);
}

Value trigger_text(const Call& call) {
  const auto& all = listing_of(call.environment().catalog()).triggers;
  const auto found = all.find(call.oid(0));
  if (found == all.end()) return {};
  return call.keep(definition({*found->second.first, *found->second.second},
                              {call.environment(), call.args.size() > 1 && call[1].is_true()}));
}

SystemView pg_trigger() {
  return ViewBuilder<Listed>(kPgTriggerOid, "pg_trigger", all_triggers)
      .column("oid", kOid, [](R r) { return r.trigger.oid; })
      .column("tgrelid", kOid, [](R r) { return r.table.oid; })
      .column("tgparentid", kOid, [](R r) { return r.trigger.inherited_from; })
      .column("tgname", kName, [](R r) { return r.trigger.name; })
      .column("tgfoid", kOid, [](R r) { return r.trigger.function; })
      .column("tgtype", kInt2, [](R r) { return r.trigger.flags; })
      .column("tgenabled", kChar, [](R r) { return std::to_underlying(r.trigger.state); })
      .column("tgisinternal", kBool, false)
      .columns({"tgconstrrelid", "tgconstrindid"}, kOid, 0)
      .column("tgconstraint", kOid, [](R r) { return r.trigger.constraint_oid; })
      .column("tgdeferrable", kBool, [](R r) { return r.trigger.deferrable; })
      .column("tginitdeferred", kBool, [](R r) { return r.trigger.initially_deferred; })
      .column("tgnargs", kInt2, [](R r) { return r.trigger.arguments.size(); })
      .column("tgattr", kInt2Vector,
              [](R r) {
                return ViewValue::integers(
                    r.trigger.columns, [&](std::uint16_t column) { return r.table.number_of(column) + 1; },
                    0);
              })
      .column("tgargs", kBytea,
              [](R r) {
                std::string all;
                for (const std::string& argument : r.trigger.arguments) all.append(argument) += '\0';
                return all;
              })
      // As in PostgreSQL, pg_get_expr() cannot show it.
      .column(
          "tgqual", kText,
          [](R r) { return only_if(!r.trigger.condition.text.empty(), "WHEN " + r.trigger.condition.text); })
      .columns({"tgoldtable", "tgnewtable"}, kName, Value())
      .build();
}

std::vector<Listed> visible_operations(const Catalog& catalog, Environment& environment) {
  constexpr Privileges kAnyButSelect = UINT16_MAX - privilege::kSelect;
  std::vector<Listed> all;
  for (R r : all_triggers(catalog, environment)) {
    if (!environment.session().may(catalog, r.table, kAnyButSelect)) continue;
    for (const Trigger::Flags operation : kOperations) {
      if (operation != Trigger::kTruncate && r.trigger.has(operation))
        all.push_back({r.table, r.trigger, operation});
    }
  }
  return all;
}

SystemView triggers() {
  const auto database = [](R, const Reader& reader) { return reader.environment.setting("database"); };
  const auto schema = [](R r, const Reader& reader) { return schema_name(reader.catalog, r.table.schema); };
  return ViewBuilder<Listed>(13051, "triggers", visible_operations)
      .column("trigger_catalog", kName, database)
      .column("trigger_schema", kName, schema)
      .column("trigger_name", kName, [](R r) { return r.trigger.name; })
      .column("event_manipulation", kVarchar, [](R r) { return Trigger::word_for(r.operation); })
      .column("event_object_catalog", kName, database)
      .column("event_object_schema", kName, schema)
      .column("event_object_table", kName, [](R r) { return r.table.name; })
      .column("action_order", kInt4,
              [](R r) {
                return std::ranges::count_if(r.table.triggers, [&](const Trigger& other) {
                  return other.name <= r.trigger.name && other.has(r.operation) &&
                         other.is_timed_like(r.trigger.flags);
                });
              })
      .column("action_condition", kVarchar,
              [](R r, const Reader& reader) {
                const bool is_owner = reader.environment.session().may(reader.catalog, r.table, 0);
                return r.trigger.condition && is_owner ? ViewValue(condition_text(r, {reader.environment}))
                                                       : ViewValue();
              })
      .column("action_statement", kVarchar,
              [](R r, const Reader& reader) { return action_text(r.trigger, reader.environment); })
      .column("action_orientation", kVarchar,
              [](R r) { return r.trigger.has(Trigger::kForRow) ? "ROW" : "STATEMENT"; })
      .column("action_timing", kVarchar, [](R r) { return r.trigger.timing(); })
      .columns({"action_reference_old_table", "action_reference_new_table", "action_reference_old_row",
                "action_reference_new_row"},
               kName, Value())
      .column("created", Type{kTimestampTz, 2}, Value())
      .build();
}

}  // namespace

void add_trigger_views(std::vector<SystemView>& views) {
  views.push_back(pg_trigger());
  views.emplace_back(triggers()).schema = kInformationSchemaOid;
}

void add_trigger_functions(FunctionTable& table) {
  table.add("pg_get_triggerdef", {kOid}, kText, trigger_text).stable();
  table.add("pg_get_triggerdef", {kOid, kBool}, kText, trigger_text).stable();
  table
      .add("pg_trigger_depth", {}, kInt4,
           [](const Call& call) { return Value::integer(call.environment().session().trigger_depth); })
      .stable();
}

}  // namespace tideline::sql
