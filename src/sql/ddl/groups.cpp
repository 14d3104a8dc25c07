#include "sql/ddl/groups.h"

#include "sql/catalog/lock_numbers.h"
#include "sql/system/objects.h"

namespace tideline::sql {
namespace {

constexpr SqlState kInvalidGrantOperation = "0LP01";

StoredRole lock_member(SchemaChange& change, Oid member) {
  change.acquire(kDefinitionLock | member, txn::LockMode::kExclusive);
  return *change.catalog().find_role(member);
}

GroupGrant* find_grant(StoredRole& member, Oid group, Oid grantor) {
  const auto found = std::ranges::find_if(member.groups, [&](const GroupGrant& grant) {
    return grant.group == group && grant.grantor == grantor;
  });
  return found == member.groups.end() ? nullptr : &*found;
}

// Checks that the user may grant or revoke the group, and gives the role on whose behalf.
Oid choose_grantor(SchemaChange& change, Oid group, const PgQuery__RoleSpec* named, bool grants) {
  const Catalog& catalog = change.catalog();
  const StoredRole& user = change.user();
  const StoredRole& granted = *find_any_role(catalog, group);
  const auto denied = [&](std::string detail) {
    return SqlError(sqlstate::kInsufficientPrivilege, "permission denied to {} role \"{}\"",
                    grants ? "grant" : "revoke", granted.name)
        .with_detail(std::move(detail));
  };
  const Oid administrator =
      user.superuser ? 0 : find_administrator(catalog, user.oid, group, &GroupGrant::inherit);
  if (!user.superuser && granted.superuser) throw denied("Only a superuser may, since it is a superuser.");
  if (!user.superuser && administrator == 0) throw denied("That needs the ADMIN option on it.");
  if (named == nullptr) return administrator;

  const StoredRole& grantor = find_role(change, *named);
  if (!user.acts_for(grantor.oid)) throw denied("That needs the privileges of the grantor.");
  if (find_administrator(catalog, grantor.oid, group, &GroupGrant::inherit) == grantor.oid)
    return grantor.oid;
  if (grants && !grantor.superuser) throw denied("The grantor must have the ADMIN option on it.");
  return grantor.superuser ? 0 : grantor.oid;
}

// Whether a chain of grants of the ADMIN option leads from a superuser to `role`, and avoids those `seen`.
bool administers_without(const Catalog& catalog, Oid role, Oid group, std::set<Oid>& seen) {
  if (role == 0) return true;
  const StoredRole* holder = seen.insert(role).second ? catalog.find_role(role) : nullptr;
  return holder != nullptr && std::ranges::any_of(holder->groups, [&](const GroupGrant& grant) {
           return grant.group == group && grant.admin &&
                  administers_without(catalog, grant.grantor, group, seen);
         });
}

void remove_member(SchemaChange& change, Oid group, Oid member, Oid grantor, const MembershipOptions& options,
                   bool cascade) {
  StoredRole role = lock_member(change, member);
  GroupGrant* grant = find_grant(role, group, grantor);
  if (grant == nullptr) {
    return change.runtime.warn(
        "01000", fmt::format(R"(role "{}" has not been granted membership in role "{}" by this grantor)",
                             role.name, role_name(change.catalog(), group)));
  }
  const bool was_admin = grant->admin;
  if (options.admin) grant->admin = false;
  if (options.inherit) grant->inherit = false;
  if (options.set) grant->set = false;
  if (!options.admin && !options.inherit && !options.set) std::erase(role.groups, GroupGrant(*grant));
  change.save(role);

  const auto administers = [group](const GroupGrant& each) { return each.group == group && each.admin; };
  if (!was_admin || std::ranges::any_of(role.groups, administers)) return;
  for (const auto& [name, other] : change.catalog().roles) {
    StoredRole now = *change.catalog().find_role(other.oid);
    if (find_grant(now, group, member) == nullptr) continue;
    if (!cascade)
      throw SqlError(sqlstate::kDependentObjectsExist, "dependent privileges exist")
          .with_hint("Use CASCADE to revoke them too.");
    remove_member(change, group, other.oid, member, {}, true);
  }
}

// They come as the "columns" of a first item: see parser/newer_syntax.cpp.
void read_options(const PgQuery__AccessPriv& item, MembershipOptions& options) {
  if (std::string_view(item.priv_name) != "with")
    throw SqlError(kInvalidGrantOperation, "column names cannot be included in GRANT/REVOKE ROLE");
  for (const std::string& option : strings_of(NODES(item, cols))) {
    const std::string name = option.substr(0, option.find(' '));
    const bool value = !option.ends_with(" false");
    if (name != "admin" && name != "inherit" && name != "set")
      throw SqlError(sqlstate::kSyntaxError, "unrecognized role option \"{}\"", name);
    (name == "admin" ? options.admin : (name == "set" ? options.set : options.inherit)) = value;
  }
}

}  // namespace

Oid find_group(SchemaChange& change, std::string_view name) {
  if (const StoredRole* found = find_any_role(change.catalog(), name)) return found->oid;
  if (name.starts_with("pg_")) throw unsupported(fmt::format("the role {}", name));
  throw SqlError(sqlstate::kUndefinedObject, "role \"{}\" does not exist", name);
}

void add_member(SchemaChange& change, Oid group, Oid member, const MembershipOptions& options) {
  const Oid grantor = choose_grantor(change, group, options.grantor, true);
  StoredRole role = lock_member(change, member);
  const std::string name = role_name(change.catalog(), group);
  if (std::ranges::count(groups_of(change.catalog(), group), member) > 0)
    throw SqlError(kInvalidGrantOperation, R"(role "{}" is a member of role "{}")", name, role.name);
  if (std::set seen{member};
      options.admin == true && !administers_without(change.catalog(), grantor, group, seen))
    throw SqlError(kInvalidGrantOperation, "ADMIN option cannot be granted back to your own grantor");

  const GroupGrant* known = find_grant(role, group, grantor);
  GroupGrant grant =
      known != nullptr ? *known : GroupGrant{.group = group, .grantor = grantor, .inherit = role.inherits};
  grant.admin = options.admin.value_or(grant.admin);
  grant.inherit = options.inherit.value_or(grant.inherit);
  grant.set = options.set.value_or(grant.set);
  if (known != nullptr && grant == *known) {
    return change.runtime.notice(
        kSuccess,
        fmt::format(R"(role "{}" has already been granted membership in role "{}")", role.name, name));
  }
  if (known != nullptr) std::erase(role.groups, GroupGrant(*known));
  role.groups.push_back(grant);
  change.save(role);
}

void remove_all_members(SchemaChange& change, Oid group) {
  for (const auto& [name, seen] : change.catalog().roles) {
    if (std::ranges::count(seen.groups, group, &GroupGrant::group) == 0) continue;
    const SchemaChange::Round round(change);
    StoredRole member = lock_member(change, seen.oid);
    std::erase_if(member.groups, [group](const GroupGrant& grant) { return grant.group == group; });
    change.save(member);
  }
}

void grant_roles(SchemaChange& change, const PgQuery__GrantRoleStmt& statement) {
  refuse_other_fields(statement.base,
                      {"granted_roles", "grantee_roles", "is_grant", "admin_opt", "grantor", "behavior"});
  MembershipOptions options{.grantor = statement.grantor};
  if (statement.admin_opt != 0) options.admin = true;
  const bool grants = statement.is_grant != 0;
  for (const Node* item : NODES(statement, granted_roles)) {
    if (item->access_priv->n_cols > 0) {
      read_options(*item->access_priv, options);
      continue;
    }
    // Nobody may keep others waiting for what he could not change.
    (void)choose_grantor(change, find_group(change, item->access_priv->priv_name), options.grantor, grants);
    change.lock_roles();
    const Oid group = find_group(change, item->access_priv->priv_name);
    for (const Node* grantee : NODES(statement, grantee_roles)) {
      const SchemaChange::Round round(change);
      const Oid member = find_role(change, *grantee->role_spec).oid;
      grants ? add_member(change, group, member, options)
             : remove_member(change, group, member, choose_grantor(change, group, options.grantor, false),
                             options, statement.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
    }
  }
}

}  // namespace tideline::sql
