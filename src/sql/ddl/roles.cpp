// Roles. One with CREATEROLE manages those on which it has the ADMIN option, and anyone may change his own
// password and settings.
#include <algorithm>
#include <set>

#include "base/scram.h"
#include "sql/catalog/audit_trail.h"
#include "sql/catalog/lock_numbers.h"
#include "sql/catalog/publications.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/subscriptions.h"
#include "sql/catalog/view.h"
#include "sql/ddl/ddl.h"
#include "sql/ddl/groups.h"
#include "sql/ddl/schema_change.h"
#include "sql/exec/execution.h"
#include "sql/types/io.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr SqlState kReservedName = "42939";
constexpr SqlState kObjectInUse = "55006";
// Normalising one takes quadratic time, and cannot be interrupted.
constexpr std::size_t kMaxPasswordBytes = 1024;

SqlError denied_to(std::string_view action, std::string detail) {
  return SqlError(sqlstate::kInsufficientPrivilege, "permission denied to {} role", action)
      .with_detail(std::move(detail));
}

void require_createrole(SchemaChange& change, std::string_view action) {
  if (!change.user().superuser && !change.user().creates_roles)
    throw denied_to(action, "That needs the CREATEROLE attribute.");
}

void require_manager(SchemaChange& change, const StoredRole& role, std::string_view action) {
  const StoredRole& user = change.user();
  require_createrole(change, action);
  if (user.superuser) return;
  if (role.superuser) throw denied_to(action, "Only a superuser may, since it is a superuser.");
  if (find_administrator(change.catalog(), user.oid, role.oid) == 0)
    throw denied_to(action, "That needs the ADMIN option on it.");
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

// Nobody gives or takes a power that he lacks himself.
void require_same_power(const StoredRole& user, const PgQuery__DefElem& option, bool is_new) {
  const std::string_view name = option.defname;
  const bool lacks = name == "superuser" || name == "createdb" ||
                     (name == "isreplication" && !user.replicates) ||
                     (name == "bypassrls" && !user.bypasses_policies);
  if (lacks && !user.superuser && (!is_new || option_flag(option)))
    throw denied_to(is_new ? "create" : "alter", "Only a role that has this attribute may give or take it.");
}

bool is_about_members(std::string_view option) {
  return option == "addroleto" || option == "rolemembers" || option == "adminmembers";
}

void apply_options(SchemaChange& change, StoredRole& role, NodeList options) {
  const std::map<std::string_view, bool StoredRole::*> flags{
      {"canlogin", &StoredRole::can_login},       {"superuser", &StoredRole::superuser},
      {"isreplication", &StoredRole::replicates}, {"inherit", &StoredRole::inherits},
      {"createrole", &StoredRole::creates_roles}, {"bypassrls", &StoredRole::bypasses_policies}};
  const bool is_new = role.oid == 0;
  std::set<std::string_view> given;
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = option.defname;
    if (!given.insert(name).second)
      throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options").at(option.location);
    require_same_power(change.user(), option, is_new);
    if (name == "password") {
      role.verifier = verifier_of(option);
    } else if (flags.contains(name)) {
      role.*flags.at(name) = option_flag(option);
    } else if (name == "connectionlimit") {
      role.connection_limit = static_cast<std::int32_t>(option_integer(option));
      if (role.connection_limit < -1)
        throw SqlError(sqlstate::kInvalidParameterValue, "invalid connection limit: {}",
                       role.connection_limit);
    } else if (name == "validUntil") {
      Arena arena;
      role.valid_until =
          parse_text(TypeId::kTimestampTz, option_text(option), change.runtime, arena).as_integer();
      role.expires = true;
    } else if (!(is_new && is_about_members(name)) && (name != "createdb" || option_flag(option))) {
      throw unsupported(fmt::format("role option {}", name), option.location);
    }
  }
}

// IN ROLE, ROLE and ADMIN.
void add_first_members(SchemaChange& change, Oid role, NodeList options) {
  for (const Node* node : options) {
    const std::string_view name = node->def_elem->defname;
    if (!is_about_members(name)) continue;
    for (const Node* item : NODES(*node->def_elem->arg->list, items)) {
      const PgQuery__RoleSpec& other = *item->role_spec;
      if (name != "addroleto") {
        add_member(change, role, find_role(change, other).oid,
                   {.admin = name == "adminmembers" ? std::optional(true) : std::nullopt});
      } else {
        add_member(change,
                   *other.rolename != 0 ? find_group(change, other.rolename) : find_role(change, other).oid,
                   role);
      }
    }
  }
}

// Call it under the lock of all roles.
void require_remaining_superuser(SchemaChange& change) {
  const auto can_manage = [](const auto& entry) { return entry.second.superuser && entry.second.can_login; };
  if (std::ranges::none_of(change.catalog().roles, can_manage))
    throw SqlError(sqlstate::kInsufficientPrivilege, "one superuser that can log in must remain");
}

SqlError role_in_use(const StoredRole& role, std::string detail) {
  return SqlError(sqlstate::kDependentObjectsExist,
                  "role \"{}\" cannot be dropped because some objects depend on it", role.name)
      .with_detail(std::move(detail));
}

void require_unused(const std::derived_from<Object> auto& object, const StoredRole& role) {
  if (roles_named_by(object).contains(role.oid))
    throw role_in_use(role, fmt::format("It owns {}, or has privileges or a policy there.", object.name));
}

void require_unnamed_by_roles(const Catalog& catalog, const StoredRole& role) {
  for (const auto& [name, other] : catalog.roles) {
    if (other.oid != role.oid && std::ranges::count(other.groups, role.oid, &GroupGrant::grantor) > 0)
      throw role_in_use(role, fmt::format("It has granted a role to {}.", name));
    for (const DefaultGrants& defaults : other.default_grants) {
      if ((other.oid == role.oid || defaults.grants.contains(role.oid)) &&
          (defaults.schema == 0 || !schema_name(catalog, defaults.schema).empty()))
        throw role_in_use(role, fmt::format("The default privileges of {} name it.", name));
    }
  }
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
  if (found == nullptr && find_any_role(change.catalog(), name) != nullptr)
    throw unsupported(fmt::format("using {} other than by making a role its member", name));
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
  if (!may_become(change.catalog(), change.user(), owner.oid)) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "must be able to SET ROLE \"{}\"", owner.name);
  }
  return owner.oid;
}

void change_owner(SchemaChange& change, Object& object, const PgQuery__RoleSpec& role) {
  if (find_role(change, role).oid == object.owner) return;
  give_to(object, new_owner(change, role));
  if (change.user().superuser) return;
  const ActingRole as_owner(change.runtime, object.owner);
  if (!change.runtime.may_in_schema(change.catalog(), object.schema, privilege::kCreate)) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied for schema {}",
                   schema_name(change.catalog(), object.schema));
  }
}

void create_role(SchemaChange& change, const PgQuery__CreateRoleStmt& statement) {
  require_createrole(change, "create");
  change.lock_roles();
  StoredRole role{.name = statement.role,
                  .can_login = statement.stmt_type == PG_QUERY__ROLE_STMT_TYPE__ROLESTMT_USER};
  if (role.name.starts_with("pg_")) throw SqlError(kReservedName, "role name \"{}\" is reserved", role.name);
  if (change.catalog().find_role(role.name) != nullptr) {
    throw SqlError(sqlstate::kDuplicateObject, "role \"{}\" already exists", role.name);
  }
  apply_options(change, role, NODES(statement, options));
  role.oid = change.new_oid();
  change.save(role);
  if (!change.user().superuser) {
    change.acquire(kDefinitionLock | change.user().oid, txn::LockMode::kExclusive);
    StoredRole creator = change.user();
    creator.groups.push_back({.group = role.oid, .admin = true, .inherit = false, .set = false});
    change.save(creator);
  }
  add_first_members(change, role.oid, NODES(statement, options));
}

void alter_role(SchemaChange& change, const PgQuery__AlterRoleStmt& statement) {
  const bool own = find_role(change, *statement.role).oid == change.user().oid;
  const bool only_password = std::ranges::all_of(NODES(statement, options), [](const Node* node) {
    return std::string_view(node->def_elem->defname) == "password";
  });
  if (!own || !only_password) require_manager(change, find_role(change, *statement.role), "alter");
  if (!only_password) change.lock_roles();
  StoredRole role = lock_role(change, *statement.role);
  // It may have become a superuser during the wait.
  if (role.oid != change.user().oid || !only_password) require_manager(change, role, "alter");
  apply_options(change, role, NODES(statement, options));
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
  const auto require_right = [&](const StoredRole& altered) {
    if (altered.oid != change.user().oid) require_manager(change, altered, "alter");
  };
  require_right(find_role(change, *statement.role));
  StoredRole role = lock_role(change, *statement.role);
  require_right(role);
  const PgQuery__VariableSetStmt& set = *statement.setstmt;
  if (set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI)
    throw unsupported("ALTER ROLE ... SET TRANSACTION");
  if (set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL) role.settings.clear();
  role.settings.erase(lowercase(set.name));
  if (const auto value = setting_value(set)) {
    check_stored_setting(change.runtime, set.name, *value);
    role.settings[lowercase(set.name)] = *value;
  }
  change.save(role);
}

void drop_roles(SchemaChange& change, const PgQuery__DropRoleStmt& statement) {
  require_createrole(change, "drop");
  change.lock_roles();
  for (const Node* node : NODES(statement, roles)) {
    if (statement.missing_ok != 0 && change.catalog().find_role(node->role_spec->rolename) == nullptr) {
      change.runtime.notice(kSuccess,
                            fmt::format("role \"{}\" does not exist, skipping", node->role_spec->rolename));
      continue;
    }
    const StoredRole role = lock_role(change, *node->role_spec);
    if (role.oid == change.user().oid || role.oid == change.runtime.login_oid ||
        role.oid == change.runtime.settings.effects().role)
      throw SqlError(kObjectInUse, "current user cannot be dropped");
    require_manager(change, role, "drop");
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
    remove_all_members(change, role.oid);
    require_unnamed_by_roles(change.catalog(), role);
    change.erase(role);
    if (change.runtime.services.may_write_new_formats()) keep_name_of(change.runtime.transaction, role);
    require_remaining_superuser(change);
  }
}

}  // namespace tideline::sql
