#include "sql/ddl/ddl.h"

#include "sql/catalog/partitions.h"
#include "sql/ddl/policies.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/triggers.h"
#include "sql/ddl/views.h"
#include "sql/expr/function.h"
#include "sql/plan/planner.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// The parser's numbers for two modes of LOCK.
constexpr int kAccessShare = 1;
constexpr int kRowExclusive = 3;

void create_extension(SchemaChange& change, const PgQuery__CreateExtensionStmt& statement) {
  if (!is_built_in_extension(statement.extname))
    throw unsupported(fmt::format("extension {}", statement.extname));
  for (const Node* option : NODES(statement, options)) {
    if (std::string_view(option->def_elem->defname) == "new_version")
      throw unsupported("an extension's VERSION");
    if (std::string_view(option->def_elem->defname) == "schema")
      (void)change.require_schema(option_text(*option->def_elem));
  }
}

bool says_cascade(const Node& node) {
  constexpr PgQuery__DropBehavior kCascade = PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE;
  if (NODE_IS(node, DROP_STMT)) return node.drop_stmt->behavior == kCascade;
  // One command's CASCADE must not drop the policy that should stop another's.
  const auto may_cascade = [](const Node* command) {
    return command->alter_table_cmd->subtype != PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn ||
           command->alter_table_cmd->behavior == kCascade;
  };
  const auto cascades = [](const Node* command) { return command->alter_table_cmd->behavior == kCascade; };
  return NODE_IS(node, ALTER_TABLE_STMT) &&
         std::ranges::any_of(NODES(*node.alter_table_stmt, cmds), cascades) &&
         std::ranges::all_of(NODES(*node.alter_table_stmt, cmds), may_cascade);
}

template <class Statement>
std::string run(Runtime& runtime, std::string tag, void (*action)(SchemaChange&, const Statement&),
                const Statement* statement, bool cascades = false) {
  runtime.prepare_to_write(tag);
  SchemaChange::run(runtime, [&](SchemaChange& change) {
    change.is_drop = tag.starts_with("DROP ");
    change.cascades = cascades;
    action(change, *statement);
  });
  return tag;
}

// Only under its own lock are a table's partitions known.
void lock_partitions(SchemaChange& change, Oid table, int mode) {
  const Catalog& catalog = change.catalog();
  if (!catalog.partition_maps.contains(table)) return;
  for (const PartitionMap::Member& member : partition_map(catalog, table).members) {
    change.lock_in_mode(member.table->oid, mode);
    lock_partitions(change, member.table->oid, mode);
  }
}

void lock_named(SchemaChange& change, const PgQuery__RangeVar& name, int mode) {
  Runtime& runtime = change.runtime;
  for (Oid locked = 0;; change.lock_in_mode(locked, mode)) {
    const Catalog& catalog = runtime.mode.in_past() ? runtime.catalog() : *runtime.latest_catalog();
    const RelationName* found = runtime.resolve(catalog, name.schemaname, name.relname);
    if (found != nullptr && found->kind == RelationKind::kView) throw unsupported("LOCK of a view");
    const Table& table = find_table(runtime, catalog, name);
    runtime.require(catalog, table,
                    privilege::kUpdate | privilege::kDelete | privilege::kTruncate |
                        (mode == kAccessShare ? privilege::kSelect : 0) |
                        (mode <= kRowExclusive ? privilege::kInsert : 0));
    if (std::exchange(locked, table.oid) != table.oid) continue;
    if (table.is_partitioned() && name.inh != 0) lock_partitions(change, locked, mode);
    return;
  }
}

std::string object_name(PgQuery__ObjectType type) {
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW) return "MATERIALIZED VIEW";
  return enum_name(pg_query__object_type__descriptor, type);
}

std::string renamed_kind(const PgQuery__RenameStmt& statement) {
  if (statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT) return "TABLE";
  const bool of_column = statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN;
  return object_name(of_column ? statement.relation_type : statement.rename_type);
}

}  // namespace

std::string run_ddl(Runtime& runtime, const Node& node) {
  if (const std::optional<Definition> found = view_statement(runtime, node))
    return run(runtime, found->tag, found->action, &node, says_cascade(node));
  for (const auto find : {schema_statement, routine_statement, type_statement, publication_statement,
                          trigger_statement, policy_statement}) {
    if (const std::optional<Definition> found = find(node))
      return run(runtime, found->tag, found->action, &node, says_cascade(node));
  }
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      return run(runtime, "CREATE TABLE", create_table, node.create_stmt);
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      return run(runtime, "ALTER " + object_name(node.alter_table_stmt->objtype), alter_table,
                 node.alter_table_stmt, says_cascade(node));
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      return run(runtime, "ALTER " + renamed_kind(*node.rename_stmt), rename_object, node.rename_stmt);
    case PG_QUERY__NODE__NODE_REINDEX_STMT:
      return run(runtime, "REINDEX", reindex, node.reindex_stmt);
    case PG_QUERY__NODE__NODE_INDEX_STMT:
      return run(runtime, "CREATE INDEX", create_index, node.index_stmt);
    case PG_QUERY__NODE__NODE_DROP_STMT:
      return run(runtime, "DROP " + object_name(node.drop_stmt->remove_type), drop_relations, node.drop_stmt,
                 says_cascade(node));
    case PG_QUERY__NODE__NODE_COMMENT_STMT:
      return run(runtime, "COMMENT", set_comment, node.comment_stmt);
    case PG_QUERY__NODE__NODE_CREATE_SEQ_STMT:
      return run(runtime, "CREATE SEQUENCE", create_sequence, node.create_seq_stmt);
    case PG_QUERY__NODE__NODE_ALTER_SEQ_STMT:
      return run(runtime, "ALTER SEQUENCE", alter_sequence, node.alter_seq_stmt);
    case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT:
      return run(runtime, "CREATE ROLE", create_role, node.create_role_stmt);
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
      return run(runtime, "ALTER ROLE", alter_role, node.alter_role_stmt);
    case PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT:
      return run(runtime, "ALTER ROLE", alter_role_setting, node.alter_role_set_stmt);
    case PG_QUERY__NODE__NODE_DROP_ROLE_STMT:
      return run(runtime, "DROP ROLE", drop_roles, node.drop_role_stmt);
    case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
      return run(runtime, node.grant_role_stmt->is_grant != 0 ? "GRANT ROLE" : "REVOKE ROLE", grant_roles,
                 node.grant_role_stmt);
    case PG_QUERY__NODE__NODE_GRANT_STMT:
      return run(runtime, node.grant_stmt->is_grant != 0 ? "GRANT" : "REVOKE", grant_privileges,
                 node.grant_stmt);
    case PG_QUERY__NODE__NODE_ALTER_DEFAULT_PRIVILEGES_STMT:
      return run(runtime, "ALTER DEFAULT PRIVILEGES", alter_default_privileges,
                 node.alter_default_privileges_stmt);
    case PG_QUERY__NODE__NODE_CREATE_EXTENSION_STMT:
      return run(runtime, "CREATE EXTENSION", create_extension, node.create_extension_stmt);
    default:
      throw unsupported(node_name(node));
  }
}

std::string_view concurrent_command(const Node& node) {
  if (NODE_IS(node, INDEX_STMT) && node.index_stmt->concurrent != 0) return "CREATE INDEX CONCURRENTLY";
  if (NODE_IS(node, DROP_STMT) && node.drop_stmt->concurrent != 0) return "DROP INDEX CONCURRENTLY";
  if (NODE_IS(node, ALTER_TABLE_STMT)) {
    const Node* first = node.alter_table_stmt->cmds[0]->alter_table_cmd->def;
    if (first != nullptr && NODE_IS(*first, PARTITION_CMD) && first->partition_cmd->concurrent != 0)
      return "ALTER TABLE ... DETACH CONCURRENTLY";
  }
  if (NODE_IS(node, REINDEX_STMT) && is_concurrent(*node.reindex_stmt)) return "REINDEX CONCURRENTLY";
  return {};
}

std::string run_concurrent_ddl(Runtime& runtime, const Node& node, const TransactionControl& control) {
  if (NODE_IS(node, DROP_STMT) || NODE_IS(node, ALTER_TABLE_STMT)) return run_ddl(runtime, node);
  const bool creates = NODE_IS(node, INDEX_STMT);
  const std::string_view tag = creates ? "CREATE INDEX" : "REINDEX";
  runtime.prepare_to_write(tag);
  std::optional<IndexBuild> build;
  SchemaChange::run(runtime, [&](SchemaChange& change) {
    change.lock_gently();
    build = creates ? begin_index_build(change, *node.index_stmt)
                    : restart_index_build(change, *node.reindex_stmt);
  });
  if (build) finish_index_build(runtime, *build, control);
  return std::string(tag);
}

void lock_tables(Runtime& runtime, const PgQuery__LockStmt& statement) {
  refuse_other_fields(statement.base, {"relations", "mode"});
  if (statement.mode != kAccessShare && (runtime.in_recovery() || runtime.reads_past()))
    runtime.require_writable("LOCK TABLE");
  if (statement.mode != kAccessShare) runtime.move_to_present();
  if (runtime.reads_past()) (void)runtime.take_snapshot();
  SchemaChange::run_giving_way(runtime, [&](SchemaChange& change) {
    for (const Node* name : NODES(statement, relations)) lock_named(change, *name->range_var, statement.mode);
  });
}

std::optional<std::string> setting_value(const PgQuery__VariableSetStmt& statement) {
  if (statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT)
    throw unsupported("SET ... FROM CURRENT");
  if (statement.kind != PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE) return std::nullopt;
  const std::string name = lowercase(statement.name);
  if (statement.n_args > 1 && name != "search_path" && name != "datestyle") {
    throw SqlError(sqlstate::kInvalidParameterValue, "SET {} takes only one argument", name);
  }
  std::string value;
  for (const Node* argument : NODES(statement, args)) {
    const std::string text = constant_text(*argument);
    value.append(value.empty() ? "" : ", ").append(name == "search_path" ? quote_identifier(text) : text);
  }
  return value;
}

void check_stored_setting(const Runtime& runtime, std::string_view name, std::string_view value) {
  FormatContext format;
  Settings tried(format);
  tried.set(name, value, false);
  // An older node would fail each login or call that has it.
  const bool serializes = tried.effects().default_isolation == IsolationLevel::kSerializable;
  if ((!serializes && lowercase(name) != "role") || runtime.services.may_write_new_formats()) return;
  throw unsupported(fmt::format("storing {} as a default, while the shard may have a node of release 0.6.0,",
                                serializes ? "SERIALIZABLE" : "a role"))
      .with_hint("Upgrade every node. `tideline status` shows the feature level.");
}

bool adopt_catalog(txn::Transaction& transaction, const Catalog& catalog, const std::string& superuser,
                   const std::string& verifier, const std::string& shard_id, bool is_from_other_site) {
  CatalogWriter writer(transaction);
  const bool needs_mark = !catalog.roles.empty() && !catalog.has_upgrade_mark();
  if (needs_mark) writer.put_upgrade_mark();
  if (!catalog.roles.empty() && catalog.shard_id == shard_id && !is_from_other_site) return needs_mark;
  const StoredRole* known = catalog.find_role(superuser);
  StoredRole role = known != nullptr ? *known : StoredRole{.oid = writer.new_oid(), .name = superuser};
  role.verifier = verifier;
  role.can_login = role.superuser = true;
  role.expires = false;
  writer.put(role);
  writer.put_shard_id(shard_id);
  if (catalog.roles.empty()) writer.put_casing(Casing::kUnicode15);
  return true;
}

}  // namespace tideline::sql
