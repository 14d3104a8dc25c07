// What every DDL statement needs: locks, the newest catalog, names, and a way to save.
#pragma once

#include <set>
#include <vector>

#include "sql/catalog/roles.h"
#include "sql/exec/runtime.h"
#include "sql/parser/nodes.h"

namespace tideline::sql {

inline constexpr SqlState kSuccess = "00000";

// A relation's name as a statement writes it.
struct QualifiedName {
  QualifiedName(const Runtime& runtime, const PgQuery__RangeVar& name);
  explicit QualifiedName(std::vector<std::string> parts);
  void make_temporary();  // Throws if it names another schema.

  std::string schema;
  std::string name;
};

// A key is both a relation and a constraint.
enum class NameOf : std::uint8_t { kRelation, kConstraint, kKey };

// Those that its defaults, checks and triggers name.
[[nodiscard]] std::set<Oid> relations_used_by(const Table& table);
void add_relations_used_by(const StoredExpr& expr, std::set<Oid>& relations);

class SchemaChange {
 public:
  explicit SchemaChange(Runtime& session) : runtime(session), writer_(session.transaction) {}

  // Runs a statement. It is undone and made again if it would hold others up while it waits for a further
  // lock, or if that wait is part of a deadlock.
  static void run_giving_way(Runtime& runtime, const std::function<void(SchemaChange&)>& action);
  // The same under a snapshot, for DDL. It is also made again if its role has lost a right meanwhile (S12),
  // or a function whose default arguments it may have stored has got others.
  static void run(Runtime& runtime, const std::function<void(SchemaChange&)>& action);

  // One round of a loop that changes many objects. The catalogs that were first seen in it end with it.
  class Round {
   public:
    explicit Round(SchemaChange& change) : change_(change), kept_(change.seen_.size()) {}
    Round(const Round&) = delete;
    Round& operator=(const Round&) = delete;
    ~Round() { change_.seen_.resize(kept_); }

   private:
    SchemaChange& change_;
    std::size_t kept_;
  };

  // The newest, with this transaction's changes: after each it is loaded anew. Stays valid as long as this
  // object, or the present Round.
  const Catalog& catalog();
  const StoredRole& user() { return runtime.role(catalog()); }
  void require_owner(const Object& object, std::string_view kind);
  // Gives the schema to create in, having checked the user's right to. Nothing, after a notice, if the
  // relation exists and that is allowed.
  std::optional<Oid> may_create(const QualifiedName& name, bool if_not_exists);
  bool may_create_in(Oid schema, const std::string& name, bool if_not_exists);

  [[nodiscard]] Oid require_schema(std::string_view name);  // Throws 3F000.
  // The same, or for no name the first of the search path. The user must have the right to create in it.
  [[nodiscard]] Oid schema_to_create_in(std::string_view name);
  // Keeps a schema or a type from being changed or dropped until the transaction ends. Throws if it has gone.
  void rely_on(Oid schema_or_type);
  // What a column or a domain is being given.
  [[nodiscard]] NamedType use_type(const PgQuery__TypeName& name);
  void use_type(const NamedType& named, int location = -1);

  // Takes one lock: see catalog/lock_numbers.h.
  void acquire(std::uint64_t number, txn::LockMode mode);
  // Locks the relation, or an index's table, against other DDL and as `mode` says. Nothing if it does
  // not exist once the locks are held.
  std::optional<RelationName> lock(const QualifiedName& name, txn::LockMode mode);
  void lock(Oid relation, txn::LockMode mode);
  // Those two also lock a table's partitions, and keep out who would write it through its parents (S22). This
  // does not.
  void lock_alone(Oid relation, txn::LockMode mode);
  // acquire(), but lock() for a table in a tree of partitions.
  void acquire_in_tree(Oid table, txn::LockMode mode);
  // Before lock(), for work that may take hours. Other DDL then waits without holding writers up.
  void lock_for_long(Oid relation);
  // For LOCK TABLE, by PostgreSQL's number for the mode.
  void lock_in_mode(Oid table, int mode);
  // For a statement that is meant to run among payments: its waits hold them up for a few milliseconds at
  // first.
  void lock_gently();
  void lock_roles();
  // A copy to edit. Throws unless it exists, and is of this kind.
  Table lock_table(const QualifiedName& name, txn::LockMode mode);
  Sequence lock_sequence(const QualifiedName& name);
  std::vector<Sequence> lock_owned_sequences(const std::set<Oid>& tables);
  std::vector<Sequence> lock_owned_sequences(Oid table) { return lock_owned_sequences(std::set{table}); }

  // Gives the new relation's oid. Throws 42P07.
  Oid claim(Oid schema, const std::string& name);
  void release(Oid schema, const std::string& name);
  void rename(Oid schema, std::string& name, const std::string& to);
  // "table_column_suffix", with a number if that is taken.
  std::string choose_name(const Table& table, std::string_view columns, std::string_view suffix,
                          NameOf what = NameOf::kRelation);
  Oid new_oid() { return writer_.new_oid(); }
  [[nodiscard]] TreeId create_tree() const { return must(runtime.transaction.create_tree()); }
  void drop_tree(TreeId tree, std::string_view name = {}) const {
    must(runtime.transaction.drop_tree(tree, name));
  }

  template <class T>
  void save(const T& object) {
    save_unshown(object);
    runtime.show_catalog_edits();
    unshown_.clear();
  }
  // Spares loading the catalog anew for each of many objects. Locking one of them shows them all, so nobody
  // edits an outdated record. The caller ends with Runtime::show_catalog_edits().
  template <class T>
  void save_unshown(const T& object) {
    if constexpr (requires { has_rights_of_0_7(object); }) {
      if (has_rights_of_0_7(object)) require_raised_level();
    }
    note_change(object);
    if constexpr (std::derived_from<T, Object>) {
      rely_on_schema(object);
      changed_.insert(object.oid);
      unshown_.insert(object.oid);
    }
    if constexpr (std::same_as<T, Table>) {
      rely_on_others(object, roles_named_by(object), relations_used_by(object));
    } else if constexpr (std::derived_from<T, Object>) {
      rely_on_others(object, roles_named_by(object), {});
    }
    if constexpr (requires { types_used_by(object); }) {
      for (const Oid type : types_used_by(object)) rely_on(type);
      if constexpr (std::same_as<T, Table> || std::same_as<T, UserType>)
        require_lasting_types(object, types_used_by(object));
    }
    writer_.put(object);
    runtime.catalog_changed_unshown();
  }
  void grant_temporary(Oid grantee, bool granted) {
    audited_.insert("the database");
    writer_.grant_temporary(grantee, granted);
    runtime.catalog_changed();
  }
  void erase(const auto& object) {
    note_change(object);
    changed_.insert(object.oid);
    writer_.erase(object);
    runtime.catalog_changed();
  }

  [[nodiscard]] SqlError missing_relation(const QualifiedName& name);

  Runtime& runtime;
  bool is_drop = false;   // Then the owner of a schema counts as the owner of what it holds.
  bool cascades = false;  // Then the policies that need what it drops go too.
  // By referenced table: the partitions that it has yet to hear of, each with its newest key to it, or 0.
  std::map<Oid, std::vector<std::pair<Oid, Oid>>> untold_children;

 private:
  // As rely_on(), for these roles and relations.
  void rely_on_others(const Object& object, std::set<Oid> roles, const std::set<Oid>& relations);
  void require_raised_level() const;
  void note_change(const Object& object);
  void note_change(const StoredRole& role) { audited_.insert("role " + role.name); }
  void add_to_audit_trail();
  // Those on a relation are tested under its lock, and so cannot be lost.
  bool keeps_rights_of(const StoredRole& before);
  bool relies_on_same_defaults(const Catalog& seen);
  void acquire_above(Oid table, txn::LockMode mode);
  void rely_on_schema(const Object& object);
  Oid make_temporary_schema();
  void require_lasting_types(const Object& user, const std::set<Oid>& types);
  void require_whole_snapshot();

  CatalogWriter writer_;
  Duration patience_{};  // Zero for the usual.
  bool can_begin_again_ = false;
  bool holds_up_others_ = false;
  std::set<Oid> created_in_;
  std::set<Oid> locked_;
  std::set<Oid> changed_;
  std::set<Oid> unshown_;  // Those of them that catalog() may lack.
  std::vector<std::pair<CatalogPtr, MemoryCharge>> seen_;
  std::set<std::pair<Oid, std::string>> claimed_;
  std::set<Oid> relied_on_;
  std::set<std::string> audited_;  // The names of what it has changed, but for temporary objects.
};

[[nodiscard]] SqlError definition_conflict();  // 40001
[[nodiscard]] SqlError wrong_kind(std::string_view name, std::string_view expected);
// Throws 42809 unless it is a materialized view, or is none.
void require_kind(const Table& table, bool materialized);
// The caller saves it.
void give_empty_trees(SchemaChange& change, Table& table);
// With its indexes and any query, but not its own tree or what depends on it.
void erase_table(SchemaChange& change, const Table& table);
// What its owner had granted itself passes on too.
void give_to(Object& object, Oid owner);
[[nodiscard]] std::uint16_t require_column(const Table& table, const std::string& name);

// It has its name, but no columns yet. Nothing if it exists, and that is allowed.
[[nodiscard]] std::optional<Table> new_table(SchemaChange& change, const PgQuery__RangeVar& written,
                                             PgQuery__OnCommitAction on_commit, bool if_not_exists);
void create_table(SchemaChange& change, const PgQuery__CreateStmt& statement);
void alter_table(SchemaChange& change, const PgQuery__AlterTableStmt& statement);
void create_index(SchemaChange& change, const PgQuery__IndexStmt& statement);
void rename_object(SchemaChange& change, const PgQuery__RenameStmt& statement);
void reindex(SchemaChange& change, const PgQuery__ReindexStmt& statement);
void drop_relations(SchemaChange& change, const PgQuery__DropStmt& statement);
void set_comment(SchemaChange& change, const PgQuery__CommentStmt& statement);

// An index that writers keep in step once its transaction has committed, but that lacks older rows.
struct IndexBuild {
  Oid table;
  Oid index;
};
struct TransactionControl;
// Nothing if there is nothing to do.
std::optional<IndexBuild> begin_index_build(SchemaChange& change, const PgQuery__IndexStmt& statement);
IndexBuild restart_index_build(SchemaChange& change, const PgQuery__ReindexStmt& statement);
void finish_index_build(Runtime& runtime, const IndexBuild& build, const TransactionControl& control);
[[nodiscard]] bool is_concurrent(const PgQuery__ReindexStmt& statement);

// 2BP01, for such as "table t".
[[nodiscard]] SqlError has_dependents(const std::string& object);
// Whether a default or a check names the relation; and removing those that do.
[[nodiscard]] bool uses_relation(const Table& table, Oid relation);
void forget_relation(Table& table, Oid relation);
// Looks after all tables but its owner, which the caller is editing.
void drop_owned_sequence(SchemaChange& change, const Sequence& sequence, Oid owning_table, bool cascade);

void create_sequence(SchemaChange& change, const PgQuery__CreateSeqStmt& statement);
void alter_sequence(SchemaChange& change, const PgQuery__AlterSeqStmt& statement);
// These save it.
void apply_sequence_options(SchemaChange& change, Sequence& sequence, NodeList options);
void retype_sequence(SchemaChange& change, Sequence& sequence, TypeId type);
// For a serial or an identity column.
Oid create_column_sequence(SchemaChange& change, const Table& table, std::uint16_t column, NodeList options,
                           bool for_identity);
// A new tree, so that a rollback brings the old state back. Without a state, it starts again.
void renew_sequence(SchemaChange& change, Sequence& sequence, std::optional<txn::SequenceState> state);

void create_role(SchemaChange& change, const PgQuery__CreateRoleStmt& statement);
void alter_role(SchemaChange& change, const PgQuery__AlterRoleStmt& statement);
void alter_role_setting(SchemaChange& change, const PgQuery__AlterRoleSetStmt& statement);
void drop_roles(SchemaChange& change, const PgQuery__DropRoleStmt& statement);
void grant_roles(SchemaChange& change, const PgQuery__GrantRoleStmt& statement);
void grant_privileges(SchemaChange& change, const PgQuery__GrantStmt& statement);
void alter_default_privileges(SchemaChange& change, const PgQuery__AlterDefaultPrivilegesStmt& statement);
// One whom the user may make an owner.
Oid new_owner(SchemaChange& change, const PgQuery__RoleSpec& role);
// ALTER ... OWNER TO, for what lies in a schema. The caller saves it.
void change_owner(SchemaChange& change, Object& object, const PgQuery__RoleSpec& role);
const StoredRole& find_role(SchemaChange& change, const PgQuery__RoleSpec& role);
StoredRole lock_role(SchemaChange& change, const PgQuery__RoleSpec& role);  // A copy to edit.

}  // namespace tideline::sql
