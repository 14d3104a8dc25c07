#include "sql/session/commands.h"

#include <algorithm>

#include "sql/ddl/ddl.h"
#include "sql/ddl/subscriptions.h"
#include "sql/ddl/temporary.h"
#include "sql/exec/notifications.h"
#include "sql/exec/operators.h"
#include "sql/exec/shared_session.h"
#include "sql/moving.h"
#include "sql/replication_slots.h"
#include "sql/routine/calls.h"
#include "sql/session/materialized_views.h"
#include "sql/session/table_from_query.h"
#include "sql/types/interval.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// The rows that a FETCH takes from its cursor. It takes them all in one step, so the cursor outlives that.
class CursorRows final : public Operator {
 public:
  CursorRows(Plan& plan, Portals& portals, std::string name, std::uint64_t count)
      : Operator(plan.statement.query->slots),
        catalog_(plan.execution.catalog),
        portals_(portals),
        name_(std::move(name)),
        left_(count) {}

  void open() override {
    cursor_ = &portals_.find(name_, "cursor");
    cursor_->resume();
  }
  bool next() override try {
    Portal& cursor = *cursor_;
    if (cursor.state() == Portal::State::kReady) {
      cursor.start();
      cursor.expect_steps();
    }
    if (left_ == 0 || cursor.state() != Portal::State::kRunning) return false;
    if (!catalog_) catalog_ = cursor.plan().execution.catalog;
    --left_;
    const Value* row = cursor.next();
    if (row != nullptr) std::copy_n(row, slots().size(), slots().from(0));
    return row != nullptr;
  } catch (...) {
    portals_.close(name_);  // A rollback to a savepoint must not let it continue from mid-row.
    throw;
  }

 private:
  CatalogPtr& catalog_;  // The FETCH's own. A row limit may hold its rows back until their types are gone.
  Portals& portals_;
  std::string name_;
  Portal* cursor_ = nullptr;
  std::uint64_t left_;
};

// A plan whose output is its slots, once the caller has given it an operator to fill them.
std::unique_ptr<Plan> plan_for_columns(Runtime& runtime, std::vector<OutputColumn> columns,
                                       std::string_view tag) {
  auto plan = std::make_unique<Plan>(runtime);
  plan->statement.query = std::make_unique<Query>(plan->execution);
  plan->statement.tag = tag;
  plan->statement.returns_rows = true;
  Query& query = *plan->statement.query;
  for (const OutputColumn& column : columns)
    query.outputs.push_back(make_column(column.type, query.slots.add()));
  query.columns = std::move(columns);
  return plan;
}

ExprPtr text_constant(std::string_view text) { return make_constant(TypeId::kText, Value::bytes(text)); }

// Of SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE.
std::string zone_interval(const PgQuery__TypeCast& written) {
  const auto limits = IntervalLimits::from_modifier(bind_type(*written.type_name).modifier);
  std::string text;
  write_interval(parse_interval(constant_text(*written.arg), limits), text);
  return fmt::format("INTERVAL '{}'", text);
}

TransactionControl control_of(TransactionBlock& block) {
  return {.commit_and_begin =
              [&block] {
                block.end_implicit();
                block.admit(nullptr);
              },
          .roll_back_and_begin =
              [&block] {
                block.fail();
                block.admit(nullptr);
              }};
}

// PostgreSQL's CURSOR_OPT_ bits.
constexpr int kBinaryCursor = 0x01;
constexpr int kScrollCursor = 0x02;
constexpr int kHeldCursor = 0x20;

// PostgreSQL binds windows last, so there they know the types that later uses have given. False if none is
// new.
bool give_types_to_windows(const ParameterTypes& inferred, ParameterTypes& given) {
  given.types.resize(inferred.types.size(), TypeId::kUnknown);
  bool any_is_new = false;
  for (const std::size_t index : inferred.untyped_in_windows) {
    any_is_new =
        std::exchange(given.types[index], inferred.types[index]) != inferred.types[index] || any_is_new;
    if (inferred.domains.contains(index)) given.domains[index] = inferred.domains.at(index);
  }
  return any_is_new;
}

}  // namespace

void Commands::add_statement(std::string_view name, std::shared_ptr<Prepared> prepared) {
  if (name.empty()) {
    unnamed_.prepared = std::move(prepared);
    return note_change(name);
  }
  MemoryCharge memory(runtime_.memory,
                      sizeof(Prepared) + name.size() + prepared->parameters.types.size() * sizeof(TypeId));
  if (!statements_.try_emplace(std::string(name), Named{std::move(prepared), std::move(memory)}).second)
    throw SqlError(sqlstate::kDuplicateStatement, "prepared statement \"{}\" already exists", name);
  note_change(name);
}

Commands::Named* Commands::find_named(std::string_view name) {
  if (name.empty()) return &unnamed_;
  const auto found = statements_.find(name);
  return found != statements_.end() ? &found->second : nullptr;
}

std::shared_ptr<Prepared>* Commands::find_awake(std::string_view name) {
  Named* found = find_named(name);
  if (found == nullptr || !found->prepared) return nullptr;
  // The caller may give it other types.
  if (found->prepared->provisional || found->prepared->needs_describe) note_change(name);
  return &found->prepared;
}

std::shared_ptr<Prepared>& Commands::find_statement(std::string_view name) {
  wake(name);
  if (std::shared_ptr<Prepared>* found = find_awake(name)) return *found;
  if (name.empty())
    throw SqlError(sqlstate::kInvalidStatementName, "unnamed prepared statement does not exist");
  throw SqlError(sqlstate::kInvalidStatementName, "prepared statement \"{}\" does not exist", name);
}

const Prepared* Commands::statement_if_any(std::string_view name) const {
  if (name.empty()) return unnamed_.prepared.get();
  const auto found = statements_.find(name);
  return found != statements_.end() ? found->second.prepared.get() : nullptr;
}

void Commands::close_statement(std::string_view name) {
  if (name.empty() && !unnamed_.prepared && unnamed_.saved.empty()) return;
  if (name.empty()) unnamed_ = {};
  if (name.empty() || statements_.erase(name) > 0) note_change(name);
}

void Commands::close_named_statements() {
  for (const auto& [name, statement] : statements_) note_change(name);
  statements_.clear();
}

void Commands::declare_parameters(Prepared& prepared, std::span<const Oid> types) {
  for (const Oid oid : types) {
    if (oid >= kFirstUserOid) (void)runtime_.take_snapshot();
    const auto type = oid == 0 ? NamedType{} : type_with_oid(runtime_.catalog(), oid);
    if (!type) throw unsupported(fmt::format("a parameter of the type with OID {}", oid));
    prepared.parameters.add(*type);
  }
}

std::unique_ptr<Plan> Commands::plan_to_describe(Prepared& prepared, Locks locks) {
  for (ParameterTypes given = prepared.parameters;; prepared.parameters = given) {
    if (!prepared.parameters.literals) prepared.parameters.literals.emplace();
    (void)runtime_.take_snapshot();
    std::unique_ptr<Plan> plan;
    try {
      plan = prepared.plan(runtime_);
    } catch (const SqlError& error) {
      if (error.state == sqlstate::kAmbiguousParameter && give_types_to_windows(prepared.parameters, given))
        continue;
      throw;
    }
    prepared.keep_description(*plan);
    if (locks == Locks::kLeftToPortal || prepared.lock_as_described(runtime_)) return plan;
  }
}

void Commands::check_description(Prepared& prepared) {
  // Describing is no query, and must not settle the transaction's snapshot. Bind checks in any case.
  const bool has_queried = runtime_.mode.has_queried;
  if ((runtime_.mode.repeatable() || runtime_.reads_past()) && !has_queried) return;
  (void)runtime_.take_snapshot();
  runtime_.mode.has_queried = has_queried;
  if (!prepared.was_described_as_for(runtime_)) prepared.keep_plan(prepared.plan(runtime_));
}

void Commands::describe(Prepared& prepared, Locks locks) {
  const Node* node = prepared.node;
  prepared.parameters.may_grow = true;
  ParameterTypes given = prepared.parameters;
  std::unique_ptr<Plan> plan;
  if (prepared.plannable) {
    plan = plan_to_describe(prepared, locks);
  } else if (node != nullptr && (NODE_IS(*node, DECLARE_CURSOR_STMT) || into_clause_of(*node) != nullptr)) {
    std::optional<TableFromQuery> creation;
    Prepared query(prepared.script, NODE_IS(*node, DECLARE_CURSOR_STMT) ? node->declare_cursor_stmt->query
                                                                        : creation.emplace(*node).query());
    query.parameters = prepared.parameters;
    describe(query, locks);
    prepared.parameters = query.parameters;
    const bool types_differ = query.provisional && !query.provisional->later.are_read_like(query.parameters);
    if (types_differ) {
      prepared.provisional = std::move(query.provisional);
      prepared.provisional->later_columns.reset();  // DECLARE gives no rows.
    }
  } else if (node != nullptr && NODE_IS(*node, EXECUTE_STMT)) {
    follow_moment(node->execute_stmt->name);
    std::shared_ptr<Prepared>& named = find_statement(node->execute_stmt->name);
    if (named->provisional) renew(named);
    prepared.columns = named->columns;
  } else if (node != nullptr && NODE_IS(*node, CALL_STMT)) {
    (void)bind_call(prepared);
  } else if (node != nullptr) {
    plan = plan_session_query(*node);
  }
  prepared.parameters.may_grow = false;
  const std::vector<TypeId>& types = prepared.parameters.types;
  if (const auto untyped = std::ranges::find(types, TypeId::kUnknown); untyped != types.end()) {
    throw SqlError(sqlstate::kIndeterminateDatatype, "could not determine data type of parameter ${}",
                   untyped - types.begin() + 1);
  }
  if (plan && plan->statement.returns_rows) prepared.columns = plan->statement.query->columns;
  if (prepared.plannable) prepared.keep_plan(std::move(plan));
  prepared.described = true;
  const bool may_differ = prepared.plannable && (types != given.types || prepared.columns);
  if (may_differ && runtime_.newer_rights() && locks == Locks::kTaken)
    compare_with_newest(prepared, std::move(given));
}

void Commands::compare_with_newest(Prepared& prepared, ParameterTypes given) {
  Prepared newest(prepared.script, prepared.node);
  newest.parameters = std::move(given);
  newest.parameters.literals = prepared.parameters.literals;
  try {
    const Runtime::AsOf present(runtime_, must(runtime_.transaction.latest_snapshot()));
    describe(newest, Locks::kLeftToPortal);
    if (!newest.parameters.are_read_like(prepared.parameters) || !newest.has_result_of(prepared)) {
      prepared.provisional = std::make_unique<Prepared::Provisional>(
          std::move(newest.parameters), std::move(newest.columns), runtime_.catalog().version);
    }
  } catch (const SqlError& error) {
    // A statement that no longer fits has no later types. A cancel or a failure of the node tells nothing.
    if (error.state.starts_with('5') || error.state.starts_with('X')) throw;
    (void)runtime_.take_plan_memory();
  }
  (void)runtime_.take_snapshot();
}

void Commands::renew(std::shared_ptr<Prepared>& prepared, bool to_describe) {
  const Prepared::Provisional& provisional = *prepared->provisional;
  // A Describe must not settle the snapshot of a later transaction.
  if (runtime_.mode.repeatable() && runtime_.mode.has_queried &&
      runtime_.take_snapshot().catalog_version() < provisional.catalog_version) {
    return;
  }
  const bool can_follow = provisional.later.are_read_like(prepared->parameters) &&
                          (to_describe || prepared->only_gains_columns());
  if (provisional.were_told && !can_follow) throw ResultChanged();
  auto fresh = std::make_shared<Prepared>(prepared->script, prepared->node);
  fresh->parameters = provisional.later;
  fresh->columns = provisional.later_columns;
  fresh->needs_describe =
      (provisional.were_told || provisional.columns_are_known) && !fresh->has_result_of(*prepared);
  fresh->described = true;
  prepared = std::move(fresh);
}

void Commands::describe_again(Portal& portal) {
  const Node* node = portal.prepared->node;
  if (node == nullptr || (!NODE_IS(*node, FETCH_STMT) && !NODE_IS(*node, EXECUTE_STMT))) return;
  auto fresh = std::make_shared<Prepared>(portal.prepared->script, node);
  fresh->parameters = portal.prepared->parameters;
  describe(*fresh);
  portal.prepared = std::move(fresh);
}

std::optional<std::string> Commands::start(Portal& portal, bool among_others) {
  const Node& node = *portal.prepared->node;
  if (portal.prepared->plannable) {
    portal.start();
  } else if (NODE_IS(node, EXECUTE_STMT)) {
    // Here and for FETCH, the name may have passed to another since the portal was bound.
    const std::shared_ptr<Prepared> described = portal.prepared;
    bind_arguments(portal, *node.execute_stmt);
    portal.bind(Portal::Start::kAtOnce);
    described->require_same_result(portal.plan());
    portal.start();
  } else if (NODE_IS(node, CALL_STMT)) {
    return call(portal, among_others);
  } else if (std::unique_ptr<Plan> plan = plan_session_query(node)) {
    portal.prepared->require_same_result(*plan);
    portal.start(std::move(plan));
  } else {
    return run(portal, among_others);
  }
  return std::nullopt;
}

bool Commands::is_in_block(bool among_others) const {
  return among_others || block_.state() == TransactionBlock::State::kExplicit || block_.has_run_statement();
}

ExprPtr Commands::bind_call(Prepared& prepared) {
  (void)runtime_.take_snapshot();
  Scope no_names;
  ExprPtr bound = ExprBinder(no_names, prepared.parameters, runtime_)
                      .bind_procedure_call(*prepared.node->call_stmt->funccall);
  Prepared present(prepared.script, prepared.node);
  for (const CompositeField& output : require_routine(runtime_.catalog(), bound->index).outputs()) {
    if (!present.columns) present.columns.emplace();
    present.columns->push_back({output.name, output.type});
  }
  if (prepared.described && !prepared.has_result_of(present)) throw ResultChanged();
  prepared.columns = std::move(present.columns);
  return bound;
}

std::optional<std::string> Commands::call(Portal& portal, bool among_others) {
  const ExprPtr bound = bind_call(*portal.prepared);
  EvalContext context{&runtime_, &portal.arena, nullptr, portal.parameters.data()};
  const Value result = call_procedure(*bound, context, !is_in_block(among_others));
  if (!portal.prepared->columns) return "CALL";
  if (result.is_null()) throw SqlError(sqlstate::kNullValueNotAllowed, "procedure returned null record");
  std::vector<ExprPtr> row;
  for (CompositeReader fields(result); !fields.done();) {
    const FieldValue field = fields.next();
    row.push_back(make_constant(field.type, field.value));
  }
  std::unique_ptr<Plan> plan = plan_for_columns(runtime_, *portal.prepared->columns, "CALL");
  plan->statement.query->root = make_values(plan->statement.query->slots, 0, {row});
  portal.start(std::move(plan));
  return std::nullopt;
}

std::string Commands::run(Portal& portal, bool among_others) {
  const Node& node = *portal.prepared->node;
  runtime_.frame().text = portal.prepared->script->text();
  const Override audited(runtime_.frame().unaudited_text, portal.prepared->text);
  if (into_clause_of(node) != nullptr) return TableFromQuery(node).run(runtime_, portal);
  const bool in_block = is_in_block(among_others);
  // Such a statement is a transaction of its own, even at the start of a pipeline.
  const auto run_alone = [&](std::string_view what, const auto& body) {
    if (in_block)
      throw SqlError(sqlstate::kActiveTransaction, "{} cannot run inside a transaction block", what);
    std::string tag = body();
    block_.end_implicit();
    return tag;
  };
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT:
      return set(*node.variable_set_stmt, in_block);
    case PG_QUERY__NODE__NODE_DO_STMT:
      run_do_block(runtime_, *node.do_stmt, !in_block);
      return "DO";
    case PG_QUERY__NODE__NODE_PREPARE_STMT:
      prepare(portal, *node.prepare_stmt);
      return "PREPARE";
    case PG_QUERY__NODE__NODE_DEALLOCATE_STMT:
      if (*node.deallocate_stmt->name == '\0') {
        close_named_statements();
        return "DEALLOCATE ALL";
      }
      if (find_named(node.deallocate_stmt->name) == nullptr) (void)find_statement(node.deallocate_stmt->name);
      close_statement(node.deallocate_stmt->name);
      return "DEALLOCATE";
    case PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT:
      if (!in_block && (node.declare_cursor_stmt->options & kHeldCursor) == 0)
        block_.require_explicit("DECLARE CURSOR");
      declare(portal, *node.declare_cursor_stmt);
      return "DECLARE CURSOR";
    case PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT:
      if (*node.close_portal_stmt->portalname == '\0') {
        portals_.close_all();
        return "CLOSE CURSOR ALL";
      }
      (void)portals_.find(node.close_portal_stmt->portalname, "cursor");
      portals_.close(node.close_portal_stmt->portalname);
      return "CLOSE CURSOR";
    case PG_QUERY__NODE__NODE_DISCARD_STMT:
      if (node.discard_stmt->target == PG_QUERY__DISCARD_MODE__DISCARD_ALL)
        return run_alone("DISCARD ALL", [&] { return discard(*node.discard_stmt); });
      return discard(*node.discard_stmt);
    case PG_QUERY__NODE__NODE_UNLISTEN_STMT:
      if (runtime_.notifier) runtime_.notifier->unlisten(node.unlisten_stmt->conditionname);
      return "UNLISTEN";
    case PG_QUERY__NODE__NODE_LISTEN_STMT:
      Notifier::of(runtime_).listen(node.listen_stmt->conditionname);
      return "LISTEN";
    case PG_QUERY__NODE__NODE_NOTIFY_STMT:
      Notifier::of(runtime_).notify(node.notify_stmt->conditionname, node.notify_stmt->payload);
      return "NOTIFY";
    case PG_QUERY__NODE__NODE_LOCK_STMT:
      if (!in_block) block_.require_explicit("LOCK TABLE");
      lock_tables(runtime_, *node.lock_stmt);
      return "LOCK TABLE";
    case PG_QUERY__NODE__NODE_VACUUM_STMT:
      if (node.vacuum_stmt->is_vacuumcmd == 0) {
        vacuum(runtime_, *node.vacuum_stmt, {});
        return "ANALYZE";
      }
      return run_alone("VACUUM", [&] {
        vacuum(runtime_, *node.vacuum_stmt, control_of(block_));
        return "VACUUM";
      });
    case PG_QUERY__NODE__NODE_CONSTRAINTS_SET_STMT:
      if (!in_block)
        runtime_.warn(sqlstate::kNoActiveTransaction,
                      "SET CONSTRAINTS can only be used in transaction blocks");
      require_own_session(runtime_, "set constraints");
      set_constraints(runtime_, *node.constraints_set_stmt);
      return "SET CONSTRAINTS";
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
      return create_materialized_view(runtime_, *node.create_table_as_stmt);
    case PG_QUERY__NODE__NODE_REFRESH_MAT_VIEW_STMT:
      return refresh_materialized_view(runtime_, *node.refresh_mat_view_stmt);
    case PG_QUERY__NODE__NODE_TRUNCATE_STMT:
      truncate_tables(runtime_, *node.truncate_stmt);
      return "TRUNCATE TABLE";
    default:
      break;
  }
  const Override busy(runtime_.frame().bars_writes, true);
  if (is_about_subscription(node)) {
    before_lasting_effect(runtime_.client);  // On the publisher.
    return run_subscription_statement(runtime_, node, in_block, [&] { block_.end_implicit(); });
  }
  const std::string_view concurrent = concurrent_command(node);
  if (concurrent.empty()) return run_ddl(runtime_, node);
  return run_alone(concurrent, [&] { return run_concurrent_ddl(runtime_, node, control_of(block_)); });
}

std::string Commands::set(const PgQuery__VariableSetStmt& statement, bool in_block) {
  const std::string_view name = statement.name;
  if (name == "TRANSACTION SNAPSHOT" && statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI) {
    slots_of(runtime_).import_snapshot(runtime_, constant_text(*statement.args[0]));
    return "SET";
  }
  if (name == "session_authorization") {
    if (statement.n_args > 0) throw unsupported("SET SESSION AUTHORIZATION").with_hint("Use SET ROLE.");
    runtime_.set("role", std::nullopt, statement.is_local != 0);
    return statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET ? "RESET" : "SET";  // Pools send these.
  }
  if (!in_block && (statement.is_local != 0 || name == "TRANSACTION")) {
    runtime_.warn(sqlstate::kNoActiveTransaction, fmt::format("SET {} can only be used in transaction blocks",
                                                              statement.is_local != 0 ? "LOCAL" : name));
  }
  if (statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL) {
    runtime_.settings.reset_all();
  } else if (statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI) {
    block_.set_mode(NODES(statement, args), name == "TRANSACTION" ? "" : "default_");
  } else if (statement.n_args == 1 && NODE_IS(*statement.args[0], TYPE_CAST)) {
    runtime_.set(name, zone_interval(*statement.args[0]->type_cast), statement.is_local != 0);
  } else {
    runtime_.set(name, setting_value(statement), statement.is_local != 0);
  }
  return statement.kind >= PG_QUERY__VARIABLE_SET_KIND__VAR_RESET ? "RESET" : "SET";
}

std::string Commands::discard(const PgQuery__DiscardStmt& statement) {
  const bool all = statement.target == PG_QUERY__DISCARD_MODE__DISCARD_ALL;
  if (all || statement.target == PG_QUERY__DISCARD_MODE__DISCARD_SEQUENCES) runtime_.forget_sequence_values();
  if (all) {
    portals_.close_all();
    runtime_.transaction.unlock_all_advisory();
    if (runtime_.notifier) runtime_.notifier->unlisten({});
    close_named_statements();
    close_statement("");
    runtime_.set("role", std::nullopt, false);
    runtime_.settings.reset_all();
  }
  if (all || statement.target == PG_QUERY__DISCARD_MODE__DISCARD_TEMP) drop_temporary_objects(runtime_);
  return "DISCARD " + enum_name(pg_query__discard_mode__descriptor, statement.target);
}

void Commands::prepare(const Portal& portal, const PgQuery__PrepareStmt& statement) {
  if (!is_plannable(*statement.query)) throw unsupported(node_name(*statement.query));
  auto prepared = std::make_shared<Prepared>(portal.prepared->script, statement.query);
  prepared->text = portal.prepared->text;
  (void)runtime_.take_snapshot();
  for (const Node* type : NODES(statement, argtypes))
    prepared->parameters.add(bind_type(*type->type_name, runtime_));
  describe_for_moment(*prepared);
  add_statement(statement.name, std::move(prepared));
}

// Turns the portal of an EXECUTE into one of the statement that it names.
void Commands::bind_arguments(Portal& portal, const PgQuery__ExecuteStmt& statement) {
  follow_moment(statement.name);
  std::shared_ptr<Prepared>& named = find_statement(statement.name);
  if (named->provisional) renew(named);
  std::shared_ptr<Prepared> target = named;
  if (!target->plannable) throw unsupported("EXECUTE of this kind of statement");
  const std::vector<TypeId>& types = target->parameters.types;
  if (types.size() != statement.n_params) {
    throw SqlError(sqlstate::kSyntaxError, "wrong number of parameters for prepared statement \"{}\"",
                   statement.name)
        .with_detail(fmt::format("Expected {} parameters but got {}.", types.size(), statement.n_params));
  }
  const Runtime::SeenByCallees seen_by_arguments(runtime_);
  TableScope scope(nullptr, "EXECUTE parameters");
  ExprBinder binder(scope, portal.prepared->parameters, runtime_);
  EvalContext context{&runtime_, &portal.arena, nullptr, portal.parameters.data()};
  std::vector<Value> values;
  for (std::size_t i = 0; i < types.size(); ++i) {
    const ExprPtr written = binder.bind(*statement.params[i]);
    const Override compared(runtime_.reads_row_to_compare, written->type.id == TypeId::kUnknown &&
                                                               target->parameters.compared_rows.contains(i));
    const ExprPtr argument =
        binder.assign(written, target->parameters.declared(i), fmt::format("${}", i + 1));
    values.push_back(argument->evaluate(context).copy_to(portal.arena));
  }
  portal.parameters = std::move(values);
  portal.prepared = std::move(target);
}

void Commands::declare(const Portal& portal, const PgQuery__DeclareCursorStmt& statement) {
  if ((statement.options & kBinaryCursor) != 0) throw unsupported("a BINARY cursor");
  if ((statement.options & kScrollCursor) != 0) throw unsupported("a SCROLL cursor");
  const bool holds = (statement.options & kHeldCursor) != 0;
  if (holds && statement.query->select_stmt->n_locking_clause > 0)
    throw unsupported("DECLARE CURSOR WITH HOLD ... FOR UPDATE");
  if (has_writes_in_with(*statement.query))
    throw unsupported("a cursor with data-modifying statements in WITH");
  Portal& cursor = portals_.create(statement.portalname,
                                   std::make_shared<Prepared>(portal.prepared->script, statement.query));
  cursor.prepared->parameters = portal.prepared->parameters;
  cursor.prepared->is_cursor = true;
  cursor.prepared->text = portal.prepared->text;
  for (const Value value : portal.parameters) cursor.parameters.push_back(value.copy_to(cursor.arena));
  cursor.start();
  cursor.outlives_commit = holds;
  cursor.prepared->columns = cursor.plan().statement.query->columns;
}

std::unique_ptr<Plan> Commands::plan_session_query(const Node& statement) {
  if (NODE_IS(statement, VARIABLE_SHOW_STMT)) return plan_show(*statement.variable_show_stmt);
  return NODE_IS(statement, FETCH_STMT) ? plan_fetch(*statement.fetch_stmt) : nullptr;
}

std::unique_ptr<Plan> Commands::plan_show(const PgQuery__VariableShowStmt& statement) {
  std::vector<OutputColumn> columns;
  std::vector<std::vector<ExprPtr>> rows;
  if (lowercase(statement.name) == "all") {
    columns = {{"name", TypeId::kText}, {"setting", TypeId::kText}, {"description", TypeId::kText}};
    for (const auto& [name, value] : runtime_.settings.show_all()) {
      rows.push_back({text_constant(name), text_constant(value), text_constant("")});
    }
  } else if (const auto shown = runtime_.show(statement.name)) {
    columns = {{shown->name, TypeId::kText}};
    rows = {{text_constant(shown->value)}};
  } else {
    throw unknown_setting(statement.name);
  }
  std::unique_ptr<Plan> plan = plan_for_columns(runtime_, std::move(columns), "SHOW");
  plan->statement.query->root = make_values(plan->statement.query->slots, 0, std::move(rows));
  return plan;
}

std::unique_ptr<Plan> Commands::plan_fetch(const PgQuery__FetchStmt& statement) {
  Portal& cursor = portals_.find(statement.portalname, "cursor");
  if (statement.direction != PG_QUERY__FETCH_DIRECTION__FETCH_FORWARD || statement.how_many <= 0) {
    throw unsupported("fetching in any direction but forward");
  }
  if (!cursor.prepared->plannable || !cursor.prepared->columns) {
    throw SqlError(sqlstate::kNotInPrerequisiteState, "portal \"{}\" is not a cursor", statement.portalname);
  }
  std::unique_ptr<Plan> plan =
      plan_for_columns(runtime_, *cursor.prepared->columns, statement.ismove != 0 ? "MOVE" : "FETCH");
  plan->statement.returns_rows = statement.ismove == 0;
  plan->statement.query->root =
      std::make_unique<CursorRows>(*plan, portals_, statement.portalname, statement.how_many);
  return plan;
}

}  // namespace tideline::sql
