#include "sql/ddl/column_eraser.h"

#include <algorithm>

#include "base/logging.h"
#include "pages/pages.h"
#include "runtime/fault.h"

namespace tideline::sql {
namespace {

constexpr Duration kRoundInterval = 500ms;
constexpr Duration kWarningInterval = 30s;
constexpr Duration kLockPatience = 1ms;
constexpr std::size_t kBytesPerStep = 64 * kKiB;
constexpr std::size_t kMostBusyRows = 4096;

// A tree's table only ever gains dropped columns, and no other table gets its number.
Bytes mark_of(const Table& table) {
  Bytes mark;
  Encoder(mark).put(table.tree).put(static_cast<std::uint16_t>(table.dropped_columns.size()));
  return mark;
}

}  // namespace

void erase_dropped_columns(Services& services, const std::stop_token& stop) {
  while (!services.has_dropped_columns) {
    if (!sleep_for(kRoundInterval, stop)) return;
  }
  ColumnEraser(services.database, services.catalogs).run(stop);
}

void ColumnEraser::run(const std::stop_token& stop) {
  const OnStop cancel(stop, [this] { transaction_.cancel(); });
  for (Instant next_warning; sleep_for(kRoundInterval, stop);) {
    try {
      must(fault_point("dropped_columns.before_round"));
      run_round(stop);
    } catch (const std::exception& error) {
      if (stop.stop_requested() || !transaction_.check_interrupt()) return;
      if (now() < next_warning) continue;
      report_warning("dropped_columns.failed", "{}; trying again", error.what());
      next_warning = now() + kWarningInterval;
    }
  }
}

bool ColumnEraser::run_round(const std::stop_token& stop) {
  // One table's trouble must not keep the values of others.
  std::exception_ptr failure;
  const auto attempt = [&](const auto& work) {
    try {
      work();
    } catch (const std::exception&) {
      failure = std::current_exception();
      transaction_.rollback();
    }
  };
  attempt([&] { find_work(); });
  std::vector<Oid> ended;
  for (auto& entry : passes_) {
    attempt([&] {
      if (continue_pass(entry.first, entry.second, stop)) ended.push_back(entry.first);
    });
  }
  for (const Oid table : ended) passes_.erase(table);
  if (failure) std::rethrow_exception(failure);
  return passes_.empty();
}

void ColumnEraser::find_work() {
  transaction_.begin();
  if (must(transaction_.catalog_version()) != catalog_version_) {
    const txn::Snapshot snapshot = must(transaction_.snapshot());
    const CatalogPtr catalog = catalogs_.get(transaction_, snapshot);
    std::erase_if(passes_, [&](const auto& entry) {
      const Table* table = catalog->find_table(entry.first);
      return table == nullptr || mark_of(*table) != entry.second.mark;
    });
    txn::Row found;
    for (const auto& [oid, table] : catalog->tables) {
      if (std::ranges::any_of(table->dropped_columns, &DroppedColumn::stored) &&
          !must(transaction_.get(snapshot, kErasedColumnsTree, mark_of(*table), found))) {
        passes_.try_emplace(oid, Pass{mark_of(*table)});
      }
    }
    catalog_version_ = catalog->version;
  }
  transaction_.rollback();
}

bool ColumnEraser::continue_pass(Oid oid, Pass& pass, const std::stop_token& stop) {
  // A step changes the pass only once nothing can fail, and so roll its updates back.
  const auto take_step = [&](void (ColumnEraser::*step)(Pass&, const Table&, const txn::Snapshot&)) {
    return in_transaction(oid, pass, stop, std::bind_front(step, this, std::ref(pass)));
  };
  for (std::size_t left = pass.busy_rows.size(); left > 0; --left) {
    if (!take_step(&ColumnEraser::retry_busy_row)) return false;
  }
  while (pass.next_key && pass.busy_rows.size() < kMostBusyRows) {
    if (!take_step(&ColumnEraser::walk_on)) return false;
  }
  if (pass.next_key || !pass.busy_rows.empty()) return false;
  return in_transaction(oid, pass, stop, [&](const Table& table, const txn::Snapshot& snapshot) {
    // It needs no commit, and so no new version of the catalog: all that it vouches for is before it in the
    // log.
    const txn::BatchWrite mark{.action = txn::BatchWrite::kLoad, .key = pass.mark};
    must(transaction_.write_batch(snapshot, kErasedColumnsTree, {&mark, 1}));
    report_info("dropped_columns.erased", "no row of table {} holds a dropped column any more", table.name);
  });
}

bool ColumnEraser::in_transaction(Oid oid, const Pass& pass, const std::stop_token& stop, const Step& step) {
  // Commits queue behind whatever is in the log before them, so only a little of it may be these steps'.
  PageCache& cache = database_.cache();
  if (!cache.log().saved().wait(std::exchange(logged_, cache.applied()), now() + kRoundInterval, stop))
    return false;
  must(fault_point("dropped_columns.before_step"));
  const Instant start = now();
  transaction_.begin();
  bool stepped = false;
  if (must(transaction_.try_lock_table(oid, txn::LockMode::kWrite, kLockPatience))) {
    const txn::Snapshot snapshot = must(transaction_.snapshot());
    const CatalogPtr catalog = catalogs_.get(transaction_, snapshot);
    const Table* table = catalog->find_table(oid);
    // Until then, a snapshot may still have the column.
    stepped = table != nullptr && mark_of(*table) == pass.mark &&
              must(transaction_.is_settled(version_of_definition(transaction_, snapshot, *table)));
    if (stepped) step(*table, snapshot);
  }
  must(transaction_.commit());
  return stepped && sleep_for(now() - start, stop);  // Half of one processor at most.
}

void ColumnEraser::walk_on(Pass& pass, const Table& table, const txn::Snapshot& snapshot) {
  txn::Cursor cursor = transaction_.scan(snapshot, table.tree, {pass.next_key.value_or("")});
  std::vector<Bytes> busy_rows;
  txn::Row* row = nullptr;
  for (std::size_t bytes = 0; (row = must(cursor.next())) != nullptr && bytes < kBytesPerStep;) {
    bytes += sizeof(txn::RowHeader) + row->key.size() + row->value.size();
    Bytes key(row->key);
    if (!erase_from(*row, table, snapshot, row->header.has(txn::RowHeader::kLarge)))
      busy_rows.push_back(std::move(key));
  }
  std::ranges::move(busy_rows, std::back_inserter(pass.busy_rows));
  pass.next_key = row != nullptr ? std::optional(Bytes(row->key)) : std::nullopt;
}

void ColumnEraser::retry_busy_row(Pass& pass, const Table& table, const txn::Snapshot& snapshot) {
  const Bytes& key = pass.busy_rows.front();
  txn::Row row;
  if (must(transaction_.get(snapshot, table.tree, key, row)) && !erase_from(row, table, snapshot, true))
    pass.busy_rows.push_back(key);
  pass.busy_rows.pop_front();
}

bool ColumnEraser::erase_from(txn::Row& row, const Table& table, const txn::Snapshot& snapshot,
                              bool may_update) {
  if (!table.codec.without_dropped(row.value, value_)) return true;
  if (must(transaction_.overwrite_settled(table.tree, row, value_))) return true;
  transaction_.leave_out_of_summaries(table.tree);
  return may_update && must(transaction_.try_lock(snapshot, table.tree, row)) == txn::Outcome::kDone &&
         must(transaction_.update(snapshot, table.tree, row, value_)) == txn::Outcome::kDone;
}

}  // namespace tideline::sql
