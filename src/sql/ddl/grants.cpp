// GRANT and REVOKE of privileges.
#include <algorithm>

#include "sql/ddl/routines.h"
#include "sql/ddl/views.h"
#include "sql/exec/temporary_ration.h"

namespace tideline::sql {
namespace {

constexpr SqlState kInvalidGrant = "0LP01";
constexpr Privileges kOnSequences = privilege::kSelect | privilege::kUpdate | privilege::kUsage;
constexpr Privileges kOnTables = privilege::kSelect | privilege::kInsert | privilege::kUpdate |
                                 privilege::kDelete | privilege::kTruncate | privilege::kReferences |
                                 privilege::kTrigger;

class Grant {
 public:
  Grant(SchemaChange& change, const PgQuery__GrantStmt& statement) : change_(change), statement_(statement) {}

  void on_relations(bool sequences) {
    for (const Node* object : NODES(statement_, objects)) {
      if (statement_.targtype == PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_OBJECT) {
        on_relation({change_.runtime, *object->range_var}, sequences);
        continue;
      }
      const Oid schema = change_.require_schema(object->string->sval);
      for (const auto& [name, relation] : change_.catalog().names) {
        if (name.first != schema || relation.kind == RelationKind::kIndex ||
            (relation.kind == RelationKind::kSequence) != sequences)
          continue;
        on_relation(QualifiedName(std::vector<std::string>{object->string->sval, name.second}), sequences);
      }
    }
  }

  void on_schemas() {
    for (const Node* object : NODES(statement_, objects)) {
      if (change_.require_schema(object->string->sval) == kPublicSchemaOid) {
        on_public_schema();
      } else {
        apply(lock_schema(change_, object->string->sval, txn::LockMode::kRead),
              privilege::kUsage | privilege::kCreate);
      }
    }
  }

  void on_routines() {
    const PgQuery__ObjectType kind = statement_.objtype;
    for (const Node* object : NODES(statement_, objects)) {
      if (statement_.targtype == PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_OBJECT) {
        apply(lock_routine(change_, *object->object_with_args, kind), privilege::kExecute);
        continue;
      }
      const Oid schema = change_.require_schema(object->string->sval);
      for (const auto& [oid, routine] : change_.catalog().routines) {
        if (routine->schema != schema || !is_of_kind(*routine, kind)) continue;
        const SchemaChange::Round round(change_);
        change_.require_owner(*routine, routine->kind());
        change_.lock(oid, txn::LockMode::kRead);
        if (const Routine* now = find_routine(change_.catalog(), oid)) apply(*now, privilege::kExecute);
      }
    }
  }

  // Every role that may log in may connect.
  void on_database() {
    const std::vector<Oid> roles = grantees();
    if (statement_.n_privileges == 0) throw unsupported("ALL PRIVILEGES on a database");
    for (const Node* node : NODES(statement_, privileges)) {
      const std::string_view name = node->access_priv->priv_name;
      if (name == "connect" && granting()) continue;
      if (name == "temporary" || name == "temp") {
        on_temporary_objects();
        continue;
      }
      if (name != "create" || std::ranges::count(roles, kEveryRole) > 0)
        throw unsupported(
            "a privilege on a database other than TEMPORARY, GRANT CONNECT and a role's CREATE");
      set_flag(&StoredRole::can_create_schemas, "the database");
    }
  }

 private:
  [[nodiscard]] bool granting() const { return statement_.is_grant != 0; }

  void require_superuser(std::string_view object) {
    if (!change_.user().superuser)
      throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied for {}", object);
  }

  void on_temporary_objects() {
    require_superuser("the database");
    change_.lock_roles();
    for (const Oid grantee : grantees()) change_.grant_temporary(grantee, granting());
  }

  void set_flag(bool StoredRole::* flag, std::string_view object) {
    require_superuser(object);
    for (const Node* grantee : NODES(statement_, grantees)) {
      if (grantee->role_spec->roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC) continue;
      StoredRole role = lock_role(change_, *grantee->role_spec);
      role.*flag = granting();
      change_.save(role);
    }
  }

  // Every role has USAGE, and PUBLIC never has CREATE.
  void on_public_schema() {
    const Privileges named = privileges(privilege::kUsage | privilege::kCreate);
    if (std::ranges::count(grantees(), kEveryRole) > 0 &&
        (named & (granting() ? privilege::kCreate : privilege::kUsage)) != 0)
      throw unsupported("changing PUBLIC's privileges on the schema public");
    if ((named & privilege::kCreate) != 0) set_flag(&StoredRole::can_create, "schema public");
  }

  [[nodiscard]] Privileges privileges(Privileges possible) const {
    // The last guards features that do not exist here.
    const std::map<std::string_view, Privileges> known{{"select", privilege::kSelect},
                                                       {"insert", privilege::kInsert},
                                                       {"update", privilege::kUpdate},
                                                       {"delete", privilege::kDelete},
                                                       {"usage", privilege::kUsage},
                                                       {"create", privilege::kCreate},
                                                       {"truncate", privilege::kTruncate},
                                                       {"references", privilege::kReferences},
                                                       {"execute", privilege::kExecute},
                                                       {"trigger", privilege::kTrigger},
                                                       {"maintain", 0}};
    Privileges named = statement_.n_privileges == 0 ? possible : 0;
    for (const Node* node : NODES(statement_, privileges)) {
      if (node->access_priv->n_cols > 0) throw unsupported("a privilege on columns");
      const auto found = known.find(node->access_priv->priv_name);
      if (found == known.end() || (found->second & ~possible) != 0) {
        throw SqlError(kInvalidGrant, "invalid privilege type {} for this object",
                       node->access_priv->priv_name);
      }
      // Among others it is what a dump has left of ALL.
      if (found->first == "maintain" && statement_.n_privileges == 1 && granting())
        throw unsupported("the privilege MAINTAIN");
      named |= found->second;
    }
    return named;
  }

  std::vector<Oid> grantees() {
    std::vector<Oid> roles;
    for (const Node* node : NODES(statement_, grantees)) {
      const bool everyone = node->role_spec->roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC;
      roles.push_back(everyone ? kEveryRole : find_role(change_, *node->role_spec).oid);
    }
    return roles;
  }

  void on_relation(const QualifiedName& name, bool as_sequence) {
    const SchemaChange::Round round(change_);
    const auto found = change_.lock(name, txn::LockMode::kRead);
    if (!found) throw change_.missing_relation(name);
    if (found->kind == RelationKind::kSequence)
      return apply(*change_.catalog().find_sequence(found->oid), kOnSequences);
    if (as_sequence) throw wrong_kind(name.name, "sequence");
    if (const View* view = find_view(change_.catalog(), found->oid)) return apply(*view, kOnTables);
    apply(change_.lock_table(name, txn::LockMode::kRead), kOnTables);
  }

  void apply(auto object, Privileges possible) {
    change_.require_owner(object, "relation");
    const Privileges named = privileges(possible);
    for (const Oid grantee : grantees()) {
      if (grantee == object.owner && !granting()) throw unsupported("revoking an owner's own privileges");
      Privileges& held = object.grants[grantee];
      held = static_cast<Privileges>(granting() ? held | named : held & ~named);
      if (held == 0) object.grants.erase(grantee);
    }
    change_.save(object);
  }

  SchemaChange& change_;
  const PgQuery__GrantStmt& statement_;
};

}  // namespace

void grant_privileges(SchemaChange& change, const PgQuery__GrantStmt& statement) {
  refuse_other_fields(statement.base,
                      {"is_grant", "targtype", "objtype", "objects", "privileges", "grantees", "behavior"});
  Grant grant(change, statement);
  const std::string type = enum_name(pg_query__object_type__descriptor, statement.objtype);
  if (type == "TABLE" || type == "SEQUENCE") return grant.on_relations(type == "SEQUENCE");
  if (names_routines(statement.objtype)) return grant.on_routines();
  if (type == "SCHEMA") return grant.on_schemas();
  if (type == "DATABASE") return grant.on_database();
  throw unsupported("a privilege on a " + type);
}

}  // namespace tideline::sql
