// Takes the values of dropped columns out of their rows, in the background: see S17 in ../README.md.
#pragma once

#include <deque>
#include <map>

#include "runtime/task.h"
#include "sql/exec/runtime.h"

namespace tideline::sql {

// For a primary. One task at a time.
class ColumnEraser {
 public:
  ColumnEraser(txn::Database& database, CatalogCache& catalogs)
      : database_(database), catalogs_(catalogs), transaction_(database) {}

  void run(const std::stop_token& stop);
  // Does all that needs no wait for another transaction. True if nothing is left.
  bool run_round(const std::stop_token& stop);

 private:
  // One walk over a table's rows. A new primary begins it again.
  struct Pass {
    Bytes mark;  // The key that says in kErasedColumnsTree that it has ended.
    std::optional<Bytes> next_key = Bytes();
    std::deque<Bytes> busy_rows;  // Passed over, because somebody had just written or locked them.
  };
  using Step = std::function<void(const Table&, const txn::Snapshot&)>;

  void find_work();
  // These two give whether they came to their end.
  bool continue_pass(Oid table, Pass& pass, const std::stop_token& stop);
  bool in_transaction(Oid table, const Pass& pass, const std::stop_token& stop, const Step& step);
  void walk_on(Pass& pass, const Table& table, const txn::Snapshot& snapshot);
  void retry_busy_row(Pass& pass, const Table& table, const txn::Snapshot& snapshot);
  // False if the row is busy. An update is the last resort, as others can tell that it was made.
  bool erase_from(txn::Row& row, const Table& table, const txn::Snapshot& snapshot, bool may_update);

  txn::Database& database_;
  CatalogCache& catalogs_;
  txn::Transaction transaction_;
  std::uint64_t catalog_version_ = 0;  // That `passes_` follows from.
  std::map<Oid, Pass> passes_;
  Lsn logged_;  // The log's end after the last step.
  Bytes value_;
};

// Runs one, from when there is a dropped column until the stop.
void erase_dropped_columns(Services& services, const std::stop_token& stop);

}  // namespace tideline::sql
