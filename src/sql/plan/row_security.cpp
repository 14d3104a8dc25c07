#include "sql/plan/row_security.h"

#include "sql/catalog/policies.h"
#include "sql/plan/effects.h"
#include "sql/plan/restrictions.h"
#include "sql/plan/sizes.h"
#include "sql/plan/view_text.h"

namespace tideline::sql {
namespace {

using Command = Policy::Command;

// A bound condition, and the name of its policy if that is restrictive.
using NamedCondition = std::pair<ExprPtr, std::string>;

// It must last as long as the plan, since its subqueries may be bound again.
struct ParsedCondition {
  View stored;
  std::shared_ptr<const BoundView> bound;
};

std::vector<const RowSecurity*> security_for(const Planning& planning, const Table& table) {
  if (planning.defines_view) return {};
  Runtime& runtime = planning.execution.runtime();
  std::vector<const RowSecurity*> all = runtime.row_security_of(*planning.execution.catalog, table);
  if (!all.empty()) Sizes::note_hidden_rows(planning.execution);
  // A subscription that skipped the rows which it cannot see would differ from its publisher unnoticed.
  if (all.empty() || (runtime.settings.effects().row_security && !runtime.is_replica())) return all;
  throw SqlError(sqlstate::kInsufficientPrivilege,
                 "query would be affected by row-level security policy for table \"{}\"", table.name);
}

// In either of its conditions, as PostgreSQL judges it.
bool has_subquery(const Policy& policy, Execution& execution) {
  bool found = false;
  for (const View& condition : conditions_of(policy)) {
    const auto parsed = parse_view(condition, execution.runtime(), execution.memory());
    for_each_node(parsed->script->statements()[0]->base,
                  [&](const Node& node) { found = found || NODE_IS(node, SUB_LINK); });
  }
  return found;
}

bool is_plainly_true(ByteView stored, Execution& execution) {
  const View condition = condition_in(stored);
  const auto parsed = parse_view(condition, execution.runtime(), execution.memory());
  const Node& where = *parsed->script->statements()[0]->select_stmt->where_clause;
  return NODE_IS(where, A_CONST) && where.a_const->val_case == PG_QUERY__A__CONST__VAL_BOOLVAL &&
         where.a_const->boolval->boolval != 0;
}

// The policy is the newest, and the snapshot may be older.
void require_usable(const View& condition, const Table& table, const Execution& execution) {
  const bool in_past = execution.runtime().mode.in_past();
  const auto consults_others = [&](const Mention& mention) {
    return &mention != condition.mentions.data() &&
           (mention.kind == Mention::Kind::kRelation || mention.kind == Mention::Kind::kRoutine);
  };
  // A list of members would be read as it was, and give back what has been taken away since.
  if (find_missing_need(condition, *execution.catalog).empty() &&
      (!in_past || std::ranges::none_of(condition.mentions, consults_others)))
    return;
  if (!in_past) throw changed_definition(table);
  throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied for table {}", table.name)
      .with_detail("Its policy reads a table, calls a function, or uses what did not exist at that moment.");
}

ExprPtr bind_policy(QueryScope& scope, Relation& relation, const Policy& policy, ByteView stored) try {
  Execution& execution = scope.planning.execution;
  const Table& table = *relation.table;
  const auto parsed = std::make_shared<ParsedCondition>(condition_in(stored));
  require_usable(parsed->stored, table, execution);
  parsed->bound = parse_view(parsed->stored, execution.runtime(), execution.memory());
  execution.views.emplace_back(parsed, parsed->bound.get());

  std::vector<Oid> policed = scope.planning.policed;
  if (std::ranges::count(policed, table.oid) > 0 && has_subquery(policy, execution)) {
    throw SqlError(sqlstate::kInvalidObjectDefinition,
                   "infinite recursion detected in policy for relation \"{}\"", table.name);
  }
  policed.push_back(table.oid);
  const Override inside(scope.planning.policed, std::move(policed));
  const Override own_name(relation.name, relation.name);
  const std::vector<OutputColumn> own_columns = relation.columns;
  name_as_mentioned(relation, parsed->stored.mentions[0], *execution.catalog);
  ExprPtr bound = scope.bind_apart(*parsed->bound->script->statements()[0]->select_stmt->where_clause,
                                   relation, *parsed->bound);
  std::ranges::copy(own_columns, relation.columns.begin());
  return bound;
} catch (SqlError& error) {
  error.location = -1;  // It is not in the client's text.
  throw;
}

// All must hold: first one for the permissive policies together, and then one for each restrictive policy.
std::vector<NamedCondition> bind_policies(QueryScope& scope, Relation& relation, Command command,
                                          CheckedRow row) {
  Execution& execution = scope.planning.execution;
  std::vector<NamedCondition> all;
  for (const RowSecurity* security : security_for(scope.planning, *relation.table)) {
    const StoredRole& role = execution.runtime().role(*execution.catalog);
    const auto names_role = [&](Oid named) { return named == kEveryRole || role.inherits_from(named); };
    const auto stored = [&](const Policy* policy) -> const Bytes& {
      return row == CheckedRow::kNew && !policy->check.empty() ? policy->check : policy->filter;
    };
    std::vector<const Policy*> permissive;
    std::vector<const Policy*> restrictive;
    for (const Policy& policy : security->policies) {
      if (!stored(&policy).empty() && (policy.command == command || policy.command == Command::kAll) &&
          std::ranges::any_of(policy.roles, names_role))
        (policy.permissive ? permissive : restrictive).push_back(&policy);
    }
    if (permissive.empty()) return {{make_constant(TypeId::kBool, Value::boolean(false)), ""}};
    // The others then never run, so as in PostgreSQL, the role need not be able to read their tables.
    const auto is_true = [&](const Policy* policy) { return is_plainly_true(stored(policy), execution); };
    const bool passes_all = permissive.size() > 1 && std::ranges::any_of(permissive, is_true);
    std::vector<ExprPtr> any;
    for (const Policy* policy : permissive) {
      const Override discarded(scope.planning.is_discarded, scope.planning.is_discarded || passes_all);
      any.push_back(bind_policy(scope, relation, *policy, stored(policy)));
    }
    if (passes_all) any = {make_constant(TypeId::kBool, Value::boolean(true))};
    all.emplace_back(any.size() == 1 ? any[0] : make_or(std::move(any)), "");
    for (const Policy* policy : restrictive)
      all.emplace_back(bind_policy(scope, relation, *policy, stored(policy)), policy->name);
  }
  return all;
}

}  // namespace

bool is_policed(const Planning& planning, const Table& table) {
  return !security_for(planning, table).empty();
}

void add_guards(QueryScope& scope, Relation& relation, Command command) {
  for (const auto& [condition, name] : bind_policies(scope, relation, command, CheckedRow::kExisting)) {
    const auto is_it = [&bound = condition](const ExprPtr& guard) { return same_expr(*guard, *bound); };
    if (std::ranges::none_of(relation.guards, is_it)) relation.guards.push_back(condition);
  }
}

ExprPtr guarded_filter(const QueryScope& scope, RelationSet relations, std::vector<ExprPtr> terms) {
  std::vector<ExprPtr> all;
  for (const Relation& relation : scope.relations) {
    if ((relation.bit & relations) == 0) continue;
    for (const ExprPtr& guard : relation.guards) all.push_back(scope.fold(guard));
  }
  std::ranges::move(with_effects_postponed(scope.planning.execution, std::move(terms)),
                    std::back_inserter(all));
  return all_of(std::move(all));
}

RowCheck plan_row_check(QueryScope& scope, const Table& table, Command command, bool reads, CheckedRow row) {
  if (!is_policed(scope.planning, table)) return {};
  Relation& checked = scope.add_table(table, "*checked*");
  std::vector<NamedCondition> conditions = bind_policies(scope, checked, command, row);
  if (reads) {
    std::ranges::move(bind_policies(scope, checked, Command::kSelect, CheckedRow::kExisting),
                      std::back_inserter(conditions));
  }
  if (table.is_partitioned() && checked.used[table.columns.size()])
    throw unsupported("writing under a policy that reads tableoid");
  for (auto& [condition, name] : conditions) condition = scope.fold(condition);
  return [&slots = scope.slots(), &table, first = checked.first, row,
          conditions = std::move(conditions)](const Value* values) {
    std::copy_n(values, table.columns.size(), slots.from(first));
    for (const auto& [condition, name] : conditions) {
      if (slots.passes(condition)) continue;
      throw SqlError(sqlstate::kInsufficientPrivilege,
                     "new row violates row-level security policy{}{} for table \"{}\"",
                     name.empty() ? "" : fmt::format(" \"{}\"", name),
                     row == CheckedRow::kExisting ? " (USING expression)" : "", table.name);
    }
  };
}

// Even a part that reads no column must not fail: whether it is reached depends on the parts before it.
bool is_leakproof(const Expr& term) {
  using enum ExprKind;
  constexpr std::array kHarmless{kConstant, kColumn, kParameter, kArray,  kCompare,   kAny,       kAll,
                                 kAnd,      kOr,     kNot,       kIsNull, kIsNotNull, kIsDistinct};
  const auto is_list = [&](const ExprPtr& element) { return element->type.id == term.type.id; };
  const Expr& plain = without_relabelling(term);
  // A comparison of rows can fail, and so can an array of arrays.
  if (holds_composites(plain.type.id) || (plain.kind == kArray && std::ranges::any_of(plain.args, is_list)))
    return false;
  return std::ranges::count(kHarmless, plain.kind) > 0 &&
         std::ranges::all_of(plain.args, [](const ExprPtr& arg) { return is_leakproof(*arg); });
}

}  // namespace tideline::sql
