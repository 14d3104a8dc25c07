// pg_proc, and the functions that describe its rows.
#include <fmt/ranges.h>

#include "sql/catalog/namespaces.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/stored_expressions.h"
#include "sql/ddl/later_overloads.h"
#include "sql/exec/runtime.h"
#include "sql/expr/function.h"
#include "sql/system/definitions.h"
#include "sql/system/view_builder.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

struct ListedLanguage {
  Oid oid;
  std::string_view name;
};
constexpr ListedLanguage kInternal{12, "internal"};
constexpr ListedLanguage kSql{14, "sql"};
constexpr ListedLanguage kPlpgsql{13500, "plpgsql"};

bool is_built_in(const Routine& routine) { return routine.oid < kFirstUserOid; }

ListedLanguage language_of(const Routine& routine) {
  if (is_built_in(routine) || routine.is_aggregate()) return kInternal;
  return routine.language == Language::kSql ? kSql : kPlpgsql;
}

struct ListedRoutine {
  const Routine* operator->() const { return routine; }

  const Routine* routine;
  char kind;
};

constexpr Oid kFirstBuiltInOid = 7000;

// As routines without a body, each with its kind.
const std::vector<std::pair<Routine, char>>& built_in_routines() {
  static const auto all = [] {
    std::vector<std::pair<Routine, char>> made;
    for (const Function* function : FunctionTable::built_in().all()) {
      if (function->result == kUnknown || function->name[0] < 'a' || function->is_operator()) continue;
      Routine routine;
      routine.oid = kFirstBuiltInOid + static_cast<Oid>(made.size());
      routine.name = routine.body = function->name;
      routine.schema = kCatalogSchemaOid;
      routine.grants[kEveryRole] = privilege::kExecute;
      for (const TypeId type : function->parameters) routine.parameters.push_back({.type = {type}});
      routine.result = {function->result};
      routine.returns_set = function->open != nullptr;
      routine.volatility = function->volatility;
      routine.strict = function->strict;
      const char kind = function->accumulate != nullptr ? 'a' : 'f';
      made.emplace_back(std::move(routine), function->window != WindowFunction::kNone ? 'w' : kind);
    }
    return made;
  }();
  return all;
}

std::vector<ListedRoutine> own_routines(const Catalog& catalog, Environment& /*environment*/) {
  std::vector<ListedRoutine> all;
  all.reserve(catalog.routines.size());
  for (const auto& [oid, routine] : catalog.routines) {
    const char kind = routine->is_aggregate() ? 'a' : 'f';
    all.push_back({routine.get(), routine->is_procedure ? 'p' : kind});
  }
  return all;
}

std::vector<ListedRoutine> all_routines(const Catalog& catalog, Environment& environment) {
  std::vector<ListedRoutine> all = own_routines(catalog, environment);
  for (const auto& [routine, kind] : built_in_routines()) all.push_back({&routine, kind});
  return all;
}

template <class Items, class Text>
ViewValue texts(const Items& items, Text text) {
  ArrayBuilder array;
  for (const auto& item : items) array.add(Value::bytes(std::invoke(text, item)));
  Arena arena;
  return array.finish(arena);
}

ViewValue access_list_of(const ListedRoutine& listed, const Reader& reader) {
  if (listed->grants.size() == 1 && listed->grants.contains(kEveryRole)) return {};
  Arena arena;
  return access_list(reader.catalog, 'F', listed->owner, listed->grants, arena);
}

SystemView pg_proc() {
  using R = const ListedRoutine&;
  using P = const RoutineParameter&;
  const auto if_has_modes = [](auto number) {
    return [number](R r) {
      return only_if(std::ranges::any_of(r->parameters, [](P p) { return p.mode != ParameterMode::kIn; }),
                     ViewValue::integers(r->parameters, number));
    };
  };
  return ViewBuilder<ListedRoutine>(kPgProcOid, "pg_proc", all_routines)
      .column("oid", kOid, [](R r) { return r->oid; })
      .column("proname", kName, [](R r) { return r->name; })
      .column("pronamespace", kOid, [](R r) { return r->schema; })
      .column("proowner", kOid,
              [](R r, const Reader& reader) {
                return r->owner != 0 ? r->owner : listing_of(reader.catalog).system_owner;
              })
      .column("prolang", kOid, [](R r) { return language_of(*r.routine).oid; })
      .column("procost", kFloat4, [](R r) { return Value::real(r->cost); })
      .column("prorows", kFloat4, [](R r) { return Value::real(r->rows); })
      .column("provariadic", kOid,
              [](R r) {
                const auto last =
                    std::ranges::find(r->parameters, ParameterMode::kVariadic, &RoutineParameter::mode);
                return last == r->parameters.end() ? 0 : shown_oid(info_of(last->type.type.id).element);
              })
      .column("prosupport", kRegproc, 0)
      .column("prokind", kChar, &ListedRoutine::kind)
      .column("prosecdef", kBool, [](R r) { return r->security_definer; })
      .column("proleakproof", kBool, [](R r) { return r->leakproof; })
      .column("proisstrict", kBool, [](R r) { return r->strict; })
      .column("proretset", kBool, [](R r) { return r->returns_set; })
      .column("provolatile", kChar,
              [](R r) { return std::string_view("isv")[std::to_underlying(r->volatility)]; })
      .column("proparallel", kChar, [](R r) { return r->parallel; })
      .column("pronargs", kInt2, [](R r) { return r->signature().size(); })
      .column("pronargdefaults", kInt2,
              [](R r) {
                return std::ranges::count_if(r->parameters, [](P p) { return !p.default_text.empty(); });
              })
      .column("prorettype", kOid, [](R r) { return r->result.oid(); })
      .column("proargtypes", kOidVector,
              [](R r) { return ViewValue::integers(r->signature(), std::identity(), 0); })
      .column("proallargtypes", array_of(kOid), if_has_modes([](P p) { return p.type.oid(); }))
      .column("proargmodes", array_of(kChar), if_has_modes([](P p) { return std::to_underlying(p.mode); }))
      .column("proargnames", array_of(kText),
              [](R r) {
                return only_if(std::ranges::any_of(r->parameters, [](P p) { return !p.name.empty(); }),
                               texts(r->parameters, &RoutineParameter::name));
              })
      .column("protrftypes", array_of(kOid), Value())
      .column("prosrc", kText, [](R r) { return r->body; })
      .columns({"probin", "prosqlbody"}, kText, Value())
      .column("proconfig", array_of(kText),
              [](R r) { return only_if(!r->settings.empty(), texts(r->settings, std::identity())); })
      .column("proacl", array_of(kText), access_list_of)
      .build();
}

// Only users' aggregates. It names functions as text, since built-in ones have no regproc.
SystemView pg_aggregate() {
  using R = const ListedRoutine&;
  const auto aggregates = [](const Catalog& catalog, Environment& environment) {
    std::vector<ListedRoutine> all = own_routines(catalog, environment);
    std::erase_if(all, [](R r) { return !r->is_aggregate(); });
    return all;
  };
  const auto name_of = [](AggregateParts::Callee AggregateParts::* part) {
    return [part](R r, const Reader& reader) -> std::string {
      const AggregateParts::Callee& callee = r->aggregate.*part;
      if (callee.routine != 0) return object_name(kRegproc, callee.routine, reader.environment);
      return callee ? callee.built_in : "-";
    };
  };
  return ViewBuilder<ListedRoutine>(2600, "pg_aggregate", aggregates)
      .column("aggfnoid", kRegproc, [](R r) { return r->oid; })
      .column("aggkind", kChar, 'n')
      .column("aggnumdirectargs", kInt2, 0)
      .column("aggtransfn", kText, name_of(&AggregateParts::step))
      .column("aggfinalfn", kText, name_of(&AggregateParts::last))
      .columns(
          {"aggcombinefn", "aggserialfn", "aggdeserialfn", "aggmtransfn", "aggminvtransfn", "aggmfinalfn"},
          kRegproc, 0)
      .columns({"aggfinalextra", "aggmfinalextra"}, kBool, false)
      .columns({"aggfinalmodify", "aggmfinalmodify"}, kChar, 'r')
      .columns({"aggsortop", "aggmtranstype"}, kOid, 0)
      .column("aggtranstype", kOid, [](R r) { return r->aggregate.state.oid(); })
      .columns({"aggtransspace", "aggmtransspace"}, kInt4, 0)
      .column("agginitval", kText,
              [](R r) { return only_if(r->aggregate.has_initial, r->aggregate.initial); })
      .column("aggminitval", kText, Value())
      .build();
}

SystemView pg_language() {
  using R = const ListedLanguage&;
  const auto languages = [](const Catalog&, Environment&) { return std::vector{kInternal, kSql, kPlpgsql}; };
  return ViewBuilder<ListedLanguage>(2612, "pg_language", languages)
      .column("oid", kOid, &ListedLanguage::oid)
      .column("lanname", kName, &ListedLanguage::name)
      .column("lanowner", kOid,
              [](R, const Reader& reader) { return listing_of(reader.catalog).system_owner; })
      .column("lanispl", kBool, [](R r) { return r.oid == kPlpgsql.oid; })
      .column("lanpltrusted", kBool, [](R r) { return r.oid != kInternal.oid; })
      .columns({"lanplcallfoid", "laninline", "lanvalidator"}, kOid, 0)
      .column("lanacl", array_of(kText), Value())
      .build();
}

std::string type_text(const NamedType& type, const FormatContext& names) {
  return type.type.id == kAnyType ? "\"any\"" : object_name(kRegtype, type.oid(), names);
}

SystemView standard_routines() {
  using R = const ListedRoutine&;
  const auto callable = [](const Catalog& catalog, Environment& environment) {
    std::vector<ListedRoutine> all = own_routines(catalog, environment);
    std::erase_if(all,
                  [&](R r) { return !environment.session().may(catalog, *r.routine, privilege::kExecute); });
    return all;
  };
  const auto database = [](R, const Reader& reader) { return reader.environment.session().database_name; };
  const auto schema = [](R r, const Reader& reader) { return schema_name(reader.catalog, r->schema); };
  return ViewBuilder<ListedRoutine>(13050, "routines", callable)
      .column("specific_catalog", kName, database)
      .column("specific_schema", kName, schema)
      .column("specific_name", kName, [](R r) { return join_names(r->name, "", std::to_string(r->oid)); })
      .column("routine_catalog", kName, database)
      .column("routine_schema", kName, schema)
      .column("routine_name", kName, [](R r) { return r->name; })
      .column("routine_type", kVarchar, [](R r) { return r->is_procedure ? "PROCEDURE" : "FUNCTION"; })
      .column("data_type", kVarchar,
              [](R r) -> ViewValue {
                if (r->is_procedure) return {};
                if (is_array(r->result.type.id)) return "ARRAY";
                return r->result.oid() >= kFirstUserOid ? "USER-DEFINED" : type_name(r->result.type.id);
              })
      .column("routine_definition", kVarchar,
              [](R r, const Reader& reader) {
                return only_if(reader.environment.session().may(reader.catalog, *r.routine, 0), r->body);
              })
      .column("external_language", kVarchar,
              [](R r) { return r->language == Language::kSql ? "SQL" : "PLPGSQL"; })
      .column("security_type", kVarchar, [](R r) { return r->security_definer ? "DEFINER" : "INVOKER"; })
      .build();
}

std::string parameter_text(const RoutineParameter& parameter, const FormatContext& names) {
  return (parameter.name.empty() ? "" : quote_identifier(parameter.name) + " ") +
         type_text(parameter.type, names);
}

template <bool WithDefaults>
std::optional<std::string> arguments_text(const Routine& routine, Environment& session) {
  static const std::map<ParameterMode, std::string> kWords = {{ParameterMode::kIn, "IN "},
                                                              {ParameterMode::kOut, "OUT "},
                                                              {ParameterMode::kInOut, "INOUT "},
                                                              {ParameterMode::kVariadic, "VARIADIC "}};
  std::string list;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.mode == ParameterMode::kTable) continue;
    if (!list.empty()) list += ", ";
    if (parameter.mode != ParameterMode::kIn || routine.is_procedure) list += kWords.at(parameter.mode);
    list += parameter_text(parameter, session);
    if (!WithDefaults || parameter.default_text.empty()) continue;
    list += " DEFAULT ";
    list += is_polymorphic(parameter.type.type.id)
                ? "NULL::unknown"
                : deparse(*bind_stored(parameter.default_text, parameter.type.type.id, session.catalog()), {},
                          false, &session);
  }
  return list;
}

std::optional<std::string> result_text(const Routine& routine, Environment& session) {
  if (routine.is_procedure) return std::nullopt;
  std::vector<std::string> columns;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.mode == ParameterMode::kTable) columns.push_back(parameter_text(parameter, session));
  }
  if (!columns.empty()) return fmt::format("TABLE({})", fmt::join(columns, ", "));
  return (routine.returns_set ? "SETOF " : "") + type_text(routine.result, session);
}

std::string options_text(const Routine& routine) {
  std::string text;
  if (routine.volatility != Volatility::kVolatile)
    text += routine.volatility == Volatility::kStable ? " STABLE" : " IMMUTABLE";
  if (routine.parallel != 'u') text += routine.parallel == 's' ? " PARALLEL SAFE" : " PARALLEL RESTRICTED";
  if (routine.strict) text += " STRICT";
  if (routine.security_definer) text += " SECURITY DEFINER";
  if (routine.leakproof) text += " LEAKPROOF";
  if (routine.cost != Routine::kUsualCost) text += fmt::format(" COST {:g}", routine.cost);
  if (routine.rows > 0 && routine.rows != Routine::kUsualRows)
    text += fmt::format(" ROWS {:g}", routine.rows);
  if (!text.empty()) text += '\n';
  for (const std::string_view setting : routine.settings) {
    const std::string_view name = setting.substr(0, setting.find('='));
    std::vector<std::string> values{std::string(setting.substr(name.size() + 1))};
    if (name == "search_path") {
      values = values[0].empty() || values[0] == "\"\"" ? std::vector<std::string>(1)
                                                        : split_identifiers(values[0], ',');
    }
    std::ranges::transform(values, values.begin(), quote_literal);
    text += fmt::format(" SET {} TO {}\n", quote_identifier(name), fmt::join(values, ", "));
  }
  return text;
}

std::optional<std::string> definition_text(const Routine& routine, Environment& session) {
  if (routine.is_aggregate())
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is an aggregate function", routine.name);
  std::string quote = fmt::format("${}", routine.kind());
  while (routine.body.contains(quote)) quote += 'x';
  const std::optional<std::string> result = result_text(routine, session);
  return fmt::format("CREATE OR REPLACE {} {}({})\n{} LANGUAGE {}\n{}AS {}${}{}$\n",
                     routine.is_procedure ? "PROCEDURE" : "FUNCTION",
                     qualified_name(session.catalog(), routine.schema, routine.name),
                     arguments_text<true>(routine, session).value_or(""),
                     result ? " RETURNS " + *result + "\n" : "", language_of(routine).name,
                     options_text(routine), quote, routine.body, quote);
}

const Routine* routine_in(const Call& call) {
  const std::size_t place = call.oid(0) - kFirstBuiltInOid;
  if (place < built_in_routines().size()) return &built_in_routines()[place].first;
  return find_routine(call.environment().catalog(), call.oid(0));
}

template <std::optional<std::string> (*Text)(const Routine&, Environment&)>
Value described(const Call& call) {
  const Routine* routine = routine_in(call);
  const std::optional<std::string> text =
      routine != nullptr ? Text(*routine, call.environment()) : std::nullopt;
  return text ? call.keep(*text) : Value();
}

Value is_visible(const Call& call) {
  const Routine* routine = routine_in(call);
  if (routine == nullptr) return {};
  return Value::boolean(is_built_in(*routine) || call.environment().session().is_visible(*routine));
}

// No function has such a body. But pg_dump asks for that of each, so here it can be refused.
Value standard_body(const Call& call) {
  require_dump_keeps_calls(call.environment().session(), call.oid(0));
  return {};
}

}  // namespace

void add_routine_views(std::vector<SystemView>& views) {
  for (const auto view : {pg_proc, pg_aggregate, pg_language, standard_routines}) views.push_back(view());
  views.back().schema = kInformationSchemaOid;
}

void add_routine_descriptions(FunctionTable& table) {
  table.add("pg_get_function_arguments", {kOid}, kText, described<arguments_text<true>>).stable();
  table.add("pg_get_function_identity_arguments", {kOid}, kText, described<arguments_text<false>>).stable();
  table.add("pg_get_function_result", {kOid}, kText, described<result_text>).stable();
  table.add("pg_get_functiondef", {kOid}, kText, described<definition_text>).stable();
  table.add("pg_get_function_sqlbody", {kOid}, kText, standard_body).changing();
  table.add("pg_function_is_visible", {kOid}, kBool, is_visible).stable();
}

}  // namespace tideline::sql
