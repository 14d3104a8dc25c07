#include "sql/exec/expansion.h"

namespace tideline::sql {
namespace {

class Expander final : public Operator {
 public:
  Expander(Slots& slots, OperatorPtr input, Expansion plan)
      : Operator(slots, std::move(input)), plan_(std::move(plan)) {}

  void open() override {
    next_set_ = plan_.sets.size();
    slots()[plan_.was_empty] = Value::boolean(true);
    input().open();
  }

  bool next() override {
    tick();
    if (next_set_ == plan_.sets.size()) {
      if (!input().next()) return false;
      slots()[plan_.was_empty] = Value::boolean(false);
      next_set_ = 0;
    }
    const std::vector<bool>& has_key = plan_.sets[next_set_];
    for (std::size_t i = 0; i < has_key.size(); ++i)
      slots()[plan_.masked_keys[i]] = has_key[i] ? slots()[plan_.keys[i]] : Value();
    slots()[plan_.set_number] = Value::integer(plan_.first_number + static_cast<std::int64_t>(next_set_++));
    return true;
  }

 private:
  Expansion plan_;
  std::size_t next_set_ = 0;
};

}  // namespace

OperatorPtr make_expansion(Slots& slots, OperatorPtr input, Expansion plan) {
  return std::make_unique<Expander>(slots, std::move(input), std::move(plan));
}

}  // namespace tideline::sql
