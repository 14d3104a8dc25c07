#include "sql/exec/insert.h"

#include "sql/exec/scan.h"

namespace tideline::sql {
namespace {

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
      if (!execution().may_write_in_batches() || plan_.returns_rows || plan_.on_conflict ||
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
      // The update must be judged and computed on what the row's holder leaves. As in PostgreSQL, it is
      // enough that SET names a key, whatever the value, for it to wait for those who share that key.
      if (action.updates && (existing_.may_be_locked || writer_.may_change_keys()) && !lock_existing())
        continue;
      if (existing_.committed_since_snapshot && runtime().mode.repeatable()) {
        throw SqlError(sqlstate::kSerializationFailure,
                       "could not serialize access due to concurrent update");
      }
      if (!decoder_ || !updater_) return false;
      if (existing_.committed_since_snapshot) runtime().take_newest_labels();
      decoder_->decode(existing_, slots().from(plan_.first), arena_);
      const bool wanted = slots().passes(action.condition);
      if (wanted ? updater_->update(existing_) == txn::Outcome::kDone : lock_existing()) return wanted;
    }
  }

  bool lock_existing() {
    const txn::RowLock mode = updater_ ? updater_->lock_mode() : txn::RowLock::kNoKeyUpdate;
    return must(execution().transaction().lock(execution().snapshot, plan_.table->tree, existing_, mode)) ==
           txn::Outcome::kDone;
  }

  InsertPlan plan_;
  TableWriter writer_;
  std::optional<RowDecoder> decoder_;
  std::optional<RowUpdater> updater_;
  txn::Row existing_;
  std::vector<std::uint64_t> lines_;  // Of the deferred rows.
  Arena arena_{memory()};
};

}  // namespace

OperatorPtr make_insert(Slots& slots, OperatorPtr input, InsertPlan plan) {
  return std::make_unique<Insert>(slots, std::move(input), std::move(plan));
}

}  // namespace tideline::sql
