#include "sql/exec/common_table.h"

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>

namespace tideline::sql {
namespace {

class StoredRows : public Operator {
 public:
  StoredRows(Slots& slots, Slot first, std::size_t columns, OperatorPtr input = nullptr)
      : Operator(slots, std::move(input)), first_(first), columns_(columns) {}

  void close() noexcept override {
    reader_.reset();
    Operator::close();
  }

 protected:
  [[nodiscard]] std::span<Value> values() const { return {slots().from(first_), columns_}; }
  void start(const RowStore& rows) { reader_.emplace(rows); }
  bool read_row() {
    tick();
    const std::optional<ByteView> row = reader_ ? reader_->next() : std::nullopt;
    if (!row) return false;
    Decoder in(*row);
    for (Value& value : values()) value = unpack_value(in);
    return true;
  }

 private:
  Slot first_;
  std::size_t columns_;
  std::optional<RowStore::Reader> reader_;
};

class SpoolScan final : public StoredRows {
 public:
  SpoolScan(Slots& slots, Slot first, Spool& spool)
      : StoredRows(slots, first, spool.query().outputs.size()), spool_(spool) {}

  void open() override { start(spool_.rows()); }
  bool next() override { return read_row() || (spool_.fetch() && read_row()); }

 private:
  Spool& spool_;
};

class WorkingTableScan final : public StoredRows {
 public:
  WorkingTableScan(Slots& slots, Slot first, std::size_t columns, std::shared_ptr<const WorkingTable> table)
      : StoredRows(slots, first, columns), table_(std::move(table)) {}

  void open() override { start(*table_->rows); }
  bool next() override { return read_row(); }

 private:
  std::shared_ptr<const WorkingTable> table_;
};

class Replay final : public StoredRows {
 public:
  using StoredRows::StoredRows;

  void open() override {
    start(rows_);
    if (!std::exchange(is_open_, true)) input().open();
  }
  bool next() override { return read_row() || (fetch() && read_row()); }
  void close() noexcept override {
    StoredRows::close();
    rows_.reset();
    is_open_ = has_ended_ = false;
  }

 private:
  bool fetch() {
    has_ended_ = has_ended_ || !input().next();
    if (has_ended_) return false;
    packed_.clear();
    for (const Value value : values()) execution().pack(value, packed_);
    rows_.add(packed_);
    return true;
  }

  RowStore rows_{workspace(), overseer()};
  Bytes packed_;
  bool is_open_ = false;
  bool has_ended_ = false;
};

class With final : public Operator {
 public:
  With(Slots& slots, OperatorPtr input, std::vector<Spool*> correlated, std::vector<Spool*> writers)
      : Operator(slots, std::move(input)), correlated_(std::move(correlated)), writers_(std::move(writers)) {}

  void open() override {
    for (Spool* spool : correlated_) spool->restart(slots().context());
    input().open();
  }
  bool next() override {
    if (input().next()) return true;
    // In PostgreSQL's order.
    for (Spool* spool : std::views::reverse(writers_)) {
      while (spool->fetch()) tick();
    }
    return false;
  }

 private:
  std::vector<Spool*> correlated_;
  std::vector<Spool*> writers_;
};

class RecursiveUnion final : public Operator {
 public:
  RecursiveUnion(Slots& slots, Recursion plan)
      : Operator(slots),
        plan_(std::move(plan)),
        rounds_{{{workspace(), overseer()}, {workspace(), overseer()}}} {}

  void open() override {
    forget();
    source_ = plan_.start.get();
    source_->open();
  }

  bool next() override {
    for (;; tick()) {
      if (source_->next()) {
        if (keep_row()) return true;
        continue;
      }
      if (rounds_[filling_].empty()) return false;
      plan_.table->rows = &rounds_[filling_];
      filling_ = 1 - filling_;
      rounds_[filling_].reset();
      source_ = plan_.step.get();
      source_->open();
    }
  }

  void close() noexcept override {
    plan_.step->close();
    plan_.start->close();
    forget();
  }
  void visit_inputs(const Visitor& visit) const override {
    visit(*plan_.start);
    visit(*plan_.step);
  }

 private:
  void forget() noexcept {
    for (RowStore& round : rounds_) round.reset();
    seen_ = {};
    seen_memory_.release();
  }

  bool keep_row() {
    const std::span row(slots().from(plan_.first), plan_.types.size());
    if (plan_.distinct) {
      packed_.clear();
      for (std::size_t i = 0; i < row.size(); ++i) {
        execution().make_room(packed_, row[i]);
        append_key(plan_.types[i], row[i], {}, packed_);
      }
      if (!seen_.insert(packed_).second) return false;
      seen_memory_.add(packed_.size() + 3 * sizeof(Bytes));
    }
    packed_.clear();
    for (const Value value : row) execution().pack(value, packed_);
    rounds_[filling_].add(packed_);
    return true;
  }

  Recursion plan_;
  Operator* source_ = nullptr;
  std::array<RowStore, 2> rounds_;
  std::size_t filling_ = 0;
  boost::unordered_flat_set<Bytes> seen_;
  MemoryCharge seen_memory_{memory()};
  Bytes packed_;
};

}  // namespace

Spool::Spool(QueryPtr query, bool writes)
    : query_(std::move(query)),
      writes_(writes),
      rows_(query_->slots.execution.runtime().services.workspace, query_->slots.execution.overseer()) {}

void Spool::restart(const EvalContext& outer) {
  outer_ = &outer;
  state_ = State::kUnopened;
  rows_.reset();
}

bool Spool::fetch() {
  if (state_ == State::kEnded) return false;
  Execution& execution = query_->slots.execution;
  execution.check_stack();
  if (writes_) std::swap(execution.rows_written, rows_written_);
  if (std::exchange(state_, State::kOpen) == State::kUnopened) query_->open(outer_);
  const bool found = query_->next();
  if (writes_) std::swap(execution.rows_written, rows_written_);
  if (!found) state_ = State::kEnded;
  if (!found || (writes_ && query_->row().empty())) return found;
  packed_.clear();
  for (const Value value : query_->row()) execution.pack(value, packed_);
  rows_.add(packed_);
  return true;
}

void Spool::close() noexcept {
  query_->close();
  rows_.reset();
  state_ = State::kUnopened;
  rows_written_ = 0;
}

OperatorPtr make_spool_scan(Slots& slots, Slot first, Spool& spool) {
  return std::make_unique<SpoolScan>(slots, first, spool);
}

OperatorPtr make_replay(Slots& slots, OperatorPtr input, Slot first, std::size_t columns) {
  return std::make_unique<Replay>(slots, first, columns, std::move(input));
}

OperatorPtr make_with(Slots& slots, OperatorPtr input, std::vector<Spool*> correlated,
                      std::vector<Spool*> writers) {
  if (correlated.empty() && writers.empty()) return input;
  return std::make_unique<With>(slots, std::move(input), std::move(correlated), std::move(writers));
}

OperatorPtr make_working_table_scan(Slots& slots, Slot first, std::size_t columns,
                                    std::shared_ptr<const WorkingTable> table) {
  return std::make_unique<WorkingTableScan>(slots, first, columns, std::move(table));
}

OperatorPtr make_recursion(Slots& slots, Recursion recursion) {
  return std::make_unique<RecursiveUnion>(slots, std::move(recursion));
}

}  // namespace tideline::sql
