#include "sql/ddl/rebuild.h"

#include "sql/catalog/rows.h"
#include "sql/exec/table_writer.h"
#include "sql/spill/sorter.h"

namespace tideline::sql {
namespace {

// Calls `visit(context, row, key)` for each row. `row` has room for `width` values.
template <class Visit>
void for_each_row(Runtime& runtime, const Table& table, const RowDecoder& decoder, std::size_t width,
                  Visit visit) {
  const txn::Snapshot snapshot = must(runtime.transaction.latest_snapshot());
  txn::Cursor cursor =
      runtime.transaction.scan(snapshot, table.tree, {}, Direction::kForward, decoder.fetch());
  std::vector<Value> row(width);
  Arena arena;
  EvalContext context{&runtime, &arena, row.data()};
  while (const txn::Row* stored = must(cursor.next())) {
    arena.reset();
    decoder.decode(*stored, row.data(), arena);
    visit(context, std::span(row), stored->key);
  }
}

void verify_row(const Table& table, const NewConstraints& constraints, EvalContext& context) {
  for (const std::uint16_t column : constraints.not_null) {
    if (!context.row[column].is_null()) continue;
    throw SqlError(sqlstate::kNotNullViolation, "column \"{}\" of relation \"{}\" contains null values",
                   table.columns[column].name, table.name);
  }
  for (const Check& check : constraints.checks) {
    if (!check.condition.folded->evaluate(context).is_false()) continue;
    throw SqlError(sqlstate::kCheckViolation,
                   "check constraint \"{}\" of relation \"{}\" is violated by some row", check.name,
                   table.name);
  }
}

// In key order, each page is filled once and then left alone. Only an index can find a duplicate.
void load_sorted(Runtime& runtime, Sorter& sorter, TreeId tree, const Table& table, const Index* index) {
  const txn::Snapshot snapshot = must(runtime.transaction.latest_snapshot());
  const auto insert = [&](std::size_t, const txn::BatchWrite& write) {
    if (must(runtime.transaction.insert(snapshot, tree, write.key, write.value))) return;
    CHECK(index != nullptr);
    SqlError error(sqlstate::kUniqueViolation, "could not create unique index \"{}\"", index->name);
    error.table = table.name;
    error.constraint = index->name;
    throw std::move(error).with_detail(
        fmt::format("Key {} is duplicated.", describe_key(table, *index, write.key, runtime)));
  };
  WriteBuffer buffer;
  for (sorter.finish(); sorter.next();) {
    buffer.add(txn::BatchWrite::kLoad, sorter.record().key, sorter.record().payload);
    if (buffer.full()) buffer.flush(runtime, snapshot, tree, insert);
  }
  buffer.flush(runtime, snapshot, tree, insert);
}

}  // namespace

void verify_rows(Runtime& runtime, const Table& table, const NewConstraints& constraints) {
  if (constraints.not_null.empty() && constraints.checks.empty()) return;
  for_each_row(
      runtime, table, RowDecoder(table), table.columns.size(),
      [&](EvalContext& context, std::span<Value>, ByteView) { verify_row(table, constraints, context); });
}

void rewrite_rows(Runtime& runtime, const Table& before, const Table& after, std::span<const ExprPtr> added,
                  const NewConstraints& constraints) {
  Sorter sorter(runtime.services.workspace, runtime);
  Bytes key;
  Bytes value;
  for_each_row(runtime, before, RowDecoder(before), after.columns.size(),
               [&](EvalContext& context, std::span<Value> row, ByteView) {
                 for (std::size_t i = 0; i < added.size(); ++i)
                   row[before.columns.size() + i] = added[i]->evaluate(context);
                 verify_row(after, constraints, context);
                 key.clear();
                 value.clear();
                 append_row_key(runtime.transaction, after, row.data(), key);
                 after.codec.encode(row, value);
                 sorter.add(key, value);
               });
  load_sorted(runtime, sorter, after.tree, after, after.primary_key());
}

void build_index(Runtime& runtime, const Table& table, const Index& index) {
  std::vector<bool> wanted(table.columns.size());
  mark_indexed_columns(index, wanted);
  Sorter sorter(runtime.services.workspace, runtime);
  IndexEntry entry;
  for_each_row(runtime, table, RowDecoder(table, wanted), wanted.size(),
               [&](EvalContext& context, std::span<Value>, ByteView key) {
                 entry.build(index, context, key);
                 if (entry.present) sorter.add(entry.key, entry.value);
               });
  load_sorted(runtime, sorter, index.tree, table, &index);
  if (runtime.mode.repeatable()) runtime.mode.built_index = true;
}

}  // namespace tideline::sql
