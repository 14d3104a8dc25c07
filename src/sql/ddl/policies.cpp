#include "sql/ddl/policies.h"

#include "sql/catalog/policies.h"
#include "sql/ddl/on_table.h"
#include "sql/ddl/views.h"
#include "sql/parser/parser.h"
#include "sql/parser/tokens.h"
#include "sql/plan/view_text.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using Command = Policy::Command;

SqlError missing_policy(std::string_view table, std::string_view name) {
  return {sqlstate::kUndefinedObject, R"(policy "{}" for table "{}" does not exist)", name, table};
}

Policy& require_policy(Table& table, std::string_view name) {
  const auto found = std::ranges::find(table.row_security.policies, name, &Policy::name);
  if (found == table.row_security.policies.end()) throw missing_policy(table.name, name);
  return *found;
}

void require_free_name(const Table& table, std::string_view name) {
  if (std::ranges::count(table.row_security.policies, name, &Policy::name) > 0)
    throw SqlError(sqlstate::kDuplicateObject, R"(policy "{}" for table "{}" already exists)", name,
                   table.name);
}

Table lock_policed(SchemaChange& change, const QualifiedName& name,
                   txn::LockMode mode = txn::LockMode::kExclusive) {
  Table table = change.lock_table(name, mode);
  change.require_owner(table, "table");
  require_kind(table, false);
  return table;
}

void save_policies(SchemaChange& change, Table& table) {
  std::ranges::sort(table.row_security.policies, {}, &Policy::name);
  change.save(table);
}

// What follows the word USING or CHECK, with its parentheses. `statement` begins before that.
std::string_view clause_after(std::string_view statement, std::string_view word) {
  Tokens tokens(statement);
  const char* start = nullptr;
  int depth = 0;
  for (std::string_view token = tokens.next(), before; !token.empty();
       before = std::exchange(token, tokens.next())) {
    if (token == "(" && depth++ == 0 && lowercase(before) == word) start = token.data();
    if (token == ")" && --depth == 0 && start != nullptr) return {start, token.data() + 1};
  }
  throw SqlError(sqlstate::kInternalError, "the text of a policy's condition was not found");
}

// A dump qualifies the table's columns in a subquery by its name, which nothing there may hide.
void require_unhidden(const Table& table, const View& condition, Runtime& runtime) {
  const auto is_qualified = [](const Mention& mention) {
    return mention.kind == Mention::Kind::kColumn && !mention.alias.empty();
  };
  if (std::ranges::none_of(condition.mentions, is_qualified)) return;
  const Script query(view_query(condition, runtime), runtime.memory);
  for_each_node(query.statements()[0]->select_stmt->where_clause->base, [&](const Node& node) {
    const PgQuery__Alias* alias = nullptr;
    if (NODE_IS(node, RANGE_VAR)) alias = node.range_var->alias;
    if (NODE_IS(node, RANGE_SUBSELECT)) alias = node.range_subselect->alias;
    if (NODE_IS(node, RANGE_FUNCTION)) alias = node.range_function->alias;
    if (alias != nullptr ? alias->aliasname == table.name
                         : NODE_IS(node, RANGE_VAR) && node.range_var->relname == table.name) {
      throw unsupported(
          fmt::format("a policy whose subquery gives the name \"{}\" to another relation", table.name));
    }
  });
}

// Sets what the statement gives. It is a CREATE POLICY or an ALTER POLICY.
void fill(SchemaChange& change, const Table& table, Policy& policy, const auto& statement) {
  if (statement.with_check != nullptr &&
      (policy.command == Command::kSelect || policy.command == Command::kDelete))
    throw SqlError(sqlstate::kSyntaxError, "WITH CHECK cannot be applied to SELECT or DELETE");
  if (statement.qual != nullptr && policy.command == Command::kInsert)
    throw SqlError(sqlstate::kSyntaxError, "only WITH CHECK expression allowed for INSERT");

  if (statement.n_roles > 0) policy.roles.clear();
  for (const Node* role : NODES(statement, roles)) {
    if (role->role_spec->roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC) {
      if (statement.n_roles > 1) change.runtime.warn("22023", "ignoring specified roles other than PUBLIC");
      policy.roles = {kEveryRole};
      break;
    }
    policy.roles.push_back(find_role(change, *role->role_spec).oid);
  }

  const std::string_view text = change.runtime.frame().text.substr(statement.table->location);
  const auto stored = [&](std::string_view word) {
    const View condition = record_condition(change, table, clause_after(text, word));
    require_unhidden(table, condition, change.runtime);
    return encode_record(condition);
  };
  if (statement.qual != nullptr) policy.filter = stored("using");
  if (statement.with_check != nullptr) policy.check = stored("check");
}

void create_policy(SchemaChange& change, const Node& node) {
  const std::map<std::string_view, Command> commands{{"all", Command::kAll},
                                                     {"select", Command::kSelect},
                                                     {"insert", Command::kInsert},
                                                     {"update", Command::kUpdate},
                                                     {"delete", Command::kDelete}};
  const PgQuery__CreatePolicyStmt& statement = *node.create_policy_stmt;
  Table table = lock_policed(change, {change.runtime, *statement.table});
  Policy policy{.name = statement.policy_name,
                .command = commands.at(statement.cmd_name),
                .permissive = statement.permissive != 0};
  fill(change, table, policy, statement);
  require_free_name(table, policy.name);
  policy.oid = change.new_oid();
  table.row_security.policies.push_back(std::move(policy));
  save_policies(change, table);
}

void alter_policy(SchemaChange& change, const Node& node) {
  const PgQuery__AlterPolicyStmt& statement = *node.alter_policy_stmt;
  Table table = lock_policed(change, {change.runtime, *statement.table});
  fill(change, table, require_policy(table, statement.policy_name), statement);
  save_policies(change, table);
}

void rename_policy(SchemaChange& change, const Node& node) {
  const PgQuery__RenameStmt& statement = *node.rename_stmt;
  Table table = lock_policed(change, {change.runtime, *statement.relation});
  require_free_name(table, statement.newname);
  require_policy(table, statement.subname).name = statement.newname;
  save_policies(change, table);
}

void drop_policy(SchemaChange& change, const Node& node) {
  const auto has = [](const Table& table, const std::string& name) {
    return std::ranges::count(table.row_security.policies, name, &Policy::name) > 0;
  };
  const auto lock = [&](const QualifiedName& relation) { return lock_policed(change, relation); };
  const auto remove = [&](Table& table, const std::string& name) {
    std::erase_if(table.row_security.policies, [&](const Policy& policy) { return policy.name == name; });
    change.save(table);
  };
  DropOnTable{has, missing_policy, lock, remove}.run(change, node);
}

void comment_on_policy(SchemaChange& change, const Node& node) {
  const auto [relation, name] = split_subject(*node.comment_stmt->object);
  Table table = lock_policed(change, relation, txn::LockMode::kRead);
  require_policy(table, name).comment = node.comment_stmt->comment;
  change.save(table);
}

void require_same_types(const View& condition, const Catalog& before, const Catalog& now) {
  for (const Mention& mention : condition.mentions) {
    const Table* old = before.find_table(mention.oid);
    const Table* table = now.find_table(mention.oid);
    if (mention.kind != Mention::Kind::kRelation || old == nullptr || table == nullptr || old == table)
      continue;
    const auto type_in = [](const Table& version, std::uint16_t number) -> std::optional<NamedType> {
      for (std::size_t i = 0; i < version.columns.size(); ++i) {
        if (version.number_of(static_cast<std::uint16_t>(i)) == number)
          return NamedType{version.columns[i].type, version.columns[i].domain};
      }
      return std::nullopt;
    };
    for (const MentionedColumn& column : mention.columns) {
      const std::optional<NamedType> type = column.used ? type_in(*old, column.number) : std::nullopt;
      if (type && type != type_in(*table, column.number))
        throw SqlError(sqlstate::kFeatureNotSupported,
                       "cannot alter type of a column used in a policy definition");
    }
  }
}

// Whether it can stay.
bool settle(SchemaChange& change, const Catalog& before, const Table& table, const Policy& policy) {
  for (const View& condition : conditions_of(policy)) {
    if (const std::string missing = find_missing_need(condition, change.catalog()); !missing.empty()) {
      if (change.cascades) return false;
      throw has_dependents(missing).with_detail(
          fmt::format("The policy {} on table {} uses it.", policy.name, table.name));
    }
    require_same_types(condition, before, change.catalog());
    if (const Table* old = before.find_table(table.oid); old != nullptr && old->name != table.name)
      require_unhidden(table, condition, change.runtime);
  }
  return true;
}

}  // namespace

std::optional<Definition> policy_statement(const Node& statement) {
  if (NODE_IS(statement, CREATE_POLICY_STMT)) return {{"CREATE POLICY", create_policy}};
  if (NODE_IS(statement, ALTER_POLICY_STMT)) return {{"ALTER POLICY", alter_policy}};
  if (subject_of(statement) != PG_QUERY__OBJECT_TYPE__OBJECT_POLICY) return std::nullopt;
  if (NODE_IS(statement, DROP_STMT)) return {{"DROP POLICY", drop_policy}};
  if (NODE_IS(statement, COMMENT_STMT)) return {{"COMMENT", comment_on_policy}};
  return {{"ALTER POLICY", rename_policy}};
}

bool switches_row_security(const PgQuery__AlterTableCmd& command) {
  return command.subtype >= PG_QUERY__ALTER_TABLE_TYPE__AT_EnableRowSecurity &&
         command.subtype <= PG_QUERY__ALTER_TABLE_TYPE__AT_NoForceRowSecurity;
}

void switch_row_security(Table& table, const PgQuery__AlterTableCmd& command) {
  if (command.subtype <= PG_QUERY__ALTER_TABLE_TYPE__AT_DisableRowSecurity) {
    table.row_security.enabled = command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_EnableRowSecurity;
  } else {
    table.row_security.forced = command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ForceRowSecurity;
  }
}

void settle_policies(SchemaChange& change, const Catalog& before, const std::set<Oid>& changed) {
  if (changed.empty()) return;
  for (const auto& [oid, seen] : change.catalog().tables) {
    std::set<Oid> doomed;
    for (const Policy& policy : seen->row_security.policies) {
      if (!settle(change, before, *seen, policy)) doomed.insert(policy.oid);
    }
    if (doomed.empty()) continue;
    const SchemaChange::Round round(change);
    change.lock(oid, txn::LockMode::kExclusive);
    if (change.catalog().find_table(oid) == nullptr) continue;
    Table table = *change.catalog().find_table(oid);
    std::erase_if(table.row_security.policies, [&](const Policy& policy) {
      if (doomed.contains(policy.oid))
        change.runtime.notice(kSuccess,
                              fmt::format("drop cascades to policy {} on table {}", policy.name, table.name));
      return doomed.contains(policy.oid);
    });
    change.save(table);
  }
}

}  // namespace tideline::sql
