#include "sql/exec/operators.h"

#include <limits>

#include "sql/spill/sorter.h"

namespace tideline::sql {
namespace {

constexpr std::uint64_t kUnlimited = std::numeric_limits<std::uint64_t>::max();

class Filter final : public Operator {
 public:
  Filter(Slots& slots, OperatorPtr input, ExprPtr condition)
      : Operator(slots, std::move(input)), condition_(std::move(condition)) {}

  bool next() override {
    while (input().next()) {
      if (slots().passes(condition_)) return true;
    }
    return false;
  }
  [[nodiscard]] OperatorPtr copy(Copying& copying) const override {
    OperatorPtr source = is_shareable(condition_) ? input().copy(copying) : nullptr;
    if (!source) return nullptr;
    return std::make_unique<Filter>(copying.slots, std::move(source), condition_);
  }

 private:
  ExprPtr condition_;
};

class Gate final : public Operator {
 public:
  Gate(Slots& slots, OperatorPtr input, ExprPtr condition)
      : Operator(slots, std::move(input)), condition_(std::move(condition)) {}

  void open() override {
    passed_ = slots().passes(condition_);
    if (passed_) input().open();
  }
  bool next() override { return passed_ && input().next(); }
  [[nodiscard]] OperatorPtr copy(Copying& copying) const override {
    OperatorPtr source = is_shareable(condition_) ? input().copy(copying) : nullptr;
    if (!source) return nullptr;
    return std::make_unique<Gate>(copying.slots, std::move(source), condition_);
  }

 private:
  ExprPtr condition_;
  bool passed_ = false;
};

class Projection final : public Operator {
 public:
  Projection(Slots& slots, OperatorPtr input, std::vector<Assignment> assignments)
      : Operator(slots, std::move(input)), assignments_(std::move(assignments)) {}

  void expect_at_most(std::uint64_t rows) override { input().expect_at_most(rows); }
  bool next() override {
    arena_.reset();
    if (!input().next()) return false;
    for (const auto& [slot, value] : assignments_) slots()[slot] = slots().evaluate(*value, arena_);
    return true;
  }

 private:
  std::vector<Assignment> assignments_;
  Arena arena_{memory()};
};

class SetProjection final : public Operator {
 public:
  SetProjection(Slots& slots, OperatorPtr input, std::vector<Assignment> calls, bool is_in_from)
      : Operator(slots, std::move(input)),
        calls_(std::move(calls)),
        sets_(calls_.size()),
        is_in_from_(is_in_from) {}

  void open() override {
    for (auto& set : sets_) set.reset();
    input().open();
  }
  bool next() override {
    while (!advance_sets()) {
      if (!input().next()) return false;
      EvalContext context = slots().context();
      context.arena = &arena_;
      for (std::size_t i = 0; i < calls_.size(); ++i) {
        sets_[i] = open_set(*calls_[i].value, context);
        if (is_in_from_) sets_[i]->run_to_end();
      }
    }
    return true;
  }
  void close() noexcept override {
    for (auto& set : sets_) set.reset();
    Operator::close();
  }

 private:
  bool advance_sets() {
    tick();
    arena_.reset();
    bool any = false;
    for (std::size_t i = 0; i < calls_.size(); ++i) {
      const std::optional<Value> value = sets_[i] ? sets_[i]->next(arena_) : std::nullopt;
      if (!value) sets_[i].reset();
      slots()[calls_[i].slot] = value.value_or(Value());
      any = any || value;
    }
    return any;
  }

  std::vector<Assignment> calls_;
  std::vector<std::unique_ptr<ValueSet>> sets_;
  bool is_in_from_;
  Arena arena_{memory()};
};

class Limit final : public Operator {
 public:
  Limit(Slots& slots, OperatorPtr input, ExprPtr offset, ExprPtr count)
      : Operator(slots, std::move(input)), offset_(std::move(offset)), count_(std::move(count)) {}

  void open() override {
    to_skip_ = evaluate(offset_, "OFFSET", sqlstate::kInvalidOffset).value_or(0);
    left_ = evaluate(count_, "LIMIT", sqlstate::kInvalidLimit).value_or(kUnlimited);
    if (left_ == 0) return;
    input().expect_at_most(left_ == kUnlimited ? kUnlimited : to_skip_ + left_);
    input().open();
  }
  bool next() override {
    if (left_ == 0) return false;
    for (; to_skip_ > 0; --to_skip_) {
      if (!input().next()) return false;
    }
    --left_;
    return input().next();
  }

 private:
  std::optional<std::uint64_t> evaluate(const ExprPtr& bound, std::string_view clause, SqlState if_negative) {
    const Value value = bound ? slots().evaluate(*bound) : Value();
    if (value.is_null()) return std::nullopt;
    if (value.as_integer() < 0) throw SqlError(if_negative, "{} must not be negative", clause);
    return value.as_integer();
  }

  ExprPtr offset_;
  ExprPtr count_;
  std::uint64_t to_skip_ = 0;
  std::uint64_t left_ = 0;
};

class Sort final : public Operator {
 public:
  Sort(Slots& slots, OperatorPtr input, std::vector<SortKey> keys, SlotList kept, std::size_t presorted)
      : Operator(slots, std::move(input)),
        keys_(std::move(keys)),
        kept_(std::move(kept)),
        presorted_(presorted),
        sorter_(workspace(), overseer()) {}

  void expect_at_most(std::uint64_t rows) override { wanted_ = rows; }
  void open() override {
    sorter_.reset();
    sorter_.keep_first(wanted_);
    std::uint64_t rows = 0;
    for (input().open(); input().next(); ++rows) {
      key_.clear();
      append_keys(slots(), std::span(keys_).first(presorted_), key_);
      if (presorted_ > 0 && key_ != last_prefix_) {
        if (rows >= wanted_) break;
        last_prefix_ = key_;
      }
      append_keys(slots(), std::span(keys_).subspan(presorted_), key_);
      if (!sorter_.wants(key_)) continue;
      payload_.clear();
      slots().save(kept_, payload_);
      sorter_.add(key_, payload_);
    }
    sorter_.finish();
  }
  bool next() override {
    if (!sorter_.next()) return false;
    tick();
    slots().restore(kept_, sorter_.record().payload);
    return true;
  }
  void close() noexcept override {
    sorter_.reset();
    Operator::close();
  }

 private:
  std::vector<SortKey> keys_;
  SlotList kept_;
  std::size_t presorted_;
  Bytes last_prefix_;
  Sorter sorter_;
  std::uint64_t wanted_ = kUnlimited;
  Bytes key_;
  Bytes payload_;
};

}  // namespace

bool append_keys(Slots& slots, std::span<const SortKey> keys, Bytes& out) {
  bool complete = true;
  for (const SortKey& key : keys) {
    const Value value = slots.evaluate(*key.expr);
    complete = complete && !value.is_null();
    slots.execution.make_room(out, value);
    append_key(key.expr->type.id, value, key.order, out);
  }
  return complete;
}

OperatorPtr make_filter(Slots& slots, OperatorPtr input, ExprPtr condition) {
  return condition ? std::make_unique<Filter>(slots, std::move(input), std::move(condition))
                   : std::move(input);
}

OperatorPtr make_gate(Slots& slots, OperatorPtr input, ExprPtr condition) {
  return condition ? std::make_unique<Gate>(slots, std::move(input), std::move(condition)) : std::move(input);
}

OperatorPtr make_projection(Slots& slots, OperatorPtr input, std::vector<Assignment> assignments) {
  if (assignments.empty()) return input;
  return std::make_unique<Projection>(slots, std::move(input), std::move(assignments));
}

OperatorPtr make_set_projection(Slots& slots, OperatorPtr input, std::vector<Assignment> calls,
                                bool is_in_from) {
  if (calls.empty()) return input;
  return std::make_unique<SetProjection>(slots, std::move(input), std::move(calls), is_in_from);
}

OperatorPtr make_limit(Slots& slots, OperatorPtr input, ExprPtr offset, ExprPtr count) {
  if (!offset && !count) return input;
  return std::make_unique<Limit>(slots, std::move(input), std::move(offset), std::move(count));
}

OperatorPtr make_sort(Slots& slots, OperatorPtr input, std::vector<SortKey> keys, SlotList kept,
                      std::size_t presorted) {
  if (keys.empty()) return input;
  return std::make_unique<Sort>(slots, std::move(input), std::move(keys), std::move(kept), presorted);
}

}  // namespace tideline::sql
