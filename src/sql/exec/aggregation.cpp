// Groups in a hash table while memory lasts. Rows of further groups are sorted, and then grouped as
// input that arrives in order is, one group at a time.
#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "sql/exec/operators.h"
#include "sql/expr/aggregate.h"
#include "sql/spill/sorter.h"

namespace tideline::sql {
namespace {

// What the heap and the hash table spend beyond the bytes of keys and values.
constexpr std::size_t kGroupOverheadBytes = 72;
constexpr std::size_t kAccumulatorBytes = 80;

using Accumulators = std::vector<std::unique_ptr<Accumulator>>;

class Aggregation final : public Operator {
 public:
  Aggregation(Slots& slots, OperatorPtr input, std::vector<Assignment> keys, std::vector<Assignment> calls,
              bool grouped_input)
      : Operator(slots, std::move(input)),
        keys_(std::move(keys)),
        grouped_input_(grouped_input || keys_.empty()),
        grant_(workspace()),
        overflow_(workspace(), runtime()) {
    std::size_t inputs = keys_.size();
    for (const Assignment& key : keys_) key_slots_.push_back(key.slot);
    for (Assignment& call : calls) {
      const Expr& expr = *call.value;
      auto distinct = expr.distinct ? std::make_unique<Sorter>(workspace(), runtime()) : nullptr;
      hashable_ = hashable_ && !expr.distinct;
      current_.push_back(make_accumulator(expr));
      aggregates_.push_back(
          {call.slot, std::move(call.value), inputs, expr.args.size(), std::move(distinct)});
      inputs += expr.args.size() + (expr.filter ? 1 : 0);
    }
    inputs_.resize(inputs);
  }

  void open() override {
    release();
    input().open();
    from_overflow_ = false;
    if (!grouped_input_) {
      while (read_input()) add_to_table();
      overflow_.finish();
      from_overflow_ = true;
    }
    has_row_ = read_row();
    owes_row_ = keys_.empty();
  }

  bool next() override {
    runtime().tick();
    if (next_group_ < groups_.size()) {
      emit(groups_[next_group_], accumulators_.data() + next_group_ * aggregates_.size());
      ++next_group_;
      return true;
    }
    if (!has_row_ && !owes_row_) return false;
    owes_row_ = false;
    accumulate_adjacent_rows();
    emit(saved_keys_, current_.data());
    return true;
  }

  void close() noexcept override {
    release();
    for (const Aggregate& aggregate : aggregates_) {
      if (aggregate.distinct) aggregate.distinct->reset();
    }
    Operator::close();
  }

 private:
  struct Aggregate {
    Slot slot;
    ExprPtr call;
    std::size_t first_input;  // Its arguments, then the result of its FILTER.
    std::size_t arguments;
    std::unique_ptr<Sorter> distinct;
  };

  void release() {
    table_ = decltype(table_)();
    groups_ = std::vector<ByteView>();
    accumulators_ = Accumulators();
    table_arena_.reset();
    grant_.release();
    overflow_.reset();
    table_bytes_ = next_group_ = 0;
    table_full_ = !hashable_;
  }

  bool read_input() {
    if (!input().next()) return false;
    input_arena_.reset();
    key_.clear();
    Value* value = inputs_.data();
    for (const Assignment& key : keys_) {
      *value = slots().evaluate(*key.value, input_arena_);
      append_key(key.value->type.id, *value++, {}, key_);
    }
    for (const Aggregate& aggregate : aggregates_) {
      const Expr& call = *aggregate.call;
      const bool counts = slots().passes(call.filter);
      for (const ExprPtr& argument : call.args)
        *value++ = counts ? slots().evaluate(*argument, input_arena_) : Value();
      if (call.filter) *value++ = Value::boolean(counts);
    }
    return true;
  }

  bool read_row() {
    if (!from_overflow_) return read_input();
    if (!overflow_.next()) return false;
    runtime().tick();
    key_ = overflow_.record().key;
    Decoder in(overflow_.record().payload);
    for (Value& value : inputs_) value = unpack_value(in);
    return true;
  }

  void pack_inputs(std::size_t first, std::size_t count, Bytes& out) const {
    out.clear();
    for (const Value value : std::span(inputs_).subspan(first, count)) pack_value(value, out);
  }

  void add_to_table() {
    const auto found = table_.find(key_);
    if (found != table_.end()) return accumulate(accumulators_.data() + found->second * aggregates_.size());
    pack_inputs(0, inputs_.size(), packed_);
    table_bytes_ +=
        kGroupOverheadBytes + key_.size() + packed_.size() + aggregates_.size() * kAccumulatorBytes;
    table_full_ = table_full_ || !grant_.allows(table_bytes_);
    if (table_full_) return overflow_.add(key_, packed_);

    table_.emplace(table_arena_.copy(key_), groups_.size());
    pack_inputs(0, keys_.size(), packed_);
    groups_.push_back(table_arena_.copy(packed_));
    for (const Aggregate& aggregate : aggregates_) accumulators_.push_back(make_accumulator(*aggregate.call));
    accumulate(accumulators_.data() + accumulators_.size() - aggregates_.size());
  }

  void accumulate(const std::unique_ptr<Accumulator>* accumulator) {
    for (const Aggregate& aggregate : aggregates_) {
      const Value* arguments = inputs_.data() + aggregate.first_input;
      if (aggregate.call->filter && !arguments[aggregate.arguments].is_true()) {
        // Filtered out.
      } else if (aggregate.distinct) {
        add_distinct(aggregate);
      } else {
        (*accumulator)->add({arguments, aggregate.arguments});
      }
      ++accumulator;
    }
  }

  void add_distinct(const Aggregate& aggregate) {
    distinct_key_.clear();
    for (std::size_t i = 0; i < aggregate.arguments; ++i) {
      append_key(aggregate.call->args[i]->type.id, inputs_[aggregate.first_input + i], {}, distinct_key_);
    }
    pack_inputs(aggregate.first_input, aggregate.arguments, packed_);
    aggregate.distinct->add(distinct_key_, packed_);
  }

  void finish_distinct(const Aggregate& aggregate, Accumulator& accumulator) {
    Sorter& sorter = *aggregate.distinct;
    std::vector<Value> arguments(aggregate.arguments);
    distinct_key_.clear();
    for (sorter.finish(); sorter.next();) {
      runtime().tick();
      if (sorter.record().key == distinct_key_) continue;
      distinct_key_ = sorter.record().key;
      Decoder in(sorter.record().payload);
      for (Value& argument : arguments) argument = unpack_value(in);
      accumulator.add(arguments);
    }
    sorter.reset();
  }

  void accumulate_adjacent_rows() {
    // The last group's keys overwrote slots that the input, which is one row ahead, still uses.
    for (std::size_t i = 0; i < keys_.size(); ++i) slots()[key_slots_[i]] = inputs_[i];
    for (const auto& accumulator : current_) accumulator->reset();
    group_key_ = key_;
    pack_inputs(0, keys_.size(), saved_keys_);
    for (; has_row_ && (keys_.empty() || key_ == group_key_); has_row_ = read_row())
      accumulate(current_.data());
    for (std::size_t i = 0; i < aggregates_.size(); ++i) {
      if (aggregates_[i].distinct) finish_distinct(aggregates_[i], *current_[i]);
    }
  }

  void emit(ByteView keys, const std::unique_ptr<Accumulator>* accumulator) {
    result_arena_.reset();
    slots().restore(key_slots_, keys);
    for (const Aggregate& aggregate : aggregates_)
      slots()[aggregate.slot] = (*accumulator++)->result(result_arena_);
  }

  std::vector<Assignment> keys_;
  SlotList key_slots_;
  std::vector<Aggregate> aggregates_;
  bool grouped_input_;
  bool hashable_ = true;

  // The row last read: its keys, then what each aggregate takes from it.
  std::vector<Value> inputs_;
  Bytes key_;
  Arena input_arena_;
  bool has_row_ = false;
  bool from_overflow_ = false;

  MemoryGrant grant_;
  boost::unordered_flat_map<ByteView, std::size_t> table_;
  std::vector<ByteView> groups_;  // The saved keys of each.
  Accumulators accumulators_;     // Those of the first group, then the second's.
  Arena table_arena_;
  std::size_t table_bytes_ = 0;
  bool table_full_ = false;
  std::size_t next_group_ = 0;
  Sorter overflow_;

  Accumulators current_;
  Bytes group_key_;
  Bytes saved_keys_;
  bool owes_row_ = false;

  Bytes packed_;
  Bytes distinct_key_;
  Arena result_arena_;
};

}  // namespace

OperatorPtr make_aggregation(Slots& slots, OperatorPtr input, std::vector<Assignment> keys,
                             std::vector<Assignment> aggregates, bool grouped_input) {
  return std::make_unique<Aggregation>(slots, std::move(input), std::move(keys), std::move(aggregates),
                                       grouped_input);
}

}  // namespace tideline::sql
