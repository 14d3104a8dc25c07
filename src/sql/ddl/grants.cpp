// GRANT and REVOKE of privileges.
#include <algorithm>

#include "sql/catalog/lock_numbers.h"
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
constexpr Privileges kOnColumns =
    privilege::kSelect | privilege::kInsert | privilege::kUpdate | privilege::kReferences;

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

  // ALTER DEFAULT PRIVILEGES, for one role and one schema or else 0.
  void on_future_objects(StoredRole& owner, Oid schema) {
    using Kind = DefaultGrants::Kind;
    const std::map<std::string, std::pair<Kind, Privileges>> kinds{
        {"TABLE", {Kind::kTable, kOnTables}},
        {"SEQUENCE", {Kind::kSequence, kOnSequences}},
        {"FUNCTION", {Kind::kRoutine, privilege::kExecute}},
        {"SCHEMA", {Kind::kSchema, privilege::kUsage | privilege::kCreate}}};
    const std::string type = enum_name(pg_query__object_type__descriptor, statement_.objtype);
    if (!kinds.contains(type)) throw unsupported("a privilege on a " + type);
    const auto [kind, possible] = kinds.at(type);
    if (kind == Kind::kSchema && schema != 0)
      throw SqlError(kInvalidGrant, "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");

    const Grants usual = schema == 0 ? usual_grants(kind) : Grants();
    std::vector<DefaultGrants>& all = owner.default_grants;
    auto entry = std::ranges::find_if(all, [&, wanted = kind](const DefaultGrants& each) {
      return each.schema == schema && each.kind == wanted;
    });
    if (entry == all.end()) entry = all.insert(entry, {change_.new_oid(), schema, kind, usual});
    change(entry->grants, privileges(possible), schema == 0 ? owner.oid : kNoOwner);
    if (schema == 0) entry->grants.erase(owner.oid);
    if (entry->grants == usual) all.erase(entry);
  }

 private:
  static constexpr Oid kNoOwner = UINT32_MAX;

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

  [[nodiscard]] static Privileges privilege_named(std::string_view name, Privileges possible) {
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
    const auto found = known.find(name);
    if (found == known.end() || (found->second & ~possible) != 0)
      throw SqlError(kInvalidGrant, "invalid privilege type {} for this object", name);
    return found->second;
  }

  // Those on the whole object.
  [[nodiscard]] Privileges privileges(Privileges possible, bool has_columns = false) const {
    Privileges named = statement_.n_privileges == 0 ? possible : 0;
    for (const Node* node : NODES(statement_, privileges)) {
      const std::string_view name = node->access_priv->priv_name;
      if (node->access_priv->n_cols > 0) {
        if (!has_columns) throw SqlError(kInvalidGrant, "column privileges are only valid for relations");
        continue;
      }
      // Among others it is what a dump has left of ALL.
      if (name == "maintain" && statement_.n_privileges == 1 && granting())
        throw unsupported("the privilege MAINTAIN");
      named |= privilege_named(name, possible);
    }
    return named;
  }

  void change(Grants& grants, Privileges named, Oid owner = kNoOwner) {
    for (const Oid grantee : grantees()) {
      if (grantee == owner && named != 0 && !granting())
        throw unsupported("revoking an owner's own privileges");
      Privileges& held = grants[grantee];
      held = static_cast<Privileges>(granting() ? held | named : held & ~named);
      if (held == 0) grants.erase(grantee);
    }
  }

  void change_columns(Object& relation, Privileges on_whole) {
    const std::vector<MentionedColumn> columns = columns_of(change_.catalog(), relation.oid);
    for (const Node* node : NODES(statement_, privileges)) {
      const std::string_view name = node->access_priv->priv_name;
      for (const std::string& named : strings_of(NODES(*node->access_priv, cols))) {
        const Privileges held = name.empty() ? kOnColumns : privilege_named(name, kOnColumns);
        const auto column = std::ranges::find(columns, named, &MentionedColumn::name);
        if (column == columns.end()) {
          throw SqlError(sqlstate::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", named,
                         relation.name);
        }
        change(relation.column_grants[column->number], held);
      }
    }
    // What is revoked on the whole is revoked on each column too.
    for (auto& [number, grants] : relation.column_grants) {
      if (!granting()) change(grants, on_whole);
    }
    std::erase_if(relation.column_grants, [](const auto& entry) { return entry.second.empty(); });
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
    const Privileges named = privileges(possible, possible == kOnTables);
    change(object.grants, named, object.owner);
    if (possible == kOnTables) change_columns(object, named);
    change_.save(object);
  }

  SchemaChange& change_;
  const PgQuery__GrantStmt& statement_;
};

}  // namespace

void alter_default_privileges(SchemaChange& change, const PgQuery__AlterDefaultPrivilegesStmt& statement) {
  refuse_other_fields(statement.action->base,
                      {"is_grant", "targtype", "objtype", "privileges", "grantees", "behavior"});
  change.lock_roles();  // So that no grantee is dropped meanwhile.
  std::vector<Oid> schemas;
  std::vector<Oid> owners;
  for (const Node* option : NODES(statement, options)) {
    const bool names_schemas = std::string_view(option->def_elem->defname) == "schemas";
    if (!(names_schemas ? schemas : owners).empty())
      throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options");
    for (const Node* item : NODES(*option->def_elem->arg->list, items)) {
      names_schemas ? schemas.push_back(change.require_schema(item->string->sval))
                    : owners.push_back(find_role(change, *item->role_spec).oid);
    }
  }
  if (schemas.empty()) schemas.push_back(0);
  if (owners.empty()) owners.push_back(change.user().oid);
  for (const Oid oid : owners) {
    if (!change.user().acts_for(oid))
      throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to change default privileges");
    change.acquire(kDefinitionLock | oid, txn::LockMode::kExclusive);
    StoredRole owner = *change.catalog().find_role(oid);
    for (const Oid schema : schemas) Grant(change, *statement.action).on_future_objects(owner, schema);
    change.save(owner);
  }
}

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
