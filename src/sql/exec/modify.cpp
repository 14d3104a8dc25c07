#include "sql/exec/modify.h"

#include <algorithm>

#include "sql/exec/table_writer.h"

namespace tideline::sql {
namespace {

using RowOutcome = txn::Outcome;

// A statement that has written so many rows one by one writes the rest in batches.
constexpr std::uint64_t kRowsBeforeBatches = 8;

// The SET list of an UPDATE or a DO UPDATE.
class RowUpdater {
 public:
  RowUpdater(Slots& slots, Slot first, TableWriter& writer, std::size_t columns,
             std::vector<ColumnAssignment> assignments)
      : slots_(slots), first_(first), writer_(writer), assignments_(std::move(assignments)), after_(columns) {
    std::vector<bool> assigned(columns);
    for (const ColumnAssignment& assignment : assignments_) assigned[assignment.column] = true;
    writer_.limit_updates_to(assigned);
  }

  // The slots hold `stored`; on success they hold the new row.
  RowOutcome update(txn::Row& stored) {
    Value* before = evaluate();
    const RowOutcome outcome = writer_.update(stored, before, after_.data());
    if (outcome == RowOutcome::kDone) std::ranges::copy(after_, before);
    return outcome;
  }
  void defer(const txn::Row& stored) { writer_.defer_update(stored, evaluate(), after_.data()); }
  void release_buffers() noexcept { arena_.reset(); }

 private:
  // Sets the new row, and gives the old.
  Value* evaluate() {
    Value* before = slots_.from(first_);
    arena_.reset();
    std::copy_n(before, after_.size(), after_.data());
    for (const auto& [column, value] : assignments_) after_[column] = slots_.evaluate(*value, arena_);
    return before;
  }

  Slots& slots_;
  Slot first_;
  TableWriter& writer_;
  std::vector<ColumnAssignment> assignments_;
  std::vector<Value> after_;
  Arena arena_;
};

class Insert final : public Operator {
 public:
  Insert(Slots& slots, OperatorPtr input, InsertPlan plan)
      : Operator(slots, std::move(input)), plan_(std::move(plan)), writer_(execution(), *plan_.table) {
    if (plan_.on_conflict && plan_.on_conflict->updates) {
      decoder_.emplace(*plan_.table);
      updater_.emplace(slots, plan_.first, writer_, plan_.values.size(), plan_.on_conflict->assignments);
    }
  }

  bool next() override {
    try {
      if (execution().rows_written < kRowsBeforeBatches || plan_.returns_rows || plan_.on_conflict ||
          !writer_.can_defer_inserts()) {
        return insert_next();
      }
      insert_rest();
      return false;
    } catch (SqlError& error) {
      if (plan_.origin != nullptr && error.context.empty())
        error.context = plan_.origin->describe(plan_.origin->line());
      throw;
    }
  }

  void close() noexcept override {
    arena_.reset();
    writer_.release_buffers();
    release_large_buffers(existing_);
    if (updater_) updater_->release_buffers();
    Operator::close();
  }

 private:
  // The pointer itself is null for a table without columns.
  std::optional<const Value*> next_row() {
    if (!input().next()) return std::nullopt;
    arena_.reset();
    Value* row = slots().from(plan_.proposed);
    for (std::size_t i = 0; i < plan_.values.size(); ++i) row[i] = slots().evaluate(*plan_.values[i], arena_);
    return row;
  }

  bool insert_next() {
    while (const auto row = next_row()) {
      if (!plan_.on_conflict) {
        writer_.insert(*row);
      } else if (!upsert(*plan_.on_conflict, *row)) {
        execution().skipped_rows = true;
        continue;
      }
      ++execution().rows_written;
      return true;
    }
    return false;
  }

  void insert_rest() {
    lines_.clear();
    while (defer_next()) {
      ++execution().rows_written;
      if (writer_.wants_flush()) flush();
    }
    flush();
    writer_.finish_deferred();
  }

  bool defer_next() {
    try {
      const auto row = next_row();
      if (row) writer_.defer_insert(*row);
      if (plan_.origin != nullptr) lines_.push_back(plan_.origin->line());
      return row.has_value();
    } catch (const SqlError& error) {
      // Of two faults in the data, the client must hear of the earlier.
      if (error.state.starts_with("22") || error.state.starts_with("23")) flush();
      throw;
    }
  }

  void flush() {
    writer_.flush([this](std::size_t row, const txn::BatchWrite& write) {
      try {
        writer_.insert_deferred(write);
      } catch (SqlError& error) {
        if (plan_.origin != nullptr) error.context = plan_.origin->describe(lines_[row]);
        throw;
      }
    });
    lines_.clear();
  }

  // Starts again whenever the conflicting row changes under it.
  bool upsert(const ConflictAction& action, const Value* row) {
    for (;; tick()) {
      if (writer_.insert_unless_taken(row, action.arbiters, existing_)) {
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
      if (action.updates && existing_.may_be_locked && !lock_existing()) continue;
      if (existing_.committed_since_snapshot && runtime().mode.repeatable()) {
        throw SqlError(sqlstate::kSerializationFailure,
                       "could not serialize access due to concurrent update");
      }
      if (!decoder_ || !updater_) return false;
      decoder_->decode(existing_, slots().from(plan_.first), arena_);
      const bool wanted = slots().passes(action.condition);
      if (wanted ? updater_->update(existing_) == RowOutcome::kDone : lock_existing()) return wanted;
    }
  }

  bool lock_existing() {
    return must(execution().transaction().lock(execution().snapshot, plan_.table->tree, existing_)) ==
           RowOutcome::kDone;
  }

  InsertPlan plan_;
  TableWriter writer_;
  std::optional<RowDecoder> decoder_;
  std::optional<RowUpdater> updater_;
  txn::Row existing_;
  std::vector<std::uint64_t> lines_;  // Of the deferred rows.
  Arena arena_;
};

// Acts on each input row's newest version, as READ COMMITTED requires.
class TargetOperator : public Operator {
 public:
  TargetOperator(Slots& slots, OperatorPtr input, Target target)
      : Operator(slots, std::move(input)),
        target_(std::move(target)),
        decoder_(table(), target_.source.wanted) {}

  void open() override {
    input_values_.clear();
    input().open();
  }

  bool next() override {
    for (;;) {
      // A join below still uses the values that it gave.
      std::ranges::copy(input_values_, values());
      if (!input().next()) return false;
      if (act_on_newest(target_.scan != nullptr ? target_.scan->row() : read_input_row())) return true;
    }
  }

  void close() noexcept override {
    release_large_buffers(row_);
    Operator::close();
  }

 protected:
  virtual RowOutcome act(txn::Row& row) = 0;
  virtual RowOutcome lock(txn::Row& row) {
    return must(execution().transaction().lock(execution().snapshot, table().tree, row));
  }

  [[nodiscard]] const Table& table() const { return *target_.source.table; }
  [[nodiscard]] Slot first_slot() const { return target_.source.first; }
  [[nodiscard]] Value* values() const { return slots().from(first_slot()); }
  [[nodiscard]] const Target& target() const { return target_; }

  // Puts the row that the snapshot has under this key into the slots, and acts on it.
  void act_again(ByteView key) {
    arena_.reset();
    decoder_.decode(read_row(key), values(), arena_);
    act_on_newest(row_);
  }

 private:
  bool act_on_newest(txn::Row& row) {
    RowOutcome outcome = act(row);
    while (outcome == RowOutcome::kChanged) {
      if (still_qualifies(row)) {
        outcome = act(row);
      } else if (outcome = lock(row); outcome == RowOutcome::kDone) {
        outcome = RowOutcome::kGone;  // As in PostgreSQL, the reason for passing over it must last.
      }
    }
    if (outcome != RowOutcome::kDone) execution().skipped_rows = true;
    return outcome == RowOutcome::kDone;
  }

  txn::Row& read_input_row() {
    input_values_.assign(values(), values() + table().columns.size());
    return read_row(slots()[target_.source.key.value_or(0)].as_bytes());
  }

  txn::Row& read_row(ByteView key) {
    if (!must(
            execution().transaction().get(execution().snapshot, table().tree, key, row_, decoder_.fetch()))) {
      throw SqlError(sqlstate::kInternalError, "a row of \"{}\" vanished from a snapshot", table().name);
    }
    return row_;
  }

  bool still_qualifies(const txn::Row& row) {
    arena_.reset();
    decoder_.decode(row, values(), arena_);
    return slots().passes(target_.condition);
  }

  Target target_;
  RowDecoder decoder_;
  txn::Row row_;
  std::vector<Value> input_values_;
  Arena arena_;
};

// UPDATE or DELETE.
class RowChanger : public TargetOperator {
 public:
  RowChanger(Slots& slots, OperatorPtr input, Target target)
      : TargetOperator(slots, std::move(input), std::move(target)), writer_(execution(), table()) {}

  bool next() final {
    if (execution().rows_written < kRowsBeforeBatches || target().returns_rows || target().scan == nullptr ||
        !can_defer()) {
      return TargetOperator::next();
    }
    while (input().next()) {
      defer(target().scan->row());
      ++execution().rows_written;
      if (writer_.wants_flush()) flush();
    }
    flush();
    writer_.finish_deferred();
    return false;
  }

  void close() noexcept override {
    writer_.release_buffers();
    TargetOperator::close();
  }

 protected:
  [[nodiscard]] virtual bool can_defer() const { return true; }
  virtual void defer(const txn::Row& row) = 0;

  TableWriter& writer() { return writer_; }
  RowOutcome counted(RowOutcome outcome) {
    if (outcome == RowOutcome::kDone) ++execution().rows_written;
    return outcome;
  }

 private:
  void flush() {
    writer_.flush([this](std::size_t, const txn::BatchWrite& write) {
      --execution().rows_written;
      act_again(write.key);
    });
  }

  TableWriter writer_;
};

class Update final : public RowChanger {
 public:
  Update(Slots& slots, OperatorPtr input, Target target, std::vector<ColumnAssignment> assignments)
      : RowChanger(slots, std::move(input), std::move(target)),
        updater_(slots, first_slot(), writer(), table().columns.size(), std::move(assignments)),
        can_defer_(writer().can_defer_updates()) {}

  void close() noexcept override {
    updater_.release_buffers();
    RowChanger::close();
  }

 private:
  RowOutcome act(txn::Row& row) override { return counted(updater_.update(row)); }
  [[nodiscard]] bool can_defer() const override { return can_defer_; }
  void defer(const txn::Row& row) override { updater_.defer(row); }

  RowUpdater updater_;
  bool can_defer_;
};

class Delete final : public RowChanger {
 public:
  using RowChanger::RowChanger;

 private:
  RowOutcome act(txn::Row& row) override { return counted(writer().erase(row, values())); }
  void defer(const txn::Row& row) override { writer().defer_erase(row, values()); }
};

class RowLocks final : public TargetOperator {
 public:
  RowLocks(Slots& slots, OperatorPtr input, Target target, LockWait wait)
      : TargetOperator(slots, std::move(input), std::move(target)), wait_(wait) {}

 private:
  RowOutcome act(txn::Row& row) override { return lock(row); }

  RowOutcome lock(txn::Row& row) override {
    if (wait_ == LockWait::kWait) return TargetOperator::lock(row);
    const RowOutcome outcome =
        must(execution().transaction().try_lock(execution().snapshot, table().tree, row));
    if (outcome == RowOutcome::kHeld && wait_ == LockWait::kFail) {
      throw SqlError(sqlstate::kLockNotAvailable, "could not obtain lock on row in relation \"{}\"",
                     table().name);
    }
    return outcome;
  }

  LockWait wait_;
};

}  // namespace

OperatorPtr make_insert(Slots& slots, OperatorPtr input, InsertPlan plan) {
  return std::make_unique<Insert>(slots, std::move(input), std::move(plan));
}

OperatorPtr make_update(Slots& slots, OperatorPtr input, Target target,
                        std::vector<ColumnAssignment> assignments) {
  return std::make_unique<Update>(slots, std::move(input), std::move(target), std::move(assignments));
}

OperatorPtr make_delete(Slots& slots, OperatorPtr input, Target target) {
  return std::make_unique<Delete>(slots, std::move(input), std::move(target));
}

OperatorPtr make_row_locks(Slots& slots, OperatorPtr input, Target target, LockWait wait) {
  return std::make_unique<RowLocks>(slots, std::move(input), std::move(target), wait);
}

}  // namespace tideline::sql
