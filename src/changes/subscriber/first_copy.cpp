#include "changes/subscriber/first_copy.h"

#include <deque>

#include "base/logging.h"
#include "changes/subscriber/publisher_catalog.h"
#include "changes/subscriber/tail_check.h"
#include "runtime/either_stop.h"
#include "runtime/fault.h"
#include "sql/catalog/partitions.h"
#include "sql/types/text.h"

namespace tideline::changes {
namespace {

using sql::SqlError;

constexpr std::size_t kCopiers = 4;
constexpr std::uint64_t kSplitFromBytes = 16 * kMiB;
constexpr std::size_t kPieceBytes = 64 * kKiB;

struct TableToCopy {
  const sql::Table* table = nullptr;
  sql::Oid entry = 0;
  sql::Subscriber::TableName name;
  bool calls_functions = false;
  RemoteTable remote;
  std::set<sql::Oid> sources;
  std::uint64_t pages = 0;  // On the publisher. Zero unless it is copied in parts.
};

// Rethrows the first error, having stopped the others.
void side_by_side(std::size_t count, const std::stop_source& all,
                  const std::function<void(std::size_t)>& work) {
  std::vector<std::exception_ptr> failures(count);
  std::atomic<std::size_t> first = count;
  std::vector<Task> tasks;
  tasks.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    tasks.push_back(start_task("sub-copy", [&, index](const std::stop_token& /*stop*/) {
      try {
        work(index);
      } catch (...) {
        failures[index] = std::current_exception();
        std::size_t none = count;
        first.compare_exchange_strong(none, index);
        all.request_stop();
      }
    }));
  }
  tasks.clear();
  if (first < count) std::rethrow_exception(failures[first]);
}

// A session on each side.
class Copier {
 public:
  Copier(const Assignment& assignment, const std::string& snapshot, const std::stop_token& stop)
      : session(assignment, stop),
        assignment_(assignment),
        link_(assignment.connect(PublisherLink::Kind::kPlain, session.ended())) {
    link_.query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    link_.query("SET TRANSACTION SNAPSHOT " + sql::quote_literal(snapshot));
    link_.query("SAVEPOINT unlocked");
  }

  // A session holds locks there only while it reads. Otherwise a job that waits for one of them could hold up
  // another copier, for which this one waits where the publisher cannot see it.
  void release_locks() { link_.query("ROLLBACK TO unlocked"); }

  // Leaves its transaction open.
  void copy(const TableToCopy& table, std::size_t part = 0) {
    const sql::Oid oid = table.table->oid;
    const std::string_view format = assignment_.subscription.binary ? " (FORMAT binary)" : "";
    const std::string columns = quoted_list(table.remote.columns);
    assignment_.show([&](sql::SubscriptionActivity& shown) { shown.copying.insert(oid); });
    session.begin_applying();
    // Parts commit together, so two rows with one unique key would wait for each other for ever.
    if (table.pages > 0) session.run("SET LOCAL lock_timeout = '1min'");
    require_same_table(table);
    if (!link_.is_tideline()) lock_as_in_snapshot(table);
    link_.start_copy(fmt::format("COPY (SELECT {} FROM {}{} WHERE {}) TO STDOUT{}", columns,
                                 table.remote.is_partitioned ? "" : "ONLY ", quoted_name(table.name),
                                 condition(table, part), format));
    session.as_owner_of(*table.table, [&] {
      session.copy(fmt::format("COPY {} {} FROM STDIN{}", quoted_name(table.name),
                               columns.empty() ? "" : "(" + columns + ")", format),
                   [this, ended = false]() mutable { return next_piece(ended); });
    });
    release_locks();
  }

  [[nodiscard]] PublisherLink& link() { return link_; }

  LocalSession session;

 private:
  void require_same_table(const TableToCopy& table) {
    sql::Runtime& runtime = session.runtime();
    sql::must(runtime.transaction.lock_table(table.table->oid, txn::LockMode::kRead));
    const sql::CatalogPtr catalog = runtime.latest_catalog();
    const sql::RelationName* found = runtime.resolve(*catalog, table.name.first, table.name.second);
    if (found != nullptr && found->oid == table.table->oid &&
        catalog->find_table(found->oid)->owner == table.table->owner)
      return;
    throw SqlError(sql::sqlstate::kSerializationFailure, "table {} was changed before its copy began",
                   quoted_name(table.name));
  }

  // PostgreSQL reads a table's present files and partitions, even under a snapshot that knows others.
  void lock_as_in_snapshot(const TableToCopy& table) {
    // LOCK TABLE would need the right to read every column.
    link_.query("SELECT FROM " + quoted_name(table.name) + " LIMIT 0");
    const std::string differences = fmt::format(
        "WITH RECURSIVE past (oid, file) AS ("
        " SELECT c.oid, relfilenode FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace"
        " WHERE nspname = {1} AND relname = {2}"
        " UNION SELECT c.oid, relfilenode FROM past JOIN pg_inherits ON inhparent = past.oid"
        " JOIN pg_class c ON c.oid = inhrelid AND {3}),"
        " present (oid) AS (SELECT {0}::regclass::oid UNION SELECT relid::oid FROM pg_partition_tree({0}))"
        " SELECT FROM past FULL JOIN present USING (oid)"
        " WHERE present.oid IS NULL OR file IS DISTINCT FROM coalesce(pg_relation_filenode(oid), 0)",
        sql::quote_literal(quoted_name(table.name)), sql::quote_literal(table.name.first),
        sql::quote_literal(table.name.second), is_attached_partition(link_));
    if (link_.query(differences).empty()) return;
    throw SqlError(sql::sqlstate::kSerializationFailure,
                   "the publisher rewrote table {} before its copy began", quoted_name(table.name));
  }

  static std::string condition(const TableToCopy& table, std::size_t part) {
    std::string text = table.remote.filter.empty() ? "true" : "(" + table.remote.filter + ")";
    if (table.pages == 0) return text;
    text += fmt::format(" AND ctid >= '({},0)'", table.pages * part / kCopiers);
    if (part + 1 < kCopiers) text += fmt::format(" AND ctid < '({},0)'", table.pages * (part + 1) / kCopiers);
    return text;
  }

  std::optional<ByteView> next_piece(bool& ended) {
    piece_.clear();
    while (!ended && piece_.size() < kPieceBytes) {
      const std::optional<ByteView> row = link_.receive(1s);
      ended = !row;
      piece_ += row.value_or("");
    }
    return piece_.empty() ? std::nullopt : std::optional<ByteView>(piece_);
  }

  const Assignment& assignment_;
  PublisherLink link_;
  Bytes piece_;
};

bool has_other_writers(sql::Runtime& runtime, const sql::Catalog& catalog, const sql::Table& table,
                       const std::set<txn::TransactionId>& writers) {
  const txn::Snapshot snapshot = sql::must(runtime.transaction.latest_snapshot());
  for (const sql::Table* leaf : sql::tree_of(catalog, table)) {
    if (leaf->is_partitioned()) continue;
    txn::Cursor rows =
        runtime.transaction.scan(snapshot, leaf->tree, {}, Direction::kForward, txn::Fetch::kKeys);
    while (const txn::Row* row = sql::must(rows.next())) {
      if (!writers.contains(txn::TransactionId{row->header.writer})) return true;
      runtime.check_interrupts();
    }
  }
  return false;
}

// Their snapshot is gone, so the rest cannot be added. What anyone else has written is not ours to delete.
void remove_parts(LocalSession& session, const TableToCopy& copy, std::set<txn::TransactionId> parts) {
  const std::string name = quoted_name(copy.name);
  session.begin_applying();
  session.run("LOCK " + name + " IN EXCLUSIVE MODE");
  const sql::CatalogPtr catalog = session.runtime().latest_catalog();
  const sql::Table* table = session.find_table(*catalog, copy.name);
  // A trigger could keep rows, or delete those of another table.
  if (table != nullptr && has_replica_triggers(*catalog, *table)) parts.clear();
  if (table == nullptr || has_other_writers(session.runtime(), *catalog, *table, parts)) {
    throw SqlError(sql::sqlstate::kNotInPrerequisiteState, "table {} has only a part of its first copy", name)
        .with_hint("Delete its rows, and it is copied again.");
  }
  if (!parts.empty()) session.as_owner_of(*table, [&] { session.run("DELETE FROM " + name); });
  session.hold_definition();
  session.run("COMMIT");
}

std::vector<TableToCopy> tables_to_copy(const sql::Subscription& subscription, LocalSession& session,
                                        const sql::Catalog& catalog) {
  const auto progress = session.progress();
  std::vector<TableToCopy> tables;
  for (const auto& [oid, subscribed] : subscription.tables) {
    const sql::Table* table = catalog.find_table(oid);
    const auto copied = progress.find(subscribed.entry);
    if (table == nullptr || !subscribed.wants_copy ||
        (copied != progress.end() && copied->second.position != Lsn()))
      continue;
    tables.push_back(
        {table, subscribed.entry, {std::string(sql::schema_name(catalog, table->schema)), table->name}});
    tables.back().calls_functions = table->calls_routines || has_replica_triggers(catalog, *table);
    if (copied != progress.end()) remove_parts(session, tables.back(), copied->second.parts);
  }
  return tables;
}

// Under the snapshot.
void describe(PublisherLink& link, const sql::Subscription& subscription, std::vector<TableToCopy>& tables) {
  const RemoteTables published = read_published_tables(link, subscription);
  for (TableToCopy& table : tables) {
    const auto found = published.find(table.name);
    if (found == published.end()) {
      throw SqlError(sql::sqlstate::kUndefinedTable, "table {} is not published", quoted_name(table.name))
          .with_hint("Publish it, or run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
    }
    table.remote = found->second;
    table.sources =
        table.remote.is_partitioned ? read_tree_of(link, table.remote.oid) : std::set{table.remote.oid};
    if (link.is_tideline()) continue;
    const std::string literal = sql::quote_literal(quoted_name(table.name));
    // Older releases would read the whole table for each part. Triggers of two parts might wait for each
    // other.
    if (link.major_version() < 14 || table.calls_functions) continue;
    for (const auto& row :
         link.query(fmt::format("SELECT pg_relation_size({0}) / current_setting('block_size')::int"
                                " WHERE pg_table_size({0}) >= {1}",
                                literal, kSplitFromBytes),
                    1))
      table.pages = std::stoull(row[0]);
  }
}

// PostgreSQL may give up a slot that nobody has used for a while, and a copy can take hours. Moving the slot
// to where it is counts as a use.
Task keep_slot_in_use(PublisherLink& link, const std::string& slot) {
  const Duration limit = link.time_limit("idle_replication_slot_timeout");
  if (limit == Duration()) return {};
  return start_task("sub-slot", [&link, &slot, limit](const std::stop_token& stop) {
    do {
      try {
        link.query(
            "SELECT pg_replication_slot_advance(slot_name, confirmed_flush_lsn) FROM pg_replication_slots"
            " WHERE NOT active AND slot_name = " +
            sql::quote_literal(slot));
      } catch (const SqlError&) {
        return;  // The copy goes on, and the stream's start meets the same error.
      }
    } while (sleep_for(limit / 4, stop));
  });
}

}  // namespace

void copy_new_tables(const Assignment& assignment, LocalSession& session, PublisherLink& idle_link,
                     const sql::PublisherPosition& stream) {
  const sql::CatalogPtr catalog = session.runtime().latest_catalog();
  std::vector<TableToCopy> tables = tables_to_copy(assignment.subscription, session, *catalog);
  assignment.show([&](sql::SubscriptionActivity& shown) { shown.tables_to_copy = tables.size(); });
  if (tables.empty()) return;

  // Only a new slot gives a snapshot with a position. It goes with this connection.
  PublisherLink exporter = assignment.connect(PublisherLink::Kind::kReplication, session.ended());
  sql::PublisherPosition snapshot = identify_publisher(exporter);
  if (snapshot.system_id != stream.system_id)
    throw SqlError(kConnectionFailure, "the publisher's hosts are not one system");
  const std::vector<std::string> slot = exporter.query_row(
      fmt::format("CREATE_REPLICATION_SLOT tideline_copy_{:x} TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT",
                  random_id()),
      3);
  snapshot.position = sql::must(Lsn::parse(slot[1]));
  const EitherStop stop(session.ended());
  std::deque<Copier> copiers;
  while (copiers.size() < kCopiers) copiers.emplace_back(assignment, slot[2], stop.token());
  describe(copiers[0].link(), assignment.subscription, tables);
  copiers[0].release_locks();
  // The copiers hold the snapshot now, so that connection is free.
  if (!exporter.is_tideline()) {
    snapshot.tail =
        read_tail(assignment, std::move(exporter), stream.position, snapshot.position, session.ended());
  }
  const Task slot_user = keep_slot_in_use(idle_link, assignment.subscription.slot);

  const auto finish = [&](Copier& copier, const TableToCopy& table) {
    sql::PublisherPosition copied = snapshot;
    copied.sources = table.sources;
    copier.session.commit(table.entry, copied);
    report_info("subscription.copied", "subscription {} has copied table {}", assignment.subscription.name,
                quoted_name(table.name));
    assignment.show([&](sql::SubscriptionActivity& shown) {
      shown.copying.erase(table.table->oid);
      --shown.tables_to_copy;
      shown.error.reset();
    });
  };
  std::atomic<std::size_t> next = 0;
  side_by_side(kCopiers, stop.source(), [&](std::size_t copier) {
    for (std::size_t at = next++; at < tables.size(); at = next++) {
      if (tables[at].pages > 0 || tables[at].calls_functions) continue;
      copiers[copier].copy(tables[at]);
      finish(copiers[copier], tables[at]);
    }
  });
  // One by one, since the triggers of two tables may write the same rows.
  for (const TableToCopy& table : tables) {
    if (!table.calls_functions) continue;
    copiers[0].copy(table);
    finish(copiers[0], table);
  }
  for (const TableToCopy& table : tables) {
    if (table.pages == 0) continue;
    side_by_side(kCopiers, stop.source(), [&](std::size_t part) { copiers[part].copy(table, part); });
    for (Copier& copier : copiers) copier.session.hold_definition();
    sql::PublisherPosition unfinished;
    for (std::size_t part = 1; part < kCopiers; ++part) {
      LocalSession& writer = copiers[part].session;
      unfinished.parts.insert(sql::must(writer.runtime().transaction.claim_id()));
      writer.commit(table.entry, unfinished);
    }
    sql::must(fault_point("subscription.parts_committed"));
    finish(copiers[0], table);
  }
}

}  // namespace tideline::changes
