#include "sql/exec/table_writer.h"

#include <algorithm>

#include "sql/types/text.h"

namespace tideline::sql {

void mark_indexed_columns(const Index& index, std::vector<bool>& columns) {
  for (const KeyPart& part : index.parts) columns[part.column] = true;
  if (!index.predicate) return;
  (void)any_node(*index.predicate.bound, [&](const Expr& node) {
    if (node.kind == ExprKind::kColumn) columns[node.index] = true;
    return false;
  });
}

TableWriter::TableWriter(Execution& execution, const Table& table)
    : execution_(execution), transaction_(execution.transaction()), table_(table) {
  for (std::size_t i = 0; i < table.columns.size(); ++i) {
    if (table.columns[i].not_null) required_columns_.push_back(static_cast<std::uint16_t>(i));
  }
}

void TableWriter::limit_updates_to(const std::vector<bool>& assigned) {
  const auto affected = [&](const Index& index) {
    std::vector<bool> read(assigned.size());
    mark_indexed_columns(index, read);
    for (std::size_t i = 0; i < read.size(); ++i) {
      if (read[i] && assigned[i]) return true;
    }
    return false;
  };
  key_may_change_ = table_.primary_key() != nullptr && affected(*table_.primary_key());
  for (const Index& index : table_.secondary_indexes()) {
    if (key_may_change_ || affected(index)) updated_indexes_.push_back(&index);
  }
}

void TableWriter::validate(const Value* row) {
  for (const std::uint16_t column : required_columns_) {
    if (!row[column].is_null()) [[likely]]
      continue;
    SqlError error(sqlstate::kNotNullViolation,
                   "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
                   table_.columns[column].name, table_.name);
    error.column = table_.columns[column].name;
    fail_row(std::move(error), row);
  }
  arena_.reset();
  EvalContext context{&execution_.runtime, &arena_, row};
  for (const Check& check : table_.checks) {
    if (!check.condition.folded->evaluate(context).is_false()) [[likely]]
      continue;
    SqlError error(sqlstate::kCheckViolation, "new row for relation \"{}\" violates check constraint \"{}\"",
                   table_.name, check.name);
    error.constraint = check.name;
    fail_row(std::move(error), row);
  }
}

void TableWriter::prepare(const Value* row, bool with_key) {
  validate(row);
  value_.clear();
  table_.codec.encode({row, table_.columns.size()}, value_);
  if (!with_key) return;
  key_.clear();
  append_row_key(transaction_, table_, row, key_);
}

void TableWriter::build_entry(IndexEntry& entry, const Index& index, const Value* row, ByteView row_key) {
  EvalContext context{&execution_.runtime, &arena_, row};
  entry.build(index, context, row_key);
}

// A null index is the tree of a table without a primary key.
bool TableWriter::try_insert(const Index* index, const Value* row, txn::Row* existing) {
  if (index == nullptr || index->primary) {
    return must(transaction_.insert(execution_.snapshot, table_.tree, key_, value_, existing));
  }
  build_entry(entry_, *index, row, key_);
  return !entry_.present ||
         must(transaction_.insert(execution_.snapshot, index->tree, entry_.key, entry_.value, existing));
}

void TableWriter::insert(const Value* row) {
  prepare(row, true);
  if (!try_insert(nullptr, row, nullptr)) fail_duplicate(table_.indexes.at(0), key_);
  for (const Index& index : table_.secondary_indexes()) {
    if (!try_insert(&index, row, nullptr)) fail_duplicate(index, entry_.key);
  }
}

const Index* TableWriter::insert_unless_taken(const Value* row, std::span<const Index* const> arbiters,
                                              txn::Row& existing) {
  prepare(row, true);
  const txn::Savepoint before = transaction_.savepoint();
  for (const Index* arbiter : arbiters) {
    if (try_insert(arbiter, row, &existing)) continue;
    if (arbiter != arbiters.front()) must(transaction_.rollback_to(before));
    return arbiter;
  }
  if (table_.primary_key() == nullptr) CHECK(try_insert(nullptr, row, nullptr));
  for (const Index& index : table_.indexes) {
    if (std::ranges::find(arbiters, &index) != arbiters.end() || try_insert(&index, row, nullptr)) continue;
    fail_duplicate(index, index.primary ? key_ : entry_.key);
  }
  return nullptr;
}

bool TableWriter::follow_entry(const Index& index, txn::Row& existing) {
  old_key_ = row_key_of(index, existing);
  // Only an insertion waits for the row's writer and then gives its newest version.
  const txn::Savepoint before = transaction_.savepoint();
  if (!must(transaction_.insert(execution_.snapshot, table_.tree, old_key_, {}, &existing))) return true;
  must(transaction_.rollback_to(before));
  return false;
}

bool TableWriter::collide(const Index& index, const Value* left, const Value* right) {
  build_entry(entry_, index, left, {});
  build_entry(old_entry_, index, right, {});
  return entry_.same_as(old_entry_);
}

txn::Outcome TableWriter::update(txn::Row& stored, const Value* before, const Value* after) {
  prepare(after, key_may_change_);
  const bool moves = key_may_change_ && key_ != stored.key;
  if (!updated_indexes_.empty()) old_key_ = stored.key;
  const txn::Outcome outcome =
      must(moves ? transaction_.erase(execution_.snapshot, table_.tree, stored, key_)
                 : transaction_.update(execution_.snapshot, table_.tree, stored, value_));
  if (outcome != txn::Outcome::kDone) return outcome;
  if (moves && !try_insert(nullptr, after, nullptr)) fail_duplicate(table_.indexes[0], key_);
  for (const Index* index : updated_indexes_) {
    build_entry(old_entry_, *index, before, old_key_);
    build_entry(entry_, *index, after, moves ? key_ : old_key_);
    if (!entry_.same_as(old_entry_)) replace_entry(*index);
  }
  return outcome;
}

txn::Outcome TableWriter::erase(txn::Row& stored, const Value* before) {
  const txn::Outcome outcome = must(transaction_.erase(execution_.snapshot, table_.tree, stored));
  if (outcome != txn::Outcome::kDone) return outcome;
  arena_.reset();
  entry_.present = false;
  for (const Index& index : table_.secondary_indexes()) {
    build_entry(old_entry_, index, before, stored.key);
    replace_entry(index);
  }
  return outcome;
}

void TableWriter::replace_entry(const Index& index) {
  if (old_entry_.present && !must(transaction_.erase_key(execution_.snapshot, index.tree, old_entry_.key))) {
    throw damaged_index(index);
  }
  if (entry_.present &&
      !must(transaction_.insert(execution_.snapshot, index.tree, entry_.key, entry_.value))) {
    fail_duplicate(index, entry_.key);
  }
}

bool TableWriter::can_defer_inserts() const {
  return std::ranges::none_of(table_.secondary_indexes(), &Index::unique);
}

bool TableWriter::can_defer_updates() const {
  return !key_may_change_ && std::ranges::none_of(updated_indexes_, &Index::unique);
}

TableWriter::Deferred& TableWriter::deferred() {
  if (!deferred_) deferred_.reset(new Deferred{{}, {execution_.runtime, table_}});  // NOLINT(*-owning-memory)
  return *deferred_;
}

void TableWriter::defer_insert(const Value* row) {
  auto& [rows, entries] = deferred();
  prepare(row, true);
  for (const Index& index : table_.secondary_indexes()) {
    build_entry(entry_, index, row, key_);
    entries.propose(rows.size(), index, entry_, txn::BatchWrite::kInsert);
  }
  rows.add(txn::BatchWrite::kInsert, key_, value_);
}

void TableWriter::defer_update(const txn::Row& stored, const Value* before, const Value* after) {
  auto& [rows, entries] = deferred();
  prepare(after, false);
  for (const Index* index : updated_indexes_) {
    build_entry(old_entry_, *index, before, stored.key);
    build_entry(entry_, *index, after, stored.key);
    if (entry_.same_as(old_entry_)) continue;
    entries.propose(rows.size(), *index, old_entry_, txn::BatchWrite::kErase);
    entries.propose(rows.size(), *index, entry_, txn::BatchWrite::kInsert);
  }
  rows.add(txn::BatchWrite::kUpdate, stored.key, value_, &stored.header);
}

void TableWriter::defer_erase(const txn::Row& stored, const Value* before) {
  auto& [rows, entries] = deferred();
  arena_.reset();
  for (const Index& index : table_.secondary_indexes()) {
    build_entry(old_entry_, index, before, stored.key);
    entries.propose(rows.size(), index, old_entry_, txn::BatchWrite::kErase);
  }
  rows.add(txn::BatchWrite::kErase, stored.key, {}, &stored.header);
}

void TableWriter::flush(const WriteBuffer::Fallback& redo) {
  if (!deferred_) return;
  deferred_->rows.flush(execution_.runtime, execution_.snapshot, table_.tree,
                        [&](std::size_t row, const txn::BatchWrite& write) {
                          if (write.action != txn::BatchWrite::kInsert) deferred_->entries.withdraw(row);
                          redo(row, write);
                        });
  deferred_->entries.accept();
}

void TableWriter::insert_deferred(const txn::BatchWrite& write) {
  if (must(transaction_.insert(execution_.snapshot, table_.tree, write.key, write.value))) return;
  fail_duplicate(table_.indexes.at(0), write.key);
}

void TableWriter::finish_deferred() {
  if (deferred_) deferred_->entries.apply(execution_.snapshot);
}

void TableWriter::release_buffers() noexcept {
  deferred_.reset();
  if (value_.capacity() > 64 * kKiB) Bytes().swap(value_);
}

void TableWriter::fail_duplicate(const Index& index, ByteView key) const {
  SqlError error(sqlstate::kUniqueViolation, "duplicate key value violates unique constraint \"{}\"",
                 index.name);
  if (execution_.runtime.may(*execution_.catalog, table_, privilege::kSelect)) {
    error.detail =
        fmt::format("Key {} already exists.", describe_key(table_, index, key, execution_.runtime));
  }
  error.table = table_.name;
  error.constraint = index.name;
  throw std::move(error);
}

void TableWriter::fail_row(SqlError error, const Value* row) const {
  constexpr std::size_t kShownBytes = 64;
  error.table = table_.name;
  if (execution_.runtime.may(*execution_.catalog, table_, privilege::kSelect)) {
    std::string values;
    for (std::size_t i = 0; i < table_.columns.size(); ++i) {
      const std::string text = to_text(table_.columns[i].type.id, row[i], execution_.runtime);
      values.append(i == 0 ? "" : ", ").append(clip_to_bytes(text, kShownBytes));
      if (text.size() > kShownBytes) values += "...";
    }
    error.detail = fmt::format("Failing row contains ({}).", values);
  }
  throw std::move(error);
}

}  // namespace tideline::sql
