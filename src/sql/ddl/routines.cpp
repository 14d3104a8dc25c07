// Finding, altering and dropping functions and procedures.
#include "sql/ddl/routines.h"

#include <fmt/ranges.h>

#include <algorithm>
#include "sql/ddl/index_needs.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/views.h"
#include "sql/expr/function.h"
#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr SqlState kDuplicateFunction = "42723";

// Among the names of its schema's relations. None of those is so long.
std::string claimed_name(const Routine& routine) {
  std::vector<Oid> types;  // This name is stored, so they are not those that clients see.
  for (const RoutineParameter& parameter : routine.parameters) {
    const NamedType& named = parameter.type;
    if (parameter.is_input()) types.push_back(named.domain != 0 ? named.domain : named.type.oid());
  }
  return fmt::format("{:{}}{}({})", "", kMaxNameBytes, routine.name, fmt::join(types, ","));
}

std::string word_for(PgQuery__ObjectType kind) { return enum_name(pg_query__object_type__descriptor, kind); }

const Routine& find_named(SchemaChange& change, const PgQuery__ObjectWithArgs& written,
                          PgQuery__ObjectType kind) {
  const QualifiedName name(strings_of(NODES(written, objname)));
  if (!name.schema.empty()) (void)change.require_schema(name.schema);
  std::vector<Oid> types;
  for (const Node* type : NODES(written, objargs))
    types.push_back(parameter_type(change.runtime, *type->type_name).oid());
  std::vector<const Routine*> found =
      change.runtime.resolve_routines(change.catalog(), name.schema, name.name);
  std::erase_if(found, [&](const Routine* routine) {
    if (routine == nullptr) return true;
    if (written.args_unspecified != 0) return !is_of_kind(*routine, kind);
    // A procedure may be named by all its parameters, as it is called.
    const auto type_of = [](const RoutineParameter* parameter) { return parameter->type.oid(); };
    return routine->signature() != types && !std::ranges::equal(routine->arguments(), types, {}, type_of);
  });
  if (found.empty()) {
    throw SqlError(sqlstate::kUndefinedFunction, "{} {}{} does not exist", lowercase(word_for(kind)),
                   name.name, signature_text(types, change.runtime));
  }
  if (std::ranges::any_of(
          found, [&](const Routine* other) { return other->signature() != found[0]->signature(); })) {
    throw SqlError(sqlstate::kAmbiguousFunction, "{} name \"{}\" is not unique", lowercase(word_for(kind)),
                   name.name)
        .with_hint("Specify the argument list.");
  }
  if (!is_of_kind(*found[0], kind)) throw wrong_kind(name.name, lowercase(word_for(kind)));
  return *found[0];
}

bool spells(std::string_view token, const std::string& name) {
  return lowercase(token) == name || token == '"' + name + '"';
}

bool has_word(std::string_view body, const std::string& name) {
  Tokens tokens(body);
  for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) {
    if (spells(token, name)) return true;
  }
  return false;
}

// Only 0.5.0 let an index use such a function.
bool may_call_anything(const Routine& routine) {
  return routine.volatility == Volatility::kImmutable && has_word(routine.body, "execute");
}

bool has_namesake(const Catalog& catalog, const Routine& routine) {
  return !FunctionTable::built_in().overloads(routine.name).empty() ||
         std::ranges::any_of(catalog.routines,
                             [&](const auto& other) { return other.second->name == routine.name; });
}

// Whether a call in its body could come to mean `routine`.
bool may_resolve_to(const Routine& caller, const Routine& routine, const std::string& schema) {
  const auto leaves_it_out = [&](const std::string& setting) {
    const std::string text = lowercase(setting);
    return text.starts_with("search_path=") && routine.schema != kCatalogSchemaOid &&
           text.find(lowercase(schema)) == std::string::npos && text.find("$user") == std::string::npos;
  };
  const bool in_path = std::ranges::none_of(caller.settings, leaves_it_out);
  Tokens tokens(caller.body);
  std::array<std::string_view, 3> last;
  for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) {
    const auto [qualifier, dot, name] = last;
    if (token == "(" && spells(name, routine.name) && (dot == "." ? spells(qualifier, schema) : in_path))
      return true;
    last = {dot, name, token};
  }
  return false;
}

// Itself, and those that may call it, directly or not.
std::set<Oid> callers_of(Runtime& runtime, const Catalog& catalog, const Routine& routine) {
  std::set<Oid> all{routine.oid};
  for (std::vector<const Routine*> next{&routine}; !next.empty();) {
    const Routine& called = *next.back();
    next.pop_back();
    for (const auto& [oid, other] : catalog.routines) {
      runtime.check_interrupts();
      const bool calls_it = may_call_anything(*other) || has_word(other->body, called.name) ||
                            std::ranges::count(other->needs, called.oid) > 0;
      if (calls_it && all.insert(oid).second) next.push_back(other.get());
    }
  }
  return all;
}

// The caller holds a lock that hold_needs_of() takes too, so no index is on its way.
void require_no_index_on(SchemaChange& change, const std::set<Oid>& callers,
                         std::string_view doing = "changing") {
  const auto calls_one = [&](const Expr& root) {
    return any_node(root,
                    [&](const Expr& node) { return calls_routine(node) && callers.contains(node.index); });
  };
  for (const auto& [oid, table] : change.catalog().tables) {
    for (const Index& index : table->indexes) {
      if (!index.any_expression(calls_one)) continue;
      throw unsupported(fmt::format("{} a function that index {} uses", doing, index.name))
          .with_hint("Drop the index first, and make it again afterwards.");
    }
  }
}

// A body calls by name, so its index's entries would change if the name came to mean another function.
void require_not_named_for_index(SchemaChange& change, const Routine& routine) {
  if (routine.volatility != Volatility::kImmutable) return;
  std::set<Oid> callers = callers_of(change.runtime, change.catalog(), routine);
  callers.erase(routine.oid);
  require_no_index_on(change, callers);
}

// Likewise if it comes to fit a call better, or to stand earlier in a path.
void require_takes_no_call_of_index(SchemaChange& change, const Routine& routine) {
  await_indexes_calling(change, routine.name);
  const Catalog& catalog = change.catalog();
  const std::string schema(schema_name(catalog, routine.schema));
  std::set<Oid> callers;
  for (const auto& [oid, other] : catalog.routines) {
    change.runtime.check_interrupts();
    if (other->volatility == Volatility::kImmutable && !callers.contains(oid) &&
        (may_resolve_to(*other, routine, schema) ||
         (may_call_anything(*other) && has_namesake(catalog, routine))))
      callers.merge(callers_of(change.runtime, catalog, *other));
  }
  require_no_index_on(change, callers, "overloading or hiding");
}

void release_table(SchemaChange& change, Oid oid, Oid routine) {
  const SchemaChange::Round round(change);
  change.lock(oid, txn::LockMode::kExclusive);
  const Table* before = change.catalog().find_table(oid);
  if (before == nullptr) return;
  const auto calls_it = [routine](const Expr& root) {
    return any_node(root,
                    [routine](const Expr& node) { return calls_routine(node) && node.index == routine; });
  };
  Table table = *before;
  for (Column& column : table.columns) {
    if (!column.default_value.bound || !calls_it(*column.default_value.bound)) continue;
    if (column.generated) throw unsupported("a CASCADE that would drop a generated column");
    column.default_value = {};
  }
  std::erase_if(table.checks, [&](const Check& check) { return calls_it(*check.condition.bound); });
  std::erase_if(table.triggers, [&](const Trigger& trigger) {
    if (trigger.function != routine && !(trigger.condition && calls_it(*trigger.condition.bound)))
      return false;
    change.runtime.notice(kSuccess,
                          fmt::format("drop cascades to trigger {} on table {}", trigger.name, table.name));
    return true;
  });
  TableEditor editor(change, table, "ALTER TABLE");
  for (const Index& index : before->indexes) {
    if (index.any_expression(calls_it)) editor.drop_index(index.name, true);
  }
  editor.save();
}

void drop_routine(SchemaChange& change, Oid oid, bool cascade) {
  const SchemaChange::Round round(change);
  change.lock(oid, txn::LockMode::kExclusive);
  const Catalog& catalog = change.catalog();
  const Routine* routine = find_routine(catalog, oid);
  if (routine == nullptr) return;
  const std::string name = fmt::format("{} {}", routine->kind(), routine->name);
  const auto must_go = [&](const auto& user) {
    if (!types_used_by(user).contains(oid)) return false;
    if (!cascade) throw has_dependents(name).with_detail(fmt::format("{} uses it.", user.name));
    return true;
  };
  for (const auto& [other, view] : catalog.views) {
    if (must_go(*view)) drop_view(change, other);
  }
  for (const auto& [other, table] : catalog.tables) {
    if (must_go(*table)) release_table(change, other, oid);
  }
  if (find_routine(change.catalog(), oid) == nullptr) return;  // It returned the rows of one of those views.
  change.release(routine->schema, claimed_name(*routine));
  change.erase(*routine);
  release_routines(change, oid, name, cascade);
}

void refuse_aggregate(const Routine& routine) {
  if (routine.is_aggregate())
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is an aggregate function", routine.name);
}

void drop(SchemaChange& change, const Node& node) {
  const PgQuery__DropStmt& statement = *node.drop_stmt;
  std::set<Oid, std::greater<>> doomed;  // One whose default calls another is mostly the newer.
  std::vector<Routine> named;
  for (const Node* object : NODES(statement, objects)) {
    std::string absent;
    try {
      named.push_back(
          lock_routine(change, *object->object_with_args, statement.remove_type, txn::LockMode::kExclusive));
      if (statement.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION) refuse_aggregate(named.back());
      doomed.insert(named.back().oid);
    } catch (const SqlError& error) {
      const bool is_missing = error.state == sqlstate::kUndefinedFunction ||
                              error.state == sqlstate::kUndefinedObject ||
                              error.state == sqlstate::kInvalidSchemaName;
      if (!is_missing || statement.missing_ok == 0) throw;
      absent = error.message;
    }
    if (!absent.empty()) change.runtime.notice(kSuccess, absent + ", skipping");
  }
  for (const Oid oid : doomed)
    drop_routine(change, oid, statement.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
  for (const Routine& routine : named) require_not_named_for_index(change, routine);
}

void alter(SchemaChange& change, const Node& node) {
  const PgQuery__AlterFunctionStmt& statement = *node.alter_function_stmt;
  Routine routine = lock_routine(change, *statement.func, statement.objtype);
  refuse_aggregate(routine);
  const Routine before = routine;
  apply_routine_options(change, routine, NODES(statement, actions));
  require_same_entries(change, before, routine);
  change.save(routine);
}

void comment(SchemaChange& change, const Node& node) {
  Routine routine = lock_routine(change, *node.comment_stmt->object->object_with_args, subject_of(node));
  routine.comment = node.comment_stmt->comment;
  change.save(routine);
}

void set_owner(SchemaChange& change, const Node& node) {
  Routine routine = lock_routine(change, *node.alter_owner_stmt->object->object_with_args, subject_of(node));
  change_owner(change, routine, *node.alter_owner_stmt->newowner);
  change.save(routine);
}

void rename_or_move(SchemaChange& change, const Node& node) {
  const bool renames = NODE_IS(node, RENAME_STMT);
  const Node& object = renames ? *node.rename_stmt->object : *node.alter_object_schema_stmt->object;
  Routine routine =
      lock_routine(change, *object.object_with_args, subject_of(node), txn::LockMode::kExclusive);
  require_not_named_for_index(change, routine);
  change.release(routine.schema, claimed_name(routine));
  if (renames) {
    // A column or a relation in its query may go by the function's name.
    for (const auto& [oid, view] : change.catalog().views) {
      if (types_used_by(*view).contains(routine.oid))
        throw unsupported(fmt::format("renaming a function that view {} calls", view->name));
    }
    routine.name = node.rename_stmt->newname;
    (void)change.may_create_in(routine.schema, {}, false);
  } else {
    routine.schema = change.schema_to_create_in(node.alter_object_schema_stmt->newschema);
  }
  claim_signature(change, routine);
  change.save(routine);
}

}  // namespace

void claim_signature(SchemaChange& change, const Routine& routine) try {
  (void)change.claim(routine.schema, claimed_name(routine));
  require_takes_no_call_of_index(change, routine);
} catch (const SqlError& error) {
  if (error.state != sqlstate::kDuplicateTable) throw;
  throw SqlError(kDuplicateFunction, "function \"{}\" already exists with same argument types", routine.name);
}

void require_same_entries(SchemaChange& change, const Routine& before, const Routine& after) {
  const auto meaning = [](const Routine& of) {
    return std::tuple(of.language, of.body, of.strict, of.settings, of.volatility,
                      encode_fields(of.parameters, RecordVersion::kExtended));
  };
  if (before.volatility != Volatility::kImmutable ||
      (meaning(before) == meaning(after) && !before.is_aggregate()))
    return;
  require_no_index_on(change, callers_of(change.runtime, change.catalog(), before));
}

void require_no_index_calls_into(SchemaChange& change, Oid schema) {
  std::vector<Routine> inside;  // Copies, since a wait for a lock renews the catalog.
  for (const auto& [oid, routine] : change.catalog().routines) {
    if (routine->schema == schema) inside.push_back(*routine);
  }
  for (const Routine& routine : inside) require_takes_no_call_of_index(change, routine);
}

bool names_routines(PgQuery__ObjectType kind) {
  return kind == PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION || kind == PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE ||
         kind == PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE || kind == PG_QUERY__OBJECT_TYPE__OBJECT_AGGREGATE;
}

bool is_of_kind(const Routine& routine, PgQuery__ObjectType kind) {
  if (kind == PG_QUERY__OBJECT_TYPE__OBJECT_AGGREGATE) return routine.is_aggregate();
  return kind != (routine.is_procedure ? PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION
                                       : PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE);
}

Routine lock_routine(SchemaChange& change, const PgQuery__ObjectWithArgs& name, PgQuery__ObjectType kind,
                     txn::LockMode mode) {
  // While it waits, the name may come to mean another routine.
  for (Oid locked = 0;; change.lock(locked, mode)) {
    const Routine& routine = find_named(change, name, kind);
    change.require_owner(routine, routine.kind());
    if (std::exchange(locked, routine.oid) == routine.oid) return routine;
  }
}

void release_routines_if(SchemaChange& change, const std::function<bool(const Routine&)>& depends,
                         const std::string& object, bool cascade) {
  for (const auto& [oid, routine] : change.catalog().routines) {
    if (!depends(*routine)) continue;
    const std::string name = fmt::format("{} {}", routine->kind(), routine->name);
    if (!cascade) throw has_dependents(object).with_detail(fmt::format("The {} uses it.", name));
    change.runtime.notice(kSuccess, "drop cascades to " + name);
    drop_routine(change, oid, true);
  }
}

void release_routines(SchemaChange& change, Oid type_or_relation, const std::string& object, bool cascade) {
  const auto needs_it = [&](const Routine& routine) {
    return types_used_by(routine).contains(type_or_relation);
  };
  release_routines_if(change, needs_it, object, cascade);
}

std::optional<Definition> routine_statement(const Node& statement) {
  if (NODE_IS(statement, CREATE_FUNCTION_STMT))
    return {{statement.create_function_stmt->is_procedure != 0 ? "CREATE PROCEDURE" : "CREATE FUNCTION",
             create_routine}};
  if (NODE_IS(statement, DEFINE_STMT) &&
      statement.define_stmt->kind == PG_QUERY__OBJECT_TYPE__OBJECT_AGGREGATE)
    return {{"CREATE AGGREGATE", create_aggregate}};
  if (NODE_IS(statement, ALTER_FUNCTION_STMT))
    return {{"ALTER " + word_for(statement.alter_function_stmt->objtype), alter}};
  if (!names_routines(subject_of(statement))) return std::nullopt;
  const std::string word = word_for(subject_of(statement));
  if (NODE_IS(statement, COMMENT_STMT)) return {{"COMMENT", comment}};
  if (NODE_IS(statement, DROP_STMT)) return {{"DROP " + word, drop}};
  return {{"ALTER " + word, NODE_IS(statement, ALTER_OWNER_STMT) ? set_owner : rename_or_move}};
}

}  // namespace tideline::sql
