#include "sql/engine.h"

#include <algorithm>
#include <ranges>

#include "pages/pages.h"
#include "runtime/fault.h"
#include "runtime/sync.h"
#include "sql/catalog/audit_trail.h"
#include "sql/catalog/rows.h"
#include "sql/catalog/slot_tree.h"
#include "sql/catalog/successors.h"
#include "sql/catalog/table_history.h"
#include "sql/ddl/column_eraser.h"
#include "sql/ddl/ddl.h"
#include "sql/ddl/temporary.h"
#include "sql/exec/key_watcher.h"
#include "sql/exec/login.h"
#include "sql/session/connection.h"
#include "sql/session/login_log.h"
#include "sql/session/old_indexes.h"
#include "sql/tickets.h"
#include "sql/types/text.h"
#include "txn/commit_rows.h"
#include "txn/draft.h"

namespace tideline::sql {
namespace {

constexpr std::uint32_t kMaxSessionId = INT32_MAX;
constexpr Duration kLoginPatience = 2s;

// For the engine's own work, whose callers deal in Results.
template <class Body>
auto as_result(Body body) -> Result<decltype(body())> {
  try {
    return body();
  } catch (const SqlError& error) {
    ErrorCode code = ErrorCode::kUnavailable;
    if (error.state == sqlstate::kAdminShutdown) code = ErrorCode::kStopped;
    if (error.state == sqlstate::kDiskFull) code = ErrorCode::kDiskFull;
    if (error.state == sqlstate::kDataCorrupted) code = ErrorCode::kCorrupt;
    if (error.state == sqlstate::kFeatureNotSupported) code = ErrorCode::kUnsupported;
    return fail(code, "{}", error.message);
  } catch (const std::bad_alloc&) {
    return fail(ErrorCode::kUnavailable, "out of memory");
  } catch (const std::exception& error) {
    return fail(ErrorCode::kUnavailable, "internal error: {}", error.what());
  }
}

class LabelsOf final : public FormatContext {
 public:
  explicit LabelsOf(const Catalog& catalog) : catalog_(catalog) {}
  void write_label(TypeId type, std::int64_t rank, Bytes& out) const override {
    const EnumLabel* label = catalog_.types.at(static_cast<Oid>(type))->find_label(rank);
    out += label != nullptr ? label->text : "(a label that no longer exists)";
  }

 private:
  const Catalog& catalog_;
};

std::string describe_table(const Catalog& catalog, const Table& table) {
  return table.schema == kPublicSchemaOid ? table.name : qualified_name(catalog, table.schema, table.name);
}

std::string describe_row_key(const Catalog& catalog, const Table& table, ByteView key) {
  if (table.primary_key() == nullptr) return {};
  if (key.size() == txn::CommitSummary::kMaxKeyBytes) return "(too long to be recorded)";
  return as_result([&] { return describe_key(table, *table.primary_key(), key, LabelsOf(catalog)); })
      .value_or("");
}

std::string describe_row(const Catalog& catalog, const Table& table, ByteView key,
                         const std::optional<Bytes>& value) {
  constexpr std::size_t kLongestBesideLarge = 1024;  // A list may have thousands of such rows.
  if (!value) return {};
  return as_result([&] {
           txn::Row stored;
           stored.key = key;
           stored.value = *value;
           Arena arena;
           std::vector<Value> row(table.columns.size());
           RowDecoder(table).decode(stored, row.data(), arena);
           std::vector<std::string> names;
           std::vector<std::string> values;
           for (std::size_t i = 0; i < row.size(); ++i) {
             names.push_back(table.columns[i].name);
             values.push_back(to_text(table.columns[i].type.id, row[i], LabelsOf(catalog)));
             if (value->size() > txn::kMaxInlineValueBytes && values.back().size() > kLongestBesideLarge)
               values.back() = fmt::format("<{} bytes of text>", values.back().size());
           }
           return fmt::format("({})=({})", fmt::join(names, ", "), fmt::join(values, ", "));
         })
      .value_or("");
}

DescribedWrite describe_in_successor(const Catalog& catalog, const std::string& action, ByteView key) {
  const bool was_cut = key.size() >= txn::CommitSummary::kMaxKeyBytes;
  const std::optional<txn::Successor> tree = txn::Successor::take(key);
  for (const auto& [oid, table] : catalog.tables) {
    if (!tree || serial_of(table->tree) != tree->predecessor) continue;
    const auto values = [&] { return describe_key(*tree, key, LabelsOf(catalog)); };
    return {action, describe_table(catalog, *table),
            was_cut ? "(too long to be recorded)" : as_result(values).value_or("")};
  }
  return {action, std::string(kVanishedTable), ""};
}

DescribedWrite describe_in_former_tree(txn::Database& database, const Catalog& catalog,
                                       const std::string& action, const txn::CommitSummary::Write& write) {
  txn::Transaction transaction(database);
  transaction.begin();
  const auto former =
      as_result([&] { return find_former_tree(transaction, write.tree_serial); }).value_or(std::nullopt);
  const Table* const table = former ? catalog.find_table(former->first) : nullptr;
  if (!former || table == nullptr) return {action, std::string(kVanishedTable), ""};
  const auto values = [&] {
    return write.key.empty()
               ? ""
               : describe_key({.key_layout = former->second.key_layout}, write.key, LabelsOf(catalog));
  };
  const bool was_cut = write.key.size() >= txn::CommitSummary::kMaxKeyBytes;
  return {action, describe_table(catalog, *table),
          was_cut ? "(too long to be recorded)" : as_result(values).value_or("")};
}

class SqlEngine final : public Engine {
 public:
  SqlEngine(txn::Database& database, EngineOptions options)
      : options_(std::move(options)),
        slow_log_(options_.slow_statement_time),
        services_{*this,
                  database,
                  {},
                  {options_.temporary_dir, options_.work_memory_bytes, options_.query_memory_bytes,
                   options_.helper_threads},
                  {watch_foreign_keys}} {
    services_.read_only = options_.read_only;
    if (options_.may_write_new_formats) services_.may_write_new_formats = options_.may_write_new_formats;
    services_.sessions_may_write = options_.sessions_may_write;
  }

  Result<> bootstrap(const std::string& superuser, const std::string& verifier,
                     const std::string& shard_id) override {
    txn::Transaction transaction(services_.database);
    transaction.begin();
    bool has_old_indexes = false;
    const bool changed = TRY(as_result([&] {
      const CatalogPtr catalog = services_.catalogs.get(transaction, must(transaction.snapshot()));
      for (const auto& [oid, table] : catalog->tables) {
        if (!table->dropped_columns.empty()) services_.has_dropped_columns = true;
      }
      has_old_indexes = has_index_in_doubt(*catalog);
      // No session has written here yet.
      for (const auto& [oid, schema] : catalog->schemas) {
        if (!sweeper_.joinable() && names_temporary_schema(schema->name))
          services_.abandoned_schemas.add(oid);
      }
      return adopt_catalog(transaction, *catalog, superuser, verifier, shard_id,
                           options_.site_superuser() != nullptr);
    }));
    if (!eraser_.joinable()) {
      sweeper_ = start_task("temp-sweeper",
                            [this](const std::stop_token& stop) { drop_abandoned_schemas(services_, stop); });
      eraser_ = start_task("column-eraser",
                           [this](const std::stop_token& stop) { erase_dropped_columns(services_, stop); });
    }
    if (has_old_indexes && !options_.read_only && !index_settler_.joinable()) {
      index_settler_ = start_task(
          "old-indexes", [this](const std::stop_token& stop) { settle_old_indexes(services_, stop); });
    }
    if (!changed) return {};
    TRY(fault_point("sql.bootstrap.before_commit"));
    TRY(transaction.commit());
    return await_saved(transaction, kNever);
  }

  [[nodiscard]] ReplicationSlots* slots() const override { return options_.slots; }
  [[nodiscard]] Subscriber* subscriber() const override { return options_.subscriber; }
  [[nodiscard]] std::vector<StandbyInfo> standbys() const override {
    return options_.standbys ? options_.standbys() : std::vector<StandbyInfo>();
  }
  [[nodiscard]] Tickets* tickets() override { return &tickets_; }
  Result<CatalogPtr> saved_catalog(Duration patience) override { return newest_catalog(patience); }

  Result<std::optional<Role>> find_role(std::string_view name) override {
    const CatalogPtr catalog = TRY(newest_catalog());
    if (catalog->roles.empty())
      return fail(ErrorCode::kUnavailable, "the first primary has not yet created the catalog");
    const StoredRole* role = catalog->find_role(name);
    if (role == nullptr) return std::nullopt;
    if (const Role* own = options_.site_superuser(); own != nullptr && own->name == name) return *own;
    return Role{role->name, has_expired(*role) ? "" : role->verifier, role->can_login, role->superuser};
  }

  Outcome<std::unique_ptr<Session>> connect(const Login& login, Client& client) override {
    try {
      check_utf8(login.database);  // Others see it as soon as the session is listed.
    } catch (const SqlError& error) {
      return std::unexpected(Diagnostic{.severity = "FATAL",
                                        .sqlstate = std::string(error.state),
                                        .message = "the name of the database: " + error.message});
    }
    std::unique_lock lock(mutex_);
    do {
      last_id_ = last_id_ % kMaxSessionId + 1;
    } while (sessions_.contains(last_id_));
    const std::uint32_t id = last_id_;
    lock.unlock();  // After a failover, thousands come here at once.
    auto session = std::make_unique<Connection>(services_, statements_, slow_log_, options_, id, login,
                                                client, [this, id] {
                                                  const std::scoped_lock closing(mutex_);
                                                  sessions_.erase(id);
                                                  counted_.erase(id);
                                                });
    lock.lock();
    sessions_[id] = session.get();
    lock.unlock();
    Outcome<> logged_in = session->log_in(login);
    if (logged_in) logged_in = count_against_limit(id, login);
    logins_.note(login, logged_in ? "" : logged_in.error().message);
    if (logged_in) return session;
    TRY(prove_refusal());
    return std::unexpected(logged_in.error());
  }

  Outcome<> prove_refusal() override {
    const Result<CatalogPtr> catalog = newest_catalog();
    Result<> proven = catalog ? Result<>() : fail(catalog.error());
    if (const Leadership& leadership = options_.leadership;
        proven && leadership.ask && services_.database.writable())
      proven = leadership.confirm(leadership.ask(), now() + kLoginPatience, {});
    if (proven) return {};
    return std::unexpected(Diagnostic{.severity = "FATAL",
                                      .sqlstate = std::string(sqlstate::kCannotConnectNow),
                                      .message = "cannot check the login now: " + proven.error().message});
  }

  std::vector<SessionInfo> sessions() override {
    std::map<std::uint64_t, txn::Activity> activities;
    for (txn::Activity& activity : services_.database.activity())
      activities[activity.session] = std::move(activity);
    std::vector<SessionInfo> all;
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, session] : sessions_) {
      SessionInfo& info = all.emplace_back(session->info());
      const auto found = activities.find(id);
      if (found == activities.end()) continue;
      info.blockers = found->second.waits_for;
      info.writes = found->second.transaction != 0;
      info.holds_snapshot = found->second.transaction != 0 || found->second.oldest_snapshot != Lsn::max();
    }
    return all;
  }

  bool kill_session(std::uint32_t id) override {
    const std::scoped_lock lock(mutex_);
    const auto found = sessions_.find(id);
    if (found != sessions_.end()) found->second->kill();
    return found != sessions_.end();
  }

  bool cancel_session(std::uint32_t id) override {
    const std::scoped_lock lock(mutex_);
    const auto found = sessions_.find(id);
    if (found != sessions_.end()) found->second->cancel();
    return found != sessions_.end();
  }

  void kill_all_sessions() override {
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, session] : sessions_) session->kill();
  }

  std::vector<DescribedWrite> describe_commit(ByteView encoded) override {
    auto rows = txn::CommitRow::decode(encoded);
    std::uint64_t unlisted = 0;
    if (!rows) {
      const Result<txn::CommitSummary> summary = txn::CommitSummary::decode(encoded);
      if (!summary) return {};
      rows.emplace();
      for (const txn::CommitSummary::Write& write : summary->writes) rows->push_back({write});
      unlisted = summary->total_writes - summary->writes.size();
    }
    const CatalogPtr catalog = newest_catalog().value_or(std::make_shared<Catalog>());
    std::vector<DescribedWrite> writes;
    const std::optional<TreeId> slots = slot_tree().value_or(std::nullopt);
    for (const txn::CommitRow& row : *rows) {
      std::optional<DescribedWrite> described = describe_write(*catalog, row);
      if (!described) continue;
      if (slots && row.write.tree_serial == serial_of(*slots)) described->table = "(the replication slots)";
      writes.push_back(*std::move(described));
    }
    if (unlisted > 0) writes.push_back({"unlisted", "", fmt::format("{} more changes", unlisted)});
    return writes;
  }

  void note_wrong_password(const Login& login) override { logins_.note_wrong_password(login); }
  std::vector<AuditEntry> recent_logins() override { return logins_.recent(); }

  std::string name_role(std::uint32_t oid) override {
    const CatalogPtr catalog = newest_catalog().value_or(std::make_shared<Catalog>());
    if (const StoredRole* role = catalog->find_role(oid)) return role->name;
    txn::Transaction transaction(services_.database);
    transaction.begin();
    return as_result([&] { return former_role_name(transaction, oid); })
        .value_or(std::nullopt)
        .value_or(fmt::format("#{}", oid));
  }

  Result<std::vector<AuditEntry>> audit_trail(WallTime since, std::size_t most) override {
    txn::Transaction transaction(services_.database);
    transaction.begin();
    std::vector<AuditEntry> entries;
    TRY(as_result([&] {
      read_trail(transaction, since, [&](AuditEntry entry) {
        entries.push_back(std::move(entry));
        return entries.size() < most;
      });
      return true;
    }));
    TRY(await_saved(transaction, now() + kLoginPatience));
    return entries;
  }

  Result<> add_to_audit_trail(std::span<const AuditEntry> entries, Duration patience) override {
    if (!services_.leads() || !services_.may_write_new_formats())
      return fail(ErrorCode::kUnavailable, "this node cannot write the audit trail now");
    txn::Transaction transaction(services_.database);
    transaction.begin();
    transaction.mark_as_vital();
    // An earlier try may have left them here, but unsaved. So there is always a commit to wait for.
    TRY(transaction.claim_id());
    TRY(as_result([&] {
      for (const AuditEntry& entry : entries) {
        if (!is_in_trail(transaction, entry)) add_fact_to_trail(transaction, entry);
      }
      return true;
    }));
    transaction.mark_as_unlisted();
    TRY(transaction.commit());
    return await_saved(transaction, now() + patience);
  }

 private:
  // CONNECTION LIMIT. Each node counts its own sessions. One that resumes is never refused, since its client
  // may be waiting to hear of a commit.
  Outcome<> count_against_limit(std::uint32_t id, const Login& login) {
    const CatalogPtr catalog = services_.catalogs.newest();
    const StoredRole* role = catalog ? catalog->find_role(login.user) : nullptr;
    if (role == nullptr) return {};
    const std::scoped_lock lock(mutex_);
    if (role->connection_limit >= 0 && !role->superuser && !login.resumes &&
        std::ranges::count(std::views::values(counted_), role->oid) >= role->connection_limit) {
      return std::unexpected(
          Diagnostic{.severity = "FATAL",
                     .sqlstate = "53300",
                     .message = fmt::format("too many connections for role \"{}\"", role->name)});
    }
    counted_[id] = role->oid;
    return {};
  }

  Result<> await_saved(const txn::Transaction& transaction, Instant deadline) {
    const Watermark& saved = services_.database.cache().log().saved();
    while (!saved.wait(transaction.dependency(), now() + 50ms)) {
      if (saved.closed()) return fail(ErrorCode::kStopped, "the node stopped before its catalog was saved");
      if (now() > deadline)
        return fail(ErrorCode::kUnavailable, "a change of the catalog awaits a standby; try again");
      TRY(transaction.check_interrupt());
    }
    return {};
  }

  Result<std::optional<TreeId>> slot_tree() const {
    txn::Transaction transaction(services_.database);
    const txn::Snapshot snapshot = TRY(transaction.latest_snapshot());
    return find_slot_tree(transaction, snapshot);
  }

  // Whether a login works tells of the catalog too (I7).
  Result<CatalogPtr> newest_catalog(Duration patience = kLoginPatience) {
    txn::Transaction transaction(services_.database);
    transaction.begin();
    const txn::Snapshot snapshot = TRY(transaction.snapshot());
    TRY(await_saved(transaction, now() + patience));
    return as_result([&] { return services_.catalogs.get(transaction, snapshot); });
  }

  // Nothing for an index entry or an unnamed tree, which follow from the other writes.
  std::optional<DescribedWrite> describe_write(const Catalog& catalog, const txn::CommitRow& row) const {
    const txn::CommitSummary::Write& write = row.write;
    if (write.operation == txn::Operation::kDropTree && !write.key.empty()) return {{"drop", write.key, ""}};
    if (write.operation == txn::Operation::kCreateTree || write.operation == txn::Operation::kDropTree)
      return std::nullopt;
    std::string action = write.operation == txn::Operation::kInsert ? "insert" : "update";
    if (write.operation == txn::Operation::kErase) action = "delete";
    if (!row.certain) action = "touch";
    if (write.tree_serial == serial_of(kObjectTree)) {
      const auto table = catalog.tables.find(table_in_key(write.key).value_or(0));
      return {{.action = action,
               .table = "(the catalog)",
               .redefined = table == catalog.tables.end() ? "" : describe_table(catalog, *table->second)}};
    }
    if (write.tree_serial == serial_of(kSlotAnchorTree)) return {{action, "(the catalog)", ""}};
    if (write.tree_serial == txn::Successor::kSerial)
      return describe_in_successor(catalog, action, write.key);
    const auto written = [&](const auto& object) { return serial_of(object.tree) == write.tree_serial; };
    for (const auto& [oid, table] : catalog.tables) {
      if (written(*table)) {
        return {{action, describe_table(catalog, *table), describe_row_key(catalog, *table, write.key),
                 describe_row(catalog, *table, write.key, row.before),
                 describe_row(catalog, *table, write.key, row.after)}};
      }
      if (std::ranges::any_of(table->indexes, written)) return std::nullopt;
    }
    return describe_in_former_tree(services_.database, catalog, action, write);
  }

  EngineOptions options_;
  SlowLog slow_log_;
  LoginLog logins_;
  Services services_;
  SharedStatements statements_{services_.workspace.budget};
  Tickets tickets_{services_};
  Mutex mutex_;
  std::map<std::uint32_t, Connection*> sessions_;  // Guarded by mutex_, as is last_id_.
  std::uint32_t last_id_ = 0;
  std::map<std::uint32_t, Oid> counted_;  // The role of each that has logged in. Guarded likewise.
  Task eraser_;
  Task sweeper_;
  Task index_settler_;
};

}  // namespace

Result<std::unique_ptr<Engine>> Engine::open(txn::Database& database, EngineOptions options) {
  TRY(make_directories(options.temporary_dir));
  // A crash between creating a file and unlinking it leaves it behind.
  for (const std::string& name : TRY(list_directory(options.temporary_dir))) {
    if (name.starts_with("spill-")) TRY(remove_file(options.temporary_dir / name));
  }
  return std::make_unique<SqlEngine>(database, std::move(options));
}

}  // namespace tideline::sql
