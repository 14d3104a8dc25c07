#include "sql/exec/table_writer.h"

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/exec/temporary_ration.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

bool is_among(const Index& index, TableWriter::Arbiters arbiters) {
  return std::ranges::find(arbiters, &index) != arbiters.end();
}

RowListeners listeners_of(const Execution& execution, const Table& table) {
  RowListeners listeners;
  for (const RowListenerSource& source : execution.runtime().services.row_listeners) {
    if (auto listener = source(execution, table)) listeners.push_back(std::move(listener));
  }
  return listeners;
}

// The plan would not check a key that one of its own functions has added.
void require_no_new_children(const Execution& execution, const Table& table) {
  if (!execution.runs_statements || !execution.transaction().changed_catalog()) [[likely]]
    return;
  const Table* now = execution.runtime().latest_catalog()->find_table(table.oid);
  if (now != nullptr && now->newest_child_key > table.newest_child_key)
    throw unsupported("adding a foreign key during a statement that updates or deletes its parents");
}

void require_settled(const Index& index) {
  if (index.doubt != IndexDoubt::kChangedMeaning) [[likely]]
    return;
  throw SqlError(sqlstate::kSerializationFailure,
                 "index \"{}\" is of an earlier release, and awaits its rebuild", index.name)
      .with_origin(SqlError::Origin::kRefusalOfSession)
      .with_hint("Try again, or REINDEX it.");
}

}  // namespace

void mark_indexed_columns(const Index& index, std::vector<bool>& columns) {
  for (const KeyPart& part : index.parts) {
    if (!part.expression) columns[part.column] = true;
    mark_columns(part.expression, columns);
  }
  for (const std::uint16_t column : index.included) columns[column] = true;
  mark_columns(index.predicate, columns);
}

SqlError overtaken() {
  return SqlError("27000",
                  "tuple to be changed was already modified by an operation triggered by the current command")
      .with_hint("Change other rows from an AFTER trigger, and not from a BEFORE trigger.");
}

void mark_columns_to_write(const Execution& execution, const Table& table, Trigger::Flags operation,
                           std::vector<bool>& columns) {
  if (table.is_partitioned() || has_row_triggers(execution, table, operation))
    columns.assign(columns.size(), true);
  for (const Index& index : table.secondary_indexes()) mark_indexed_columns(index, columns);
  for (const std::uint16_t column : RowNotes::old_columns(execution, table)) columns[column] = true;
  for (const auto& listener : listeners_of(execution, table)) listener->mark_old_columns(columns);
}

TableWriter::TableWriter(Execution& execution, const Table& table, Trigger::Flags operations)
    : execution_(execution),
      table_(table),
      triggers_(TableTriggers::find(execution, table, operations)),
      listeners_(listeners_of(execution, table)) {
  if (!table.unbound_reason.empty()) {
    throw SqlError(sqlstate::kFeatureNotSupported, "table \"{}\" cannot be written: {}", table.name,
                   table.unbound_reason)
        .with_origin(SqlError::Origin::kRefusal)
        .with_hint("Drop the default, constraint or index that has this expression.");
  }
  is_rationed_ = is_rationed(execution.runtime(), *execution.catalog, table);
  if (table.calls_routines) execution.runs_statements = true;
  for (std::size_t i = 0; i < table.columns.size(); ++i) {
    if (table.columns[i].not_null) required_columns_.push_back(static_cast<std::uint16_t>(i));
    if (table.columns[i].domain != 0 && !table.columns[i].generated)
      domain_columns_.push_back(static_cast<std::uint16_t>(i));
  }
  updated_domain_columns_ = domain_columns_;
  for (const Index& index : table.secondary_indexes()) {
    transaction().leave_out_of_summaries(index.tree);
    execution.written_indexes.push_back(index.tree);
    if (index.inverted) inverted_indexes_.push_back(&index);
  }
}

void TableWriter::limit_updates_to(std::vector<bool> assigned) {
  regenerated_.limit_to(assigned);
  std::erase_if(updated_domain_columns_, [&](std::uint16_t column) { return !assigned[column]; });
  find_affected_indexes(assigned);
  if (!key_may_change_ && assigned_keys_.empty()) update_lock_ = txn::RowLock::kNoKeyUpdate;
  std::vector<bool> changed = assigned;
  if (fires_before_row(Trigger::kUpdate)) {
    changed.assign(changed.size(), true);
    regenerated_.limit_to(changed);
    find_affected_indexes(changed);
    for (std::size_t i = 0; i < assigned.size(); ++i)
      assigned[i] = assigned[i] || table_.columns[i].generated;
  }
  if (triggers_) triggers_->limit_updates_to(assigned);
  for (const auto& listener : listeners_) listener->limit_updates_to(changed);

  if (table_.partition_of == 0) return;
  std::vector<bool> routing(changed.size());
  for (const Table* table : lineage_of(*execution_.catalog, table_))
    mark_indexed_columns(table->partition_key, routing);
  may_leave_partition_ = !std::ranges::equal(routing, changed, std::not_fn(std::logical_and()));
}

void TableWriter::find_affected_indexes(const std::vector<bool>& changed) {
  updated_indexes_.clear();
  assigned_keys_.clear();
  const auto affected = [&](const Index& index) {
    std::vector<bool> read(changed.size());
    mark_indexed_columns(index, read);
    for (std::size_t i = 0; i < read.size(); ++i) {
      if (read[i] && changed[i]) return true;
    }
    return false;
  };
  key_may_change_ = table_.primary_key() != nullptr &&
                    std::ranges::any_of(table_.primary_key()->parts,
                                        [&](const KeyPart& part) { return changed[part.column]; });
  for (const Index& index : table_.secondary_indexes()) {
    if (key_may_change_ || affected(index)) updated_indexes_.push_back(&index);
  }
  for (const Index& index : table_.secondary_indexes()) {
    if (!index.unique || index.predicate || index.has_expressions()) continue;
    for (const KeyPart& part : index.parts) {
      if (changed[part.column]) assigned_keys_.push_back(part.column);
    }
  }
}

// A value belongs to its domain before any trigger sees it.
bool TableWriter::fire_before_insertion(Value* row) {
  arena_.reset();
  check_domains(row, domain_columns_);
  return triggers_->before_row(Trigger::kInsert, nullptr, row);
}

// The lock comes first, so that triggers run once, and on the version that will be replaced.
txn::Outcome TableWriter::lock_and_fire(Trigger::Flags operation, txn::Row& stored, const Value* before,
                                        Value* after) {
  const bool updates = operation == Trigger::kUpdate;
  arena_.reset();
  if (updates) check_domains(after, updated_domain_columns_);
  if (updates) regenerated_.clear(after);
  const txn::Outcome outcome = must(transaction().lock(execution_.snapshot, table_.tree, stored,
                                                       updates ? update_lock_ : txn::RowLock::kUpdate));
  if (outcome != txn::Outcome::kDone) return outcome;
  if (triggers_->before_row(operation, before, after)) return outcome;
  // A publisher's change has found its row, and must not go on to an equal one.
  if (execution_.runtime().is_applying_row()) execution_.rows_written = 1;
  return txn::Outcome::kGone;
}

// Only the row's own triggers can have changed it since it was locked for them.
txn::Outcome TableWriter::unless_overtaken(Trigger::Flags operation, txn::Outcome outcome) const {
  if (fires_before_row(operation)) throw overtaken();
  return outcome;
}

// By the newest catalog: a domain can gain a constraint while its tables' records stay the same.
void TableWriter::check_domains(const Value* row, Columns of_domains) {
  for (const std::uint16_t column : of_domains) {
    if (takes_null_in_domains_ && row[column].is_null()) continue;
    if (const CatalogPtr& latest = execution_.runtime().latest_catalog(); latest != domains_)
      domains_ = latest;
    check_domain(*domains_, table_.columns[column].domain, row[column],
                 {&execution_.runtime(), &arena_, row});
  }
}

void TableWriter::validate(const Value* row, Columns of_domains) {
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
  if (!of_domains.empty()) check_domains(row, of_domains);
  EvalContext context{&execution_.runtime(), &arena_, row};
  for (const Check& check : table_.checks) {
    if (!check.condition.folded->evaluate(context).is_false()) [[likely]]
      continue;
    SqlError error(sqlstate::kCheckViolation, "new row for relation \"{}\" violates check constraint \"{}\"",
                   table_.name, check.name);
    error.constraint = check.name;
    fail_row(std::move(error), row);
  }
}

void TableWriter::prepare(const Value* row, Columns of_domains, bool with_key) {
  validate(row, of_domains);
  encode_row(table_, row, value_, value_memory_);
  if (with_key) {
    key_.clear();
    append_row_key(transaction(), table_, row, key_);
  }
  if (is_rationed_) draw_ration(execution_.runtime(), key_.size() + value_.size());
}

void TableWriter::prepare_insertion(const Value* row) {
  prepare(row, domain_columns_, true);
  if (table_.partition_of != 0 && !is_within_bounds(row)) fail_bounds(row);
}

bool TableWriter::is_within_bounds(const Value* row) {
  EvalContext context{&execution_.runtime(), &arena_, row};
  return sql::is_within_bounds(*execution_.catalog, table_, context, old_key_);
}

void TableWriter::fail_bounds(const Value* row) const {
  fail_row(
      {sqlstate::kCheckViolation, "new row for relation \"{}\" violates partition constraint", table_.name},
      row);
}

void TableWriter::build_entry(IndexEntry& entry, const Index& index, const Value* row, ByteView row_key) {
  require_settled(index);
  EvalContext context{&execution_.runtime(), &arena_, row};
  entry.build(index, context, row_key);
  if (is_rationed_) draw_ration(execution_.runtime(), entry.key.size() + entry.value.size());
}

// An unfinished index may have older rows that cannot have an entry. They must remain free to change.
void TableWriter::build_old_entry(const Index& index, const Value* row, ByteView row_key) {
  try {
    if (index.inverted) {
      old_inverted_keys_.set_to_entries(index, {&execution_.runtime(), &arena_, row}, row_key);
    } else {
      build_entry(old_entry_, index, row, row_key);
    }
  } catch (const SqlError& error) {
    if (index.is_valid() || !error.follows_from_row()) throw;
    old_entry_.present = false;
    old_inverted_keys_.clear();
  }
  if (!index.is_valid() && old_entry_.key.size() > kMaxKeyBytes) old_entry_.present = false;
}

void TableWriter::for_each_change(const Index& index, KeyedRow before, KeyedRow after, const auto& write) {
  if (index.inverted) [[unlikely]]
    return for_each_inverted_change(index, before, after, write);
  old_entry_.present = entry_.present = false;
  if (before.values != nullptr) build_old_entry(index, before.values, before.key);
  if (after.values != nullptr) build_entry(entry_, index, after.values, after.key);
  if (!entry_.same_as(old_entry_)) write();
}

void TableWriter::for_each_inverted_change(const Index& index, KeyedRow before, KeyedRow after,
                                           const std::function<void()>& write) {
  require_settled(index);
  old_inverted_keys_.clear();
  inverted_keys_.clear();
  if (before.values != nullptr) build_old_entry(index, before.values, before.key);
  if (after.values != nullptr)
    inverted_keys_.set_to_entries(index, {&execution_.runtime(), &arena_, after.values}, after.key);
  const auto write_surplus = [&](IndexEntry& entry, const Terms& own, const Terms& others) {
    old_entry_.present = entry_.present = false;
    entry.present = true;
    entry.value.clear();
    for (const ByteView key : own.all()) {
      execution_.tick();
      if (std::ranges::binary_search(others.all(), key)) continue;
      if (&entry == &old_entry_ && key.size() > kMaxKeyBytes) continue;  // See build_old_entry().
      entry.key = key;
      if (is_rationed_) draw_ration(execution_.runtime(), key.size());
      write();
    }
  };
  write_surplus(old_entry_, old_inverted_keys_, inverted_keys_);
  write_surplus(entry_, inverted_keys_, old_inverted_keys_);
}

void TableWriter::insert_inverted(const Value* row) {
  for (const Index* index : inverted_indexes_)
    for_each_inverted_change(*index, {}, {row, key_}, [&] { insert_or_fail(*index); });
}

// False if a partial index has no entry for the row. Those of an inverted index come later.
bool TableWriter::prepare_entry(const Index& index, const Value* row) {
  if (index.inverted) return false;
  if (!index.primary) build_entry(entry_, index, row, key_);
  return index.primary || entry_.present;
}

TableWriter::Pending TableWriter::pending(const Index& index) const {
  if (index.primary) return {table_.tree, key_, value_};
  return {index.tree, entry_.key, entry_.value};
}

txn::Insertion TableWriter::try_insert(const Index& index, txn::Row* existing) {
  const auto [tree, key, value] = pending(index);
  return must(transaction().try_insert(execution_.snapshot, tree, key, value, existing));
}

void TableWriter::insert_or_fail(const Index& index) {
  const auto [tree, key, value] = pending(index);
  while (!must(transaction().insert(execution_.snapshot, tree, key, value))) {
    txn::Row owner;
    if (index.primary || find_owner(index, owner)) fail_duplicate(index, key);
  }
}

// An entry has no lock of its own while its row is merely updated, but that transaction may yet remove it.
bool TableWriter::find_owner(const Index& index, txn::Row& owner) {
  const Pending wanted = pending(index);
  const auto newest = [&](TreeId tree, ByteView key, txn::Row& row) {
    return must(transaction().get_newest(execution_.snapshot, tree, key, row));
  };
  if (index.primary) return newest(wanted.tree, wanted.key, owner);
  bool found = false;
  for (std::optional<txn::RowHeader> followed; newest(wanted.tree, wanted.key, found_entry_);) {
    if (followed == found_entry_.header) return found ? true : throw damaged_index(index);
    found = newest(table_.tree, row_key_of(index, found_entry_), owner);
    if (found && !owner.committed_since_snapshot) return true;
    followed = found_entry_.header;
    execution_.tick();
  }
  return false;
}

void TableWriter::insert_keyless_row() {
  if (table_.primary_key() != nullptr) return;
  CHECK(must(transaction().insert(execution_.snapshot, table_.tree, key_, value_)));
}

void TableWriter::insert(const Value* row) {
  prepare_insertion(row);
  notes_.expect(action::kInsert, value_);
  insert_keyless_row();
  for (const Index& index : table_.indexes) {
    if (prepare_entry(index, row)) insert_or_fail(index);
  }
  insert_inverted(row);
  notes_.add({.action = action::kInsert, .key = key_, .value = value_});
  report_insertion(row);
}

bool TableWriter::insert_unless_taken(const Value* row, Arbiters arbiters, txn::Row& existing) {
  if (!insert_unless_arbitrated(row, arbiters, existing)) return false;
  insert_inverted(row);
  notes_.add({.action = action::kInsert, .key = key_, .value = value_});
  report_insertion(row);
  return true;
}

// The arbiters come first, so that of two racing insertions of one row, the later is never taken for a
// duplicate in another index.
bool TableWriter::insert_unless_arbitrated(const Value* row, Arbiters arbiters, txn::Row& existing) {
  prepare_insertion(row);
  notes_.expect(action::kInsert, value_);
  const txn::Savepoint before = transaction().savepoint();
  for (;; execution_.tick()) {
    txn::Insertion outcome = txn::Insertion::kDone;
    const auto blocks = [&](const Index* index) {
      if (prepare_entry(*index, row)) outcome = try_insert(*index, &existing);
      return outcome != txn::Insertion::kDone;
    };
    const auto blocks_too = [&](const Index& index) { return !is_among(index, arbiters) && blocks(&index); };
    if (const auto arbiter = std::ranges::find_if(arbiters, blocks); arbiter == arbiters.end()) {
      insert_keyless_row();
      if (std::ranges::none_of(table_.indexes, blocks_too)) return true;
    } else if ((*arbiter)->primary || entry_.is_unique()) {
      must(transaction().rollback_to(before));  // Nothing is held while waiting for an arbiter.
      if ((*arbiter)->primary && outcome == txn::Insertion::kTaken) return false;
      if (find_owner(**arbiter, existing)) return false;
      continue;
    }
    must(transaction().rollback_to(before));
    if (insert_in_order(row, arbiters)) return true;
    must(transaction().rollback_to(before));
  }
}

// Waits for other keys in the order of a plain insertion, so that the two cannot deadlock. False if
// an arbiter has become taken meanwhile.
bool TableWriter::insert_in_order(const Value* row, Arbiters arbiters) {
  insert_keyless_row();
  bool inserted = true;
  for (const Index& index : table_.indexes) {
    if (!prepare_entry(index, row)) continue;
    if (!is_among(index, arbiters)) {
      insert_or_fail(index);
    } else if (try_insert(index, nullptr) != txn::Insertion::kDone) {
      inserted = false;
    }
  }
  return inserted;
}

txn::Outcome TableWriter::update(txn::Row& stored, const Value* before, Value* after) {
  const bool own = !listeners_.empty() && !stored.header.has(txn::RowHeader::kLockOnly) &&
                   transaction().wrote(stored.header);
  if (fires_before_row(Trigger::kUpdate)) [[unlikely]] {
    // As on PostgreSQL, a publisher's update that leaves the partition is only a deletion and an insertion.
    const bool is_split =
        execution_.runtime().is_applying_row() && may_leave_partition_ && !is_within_bounds(after);
    const txn::Outcome outcome =
        is_split ? txn::Outcome::kDone : lock_and_fire(Trigger::kUpdate, stored, before, after);
    if (outcome != txn::Outcome::kDone) return outcome;
  }
  regenerated_.fill(after);
  if (may_leave_partition_ && !is_within_bounds(after)) [[unlikely]] {
    if (!mover_) fail_bounds(after);
    const txn::Outcome outcome = mover_(stored, before, after);
    return outcome == txn::Outcome::kOwnWrite ? unless_overtaken(Trigger::kUpdate, outcome) : outcome;
  }
  if (update_check_ != nullptr) (*update_check_)(after);
  prepare(after, updated_domain_columns_, key_may_change_);
  require_no_new_children(execution_, table_);
  const bool moves = key_may_change_ && key_ != stored.key;
  if (!updated_indexes_.empty()) old_key_ = stored.key;
  const bool changes_keys = std::ranges::any_of(
      assigned_keys_, [&](std::uint16_t column) { return !identical(before[column], after[column]); });
  const txn::RowLock mode = changes_keys ? txn::RowLock::kUpdate : txn::RowLock::kNoKeyUpdate;
  notes_.expect(action::kUpdate, value_);
  const txn::Outcome outcome =
      must(moves ? transaction().erase(execution_.snapshot, table_.tree, stored, key_)
                 : transaction().update(execution_.snapshot, table_.tree, stored, value_, mode));
  if (outcome != txn::Outcome::kDone) return unless_overtaken(Trigger::kUpdate, outcome);
  written_.add(RowWrite::kUpdate);
  if (moves) insert_or_fail(table_.indexes[0]);
  notes_.add({action::kUpdate, moves ? key_ : stored.key, moves ? stored.key : ByteView(), value_}, before);
  for (const Index* index : updated_indexes_) {
    for_each_change(*index, {before, old_key_}, {after, moves ? key_ : old_key_},
                    [&] { replace_entry(*index, old_key_); });
  }
  report([&] {
    return RowChange{before, after, moves ? key_ : stored.key, RowChange::Kind::kUpdate, moves, own};
  });
  return outcome;
}

txn::Outcome TableWriter::erase(txn::Row& stored, const Value* before, const Value* moved) {
  if (fires_before_row(Trigger::kDelete)) [[unlikely]] {
    const txn::Outcome outcome = lock_and_fire(Trigger::kDelete, stored, before, nullptr);
    if (outcome != txn::Outcome::kDone) return outcome;
  }
  require_no_new_children(execution_, table_);
  const auto moved_to = moved != nullptr ? std::optional(txn::kAnotherTree) : std::nullopt;
  const txn::Outcome outcome = must(transaction().erase(execution_.snapshot, table_.tree, stored, moved_to));
  if (outcome != txn::Outcome::kDone) return unless_overtaken(Trigger::kDelete, outcome);
  written_.add(RowWrite::kDelete);
  notes_.add({action::kDelete, stored.key}, before);
  arena_.reset();
  for (const Index& index : table_.secondary_indexes())
    for_each_change(index, {before, stored.key}, {}, [&] { replace_entry(index, stored.key); });
  report([&] { return RowChange{before, moved, stored.key, RowChange::Kind::kErase}; });
  return outcome;
}

void TableWriter::replace_entry(const Index& index, ByteView old_row_key) {
  if (old_entry_.present && !index.is_valid()) {
    retract_from_build(index, old_row_key);
  } else if (old_entry_.present && !erase_entry(index, old_row_key)) {
    throw damaged_index(index);
  }
  if (entry_.present) insert_or_fail(index);
}

// Releases up to 0.3.0 made entries under each session's settings, so the key may be another row's.
bool TableWriter::erase_entry(const Index& index, ByteView row_key) {
  const txn::Snapshot& snapshot = execution_.snapshot;
  if (index.reads_settings &&
      must(transaction().get_newest(snapshot, index.tree, old_entry_.key, found_entry_)) &&
      row_key_of(index, found_entry_) != row_key) {
    return false;
  }
  return must(transaction().erase_key(snapshot, index.tree, old_entry_.key));
}

// The build may not have come to the old entry yet. Whatever is left under its key, even a tombstone,
// tells the build that its snapshot is out of date there (S10).
void TableWriter::retract_from_build(const Index& index, ByteView row_key) {
  const txn::Snapshot& snapshot = execution_.snapshot;
  const bool inserted =
      must(transaction().insert(snapshot, index.tree, old_entry_.key, old_entry_.value, &found_entry_));
  if (inserted || row_key_of(index, found_entry_) == row_key)
    must(transaction().erase_key(snapshot, index.tree, old_entry_.key));
}

bool TableWriter::can_defer_inserts() const {
  return std::ranges::none_of(table_.secondary_indexes(), &Index::unique);
}

bool TableWriter::can_defer_updates() const {
  return !key_may_change_ && !may_leave_partition_ &&
         !has_row_triggers(execution_, table_, Trigger::kUpdate) &&
         RowNotes::old_columns(execution_, table_).empty() &&
         std::ranges::none_of(updated_indexes_, &Index::unique) &&
         std::ranges::all_of(updated_indexes_, &Index::is_valid) &&
         std::ranges::none_of(listeners_, &RowListener::needs_updates);
}

bool TableWriter::can_defer_erasures(const Execution& execution, const Table& table) {
  return std::ranges::none_of(listeners_of(execution, table), &RowListener::needs_erasures) &&
         !has_row_triggers(execution, table, Trigger::kDelete) &&
         RowNotes::old_columns(execution, table).empty() &&
         std::ranges::all_of(table.indexes, &Index::is_valid) &&
         std::ranges::none_of(table.indexes, &Index::reads_settings);
}

TableWriter::Deferred& TableWriter::deferred() {
  if (!deferred_)
    deferred_.reset(new Deferred{WriteBuffer(execution_.memory()),
                                 {execution_.runtime(), table_}});  // NOLINT(*-owning-memory)
  return *deferred_;
}

void TableWriter::defer_changes(const Index& index, KeyedRow before, KeyedRow after) {
  for_each_change(index, before, after, [&] {
    auto& [rows, entries] = deferred();
    const bool stays = entry_.present && old_entry_.present && entry_.key == old_entry_.key;
    if (!stays) entries.propose(rows.size(), index, old_entry_, txn::BatchWrite::kErase);
    entries.propose(rows.size(), index, entry_, stays ? txn::BatchWrite::kUpdate : txn::BatchWrite::kInsert);
  });
}

void TableWriter::defer_insert(const Value* row) {
  prepare_insertion(row);
  for (const Index& index : table_.secondary_indexes()) defer_changes(index, {}, {row, key_});
  deferred().rows.add(txn::BatchWrite::kInsert, key_, value_);
  report_insertion(row);
}

void TableWriter::defer_update(const txn::Row& stored, const Value* before, Value* after) {
  regenerated_.fill(after);
  if (update_check_ != nullptr) (*update_check_)(after);
  prepare(after, updated_domain_columns_, false);
  for (const Index* index : updated_indexes_)
    defer_changes(*index, {before, stored.key}, {after, stored.key});
  deferred().rows.add(txn::BatchWrite::kUpdate, stored.key, value_, &stored.header);
}

void TableWriter::defer_erase(ByteView key, const txn::RowHeader& version, const Value* before) {
  arena_.reset();
  for (const Index& index : table_.secondary_indexes()) defer_changes(index, {before, key}, {});
  deferred().rows.add(txn::BatchWrite::kErase, key, {}, &version);
}

void TableWriter::flush(const WriteBuffer::Fallback& redo) {
  if (!deferred_) return;
  deferred_->rows.flush(
      execution_.runtime(), execution_.snapshot, table_.tree,
      [&](std::size_t row, const txn::BatchWrite& write) {
        if (write.action != txn::BatchWrite::kInsert) deferred_->entries.withdraw(row);
        redo(row, write);
      },
      [this](std::span<const txn::BatchWrite> written) {
        notes_.add(written);
        written_.add(RowWrite::kUpdate,
                     std::ranges::count(written, txn::BatchWrite::kUpdate, &txn::BatchWrite::action));
        written_.add(RowWrite::kDelete,
                     std::ranges::count(written, txn::BatchWrite::kErase, &txn::BatchWrite::action));
      });
  deferred_->entries.accept();
}

void TableWriter::insert_deferred(const txn::BatchWrite& write) {
  notes_.expect(action::kInsert, write.value);
  if (!must(transaction().insert(execution_.snapshot, table_.tree, write.key, write.value)))
    fail_duplicate(table_.indexes.at(0), write.key);
  notes_.add(std::span(&write, 1));
}

void TableWriter::finish_deferred() {
  if (deferred_) deferred_->entries.apply(execution_.snapshot);
  deferred_.reset();
}

void TableWriter::release_buffers() noexcept {
  deferred_.reset();
  if (triggers_) triggers_->release_buffers();
  if (value_.capacity() > 64 * kKiB) Bytes().swap(value_);
  value_memory_.release();
  generated_.release_buffers();
  regenerated_.release_buffers();
  inverted_keys_.clear();
  old_inverted_keys_.clear();
  arena_.reset();
  domains_.reset();
}

void TableWriter::fail_duplicate(const Index& index, ByteView key) const {
  SqlError error(sqlstate::kUniqueViolation, "duplicate key value violates unique constraint \"{}\"",
                 index.name);
  if (execution_.runtime().may_see_any_row(*execution_.catalog, table_)) {
    error.detail =
        fmt::format("Key {} already exists.", describe_key(table_, index, key, execution_.runtime()));
  }
  error.table = table_.name;
  error.constraint = index.name;
  throw std::move(error);
}

void TableWriter::fail_row(SqlError error, const Value* row) const {
  constexpr std::size_t kShownBytes = 64;
  error.table = table_.name;
  if (execution_.runtime().may_see_any_row(*execution_.catalog, table_)) {
    std::string values;
    for (std::size_t i = 0; i < table_.columns.size(); ++i) {
      const std::string text = to_text(table_.columns[i].type.id, row[i], execution_.runtime());
      values.append(i == 0 ? "" : ", ").append(clip_to_bytes(text, kShownBytes));
      if (text.size() > kShownBytes) values += "...";
    }
    error.detail = fmt::format("Failing row contains ({}).", values);
  }
  throw std::move(error);
}

}  // namespace tideline::sql
