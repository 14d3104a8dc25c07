#include "sql/ddl/rebuild.h"

#include <algorithm>

#include "sql/catalog/inverted_entries.h"
#include "sql/catalog/partitions.h"
#include "sql/exec/table_writer.h"
#include "sql/exec/temporary_ration.h"
#include "sql/spill/sorter.h"

namespace tideline::sql {
namespace {

// Calls `visit(context, key)` for each row.
template <class Visit>
void for_each_row(Runtime& runtime, const txn::Snapshot& snapshot, const Table& table,
                  const RowDecoder& decoder, Visit visit) {
  txn::Cursor cursor =
      runtime.transaction.scan(snapshot, table.tree, {}, Direction::kForward, decoder.fetch());
  cursor.expect_to_read_all();
  // Stable functions see one moment for all rows. Under REPEATABLE READ that is the transaction's own.
  const Override seen(runtime.frame().callers_snapshot, runtime.mode.repeatable() ? nullptr : &snapshot);
  std::vector<Value> row(table.columns.size());
  Arena arena(runtime.memory);
  EvalContext context{&runtime, &arena, row.data()};
  while (const txn::Row* stored = must(cursor.next())) {
    arena.reset();
    decoder.decode(*stored, row.data(), arena);
    visit(context, stored->key);
  }
}

class RowVerifier {
 public:
  RowVerifier(const Table& table, const NewConstraints& constraints)
      : table_(table), read_(table.columns.size()) {
    for (const Check& check : table.checks) {
      if (!constraints.checks.contains(check.oid)) continue;
      checks_.emplace_back(&check, 0);
      mark_columns(check.condition, read_);
    }
    for (std::size_t column = 0; column < read_.size(); ++column) {
      if (const auto domain = constraints.of_domains.find(table.columns[column].name);
          domain != constraints.of_domains.end()) {
        for (const Check& check : domain->second) checks_.emplace_back(&check, column);
        read_[column] = true;
      }
      if (!constraints.not_null.contains(table.columns[column].name)) continue;
      not_null_.push_back(column);
      read_[column] = true;
    }
  }

  [[nodiscard]] bool has_work() const { return !checks_.empty() || !not_null_.empty(); }
  [[nodiscard]] const std::vector<bool>& columns() const { return read_; }

  void verify(EvalContext& context) const {
    for (const std::size_t column : not_null_) {
      if (!context.row[column].is_null()) continue;
      throw SqlError(sqlstate::kNotNullViolation, "column \"{}\" of relation \"{}\" contains null values",
                     table_.columns[column].name, table_.name);
    }
    for (const auto& [check, first] : checks_) {
      EvalContext from_first{context.environment, context.arena, context.row + first};
      if (!check->condition.folded->evaluate(from_first).is_false()) continue;
      SqlError error(sqlstate::kCheckViolation,
                     "check constraint \"{}\" of relation \"{}\" is violated by some row", check->name,
                     table_.name);
      error.table = table_.name;
      error.constraint = check->name;
      throw std::move(error);
    }
  }

 private:
  const Table& table_;
  std::vector<bool> read_;
  std::vector<std::size_t> not_null_;
  std::vector<std::pair<const Check*, std::size_t>> checks_;  // Each with the column that is its first.
};

// Whether a valid `CHECK (column IS NOT NULL)` spares a look at the rows.
bool is_proved_not_null(const Table& table, const NewConstraints& constraints, const std::string& column) {
  std::vector<ExprPtr> terms;
  for (const Check& check : table.checks) {
    if (!check.not_valid && !constraints.checks.contains(check.oid)) split_and(check.condition.bound, terms);
  }
  return std::ranges::any_of(terms, [&](const ExprPtr& term) {
    return term->kind == ExprKind::kIsNotNull && term->args[0]->kind == ExprKind::kColumn &&
           table.columns[term->args[0]->index].name == column;
  });
}

// In key order, each page is filled once and then left alone. Only an index can find a duplicate.
void load_sorted(Runtime& runtime, Sorter& sorter, TreeId tree, const Table& table, const Index* index) {
  const txn::Snapshot snapshot = must(runtime.transaction.latest_snapshot());
  const auto insert = [&](std::size_t, const txn::BatchWrite& write) {
    if (must(runtime.transaction.insert(snapshot, tree, write.key, write.value))) return;
    CHECK(index != nullptr);
    throw duplicate_in_build(runtime, table, *index, write.key);
  };
  WriteBuffer buffer;
  bool has_rows = false;
  for (sorter.finish(); sorter.next(); has_rows = true) {
    buffer.add(txn::BatchWrite::kLoad, sorter.record().key, sorter.record().payload);
    if (buffer.full()) buffer.flush(runtime, snapshot, tree, insert);
  }
  buffer.flush(runtime, snapshot, tree, insert);
  if (has_rows) runtime.mode.loaded_trees[tree] = snapshot.view().own_writes;
}

// Whether the transaction's own snapshot has the newest rows.
bool is_as_seen(Runtime& runtime, const Table& table) {
  if (std::ranges::count(runtime.mode.newer_tables, table.tree) > 0) return false;
  txn::Transaction& transaction = runtime.transaction;
  const txn::Snapshot own = must(transaction.snapshot());
  const txn::Snapshot latest = must(transaction.latest_snapshot());
  txn::Cursor seen_rows = transaction.scan(own, table.tree);
  txn::Cursor newest_rows = transaction.scan(latest, table.tree);
  for (;;) {
    const txn::Row* seen = must(seen_rows.next());
    const txn::Row* newest = must(newest_rows.next());
    if (seen == nullptr || newest == nullptr) return seen == newest;
    if (seen->key != newest->key || seen->value != newest->value) return false;
    if (seen->header != newest->header && newest->header.is_change()) return false;
  }
}

}  // namespace

SqlError duplicate_in_build(Runtime& runtime, const Table& table, const Index& index, ByteView key) {
  SqlError error(sqlstate::kUniqueViolation, "could not create unique index \"{}\"", index.name);
  error.table = table.name;
  error.constraint = index.name;
  return std::move(error).with_detail(
      fmt::format("Key {} is duplicated.", describe_key(table, index, key, runtime)));
}

void verify_rows(Runtime& runtime, const Table& table, const NewConstraints& constraints) {
  NewConstraints unproved = constraints;
  std::erase_if(unproved.not_null,
                [&](const std::string& column) { return is_proved_not_null(table, constraints, column); });
  const RowVerifier verifier(table, unproved);
  if (!verifier.has_work()) return;
  for_each_row(runtime, must(runtime.transaction.latest_snapshot()), table,
               RowDecoder(table, verifier.columns()),
               [&](EvalContext& context, ByteView) { verifier.verify(context); });
}

void verify_bounds(Runtime& runtime, const Catalog& catalog, const Table& partition) {
  std::vector<bool> wanted(partition.columns.size());
  for (const Table* table : lineage_of(catalog, partition))
    mark_indexed_columns(table->partition_key, wanted);
  Bytes key;
  for_each_row(runtime, must(runtime.transaction.latest_snapshot()), partition, RowDecoder(partition, wanted),
               [&](EvalContext& context, ByteView) {
                 if (is_within_bounds(catalog, partition, context, key)) return;
                 SqlError error(sqlstate::kCheckViolation,
                                "partition constraint of relation \"{}\" would be violated by some row",
                                partition.name);
                 error.table = partition.name;
                 throw std::move(error);
               });
}

void rewrite_rows(Runtime& runtime, const Table& before, const Table& after, std::span<const ExprPtr> sources,
                  const NewConstraints& constraints) {
  const RowVerifier verifier(after, constraints);
  Sorter sorter(runtime.services.workspace, runtime);
  std::vector<Value> row(sources.size());
  Bytes key;
  Bytes value;
  MemoryCharge value_memory(runtime.memory);
  const bool rationed = is_rationed(runtime, *runtime.latest_catalog(), after);
  // It reads earlier columns of the new row, where a volatile default has been drawn already.
  const auto is_newly_generated = [&](std::size_t column) {
    return after.columns[column].generated && after.number_of(static_cast<std::uint16_t>(column)) >=
                                                  before.columns.size() + before.dropped_columns.size();
  };
  for_each_row(runtime, must(runtime.transaction.latest_snapshot()), before, RowDecoder(before),
               [&](EvalContext& context, ByteView) {
                 EvalContext rewritten{&runtime, context.arena, row.data()};
                 for (std::size_t i = 0; i < row.size(); ++i)
                   row[i] = sources[i]->evaluate(is_newly_generated(i) ? rewritten : context);
                 verifier.verify(rewritten);
                 key.clear();
                 encode_row(after, row.data(), value, value_memory);
                 append_row_key(runtime.transaction, after, row.data(), key);
                 if (rationed) draw_ration(runtime, key.size() + value.size());
                 sorter.add(key, value);
               });
  load_sorted(runtime, sorter, after.tree, after, after.primary_key());
  if (runtime.mode.repeatable() && !is_as_seen(runtime, before))
    runtime.mode.newer_tables.push_back(after.tree);
}

void RowEntries::for_each(const Index& index, EvalContext& context, ByteView row_key,
                          const std::function<void(const IndexEntry&)>& visit) {
  if (!index.inverted) {
    entry_.build(index, context, row_key);
    if (entry_.present) visit(entry_);
    return;
  }
  keys_.set_to_entries(index, context, row_key);
  for (const ByteView key : keys_.all()) {
    entry_.key = key;
    visit(entry_);
  }
}

void for_each_entry(Runtime& runtime, const txn::Snapshot& snapshot, const Table& table, const Index& index,
                    const std::function<void(const IndexEntry&)>& visit) {
  std::vector<bool> wanted(table.columns.size());
  mark_indexed_columns(index, wanted);
  RowEntries entries(runtime.memory);
  const bool rationed = is_rationed(runtime, *runtime.latest_catalog(), table);
  const std::function<void(const IndexEntry&)> counted = [&](const IndexEntry& entry) {
    if (rationed) draw_ration(runtime, entry.key.size() + entry.value.size());
    visit(entry);
  };
  for_each_row(runtime, snapshot, table, RowDecoder(table, wanted),
               [&](EvalContext& context, ByteView key) { entries.for_each(index, context, key, counted); });
}

bool for_each_possible_entry(Runtime& runtime, const txn::Snapshot& snapshot, const Table& table,
                             const Index& index, bool (*lasting)(const SqlError&),
                             const std::function<void(const IndexEntry&)>& visit) {
  std::vector<bool> wanted(table.columns.size());
  mark_indexed_columns(index, wanted);
  RowEntries entries(runtime.memory);
  bool met_all = true;
  for_each_row(runtime, snapshot, table, RowDecoder(table, wanted), [&](EvalContext& context, ByteView key) {
    try {
      entries.for_each(index, context, key, visit);
    } catch (const SqlError& error) {
      if (!lasting(error)) throw;
      met_all = false;
    }
  });
  return met_all;
}

void build_index(Runtime& runtime, const Table& table, const Index& index) {
  Sorter sorter(runtime.services.workspace, runtime);
  for_each_entry(runtime, must(runtime.transaction.latest_snapshot()), table, index,
                 [&](const IndexEntry& entry) { sorter.add(entry.key, entry.value); });
  load_sorted(runtime, sorter, index.tree, table, &index);
  if (runtime.mode.repeatable()) runtime.mode.built_index = true;
}

}  // namespace tideline::sql
