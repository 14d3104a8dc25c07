#include "sql/exec/set_operation.h"

#include <algorithm>
#include <numeric>

#include "sql/spill/sorter.h"

namespace tideline::sql {
namespace {

class SetComparer final : public Operator {
 public:
  SetComparer(Slots& slots, SetComparison plan)
      : Operator(slots),
        plan_(std::move(plan)),
        columns_(plan_.types.size()),
        sorter_(workspace(), overseer()) {
    std::iota(columns_.begin(), columns_.end(), plan_.first);
  }

  void open() override {
    sorter_.reset();
    add_rows(*plan_.right, kRight);
    add_rows(*plan_.left, kLeft);
    sorter_.finish();
    key_.assign(1, '\0');  // No key is like it.
  }

  // Among equal rows the right side's come first, so each of the left's can be judged as it comes.
  bool next() override {
    while (sorter_.next()) {
      tick();
      const auto& [key, payload] = sorter_.record();
      if (const ByteView row = key.substr(0, key.size() - 1); row != key_) {
        key_ = row;
        on_left_ = on_right_ = 0;
      }
      if (key.back() == kRight) {
        ++on_right_;
      } else if ((++on_left_ == 1 || plan_.keeps_duplicates) && (on_left_ <= on_right_) == plan_.intersects) {
        slots().restore(columns_, payload);
        return true;
      }
    }
    return false;
  }

  void close() noexcept override {
    plan_.right->close();
    plan_.left->close();
    sorter_.reset();
  }
  void visit_inputs(const Visitor& visit) const override {
    visit(*plan_.left);
    visit(*plan_.right);
  }

 private:
  static constexpr char kRight = 1;
  static constexpr char kLeft = 2;

  void add_rows(Operator& side, char mark) {
    for (side.open(); side.next();) {
      key_.clear();
      for (std::size_t i = 0; i < columns_.size(); ++i) {
        execution().make_room(key_, slots()[columns_[i]]);
        append_key(plan_.types[i], slots()[columns_[i]], {}, key_);
      }
      payload_.clear();
      if (mark == kLeft) slots().save(columns_, payload_);
      sorter_.add(key_ += mark, payload_);
    }
  }

  SetComparison plan_;
  SlotList columns_;
  Sorter sorter_;
  Bytes key_;
  Bytes payload_;
  std::uint64_t on_left_ = 0;
  std::uint64_t on_right_ = 0;
};

}  // namespace

OperatorPtr make_set_comparison(Slots& slots, SetComparison plan) {
  return std::make_unique<SetComparer>(slots, std::move(plan));
}

}  // namespace tideline::sql
