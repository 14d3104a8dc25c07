// A full join is a left join that notes which rows of the right side it has used, and then gives the others.
#include "sql/exec/full_join.h"

#include "sql/spill/row_store.h"

namespace tideline::sql {
namespace {

// Numbers its input's rows, and keeps a copy of them.
class NumberedRows final : public Operator {
 public:
  NumberedRows(Slots& slots, OperatorPtr input, SlotList kept)
      : Operator(slots, std::move(input)), number(slots.add()), kept_(std::move(kept)) {}

  bool next() override {
    if (!std::exchange(opened_, true)) input().open();
    if (ended_ || (ended_ = !input().next())) return false;
    record_.clear();
    slots().save(kept_, record_);
    rows_.add(record_);
    slots()[number] = Value::integer(std::ssize(used_));
    used_.push_back(false);
    execution().charge_buffer(charged_, used_.capacity() / CHAR_BIT);
    return true;
  }
  // The input is opened when it is first read, which is here even if the left side has no rows.
  void open() override {}
  void close() noexcept override {
    forget();
    Operator::close();
  }

  void forget() noexcept {
    reader_.reset();
    rows_.reset();
    used_.clear();
    opened_ = ended_ = false;
  }
  void note_use() {
    if (!slots()[number].is_null()) used_[slots()[number].as_integer()] = true;
  }
  bool next_unused() {
    if (!reader_) {
      while (next()) tick();
      reader_.emplace(rows_);
      position_ = 0;
    }
    while (const std::optional<ByteView> record = reader_->next()) {
      tick();
      if (used_[position_++]) continue;
      slots().restore(kept_, *record);
      return true;
    }
    return false;
  }

  const Slot number;

 private:
  SlotList kept_;
  bool opened_ = false;
  bool ended_ = false;
  Bytes record_;
  RowStore rows_{workspace(), overseer()};
  std::vector<bool> used_;
  std::size_t charged_ = 0;
  std::optional<RowStore::Reader> reader_;
  std::size_t position_ = 0;
};

class FullJoin final : public Operator {
 public:
  FullJoin(Slots& slots, OperatorPtr left_join, Lookup& lookup, NumberedRows& right, SlotList left_slots)
      : Operator(slots, std::move(left_join)),
        lookup_(lookup),
        right_(right),
        left_slots_(std::move(left_slots)) {}

  void open() override {
    lookup_.forget();
    right_.forget();
    left_has_ended_ = false;
    input().open();
  }

  bool next() override {
    left_has_ended_ = left_has_ended_ || !input().next();
    if (!left_has_ended_) {
      right_.note_use();
      return true;
    }
    for (const Slot slot : left_slots_) slots()[slot] = {};
    return right_.next_unused();
  }

 private:
  Lookup& lookup_;
  NumberedRows& right_;
  SlotList left_slots_;
  bool left_has_ended_ = false;
};

}  // namespace

OperatorPtr make_full_join(Slots& slots, JoinPlan join, Lookup::Plan right) {
  auto owned_rows = std::make_unique<NumberedRows>(slots, std::move(right.all), right.kept);
  NumberedRows& rows = *owned_rows;
  right.all = std::move(owned_rows);
  right.kept.push_back(rows.number);
  join.inner_slots = right.kept;
  join.keeps_unmatched = true;
  auto owned_lookup = std::make_unique<Lookup>(slots, std::move(right));
  Lookup& lookup = *owned_lookup;
  join.sortable_for = &lookup;
  join.inner = std::move(owned_lookup);
  SlotList left_slots = join.outer_slots;
  return std::make_unique<FullJoin>(slots, make_join(slots, std::move(join)), lookup, rows,
                                    std::move(left_slots));
}

}  // namespace tideline::sql
