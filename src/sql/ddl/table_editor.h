#pragma once

#include "sql/ddl/rebuild.h"

namespace tideline::sql {

// Collects changes to the definition of a new or a locked table, then brings its trees in line.
class TableEditor {
 public:
  // In place of an action that open statements and pending events can live with.
  static constexpr std::string_view kMayBeInUse{};

  // A table without a tree is new. `action` names the statement, for errors.
  TableEditor(SchemaChange& change, Table table, std::string_view action = "ALTER TABLE");

  [[nodiscard]] Table& table() { return table_; }
  void let_partitions_be_in_use() { may_have_events_ = true; }

  // In columns.cpp. A new column's keys and checks wait for add_column_constraints(), since they may
  // name later columns.
  void add_column(const PgQuery__ColumnDef& definition);
  void override_column(const PgQuery__ColumnDef& definition);  // In a new partition.
  void drop_column(std::uint16_t column, bool cascade);
  void change_type(std::uint16_t column, const PgQuery__ColumnDef& definition);
  void set_default(std::uint16_t column, const Node* expression);
  void set_not_null(std::uint16_t column, bool required);
  void declare_not_null(std::uint16_t column);  // As the table's own, even if it also inherits that.
  void add_identity(std::uint16_t column, const PgQuery__Constraint& constraint);
  void drop_identity(std::uint16_t column, bool missing_ok);
  void alter_identity(std::uint16_t column, NodeList options);

  // In generated_columns.cpp.
  void drop_generation(std::uint16_t index, bool missing_ok);

  // In table_editor.cpp.
  void add_column_constraints(const PgQuery__ColumnDef& definition);
  void add_constraint(const PgQuery__Constraint& constraint) { add_constraint(constraint, nullptr); }
  void drop_constraint(const std::string& name, bool missing_ok, bool cascade);
  void validate_constraint(const std::string& name);
  // Has save() rewrite the table and its indexes as they are. Readers go on in the old trees (S1), but row
  // locks would not move with their rows.
  static constexpr txn::LockMode kLockToCopy = txn::LockMode::kBlockRowLocks;
  void copy_to_new_trees() { rewrites_ = only_copies_ = true; }
  void save();

  // In indexes.cpp.
  Index& add_index(const PgQuery__IndexStmt& statement);
  void drop_index(const std::string& name, bool cascade);
  void rebuild_index(Index& index);

  // In foreign_keys.cpp.
  void alter_constraint(const PgQuery__Constraint& constraint);
  void set_persistence(Persistence persistence);

  // In inheritance.cpp. save() gives each partition these steps, and then the table's constraints, indexes
  // and row triggers.
  using Step = std::function<void(TableEditor&)>;
  void pass_down(Step step) { steps_.push_back(std::move(step)); }
  void keep_from_partitions() { only_ = true; }  // ONLY.
  void partition_by(const PgQuery__PartitionSpec& spec);
  void inherit_column(const Column& column);
  void join(const Table& parent, PartitionBound bound);
  void leave_parent();
  // Without its name.
  Index& add_index_like(const Index& model);

  // In table_copies.cpp, for a new table. LIKE takes two steps, as a column with constraints does.
  void add_plain_column(const std::string& name, NamedType type);
  void add_columns_like(const PgQuery__TableLikeClause& like);
  void add_constraints_like(const PgQuery__TableLikeClause& like);

 private:
  struct WrittenKey {
    PgQuery__Constraint constraint;
    const char* column;
  };

  [[nodiscard]] bool is_new() const { return before_.tree == TreeId{}; }
  // Without `columns`, it may name none.
  StoredExpr bind(const Node& expression, const Table* columns, std::string_view construct,
                  const std::function<ExprPtr(ExprBinder&, const ExprPtr&)>& coerce);
  StoredExpr bind_condition(const Node& expression, std::string_view construct);
  void bind_indexes_again();
  void bind_again(Check& check);
  void bind_again();
  void check_retyped();
  // `column` is null for a table constraint.
  void add_constraint(const PgQuery__Constraint& constraint, const char* column);
  void add_check(const PgQuery__Constraint& constraint);
  void require_new_constraint(const std::string& name) const;
  [[nodiscard]] SqlError missing_constraint(const std::string& name) const;
  void update_trees();

  void give_type(Column& column, const PgQuery__TypeName& name);
  void apply_column_options(std::uint16_t column, const PgQuery__ColumnDef& definition, bool serial);
  StoredExpr bind_default(const Column& column, const Node& expression);
  void name_not_null(Column& column, const std::string& name);
  void draw_from_sequence(std::uint16_t column, NodeList options, bool for_identity);
  void fill_existing_rows(Column& column);
  void drop_what_reads(std::uint16_t column, bool cascade);
  void renumber_after(std::uint16_t dropped);
  ExprPtr bind_conversion(std::uint16_t column, const Column& retyped, const Node* using_clause);
  void retype_dependents(std::uint16_t column, Type old_type, bool keeps_values);
  [[nodiscard]] Sequence identity_sequence(std::uint16_t column);

  void set_generation(Column& column, const Node& expression);
  void generate_column(std::uint16_t index, const Node& expression);
  [[nodiscard]] std::optional<std::uint16_t> generated_from(std::uint16_t source) const;

  void add_key(const PgQuery__Constraint& constraint, const std::vector<std::string>& columns);
  void adopt_index(const PgQuery__Constraint& constraint);
  [[nodiscard]] KeyPart column_part(const std::string& column) const;
  KeyPart expression_part(const Node& expression);
  void add_part(Index& index, KeyPart part);
  void include(Index& index, const std::string& column);
  void make_primary(Index& index);
  Index& name_and_add(Index index, std::vector<std::string> headings, std::string_view suffix);

  // Foreign keys come last, since they may refer to keys that the statement makes later.
  void add_foreign_keys();
  void add_foreign_key(const WrittenKey& written);
  // This table itself, as edited so far, or else the newest version of another.
  const Table& lock_related(Oid table, txn::LockMode mode);
  [[nodiscard]] const Table& related(const Catalog& catalog, Oid table) const;  // The same, with no lock.
  const Table& lock_parent(const PgQuery__RangeVar& name);
  void for_each_key_to_here(const std::function<void(const Table& child, const ForeignKey&)>& visit);
  void drop_foreign_keys(const std::function<bool(const ForeignKey&)>& doomed);
  void drop_keys_to(const Index& index, bool cascade);
  void retype_foreign_keys(std::uint16_t column, bool keeps_values);
  void check_retyped_key(Oid key);
  [[nodiscard]] bool retyped_keys_are_overtaken();
  void renew_retyped_keys();
  void update_parents();
  void verify_foreign_keys();

  void store();
  void fit_partitioning();
  void update_partitions();
  void follow(const Table& parent_before, const Table& parent);
  void follow_columns(const Table& parent_before, const Table& parent);
  void follow_checks(const Table& parent);
  void follow_indexes(const Table& parent);
  void follow_foreign_keys(const Table& parent);
  void follow_triggers(const Table& parent);
  [[nodiscard]] bool is_being_attached() const { return !is_new() && before_.partition_of == 0; }

  SchemaChange& change_;
  Table before_;
  Table table_;
  bool may_have_events_;
  std::vector<ExprPtr> sources_;  // For each column, its value in terms of a row of `before_`.
  std::vector<WrittenKey> written_keys_;
  NewConstraints unverified_;
  std::set<std::pair<Oid, Oid>> unverified_keys_;  // Each child, and its foreign key.
  std::set<std::string> named_keys_;               // By the user.
  std::set<std::string> retyped_;
  std::map<Oid, Oid> retyped_keys_;  // The foreign keys of those columns, each with its child.
  bool rewrites_ = false;
  bool only_copies_ = false;
  std::vector<Step> steps_;
  bool only_ = false;
  bool cascades_ = false;  // An index was dropped so.
};

[[nodiscard]] StoredExpr to_stored(const ExprPtr& bound, std::span<const std::string> columns,
                                   Runtime& runtime, RowNames rows = RowNames::kNone);
// Throws 40001 if an old snapshot has found a relation for it whose name now means another.
void require_newest_relations(const Expr& expr, Runtime& runtime);
// As in PostgreSQL, a bare NULL is no default, unless it overrides that of a domain.
void drop_if_null(StoredExpr& default_value, Oid domain);
// Every node binds them while all its sessions wait, so their text is limited. What is larger already may
// stay.
void limit_expressions(const std::vector<const StoredExpr*>& now,
                       const std::vector<const StoredExpr*>& before);
// Accepts only those that cannot change a result.
void check_storage_options(NodeList options, bool of_table = false);
// Refuses those that PostgreSQL keeps for itself, so that a dump loads there.
void check_column_name(std::string_view name);
// Throws unless the part's type can be indexed, by its operator class if it names one.
void check_key_part(const Index& index, const KeyPart& part);
// Of CREATE INDEX: its method, and what goes with that.
void check_index_method(const PgQuery__IndexStmt& statement);

// For an index's expression or predicate, if there is one.
void require_immutable(const StoredExpr& expr);

// Throws if the rows of a foreign key's parent could go while its children stay.
void require_lasting_parent(const Table& child, const Table& parent);

// For DROP TABLE. The tables in `going` are dropped with it.
void drop_foreign_keys_of(SchemaChange& change, Oid table, const std::set<Oid>& going, bool cascade);

}  // namespace tideline::sql
