// Roles. Only a superuser manages them, but anyone may change his own password and settings.
#include <algorithm>
#include <set>

#include "base/scram.h"
#include "sql/catalog/lock_numbers.h"
#include "sql/catalog/publications.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/subscriptions.h"
#include "sql/catalog/view.h"
#include "sql/ddl/ddl.h"
#include "sql/ddl/schema_change.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr SqlState kReservedName = "42939";
constexpr SqlState kObjectInUse = "55006";
// Normalising one takes quadratic time, and cannot be interrupted.
constexpr std::size_t kMaxPasswordBytes = 1024;

void require_superuser(SchemaChange& change, std::string_view action) {
  if (!change.user().superuser)
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to {} role", action);
}

std::string verifier_of(const PgQuery__DefElem& option) {
  std::string password = option.arg != nullptr ? option_text(option) : "";
  if (password.size() > kMaxPasswordBytes)
    throw SqlError(sqlstate::kLimitExceeded, "a password may have at most {} bytes", kMaxPasswordBytes);
  if (password.empty() || ScramVerifier::parse(password)) return password;
  constexpr std::size_t kMd5Bytes = 35;
  if (password.starts_with("md5") && password.size() == kMd5Bytes &&
      std::ranges::all_of(password.substr(3), [](char c) { return hex_digit(c) >= 0; })) {
    throw unsupported("an MD5-encrypted password");
  }
  return ScramVerifier::from_password(password).to_string();
}

void set_membership(StoredRole& role, std::string_view group, bool member) {
  if (group == "pg_read_all_data") {
    role.reads_all = member;
  } else if (group == "pg_write_all_data") {
    role.writes_all = member;
  } else {
    throw unsupported("membership of a role other than pg_read_all_data and pg_write_all_data");
  }
}

// Whether the option only states what holds for every role.
bool is_default(const PgQuery__DefElem& option) {
  const std::string_view name = option.defname;
  if (name == "connectionlimit") return option_integer(option) == -1;
  if (name == "inherit") return option_flag(option);
  return (name == "createdb" || name == "createrole" || name == "bypassrls") && !option_flag(option);
}

void apply_options(StoredRole& role, NodeList options) {
  std::set<std::string_view> given;
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = option.defname;
    if (!given.insert(name).second)
      throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options").at(option.location);
    if (name == "password") {
      role.verifier = verifier_of(option);
    } else if (name == "canlogin") {
      role.can_login = option_flag(option);
    } else if (name == "superuser") {
      role.superuser = option_flag(option);
    } else if (name == "isreplication") {
      role.replicates = option_flag(option);
    } else if (name == "addroleto") {
      for (const Node* group : NODES(*option.arg->list, items))
        set_membership(role, group->role_spec->rolename, true);
    } else if (!is_default(option)) {
      throw unsupported(fmt::format("role option {}", name), option.location);
    }
  }
}

// Call it under the lock of all roles.
void require_remaining_superuser(SchemaChange& change) {
  const auto can_manage = [](const auto& entry) { return entry.second.superuser && entry.second.can_login; };
  if (std::ranges::none_of(change.catalog().roles, can_manage))
    throw SqlError(sqlstate::kInsufficientPrivilege, "one superuser that can log in must remain");
}

void require_unused(const Object& object, const StoredRole& role) {
  if (object.owner != role.oid && !object.grants.contains(role.oid)) return;
  throw SqlError(sqlstate::kDependentObjectsExist,
                 "role \"{}\" cannot be dropped because some objects depend on it", role.name)
      .with_detail(fmt::format("It owns or has privileges on {}.", object.name));
}

template <class Pointer>
void require_unused(const std::map<Oid, Pointer>& objects, const StoredRole& role) {
  for (const auto& [oid, object] : objects) require_unused(*object, role);
}

}  // namespace

const StoredRole& find_role(SchemaChange& change, const PgQuery__RoleSpec& role) {
  const bool named = role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING;
  std::string name = named ? role.rolename : "public";
  if (role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_SESSION_USER) {
    name = change.runtime.setting("session_authorization").value_or("");
  } else if (!named && role.roletype != PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC) {
    return change.user();
  }
  const StoredRole* found = change.catalog().find_role(name);
  if (found == nullptr) throw SqlError(sqlstate::kUndefinedObject, "role \"{}\" does not exist", name);
  return *found;
}

StoredRole lock_role(SchemaChange& change, const PgQuery__RoleSpec& role) {
  // While it waits, the name may come to mean another role.
  for (Oid locked = 0;; change.acquire(kDefinitionLock | locked, txn::LockMode::kExclusive)) {
    const StoredRole& found = find_role(change, role);
    if (std::exchange(locked, found.oid) == found.oid) return found;
  }
}

Oid new_owner(SchemaChange& change, const PgQuery__RoleSpec& role) {
  const StoredRole& owner = find_role(change, role);
  if (!change.user().superuser && owner.oid != change.user().oid) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "must be able to SET ROLE \"{}\"", owner.name);
  }
  return owner.oid;
}

void create_role(SchemaChange& change, const PgQuery__CreateRoleStmt& statement) {
  require_superuser(change, "create");
  change.lock_roles();
  StoredRole role{.name = statement.role,
                  .can_login = statement.stmt_type == PG_QUERY__ROLE_STMT_TYPE__ROLESTMT_USER};
  if (role.name.starts_with("pg_")) throw SqlError(kReservedName, "role name \"{}\" is reserved", role.name);
  if (change.catalog().find_role(role.name) != nullptr) {
    throw SqlError(sqlstate::kDuplicateObject, "role \"{}\" already exists", role.name);
  }
  apply_options(role, NODES(statement, options));
  role.oid = change.new_oid();
  change.save(role);
}

void alter_role(SchemaChange& change, const PgQuery__AlterRoleStmt& statement) {
  const bool own = find_role(change, *statement.role).oid == change.user().oid;
  const bool only_password = std::ranges::all_of(NODES(statement, options), [](const Node* node) {
    return std::string_view(node->def_elem->defname) == "password";
  });
  if (!own || !only_password) require_superuser(change, "alter");
  if (!only_password) change.lock_roles();
  StoredRole role = lock_role(change, *statement.role);
  apply_options(role, NODES(statement, options));
  if (own && change.user().superuser && !(role.superuser && role.can_login)) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "a superuser cannot give up SUPERUSER or LOGIN")
        .with_hint("Have another superuser do it, so that one always remains.");
  }
  change.save(role);
  if (!only_password) require_remaining_superuser(change);
}

void alter_role_setting(SchemaChange& change, const PgQuery__AlterRoleSetStmt& statement) {
  if (statement.role == nullptr || *statement.database != '\0')
    throw unsupported("ALTER ROLE ALL or IN DATABASE");
  if (find_role(change, *statement.role).oid != change.user().oid) require_superuser(change, "alter");
  StoredRole role = lock_role(change, *statement.role);
  const PgQuery__VariableSetStmt& set = *statement.setstmt;
  if (set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI)
    throw unsupported("ALTER ROLE ... SET TRANSACTION");
  if (set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL) role.settings.clear();
  role.settings.erase(lowercase(set.name));
  if (const auto value = setting_value(set)) {
    FormatContext format;
    Settings(format).set(set.name, *value, false);  // A bad value must not lock the role out.
    role.settings[lowercase(set.name)] = *value;
  }
  change.save(role);
}

void drop_roles(SchemaChange& change, const PgQuery__DropRoleStmt& statement) {
  require_superuser(change, "drop");
  change.lock_roles();
  for (const Node* node : NODES(statement, roles)) {
    if (statement.missing_ok != 0 && change.catalog().find_role(node->role_spec->rolename) == nullptr) {
      change.runtime.notice(kSuccess,
                            fmt::format("role \"{}\" does not exist, skipping", node->role_spec->rolename));
      continue;
    }
    const StoredRole role = lock_role(change, *node->role_spec);
    if (role.oid == change.user().oid) throw SqlError(kObjectInUse, "current user cannot be dropped");
    // Whoever gives it an object or a privilege holds this weakly.
    change.acquire(role.oid, txn::LockMode::kExclusive);
    require_unused(change.catalog().tables, role);
    require_unused(change.catalog().sequences, role);
    require_unused(change.catalog().views, role);
    require_unused(change.catalog().schemas, role);
    require_unused(change.catalog().types, role);
    require_unused(change.catalog().routines, role);
    require_unused(change.catalog().subscriptions, role);
    for (const auto& [oid, publication] : publications_of(change.catalog()))
      require_unused(publication, role);
    change.erase(role);
    require_remaining_superuser(change);
  }
}

void grant_roles(SchemaChange& change, const PgQuery__GrantRoleStmt& statement) {
  refuse_other_fields(statement.base, {"granted_roles", "grantee_roles", "is_grant", "behavior"});
  require_superuser(change, "grant or revoke");
  for (const Node* grantee : NODES(statement, grantee_roles)) {
    StoredRole role = lock_role(change, *grantee->role_spec);
    for (const Node* group : NODES(statement, granted_roles)) {
      set_membership(role, group->access_priv->priv_name, statement.is_grant != 0);
    }
    change.save(role);
  }
}

}  // namespace tideline::sql
