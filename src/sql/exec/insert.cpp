#include "sql/exec/insert.h"

#include "sql/exec/changed_rows.h"
#include "sql/exec/scan.h"

namespace tideline::sql {
namespace {

class Insert final : public Operator {
 public:
  Insert(Slots& slots, OperatorPtr input, InsertPlan plan)
      : Operator(slots, std::move(input)),
        plan_(std::move(plan)),
        writers_(
            execution(), *plan_.table,
            Trigger::kInsert | (plan_.on_conflict && plan_.on_conflict->updates ? Trigger::kUpdate : 0)) {
    if (plan_.on_conflict && plan_.on_conflict->updates) {
      all_columns_.assign(plan_.values.size(), true);
      decoder_.emplace(*plan_.table);
      updater_.emplace(slots, plan_.first, writers_, plan_.values.size(), plan_.on_conflict->assignments);
      writers_.check_updates_by(plan_.on_conflict->check_updated);
    }
  }

  void open() override {
    writers_.begin_statement();
    input().open();
  }

  bool next() override {
    try {
      if (!execution().may_write_in_batches() || plan_.returns_rows || plan_.on_conflict ||
          (!writers_.is_partitioned() && !writer().can_defer_inserts())) {
        if (insert_next()) return true;
      } else {
        insert_rest();
      }
      writers_.end_statement();
      return false;
    } catch (SqlError& error) {
      if (plan_.origin != nullptr && error.context.empty())
        error.context = plan_.origin->describe(plan_.origin->line());
      throw;
    }
  }

  void close() noexcept override {
    arena_.reset();
    for (TargetWriters::Leaf* leaf : writers_.used()) leaf->deferred_lines.clear();
    writers_.release_buffers();
    release_large_buffers(existing_);
    if (updater_) updater_->release_buffers();
    Operator::close();
  }

 private:
  [[nodiscard]] TableWriter& writer() const { return writers_.current().writer; }

  void route(const Value* row) {
    writers_.route(row);
    for (const Slot first : {plan_.first, plan_.proposed})
      slots().from(first)[plan_.values.size()] = Value::integer(writers_.current().table.oid);
  }

  TableWriter::Arbiters arbiters_of(const ConflictAction& action) {
    if (!writers_.is_partitioned()) return action.arbiters;
    TargetWriters::Leaf& leaf = writers_.current();
    if (leaf.arbiters) return *leaf.arbiters;
    std::vector<const Index*> own;
    for (const Index& index : leaf.table.indexes) {
      const auto is_its_source = [&](const Index* arbiter) {
        return find_heir(*execution().catalog, leaf.table, &Table::indexes, arbiter->oid) == &index;
      };
      if (action.on_any_key ? index.unique : std::ranges::any_of(action.arbiters, is_its_source))
        own.push_back(&index);
    }
    return leaf.arbiters.emplace(std::move(own));
  }

  // The pointer itself is null for a table without columns.
  std::optional<const Value*> next_row() {
    while (input().next()) {
      arena_.reset();
      Value* row = slots().from(plan_.proposed);
      for (std::size_t i = 0; i < plan_.values.size(); ++i)
        row[i] = slots().evaluate(*plan_.values[i], arena_);
      if (writers_.is_partitioned()) route(row);
      if (!writer().admit(row)) continue;
      if (plan_.check) plan_.check(row);
      if (writers_.is_partitioned() && writer().fires_before_row(Trigger::kInsert) &&
          !writer().is_within_bounds(row))
        throw unsupported_anywhere("moving a row to another partition in a BEFORE INSERT trigger");
      return row;
    }
    return std::nullopt;
  }

  bool insert_next() {
    while (const auto row = next_row()) {
      if (plan_.xmax) slots()[*plan_.xmax] = Value::integer(0);
      if (!plan_.on_conflict) {
        writer().insert(*row);
      } else if (!upsert(*plan_.on_conflict, *row)) {
        continue;
      }
      ++execution().rows_written;
      return true;
    }
    return false;
  }

  void insert_rest() {
    while (defer_next()) {
      ++execution().rows_written;
      if (writer().wants_flush()) flush();
      writers_.relieve_memory([this] { finish_all(); });
    }
    finish_all();
  }

  void finish_all() {
    for (TargetWriters::Leaf* leaf : writers_.used()) {
      writers_.turn_to(*leaf);
      flush();
      leaf->writer.finish_deferred();
    }
  }

  void flush_all() {
    for (TargetWriters::Leaf* leaf : writers_.used()) {
      writers_.turn_to(*leaf);
      flush();
    }
  }

  bool defer_next() {
    try {
      const auto row = next_row();
      if (!row) return false;
      if (writers_.is_partitioned() && !writer().can_defer_inserts()) {
        writer().insert(*row);
        return true;
      }
      writer().defer_insert(*row);
      if (plan_.origin != nullptr) writers_.current().deferred_lines.push_back(plan_.origin->line());
      return true;
    } catch (const SqlError& error) {
      // Of two faults in the data, the client must hear of the earlier.
      if (error.state.starts_with("22") || error.state.starts_with("23")) flush_all();
      throw;
    }
  }

  void flush() {
    writer().flush([this](std::size_t row, const txn::BatchWrite& write) {
      try {
        writer().insert_deferred(write);
      } catch (SqlError& error) {
        if (plan_.origin != nullptr)
          error.context = plan_.origin->describe(writers_.current().deferred_lines[row]);
        throw;
      }
    });
    writers_.current().deferred_lines.clear();
  }

  // Starts again whenever the conflicting row changes under it.
  bool upsert(const ConflictAction& action, const Value* row) {
    for (;; tick()) {
      if (writer().insert_unless_taken(row, arbiters_of(action), existing_)) {
        if (action.updates) std::copy_n(row, plan_.values.size(), slots().from(plan_.first));
        return true;
      }
      if (action.updates && existing_.written_since_snapshot) {
        throw SqlError(sqlstate::kCardinalityViolation,
                       "ON CONFLICT DO UPDATE command cannot affect row a second time")
            .with_hint(
                "Ensure that no rows proposed for insertion within the same command have duplicate "
                "constrained values.");
      }
      // The update must be judged and computed on what the row's holder leaves.
      const bool fires = writer().fires_before_row(Trigger::kUpdate);
      const bool may_wait = existing_.may_be_locked || runtime().mode.serializable() ||
                            writer().update_lock() == txn::RowLock::kUpdate;
      if (action.updates && (may_wait || fires) && !lock_existing()) continue;
      if (existing_.committed_since_snapshot && runtime().mode.repeatable()) {
        throw SqlError(sqlstate::kSerializationFailure,
                       "could not serialize access due to concurrent update");
      }
      if (!decoder_ || !updater_) return false;
      if (existing_.committed_since_snapshot) runtime().take_newest_labels();
      decoder_->turn_to(writers_.current().table, all_columns_);
      decoder_->decode(existing_, slots().from(plan_.first), arena_);
      // Before the condition, which could reveal a hidden row.
      if (action.check_existing) action.check_existing(slots().from(plan_.first));
      const bool wanted = slots().passes(action.condition);
      if (wanted ? update_existing(*updater_) : lock_existing()) return wanted;
      if (fires) return false;  // The row is held, so a trigger has cancelled its update.
    }
  }

  bool update_existing(RowUpdater& updater) {
    const txn::Outcome outcome = updater.update(existing_);
    if (outcome == txn::Outcome::kOwnWrite) throw overtaken();
    if (outcome != txn::Outcome::kDone) return false;
    if (plan_.xmax) slots()[*plan_.xmax] = Value::integer(1);
    if (execution().runs_statements && execution().has_inner_writes)
      ChangedRows::of(execution()).add(ChangedRows::name_of(*plan_.table, existing_.key));
    return true;
  }

  bool lock_existing() {
    const txn::RowLock mode = writer().update_lock();
    return must(execution().transaction().lock(execution().snapshot, writers_.current().table.tree, existing_,
                                               mode)) == txn::Outcome::kDone;
  }

  InsertPlan plan_;
  TargetWriters writers_;
  std::vector<bool> all_columns_;
  std::optional<RowDecoder> decoder_;
  std::optional<RowUpdater> updater_;
  txn::Row existing_;
  Arena arena_{memory()};
};

}  // namespace

OperatorPtr make_insert(Slots& slots, OperatorPtr input, InsertPlan plan) {
  return std::make_unique<Insert>(slots, std::move(input), std::move(plan));
}

}  // namespace tideline::sql
