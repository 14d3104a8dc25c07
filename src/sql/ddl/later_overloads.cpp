#include "sql/ddl/later_overloads.h"

#include <algorithm>
#include <ranges>

#include "sql/catalog/polymorphism.h"
#include "sql/catalog/stored_expressions.h"
#include "sql/ddl/index_needs.h"
#include "sql/plan/view_recorder.h"
#include "sql/plan/view_text.h"
#include "sql/system/objects.h"

namespace tideline::sql {
namespace {

bool takes_many_types(const Routine& routine) {
  return is_polymorphic(routine) ||
         std::ranges::any_of(routine.arguments(), [](const RoutineParameter* each) {
           const TypeId type = each->type.type.id;
           return each->mode == ParameterMode::kVariadic || type == TypeId::kRecord || type == kRecordArray;
         });
}

bool fit_same_calls(const Routine& before, const Routine& now) {
  const auto is_optional = [](const RoutineParameter& each) { return !each.default_text.empty(); };
  return before.schema == now.schema && before.name == now.name &&
         std::ranges::equal(before.parameters, now.parameters, {}, is_optional, is_optional) &&
         std::ranges::equal(before.parameters, now.parameters, {}, &RoutineParameter::mode,
                            &RoutineParameter::mode);
}

std::vector<Oid> calls_of(const View& view) {
  std::vector<Oid> calls;
  for (const Mention& mention : view.mentions) {
    if (mention.kind == Mention::Kind::kRoutine) calls.push_back(mention.oid);
  }
  return calls;
}

// Binds definitions as the load of a dump would.
class TrialLoad {
 public:
  TrialLoad(Runtime& runtime, Oid called) : runtime_(runtime), called_(called) {}

  bool keeps_calls(const View& view) {
    const Script dumped(view_definition(view, runtime_), runtime_.memory);
    const Node& query = *dumped.statements()[0];
    ViewRecorder recorder(runtime_, dumped.text(), dumped.text());
    Execution execution(runtime_);
    execution.catalog = runtime_.shared_catalog();
    (void)bind_select({.execution = execution,
                       .parameters = no_parameters_,
                       .is_top = false,
                       .owner = runtime_.role_oid(),
                       .defines_view = true,
                       .view_recorder = &recorder},
                      *query.select_stmt, nullptr);
    View loaded;
    recorder.fill(loaded, query);
    return calls_of(loaded) == calls_of(view);
  }

  bool keeps_calls(const Table& table) {
    return std::ranges::all_of(expressions_of(table),
                               [&](const StoredExpr* expr) { return keeps_calls(*expr->bound); });
  }

  bool keeps_calls(const Routine& routine) {
    return std::ranges::all_of(routine.parameters, [&](const RoutineParameter& each) {
      return each.default_text.empty() || each.default_text == "NULL" ||
             keeps_calls(*bind_stored(each.default_text, each.type.type, runtime_.catalog()));
    });
  }

 private:
  bool keeps_calls(const Expr& root) {
    return !any_node(root, [&](const Expr& node) {
      if (!calls_routine(node) || node.index != called_) return false;
      Expr call = node;
      for (ExprPtr& argument : call.args) argument = make_constant(argument->type.id, {});
      const ParsedExpression dumped(deparse(call, {}, false, &runtime_));
      Scope no_names;
      return ExprBinder(no_names, no_parameters_, runtime_).bind(dumped.node())->index != called_;
    });
  }

  Runtime& runtime_;
  Oid called_;
  ParameterTypes no_parameters_;
};

bool loads_with_same_calls(Runtime& runtime, const auto& user, const Routine& called) {
  const ActingRole acting(runtime, listing_of(runtime.catalog()).system_owner);
  const Settings::ScopedMark settings(runtime.settings);
  runtime.settings.set("search_path", "pg_catalog", true);
  bool keeps_calls = false;
  try {
    keeps_calls = TrialLoad(runtime, called.oid).keeps_calls(user);
  } catch (SqlError& error) {
    error.location = -1;  // It is not in the client's text.
    if (!error.state.starts_with("42") && !error.state.starts_with("22")) throw;
  }
  runtime.settings.roll_back_to(settings);
  return keeps_calls;
}

bool has_namesakes(const Catalog& catalog, const Routine& routine) {
  return catalog.routine_names.count({routine.schema, routine.name}) > 1;
}

void for_each_dumped_caller(const Catalog& catalog, const Routine& called, const auto& visit) {
  const auto among = [&](const auto& users) {
    for (const auto& [oid, user] : users) {
      if (types_used_by(*user).contains(called.oid) &&
          !schema_name(catalog, user->schema).starts_with(kTemporarySchemaAlias))
        visit(*user);
    }
  };
  among(catalog.views);
  among(catalog.tables);
  among(catalog.routines);
}

void require_same_calls(SchemaChange& change, const auto& user, const Routine& called) {
  Runtime& runtime = change.runtime;
  if (runtime.take_snapshot().catalog_version() != change.catalog().version && runtime.mode.repeatable())
    throw definition_conflict();
  if (loads_with_same_calls(runtime, user, called)) return;
  throw unsupported(fmt::format("an overload of {} that {} would call once it is loaded from a dump",
                                called.name, user.name))
      .with_hint("Give the function another name, or drop what calls the older one first.");
}

}  // namespace

void require_calls_keep_their_functions(SchemaChange& change, const Catalog& seen,
                                        const std::set<Oid>& changed, const std::set<Oid>& relied_on) {
  for (const Oid oid : relied_on) {
    const Routine* routine = find_routine(seen, oid);
    if (routine != nullptr && takes_many_types(*routine)) hold_function_name(change, routine->name);
  }
  const Catalog& catalog = change.catalog();
  for (const auto& [oid, newcomer] : catalog.routines) {
    const Routine* before = find_routine(seen, oid);
    if (before != nullptr && fit_same_calls(*before, *newcomer)) continue;
    const auto [first, end] = catalog.routine_names.equal_range({newcomer->schema, newcomer->name});
    if (!has_namesakes(catalog, *newcomer)) continue;
    const bool is_own = changed.contains(oid);
    for (const Routine* called : std::views::values(std::ranges::subrange(first, end))) {
      if (!takes_many_types(*called)) continue;
      for_each_dumped_caller(catalog, *called, [&](const auto& user) {
        if (is_own || changed.contains(user.oid)) require_same_calls(change, user, *called);
      });
    }
  }
}

void require_dump_keeps_calls(Runtime& runtime, Oid function) {
  const CatalogPtr catalog = runtime.shared_catalog();
  const Routine* called = find_routine(*catalog, function);
  if (called == nullptr || !takes_many_types(*called) || !has_namesakes(*catalog, *called)) return;
  StatementFrame frame(runtime.services.workspace, runtime.account);
  const Runtime::InFrame entered(runtime, frame);
  for_each_dumped_caller(*catalog, *called, [&](const auto& user) {
    if (loads_with_same_calls(runtime, user, *called)) return;
    throw unsupported(
        fmt::format("a dump from which {} would call another overload of {}", user.name, called->name))
        .with_hint("Give one of the functions another name.");
  });
}

}  // namespace tideline::sql
