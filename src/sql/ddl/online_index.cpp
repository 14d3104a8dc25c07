// CREATE INDEX CONCURRENTLY: see S10 in ../README.md.
#include <algorithm>

#include "pages/pages.h"
#include "runtime/fault.h"
#include "sql/ddl/ddl.h"
#include "sql/ddl/table_editor.h"
#include "sql/exec/table_writer.h"

namespace tideline::sql {
namespace {

constexpr Duration kInterruptCheckInterval = 50ms;
constexpr std::size_t kBytesBetweenWaits = 64 * kKiB;  // Of entries. Twice as many may be unsaved.

// Fills an index that writers already keep in step.
class Backfill {
 public:
  Backfill(Runtime& runtime, const Table& table, const Index& index)
      : runtime_(runtime),
        table_(table),
        index_(index),
        loader_(runtime.services.database),
        doubtful_(runtime.services.workspace, runtime),
        decoder_(table),
        values_(table.columns.size()) {
    loader_.leave_out_of_summaries(index.tree);
  }

  void run() {
    load();
    must(fault_point("index.loaded"));
    Bytes settled;
    for (doubtful_.finish(); doubtful_.next();) {
      if (doubtful_.record().key == settled) continue;
      settled = doubtful_.record().key;
      const txn::Savepoint unlocked = runtime_.transaction.savepoint();
      while (!settle(doubtful_.record().key)) runtime_.check_interrupts();
      must(runtime_.transaction.rollback_to(unlocked));
    }
    runtime_.transaction.depend_on(loader_.dependency());
  }

 private:
  void load() {
    // It lives to the end of the load, and so do the tombstones of later writers.
    const txn::Snapshot snapshot = must(runtime_.transaction.latest_snapshot());
    Sorter entries(runtime_.services.workspace, runtime_);
    for_each_entry(runtime_, snapshot, table_, index_,
                   [&](const IndexEntry& entry) { entries.add(entry.key, entry.value); });
    WriteBuffer buffer;
    for (entries.finish(); entries.next();) {
      buffer.add(txn::BatchWrite::kLoad, entries.record().key, entries.record().payload);
      if (buffer.full()) flush(buffer);
    }
    flush(buffer);
  }

  // Loaded entries have no versions, so each batch can have a transaction that leaves no trace.
  void flush(WriteBuffer& buffer) {
    runtime_.check_interrupts();
    must(fault_point("index.before_batch"));
    const std::size_t buffered = buffer.bytes();
    loader_.begin();
    buffer.flush(loader_, must(loader_.snapshot()), index_.tree,
                 [&](std::size_t, const txn::BatchWrite& write) {
                   found_.key = write.key;
                   found_.value = write.value;
                   doubtful_.add(row_key_of(index_, found_), {});
                 });
    must(loader_.commit());
    await_standbys(buffered);
  }

  // Commits queue behind whatever is in the log before them, so only a little of it may be the build's.
  void await_standbys(std::size_t loaded_bytes) {
    unawaited_bytes_ += loaded_bytes;
    if (unawaited_bytes_ < kBytesBetweenWaits) return;
    unawaited_bytes_ = 0;
    PageCache& cache = runtime_.services.database.cache();
    const Lsn earlier = std::exchange(last_mark_, cache.applied());
    while (!cache.log().saved().wait(earlier, now() + kInterruptCheckInterval, {})) {
      if (cache.log().saved().closed()) throw terminated();
      runtime_.check_interrupts();
    }
  }

  // Sees to it that the row's newest version has its entry. False if it must look again.
  bool settle(ByteView row_key) {
    txn::Transaction& session = runtime_.transaction;
    const txn::Snapshot snapshot = must(session.latest_snapshot());
    if (!must(session.get(snapshot, table_.tree, row_key, row_))) return true;
    if (must(session.lock(snapshot, table_.tree, row_, txn::RowLock::kShare)) != txn::Outcome::kDone)
      return false;
    arena_.reset();
    decoder_.decode(row_, values_.data(), arena_);
    EvalContext context{&runtime_, &arena_, values_.data()};
    bool has_all = true;
    entries_.for_each(index_, context, row_key, [&](const IndexEntry& entry) {
      has_all = has_all && supply(snapshot, entry, row_key);
    });
    return has_all;
  }

  bool supply(const txn::Snapshot& snapshot, const IndexEntry& entry, ByteView row_key) {
    // The session does the waiting, so that it can be cancelled and deadlocks are seen.
    if (must(runtime_.transaction.get_newest(snapshot, index_.tree, entry.key, found_))) {
      if (row_key_of(index_, found_) == row_key) return true;
      throw duplicate_in_build(runtime_, table_, index_, entry.key);
    }
    loader_.begin();
    const txn::Insertion outcome =
        must(loader_.try_insert(must(loader_.snapshot()), index_.tree, entry.key, entry.value));
    must(loader_.commit());
    return outcome == txn::Insertion::kDone;
  }

  Runtime& runtime_;
  const Table& table_;
  const Index& index_;
  txn::Transaction loader_;  // Commits as it goes, so that no writer waits for the build.
  Sorter doubtful_;          // The rows whose entries met something under their key.
  RowDecoder decoder_;
  std::vector<Value> values_;
  txn::Row row_;
  txn::Row found_;
  RowEntries entries_{runtime_.memory};
  Arena arena_;
  std::size_t unawaited_bytes_ = 0;
  Lsn last_mark_;
};

// Nothing if the index has been dropped since.
std::optional<Table> lock_build(SchemaChange& change, const IndexBuild& build) {
  change.lock_for_long(build.table);
  change.lock(build.table, txn::LockMode::kRead);
  const Table* table = change.catalog().find_table(build.table);
  if (table == nullptr || std::ranges::count(table->indexes, build.index, &Index::oid) == 0)
    return std::nullopt;
  return *table;
}

void end_build(Runtime& runtime, const IndexBuild& build, IndexState outcome) {
  runtime.set("transaction_isolation", "read committed", true);
  (void)runtime.take_snapshot();
  // Only the waits may be begun again, not the build.
  std::optional<Table> table;
  SchemaChange::run_giving_way(runtime, [&](SchemaChange& attempt) { table = lock_build(attempt, build); });
  if (!table) throw SqlError(sqlstate::kSerializationFailure, "the index was dropped concurrently");
  // Between the two transactions, another may have given it a new tree, or ended its build.
  Index& index = *std::ranges::find(table->indexes, build.index, &Index::oid);
  if (index.is_valid()) return;
  if (index.state == IndexState::kAbandoned)
    throw SqlError(sqlstate::kSerializationFailure, "a concurrent build of the index has failed");
  if (outcome == IndexState::kValid) Backfill(runtime, *table, index).run();
  index.state = outcome;
  SchemaChange(runtime).save(*table);
}

}  // namespace

void finish_index_build(Runtime& runtime, const IndexBuild& build, const TransactionControl& control) {
  control.commit_and_begin();
  try {
    end_build(runtime, build, IndexState::kValid);
  } catch (const SqlError&) {
    // So that writers are spared an index that nobody will finish. It is right either way.
    try {
      control.roll_back_and_begin();
      runtime.transaction.set_limits({.lock_timeout = 1s, .deadline = now() + 30s});
      end_build(runtime, build, IndexState::kAbandoned);
      control.commit_and_begin();
    } catch (const SqlError&) {  // NOLINT(bugprone-empty-catch): the first error is the one to report.
    }
    throw;
  }
}

}  // namespace tideline::sql
