// What statements see of their session: its transaction, settings and role, and the frame of the one that
// runs.
#pragma once

#include <atomic>
#include <map>
#include <stop_token>

#include "runtime/task.h"
#include "sql/audit.h"
#include "sql/catalog/given_numbers.h"
#include "sql/catalog/namespaces.h"
#include "sql/catalog/store.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/client.h"
#include "sql/error.h"
#include "sql/exec/event_queue.h"
#include "sql/exec/row_listener.h"
#include "sql/exec/statement_frame.h"
#include "sql/settings.h"
#include "sql/spill/workspace.h"

namespace tideline::sql {

class Engine;
class Exchange;
class Notifier;
class SerialReads;
class StatementRunner;
class StatementTotals;
struct SystemView;

namespace routine {
class Programs;
[[nodiscard]] std::shared_ptr<Programs> make_programs(MemoryBudget& budget);
}  // namespace routine

[[nodiscard]] std::shared_ptr<Exchange> make_exchange(const MemoryBudget& budget);
[[nodiscard]] std::shared_ptr<StatementTotals> make_statement_totals();
class WrittenRows;
[[nodiscard]] std::shared_ptr<WrittenRows> make_written_rows();
class TemporaryRations;
[[nodiscard]] std::shared_ptr<TemporaryRations> make_temporary_rations();
// Counts the threads that run statements, from zero.
[[nodiscard]] std::size_t thread_number();

// What all sessions of an engine share.
struct Services {
  Engine& engine;
  txn::Database& database;
  CatalogCache catalogs;
  Workspace workspace;
  std::vector<RowListenerSource> row_listeners;   // Fixed before any statement is planned.
  std::atomic<bool> has_dropped_columns = false;  // Or had. Until then, ColumnEraser need not look.
  bool read_only = false;                         // For these two, see EngineOptions.
  const std::atomic<bool>* sessions_may_write = nullptr;
  std::function<bool()> may_write_new_formats = [] { return true; };  // Likewise.
  std::shared_ptr<routine::Programs> programs = routine::make_programs(workspace.budget);
  AbandonedSchemas abandoned_schemas;
  std::shared_ptr<Exchange> exchange = make_exchange(workspace.budget);
  std::shared_ptr<StatementTotals> totals = make_statement_totals();
  std::shared_ptr<StatementTotals> nested_totals = make_statement_totals();  // Of those inside functions.
  std::shared_ptr<WrittenRows> written_rows = make_written_rows();
  std::shared_ptr<TemporaryRations> temporary_rations = make_temporary_rations();

  [[nodiscard]] bool leads() const {
    return sessions_may_write != nullptr ? sessions_may_write->load() : database.writable();
  }
};

// What BEGIN and SET TRANSACTION choose.
struct TransactionMode {
  IsolationLevel isolation = IsolationLevel::kReadCommitted;
  bool read_only = false;
  bool deferrable = false;
  bool has_queried = false;
  bool in_savepoint = false;
  bool is_explicit = false;
  bool has_moved = false;               // See Runtime::move_to_present().
  bool has_outwaited_snapshot = false;  // Its snapshot lacks what tideline_await_lsn() waited for.
  // Under REPEATABLE READ, an index that the transaction built holds rows newer than its snapshot.
  bool built_index = false;
  std::vector<TreeId> newer_tables;              // Likewise those that it rewrote, if they had changed since.
  std::map<TreeId, std::uint64_t> loaded_trees;  // Each with the number of writes that came before its rows.
  std::string as_of;                             // The moment that it has gone back to, if any.

  [[nodiscard]] bool serializable() const { return isolation == IsolationLevel::kSerializable; }
  // Whether statements have the transaction's first snapshot.
  [[nodiscard]] bool repeatable() const {
    return isolation == IsolationLevel::kRepeatableRead || (serializable() && !has_moved);
  }
  [[nodiscard]] bool in_past() const { return !as_of.empty(); }
};

struct ListedCursor {
  std::string name;
  std::string statement;
  bool is_holdable = false;
  std::int64_t created_at = 0;
};

class Runtime final : public Environment {
 public:
  Runtime(Services& services, Client& client, std::uint32_t session, std::string database,
          std::stop_token killed);

  // That of the innermost statement. All that follows about "the statement" is kept there.
  [[nodiscard]] StatementFrame& frame() const { return *frame_; }
  // While it lives, a statement works inside the present one. Throws 54001.
  class InFrame {
   public:
    static constexpr std::size_t kMaxDepth = 1000;

    InFrame(Runtime& runtime, StatementFrame& inner) : runtime_(runtime), caller_(runtime.frame_) {
      runtime.enter(inner);
    }
    InFrame(const InFrame&) = delete;
    InFrame& operator=(const InFrame&) = delete;
    ~InFrame() { runtime_.frame_ = caller_; }

   private:
    Runtime& runtime_;
    StatementFrame* caller_;
  };

  // A statement's snapshot. catalog() is then the catalog that it sees, so that tables, indexes and
  // rows always agree, on a standby too.
  [[nodiscard]] txn::Snapshot take_snapshot();
  // While it lives, take_snapshot() gives this one. The statement must not write meanwhile.
  class AsOf {
   public:
    AsOf(Runtime& runtime, txn::Snapshot snapshot) : frame_(runtime.frame()) {
      frame_.fixed_snapshot_ = std::move(snapshot);
    }
    AsOf(const AsOf&) = delete;
    AsOf& operator=(const AsOf&) = delete;
    ~AsOf() { frame_.fixed_snapshot_ = {}; }

   private:
    StatementFrame& frame_;
  };
  // While it lives, the functions that an expression calls outside any plan see a new snapshot.
  class SeenByCallees {
   public:
    explicit SeenByCallees(Runtime& runtime)
        : snapshot_(runtime.take_snapshot()), seen_(runtime.frame().callers_snapshot, &snapshot_) {}

   private:
    txn::Snapshot snapshot_;
    Override<const txn::Snapshot*> seen_;
  };
  // Throws unless the present statement may run another inside itself.
  void require_nestable() const;
  // Before a function does what is not immutable.
  void require_not_for_index() const;
  // Whether a new snapshot would have the same catalog().
  [[nodiscard]] bool has_newest_catalog();
  // Makes it so. Before the first query that takes no snapshot, which a LOCK may yet have to precede.
  void take_newest_catalog();
  // For a stable function: catalog() becomes the one that its queries would have.
  void take_own_definitions();
  // What system views list for a plan of that catalog. In a stable function, they lack the newer definitions.
  [[nodiscard]] const Catalog& listed_catalog(const CatalogPtr& planned) const;
  // Whether a subscription writes through this session.
  [[nodiscard]] bool is_replica() const { return settings.effects().is_replica; }
  // Whether the statement stands for one row's change on a publisher. It then changes one row at most, even
  // among equal ones, and fires no triggers for statements.
  [[nodiscard]] bool is_applying_row() const { return applies_row_change && frame_ == &outermost_; }
  // After a SET in the middle of a client's statement.
  void heed_lock_timeout() { transaction.set_lock_timeout(settings.effects().lock_timeout); }
  [[nodiscard]] const CatalogPtr& shared_catalog() const { return frame_->view_.catalog; }
  const Catalog& catalog() override { return *frame_->view_.catalog; }
  Casing casing() override { return (shared_catalog() ? shared_catalog() : latest_catalog())->casing; }
  // As of now, at either isolation level. Valid until the next call.
  const CatalogPtr& latest_catalog();
  // After the transaction has changed the catalog, or undone a change.
  void catalog_changed() {
    ++catalog_edits_;
    writes_with_all_edits_ = UINT64_MAX;
    has_unshown_edits_ = false;
  }
  // Instead, for one of many changes that do not look at one another. Catalogs may lack it until
  // show_catalog_edits(), or until a statement begins inside this one.
  void catalog_changed_unshown() { has_unshown_edits_ = true; }
  void show_catalog_edits() {
    if (has_unshown_edits_) catalog_changed();
  }
  // Between transactions, when the client may be silent for long. Nothing may then use catalog() until
  // regain_catalog().
  void let_go_of_catalogs();
  void regain_catalog();
  // Throws 40001 if the table is no longer as `seen` has it, for a writer would miss a new index. Likewise
  // if a column's domain has another default, or a default partition has a new sibling.
  void require_unchanged(const Catalog& seen, const Object& table);
  // Throws 40001 if it is gone, its schema has been renamed, or its name in `seen` now means another.
  void require_not_replaced(const Catalog& seen, const Object& relation);
  // Throws 40001 or 0A000 if it was rewritten with rows that are newer than the snapshot.
  void require_rows_of_snapshot(const Table& table) const;
  // Whether that holds for an index of it, or of a partition that may share its plan.
  [[nodiscard]] bool has_newer_index(const Table& table) const;

  // The labels of enums and the constraints of domains are the newest, however old the snapshot.
  // take_snapshot() sees to that; a statement calls this when it goes on after a wait or a pause.
  void take_newest_labels();
  // For a query that goes on after other statements. Types that have been dropped since it was planned are
  // found in `planned`, until the next take_snapshot().
  void keep_types_of(const CatalogPtr& planned);
  // Where to find the labels or constraints of a user's type. Helpers may ask too.
  [[nodiscard]] const Catalog& catalog_of_type(Oid type) const;
  [[nodiscard]] const UserType* find_enum(TypeId type) const;  // There. Null when absent.

  // Under REPEATABLE READ, the catalog that was newest when the statement began, if its snapshot's is older.
  // Roles, owners and privileges are always taken from it: an old snapshot keeps its schema, but not its
  // rights.
  [[nodiscard]] const CatalogPtr& newer_rights() const { return frame_->newer_rights_; }
  // With whose rights a view or a SECURITY DEFINER routine runs. If its owner no longer lends those, it
  // throws 40001, or in the past 42501.
  [[nodiscard]] Oid owner_of(const Catalog& in, const Object& code) const;
  // The session's role; 28000 if it has been dropped.
  [[nodiscard]] const StoredRole& role(const Catalog& in) const;
  [[nodiscard]] bool may(const Catalog& in, const Object& object, Privileges any_of,
                         std::uint16_t column = kWholeObject) const;
  void require(const Catalog& in, const Object& object, Privileges any_of,
               std::uint16_t column = kWholeObject) const;
  // The versions of the table's row security that limit the role. None for most. In the past, both the
  // newest and that of the time do.
  [[nodiscard]] std::vector<const RowSecurity*> row_security_of(const Catalog& in, const Table& table) const;
  // Whether an error may show the values of a row.
  [[nodiscard]] bool may_see_any_row(const Catalog& in, const Table& table) const;
  // As of now, or else as of `in`. Null once it has been dropped.
  [[nodiscard]] const Object* with_rights(const Catalog& in, const Object& object) const;
  // CURRENT_USER.
  [[nodiscard]] Oid user_oid() const {
    if (lent_user != 0) return lent_user;
    return settings.effects().role != 0 ? settings.effects().role : login_oid;
  }
  // Whose names and privileges count. The same, except under an ActingRole.
  [[nodiscard]] Oid role_oid() const { return lent_role != 0 ? lent_role : user_oid(); }
  // For what the session does now. Nothing while the shard keeps no trail.
  [[nodiscard]] std::optional<AuditEntry> audit_entry(std::string text, std::vector<std::string> objects);
  // Before a commit that has written: it is to name this session's role and client.
  void sign_commits() {
    if (!signs_commits_) [[unlikely]]
      begin_signing();
  }
  // By an open statement of the session that names it, under at least that lock.
  [[nodiscard]] bool is_using(Oid table, txn::LockMode least) const;
  // The same under any lock, or through one of its parents.
  [[nodiscard]] bool is_in_use(const Table& table);
  // Throws 55006 if the session has a cursor or queued events on it.
  void require_unused(const Table& table, std::string_view action);
  void require_writable(std::string_view action) const;
  // The same before a statement that writes or locks takes its snapshot. It also does the next.
  void prepare_to_write(std::string_view action) {
    require_writable(action);
    move_to_present();
  }
  // From here on a SERIALIZABLE transaction runs as READ COMMITTED, and so queues for busy rows. Throws
  // 40001.
  void move_to_present();
  // After `mode` has changed, before the first query.
  void apply_isolation();
  [[nodiscard]] bool is_read_only() const { return mode.read_only || reads_past(); }
  // Or will, from its first query on.
  [[nodiscard]] bool reads_past() const { return mode.in_past() || !settings.effects().as_of.empty(); }

  [[nodiscard]] bool may_create_temporary(const Catalog& in) const;
  [[nodiscard]] bool may_in_schema(const Catalog& in, Oid schema, Privileges any_of) const;

  // Those of search_path that exist and that the role may use; `implicit` adds pg_catalog.
  [[nodiscard]] std::vector<Oid> search_path(const Catalog& in, bool implicit) const;
  // The same with pg_catalog and the temporary schema, in which only relations are sought.
  [[nodiscard]] std::vector<Oid> relation_path(const Catalog& in) const;
  // It knows pg_temp. Throws 0A000 for that of another session.
  [[nodiscard]] std::optional<Oid> schema_named(const Catalog& in, std::string_view name) const;
  // The one that is named, or else relation_path(). Throws 42501.
  [[nodiscard]] std::vector<Oid> schemas_meant(const Catalog& in, std::string_view schema) const;
  // These give null when it is absent. An empty `schema` stands for the search path. Throws 42501.
  [[nodiscard]] const RelationName* resolve(const Catalog& in, std::string_view schema,
                                            std::string_view name) const;
  [[nodiscard]] const SystemView* resolve_system_view(const Catalog& in, std::string_view schema,
                                                      std::string_view name) const;
  [[nodiscard]] const UserType* resolve_type(const Catalog& in, std::string_view schema,
                                             std::string_view name) const;
  // As Environment::find_routines().
  [[nodiscard]] std::vector<const Routine*> resolve_routines(const Catalog& in, std::string_view schema,
                                                             std::string_view name) const;
  [[nodiscard]] bool is_visible(const Routine& routine) const;  // Without its schema.
  // For %ROWTYPE and %TYPE. They throw if there is none.
  [[nodiscard]] TypeId row_type_named(std::span<const std::string> names) const;
  [[nodiscard]] NamedType type_of_column(std::span<const std::string> names) const;

  // Requested when the session is to end.
  [[nodiscard]] const std::stop_token& killed() const { return killed_; }
  void notice(SqlState state, std::string message);
  void warn(SqlState state, std::string message) override;
  void forget_sequence_values();
  // Those of currval() and lastval(), for a session that moves.
  void save_sequence_values(Bytes& out) const;
  void restore_sequence_values(ByteView saved);
  [[nodiscard]] std::optional<Settings::Shown> show(std::string_view name) const;
  void set(std::string_view name, std::optional<std::string_view> value, bool local);

  [[nodiscard]] std::optional<Oid> find_relation(std::string_view name) const override;
  [[nodiscard]] std::optional<std::string> relation_name(Oid relation) const override;
  [[nodiscard]] std::optional<Oid> find_object(TypeId kind, std::string_view name) const override;
  [[nodiscard]] std::optional<std::string> name_of_object(TypeId kind, Oid object) const override;
  [[nodiscard]] std::optional<NamedType> find_user_type(std::string_view schema,
                                                        std::string_view name) const override;
  [[nodiscard]] std::vector<const Routine*> find_routines(std::string_view schema,
                                                          std::string_view name) const override {
    return resolve_routines(*shared_catalog(), schema, name);
  }
  [[nodiscard]] std::vector<CompositeField> fields_of_type(TypeId type) const override;
  void check_domain(Oid domain, Value value, Arena& arena) override;
  [[nodiscard]] std::int64_t read_label(TypeId type, std::string_view label) const override;
  void write_label(TypeId type, std::int64_t rank, Bytes& out) const override;
  [[nodiscard]] std::int64_t present() const override {
    require_not_for_index();
    return transaction_time;
  }
  void check_conversion() const override;
  void check_interrupts() override;
  void grow_plan(std::ptrdiff_t bytes) override;
  void sleep(Duration duration) override;
  Value subquery(const Expr& expr, EvalContext& context) override;
  std::int64_t next_value(Oid sequence) override;
  std::int64_t next_identity(Oid sequence);  // For the default of its column, which needs no right.
  std::int64_t current_value(Oid sequence) override;
  std::int64_t last_value() override;
  void set_value(Oid sequence, std::int64_t value, bool called) override;
  std::optional<std::string> setting(std::string_view name) override;
  void set_setting(std::string_view name, std::string_view value, bool local) override {
    set(name, value, local);
  }
  bool in_recovery() override { return !services.leads(); }
  std::int32_t backend_id() override { return static_cast<std::int32_t>(session_); }
  Runtime& session() override { return *this; }

  // What binding has used since the last call, for the plan to keep.
  MemoryCharge take_plan_memory();

  Services& services;
  MemoryAccount account{services.workspace.budget};
  Client& client;
  const std::string database_name;
  Oid login_oid = 0;
  std::string client_address;
  Oid lent_user = 0;  // While code runs with its owner's rights. SET ROLE is then refused.
  Oid lent_role = 0;  // See ActingRole.
  txn::Transaction transaction;
  TransactionMode mode;
  Settings settings;
  EventQueue events{*this};
  DrawnNumbers drawn_numbers;
  std::shared_ptr<Notifier> notifier;         // Once it has needed one.
  std::shared_ptr<SerialReads> serial_reads;  // Likewise.
  Oid temporary_schema = 0;  // Once it has needed one. A rollback or DISCARD may have removed it since.
  std::function<bool(Oid table, txn::LockMode least)> has_cursor_on;
  std::function<std::vector<ListedCursor>()> list_cursors;
  StatementRunner* runner = nullptr;
  std::uint32_t routine_steps = 0;  // At all levels, to check for interrupts now and then.
  std::int32_t trigger_depth = 0;
  bool applies_row_change = false;
  Instant statement_started;  // The client's. Those inside it share its time, and its timeout.
  std::pair<std::int64_t, std::vector<txn::Activity>> seen_waits;  // By the statement that began then.
  struct SeenSizes {
    std::pair<Instant, std::uint64_t> statement{kNever, 0};  // Its start, and the nested ones begun by then.
    std::map<std::uint32_t, std::uint64_t> pages;            // By the serial of their tree.
  };
  SeenSizes seen_sizes;
  bool claims_leadership = false;  // It has answered for an advisory lock, which only the true primary may.

 private:
  void enter(StatementFrame& inner);
  void go_back();
  [[nodiscard]] std::optional<Oid> parse_routine_name(TypeId kind, std::string_view text) const;
  [[nodiscard]] std::optional<std::string> routine_name(TypeId kind, Oid oid) const;
  [[nodiscard]] bool is_current(const CatalogView& view, std::uint64_t version) const;
  [[nodiscard]] CatalogView load_own_catalog(const txn::Snapshot& snapshot, const Catalog* previous);
  [[nodiscard]] CatalogView view_for_earlier(const txn::Snapshot& snapshot);
  void refresh(CatalogView& view, const txn::Snapshot& snapshot);
  void follow(const txn::Snapshot& snapshot);
  void take_labels_of(const CatalogPtr& newer);
  [[nodiscard]] const Catalog& rights(const Catalog& in) const;
  [[nodiscard]] Settings::ChosenRole choose_role(std::string_view name);
  void begin_signing();
  const Sequence& open_sequence(Oid oid, std::optional<Privileges> any_of);
  std::int64_t draw(Oid oid, std::optional<Privileges> any_of);
  void send_notice(std::string_view severity, SqlState state, std::string message);

  std::uint32_t session_;
  std::stop_token killed_;
  const void* const task_ = current_task();
  StatementFrame outermost_{services.workspace, account};
  StatementFrame* frame_ = &outermost_;
  CatalogView latest_view_;
  CatalogView earlier_view_;  // The last that had `only_for`.
  WeakCatalog kept_while_idle_;
  bool has_let_go_ = false;
  bool signs_commits_ = false;
  bool has_unshown_edits_ = false;
  std::uint64_t catalog_edits_ = 1;
  std::uint64_t writes_with_all_edits_ =
      UINT64_MAX;  // Those that the first snapshot after the last edit saw.
  std::map<Oid, std::int64_t> sequence_values_;
  Oid last_sequence_ = 0;
};

[[nodiscard]] SqlError changed_definition(const Object& object);  // 40001
[[nodiscard]] SqlError terminated();

}  // namespace tideline::sql
