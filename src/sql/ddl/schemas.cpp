// CREATE, ALTER and DROP SCHEMA, and moving a relation between schemas.
#include "sql/ddl/publications.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/views.h"
#include "sql/parser/parser.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr SqlState kDuplicateSchema = "42P06";

void claim_name(SchemaChange& change, const std::string& name) {
  require_create_on_database(change);
  if (name.starts_with("pg_")) throw SqlError("42939", "unacceptable schema name \"{}\"", name);
  try {
    if (!find_schema(change.catalog(), name)) return (void)change.claim(kNoSchema, name);
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kDuplicateTable) throw;
  }
  throw SqlError(kDuplicateSchema, "schema \"{}\" already exists", name);
}

void create(SchemaChange& change, const Node& node) {
  const PgQuery__CreateSchemaStmt& statement = *node.create_schema_stmt;
  if (statement.n_schema_elts > 0) throw unsupported("CREATE SCHEMA with statements inside");
  Schema schema;
  schema.owner = statement.authrole != nullptr ? new_owner(change, *statement.authrole) : change.user().oid;
  give_default_grants(change.catalog(), DefaultGrants::Kind::kSchema, schema);
  schema.name =
      *statement.schemaname != '\0' ? statement.schemaname : change.catalog().find_role(schema.owner)->name;
  if (statement.if_not_exists != 0 && find_schema(change.catalog(), schema.name))
    return change.runtime.notice(kDuplicateSchema,
                                 fmt::format("schema \"{}\" already exists, skipping", schema.name));
  claim_name(change, schema.name);
  schema.oid = change.new_oid();
  change.save(schema);
}

// By the statements that a user would write, which know what else has to go.
void drop_relations_in(SchemaChange& change, const Schema& schema) {
  for (const auto& [kind, word] :
       {std::pair('v', "VIEW"), {'m', "MATERIALIZED VIEW"}, {'r', "TABLE"}, {'S', "SEQUENCE"}}) {
    std::string names;
    for (const auto& [name, relation] : change.catalog().names) {
      if (name.first != schema.oid) continue;
      const Table* table = change.catalog().find_table(relation.oid);
      if ((table != nullptr && table->materialized ? 'm' : static_cast<char>(relation.kind)) != kind)
        continue;
      names += (names.empty() ? "" : ", ") + qualified_name(change.catalog(), schema.oid, name.second);
    }
    if (names.empty()) continue;
    const Script script(fmt::format("DROP {} {} CASCADE", word, names));
    const Node& statement = *script.statements()[0];
    const std::optional<Definition> of_views = view_statement(change.runtime, statement);
    of_views ? of_views->action(change, statement) : drop_relations(change, *statement.drop_stmt);
  }
}

void drop(SchemaChange& change, const Node& node) {
  const PgQuery__DropStmt& statement = *node.drop_stmt;
  const bool cascade = statement.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE;
  std::map<Oid, Schema> doomed;
  for (const std::string& name : strings_of(NODES(statement, objects))) {
    if (statement.missing_ok != 0 && !find_schema(change.catalog(), name)) {
      change.runtime.notice(kSuccess, fmt::format("schema \"{}\" does not exist, skipping", name));
      continue;
    }
    const Schema schema = lock_schema(change, name, txn::LockMode::kExclusive);
    doomed[schema.oid] = schema;
  }
  for (const auto& [oid, schema] : doomed) {
    const auto holds_any = [in = oid](const auto& names) {
      const auto first = names.lower_bound({in, ""});
      return first != names.end() && first->first.first == in;
    };
    if (!cascade &&
        (holds_any(change.catalog().names) || holds_any(change.catalog().schema_and_type_names))) {
      throw SqlError(sqlstate::kDependentObjectsExist,
                     "cannot drop schema {} because other objects depend on it", schema.name)
          .with_hint("Use DROP ... CASCADE to drop the dependent objects too.");
    }
    drop_relations_in(change, schema);
    release_routines_if(
        change, [in = oid](const Routine& routine) { return routine.schema == in; }, "schema " + schema.name,
        cascade);
  }
  std::vector<UserType> types;
  for (const auto& [oid, type] : change.catalog().types) {
    if (!doomed.contains(type->schema)) continue;
    change.lock(oid, txn::LockMode::kExclusive);
    const UserType* now = find_user_type(change.catalog(), oid);
    if (now != nullptr && doomed.contains(now->schema)) types.push_back(*now);
  }
  drop_types(change, types, true);
  for (const auto& [oid, schema] : doomed) {
    change.release(kNoSchema, schema.name);
    change.erase(schema);
  }
}

void rename(SchemaChange& change, const Node& node) {
  Schema schema = lock_schema(change, node.rename_stmt->subname, txn::LockMode::kRead);
  if (names_temporary_schema(schema.name)) throw unsupported("renaming a temporary schema");
  claim_name(change, node.rename_stmt->newname);
  require_no_index_calls_into(change, schema.oid);
  change.release(kNoSchema, std::exchange(schema.name, node.rename_stmt->newname));
  change.save(schema);
  require_no_index_calls_into(change, schema.oid);
}

void set_owner(SchemaChange& change, const Node& node) {
  Schema schema = lock_schema(change, node.alter_owner_stmt->object->string->sval, txn::LockMode::kRead);
  const Oid owner = new_owner(change, *node.alter_owner_stmt->newowner);
  if (owner != schema.owner) require_create_on_database(change);
  give_to(schema, owner);
  change.save(schema);
}

void comment(SchemaChange& change, const Node& node) {
  Schema schema = lock_schema(change, node.comment_stmt->object->string->sval, txn::LockMode::kRead);
  schema.comment = node.comment_stmt->comment;
  change.save(schema);
}

void move_name(SchemaChange& change, const std::string& name, Oid from, Oid to) {
  change.release(from, name);
  (void)change.claim(to, name);
}

void move(SchemaChange& change, auto object, Oid to) {
  move_name(change, object.name, std::exchange(object.schema, to), to);
  change.save(object);
}

void move_relation(SchemaChange& change, const Node& node) {
  const PgQuery__AlterObjectSchemaStmt& statement = *node.alter_object_schema_stmt;
  const QualifiedName name(change.runtime, *statement.relation);
  hold_off_wide_publications(change);
  const auto found = change.lock(name, txn::LockMode::kExclusive);
  if (!found && statement.missing_ok != 0)
    return change.runtime.notice(kSuccess,
                                 fmt::format("relation \"{}\" does not exist, skipping", name.name));
  const Oid to = change.schema_to_create_in(statement.newschema);
  if (statement.object_type == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE ||
      (found && found->kind == RelationKind::kSequence)) {
    const Sequence sequence = change.lock_sequence(name);
    if (sequence.owning_table != 0) throw unsupported("moving an owned sequence into another schema");
    return move(change, sequence, to);
  }
  const Table table = change.lock_table(name, txn::LockMode::kExclusive);
  change.require_owner(table, "table");
  if (statement.object_type == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW) require_kind(table, true);
  for (const Index& index : table.indexes) move_name(change, index.name, table.schema, to);
  for (const Sequence& sequence : change.lock_owned_sequences(table.oid)) move(change, sequence, to);
  move(change, table, to);
}

}  // namespace

void drop_schemas(SchemaChange& change, const Node& statement) { drop(change, statement); }

void require_create_on_database(SchemaChange& change) {
  if (!change.user().superuser && !change.user().may_create_schemas) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied for database {}",
                   change.runtime.database_name);
  }
}

PgQuery__ObjectType subject_of(const Node& statement) {
  if (NODE_IS(statement, DROP_STMT)) return statement.drop_stmt->remove_type;
  if (NODE_IS(statement, COMMENT_STMT)) return statement.comment_stmt->objtype;
  if (NODE_IS(statement, RENAME_STMT)) return statement.rename_stmt->rename_type;
  if (NODE_IS(statement, ALTER_OWNER_STMT)) return statement.alter_owner_stmt->object_type;
  if (NODE_IS(statement, ALTER_OBJECT_SCHEMA_STMT)) return statement.alter_object_schema_stmt->object_type;
  return PG_QUERY__OBJECT_TYPE__OBJECT_TYPE_UNDEFINED;
}

Schema lock_schema(SchemaChange& change, std::string_view name, txn::LockMode mode) {
  // While it waits, the name may come to mean another schema.
  for (Oid locked = 0;; change.lock(locked, mode)) {
    const Oid oid = change.require_schema(name);
    if (oid < kFirstUserOid) throw unsupported(fmt::format("changing or dropping the schema {}", name));
    const Schema& schema = *change.catalog().schemas.at(oid);
    change.require_owner(schema, "schema");
    if (std::exchange(locked, oid) == oid) return schema;
  }
}

std::optional<Definition> schema_statement(const Node& statement) {
  if (NODE_IS(statement, CREATE_SCHEMA_STMT)) return {{"CREATE SCHEMA", create}};
  const PgQuery__ObjectType subject = subject_of(statement);
  if (NODE_IS(statement, ALTER_OBJECT_SCHEMA_STMT)) {
    if (subject == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) return {{"ALTER TABLE", move_relation}};
    if (subject == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW) return {{"ALTER MATERIALIZED VIEW", move_relation}};
    if (subject == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE) return {{"ALTER SEQUENCE", move_relation}};
  }
  if (subject != PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA) return std::nullopt;
  if (NODE_IS(statement, DROP_STMT)) return {{"DROP SCHEMA", drop}};
  if (NODE_IS(statement, COMMENT_STMT)) return {{"COMMENT", comment}};
  return {{"ALTER SCHEMA", NODE_IS(statement, RENAME_STMT) ? rename : set_owner}};
}

}  // namespace tideline::sql
