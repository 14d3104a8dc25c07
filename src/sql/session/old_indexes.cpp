#include "sql/session/old_indexes.h"

#include "base/logging.h"
#include "runtime/task.h"
#include "sql/ddl/rebuild.h"
#include "sql/exec/no_client.h"
#include "sql/session/connection.h"

namespace tideline::sql {
namespace {

constexpr Duration kRetryInterval = 1s;

struct Doubted {
  Oid table = 0;
  Oid index = 0;
  std::string name;
  IndexDoubt doubt = IndexDoubt::kNone;
  bool is_unique = false;
};

// Those that stop writers come first.
Doubted next_in_doubt(const Catalog& catalog) {
  Doubted next;
  for (const auto& [oid, table] : catalog.tables) {
    for (const Index& index : table->indexes) {
      if (index.doubt > next.doubt)
        next = {oid, index.oid, qualified_name(catalog, table->schema, index.name), index.doubt,
                index.unique};
    }
  }
  return next;
}

bool would_recur(const SqlError& error) {
  return error.follows_from_row() || error.state.starts_with("0A") || error.state.starts_with("42");
}

std::uint64_t count_entries(Runtime& runtime, const txn::Snapshot& snapshot, const Index& index) {
  txn::Cursor cursor =
      runtime.transaction.scan(snapshot, index.tree, {}, Direction::kForward, txn::Fetch::kKeys);
  cursor.expect_to_read_all();
  std::uint64_t count = 0;
  while (must(cursor.next()) != nullptr) ++count;
  return count;
}

bool has_right_entries(Runtime& runtime, const Table& table, const Index& index) {
  const txn::Snapshot snapshot = must(runtime.transaction.latest_snapshot());
  bool has_all = true;
  std::uint64_t expected = 0;
  txn::Row found;
  const bool met_all =
      for_each_possible_entry(runtime, snapshot, table, index, would_recur, [&](const IndexEntry& entry) {
        ++expected;
        has_all = has_all && must(runtime.transaction.get(snapshot, index.tree, entry.key, found)) &&
                  found.value == entry.value;
      });
  // Only a handler can have given a row that now fails a wrong entry.
  if (!met_all) return has_all && index.doubt == IndexDoubt::kSlight;
  return has_all && count_entries(runtime, snapshot, index) == expected;
}

// The first row of each key holds it, so that no further duplicate gets in.
void build_what_is_possible(Runtime& runtime, const Table& table, const Index& index) {
  const txn::Snapshot snapshot = must(runtime.transaction.latest_snapshot());
  for_each_possible_entry(runtime, snapshot, table, index, would_recur, [&](const IndexEntry& entry) {
    if (entry.key.size() <= kMaxKeyBytes)
      (void)must(runtime.transaction.insert(snapshot, index.tree, entry.key, entry.value));
  });
}

class Settler {
 public:
  Settler(Engine& engine, const Catalog& catalog, const std::stop_token& stop)
      : doubted_(next_in_doubt(catalog)) {
    Login login{.settings = {{"application_name", "check of index " + doubted_.name},
                             {"statement_timeout", "0"},
                             {"lock_timeout", "0"},
                             {"transaction_timeout", "0"},
                             {"default_transaction_isolation", "read committed"},
                             {"default_transaction_read_only", "off"},
                             {"search_path", "public"},
                             {"TimeZone", "UTC"},
                             {"DateStyle", "ISO, MDY"}}};
    for (const auto& [name, role] : catalog.roles) {
      if (role.superuser && role.can_login) login.user = name;
    }
    auto connected = engine.connect(login, client_);
    if (!connected) throw std::runtime_error(connected.error().message);
    session_ = *std::move(connected);
    killer_.emplace(stop, [this] { connection().kill(); });
  }

  void run() {
    IndexState state = IndexState::kValid;
    for (std::string failure;;) {
      try {
        if (failure.empty() && doubted_.doubt != IndexDoubt::kChangedMeaning && passes_check()) return;
        rebuild(state);
        if (failure.empty()) return report_info("old_index.rebuilt", "rebuilt index {}", doubted_.name);
        return report_warning("old_index.invalid",
                              "index {} is now invalid; mend the cause and REINDEX it: {}", doubted_.name,
                              failure);
      } catch (const SqlError& error) {
        if (!would_recur(error) || state == IndexState::kAbandoned) throw;
        failure = error.message;
        state = state == IndexState::kValid && doubted_.is_unique ? IndexState::kBuilding
                                                                  : IndexState::kAbandoned;
      }
      query("ROLLBACK");
    }
  }

 private:
  Connection& connection() { return dynamic_cast<Connection&>(*session_); }

  void query(std::string_view text) {
    if (const auto outcome = session_->query(text); !outcome)
      throw std::runtime_error(outcome.error().message);
  }

  // In a transaction of its own, unless somebody has dropped or rebuilt the index meanwhile.
  void edit(txn::LockMode mode, const std::function<void(SchemaChange&, const Table&, Index&)>& action) {
    query("BEGIN");
    SchemaChange::run(connection().runtime(), [&](SchemaChange& change) {
      change.lock_for_long(doubted_.table);
      change.lock(doubted_.table, mode);
      const Table* found = change.catalog().find_table(doubted_.table);
      if (found == nullptr) return;
      Table table = *found;
      const auto index = std::ranges::find(table.indexes, doubted_.index, &Index::oid);
      if (index == table.indexes.end() || index->doubt == IndexDoubt::kNone) return;
      action(change, table, *index);
      change.save(table);
    });
    query("COMMIT");
  }

  bool passes_check() {
    bool passes = true;
    edit(txn::LockMode::kRead, [&](SchemaChange& change, const Table& table, Index& index) {
      passes = index.vouched_for = has_right_entries(change.runtime, table, index);
    });
    return passes;
  }

  void rebuild(IndexState state) {
    edit(txn::LockMode::kBlockWrites, [&](SchemaChange& change, const Table& table, Index& index) {
      change.drop_tree(std::exchange(index.tree, change.create_tree()));
      if (state == IndexState::kValid) build_index(change.runtime, table, index);
      if (state == IndexState::kBuilding) build_what_is_possible(change.runtime, table, index);
      index.state = state;
      index.vouched_for = true;
    });
  }

  Doubted doubted_;
  NoClient client_;
  std::unique_ptr<Session> session_;
  std::optional<OnStop<std::function<void()>>> killer_;
};

}  // namespace

bool has_index_in_doubt(const Catalog& catalog) { return next_in_doubt(catalog).doubt != IndexDoubt::kNone; }

void settle_old_indexes(Services& services, const std::stop_token& stop) {
  while (!services.leads() && !stop.stop_requested()) sleep_for(2ms, stop);
  while (!stop.stop_requested()) {
    try {
      const CatalogPtr catalog = must(services.engine.saved_catalog(kRetryInterval));
      if (!has_index_in_doubt(*catalog)) return;
      Settler(services.engine, *catalog, stop).run();
      continue;
    } catch (const std::exception& error) {
      if (!stop.stop_requested()) report_warning("old_index.failed", "{}; trying again", error.what());
    }
    sleep_for(kRetryInterval, stop);
  }
}

}  // namespace tideline::sql
