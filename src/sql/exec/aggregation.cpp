// Groups in a hash table while memory lasts. Rows of further groups are sorted, and then grouped as
// input that arrives in order is, one group at a time.
#include <algorithm>
#include <array>

#include "sql/exec/group_table.h"
#include "sql/exec/operators.h"
#include "sql/spill/sorter.h"

namespace tideline::sql {
namespace {

// So many rows are read ahead, so that their cache misses in the table overlap.
constexpr std::size_t kRowsAhead = 16;

// Such a group grows with its rows, so only one is kept at a time.
bool collects(const Expr& call, const Accumulator& accumulator) {
  return function_name(call).contains("_agg") || accumulator.may_grow();
}

class Aggregation final : public Operator {
 public:
  Aggregation(Slots& slots, OperatorPtr input, std::vector<Assignment> keys, std::vector<Assignment> calls,
              bool grouped_input)
      : Operator(slots, std::move(input)),
        keys_(std::move(keys)),
        grouped_input_(grouped_input || keys_.empty()),
        table_(workspace(), overseer()),
        overflow_(workspace(), overseer()) {
    width_ = keys_.size();
    for (const Assignment& key : keys_) key_slots_.push_back(key.slot);
    for (Assignment& call : calls) {
      const Expr& expr = *call.value;
      auto sorter =
          expr.distinct || !expr.order.empty() ? std::make_unique<Sorter>(workspace(), overseer()) : nullptr;
      const bool grows = collects(expr, *current_.emplace_back(make_accumulator(expr)));
      hashable_ = hashable_ && !sorter && !grows;
      aggregates_.push_back({call.slot, std::move(call.value), width_, expr.args.size(), std::move(sorter),
                             grows, sources_of(expr)});
      width_ += expr.args.size() + (expr.filter ? 1 : 0);
    }
    rows_.resize(width_ * (grouped_input_ ? 1 : kRowsAhead));
  }

  void open() override {
    table_.clear();
    overflow_.reset();
    next_group_ = 0;
    input().open();
    if (!grouped_input_) {
      fill_table();
      overflow_.finish();
    }
    // Without keys, next() reads all of the input in one call, as a Gather needs.
    owes_row_ = keys_.empty();
    has_row_ = !owes_row_ && read_row();
  }

  bool next() override {
    tick();
    if (next_group_ < table_.groups().size()) {
      const GroupTable::Group group = table_.groups()[next_group_++];
      emit(SpillRecord::read(group).payload,
           [&](std::size_t i) -> Accumulator& { return table_.accumulator(group, i); });
      return true;
    }
    if (!has_row_ && !owes_row_) return false;
    if (std::exchange(owes_row_, false)) has_row_ = read_row();
    accumulate_adjacent_rows();
    emit(saved_keys_, [&](std::size_t i) -> Accumulator& { return *current_[i]; });
    return true;
  }

  void close() noexcept override {
    Operator::close();
    table_.clear();
    overflow_.reset();
    for (const Aggregate& aggregate : aggregates_) {
      if (aggregate.sorter) aggregate.sorter->reset();
    }
  }

 private:
  struct Aggregate {
    Slot slot;
    ExprPtr call;
    std::size_t first_input;  // Its arguments, then the result of its FILTER.
    std::size_t arguments;
    std::unique_ptr<Sorter> sorter;  // For DISTINCT or ORDER BY.
    bool collects;
    std::vector<std::size_t> sources;
  };

  // For each argument, the one whose value it takes. A key of ORDER BY that repeats one is not evaluated
  // again.
  static std::vector<std::size_t> sources_of(const Expr& call) {
    std::vector<std::size_t> sources;
    for (std::size_t i = 0; i < call.args.size(); ++i) {
      const auto is_same = [&](const ExprPtr& other) { return same_expr(*other, *call.args[i]); };
      const bool is_key = i + call.order.size() >= call.args.size();
      sources.push_back(is_key ? std::ranges::find_if(call.args, is_same) - call.args.begin() : i);
    }
    return sources;
  }

  // A row here is its keys, then what each aggregate takes from it.
  void evaluate_row(Value* row, Bytes& key) {
    key.clear();
    for (const Assignment& part : keys_) {
      *row = slots().evaluate(*part.value, input_arena_);
      execution().make_room(key, *row);
      append_key(part.value->type.id, *row++, {}, key);
    }
    for (const Aggregate& aggregate : aggregates_) {
      const Expr& call = *aggregate.call;
      // As a value, like PostgreSQL: an AND goes on past a NULL.
      const bool counts = !call.filter || slots().evaluate(*call.filter).is_true();
      for (std::size_t i = 0; i < aggregate.arguments; ++i) {
        if (const std::size_t source = aggregate.sources[i]; source != i) {
          row[i] = row[source];
        } else {
          row[i] = counts ? slots().evaluate(*call.args[i], input_arena_) : Value();
        }
      }
      row += aggregate.arguments;
      if (call.filter) *row++ = Value::boolean(counts);
    }
  }

  const Bytes& pack(std::span<const Value> values, Bytes& out) const {
    out.clear();
    for (const Value value : values) execution().pack(value, out);
    return out;
  }

  void fill_table() {
    for (const auto& accumulator : current_) accumulator->reset();
    table_.start(current_);
    count_kept_bytes();
    std::array<std::uint32_t, kRowsAhead> hashes{};
    for (bool more = true; more;) {
      input_arena_.reset();
      std::size_t count = 0;
      for (; count < kRowsAhead && input_arena_.reserved_bytes() < kMiB && (more = input().next()); ++count) {
        const std::span row(rows_.data() + count * width_, width_);
        evaluate_row(row.data(), row_keys_[count]);
        for (Value& value : row) value = value.copy_to(input_arena_);
        hashes[count] = HashIndex::hash_of(row_keys_[count]);
        table_.prefetch_bucket(hashes[count]);
      }
      for (std::size_t i = 0; i < count; ++i) table_.prefetch_group(hashes[i]);
      for (std::size_t i = 0; i < count; ++i)
        add_to_table(rows_.data() + i * width_, row_keys_[i], hashes[i]);
    }
  }

  void add_to_table(const Value* row, Bytes& key, std::uint32_t hash) {
    GroupTable::Group group = table_.find(key, hash);
    if (group == nullptr) {
      const std::size_t row_bytes = pack({row, width_}, packed_).size();
      if (hashable_) group = table_.add({key, pack({row, keys_.size()}, saved_keys_)}, hash, row_bytes);
      // The number keeps a group's rows in the order of their arrival.
      if (group == nullptr) return overflow_.add(key += bytes_of(std::byteswap(overflowed_++)), packed_);
    }
    accumulate(row, [&](std::size_t i) -> Accumulator& { return table_.accumulator(group, i); });
  }

  // Into the first of `rows_`.
  bool read_row() {
    if (grouped_input_) {
      if (!input().next()) return false;
      input_arena_.reset();
      evaluate_row(rows_.data(), row_keys_[0]);
      return true;
    }
    if (!overflow_.next()) return false;
    tick();
    row_keys_[0] = overflow_.record().key;
    row_keys_[0].resize(row_keys_[0].size() - sizeof overflowed_);
    Decoder in(overflow_.record().payload);
    for (Value& value : std::span(rows_).first(width_)) value = unpack_value(in);
    return true;
  }

  template <class AccumulatorOf>
  void accumulate(const Value* row, AccumulatorOf accumulator) {
    std::size_t number = 0;
    for (const Aggregate& aggregate : aggregates_) {
      const std::span arguments(row + aggregate.first_input, aggregate.arguments);
      const bool counts = !aggregate.call->filter || arguments.data()[aggregate.arguments].is_true();
      if (counts)
        aggregate.sorter ? add_unsorted(aggregate, arguments)
                         : add(aggregate, accumulator(number), arguments);
      ++number;
    }
  }

  void add(const Aggregate& aggregate, Accumulator& accumulator, std::span<const Value> arguments) {
    if (!aggregate.collects && (arguments.empty() || !arguments[0].is_large()))
      return accumulator.add(arguments, runtime());
    const std::size_t before = accumulator.outside_bytes();
    accumulator.add(arguments, runtime());
    outside_bytes_ += std::max(accumulator.outside_bytes(), before) - before;
    execution().charge_buffer(charged_, outside_bytes_);
  }

  void add_unsorted(const Aggregate& aggregate, std::span<const Value> arguments) {
    sort_key_.clear();
    const Expr& call = *aggregate.call;
    const std::size_t passed = arguments.size() - call.order.size();
    const auto append = [&](std::size_t i, KeyOrder order) {
      execution().make_room(sort_key_, arguments[i]);
      append_key(call.args[i]->type.id, arguments[i], order, sort_key_);
    };
    for (std::size_t i = 0; i < call.order.size(); ++i) append(passed + i, call.order[i]);
    for (std::size_t i = 0; call.distinct && i < passed; ++i) append(i, {});
    aggregate.sorter->add(sort_key_, pack(arguments, packed_));
  }

  void accumulate_sorted(const Aggregate& aggregate, Accumulator& accumulator) {
    Sorter& sorter = *aggregate.sorter;
    std::vector<Value> arguments(aggregate.arguments);
    sort_key_.clear();
    for (sorter.finish(); sorter.next();) {
      tick();
      if (aggregate.call->distinct && sorter.record().key == sort_key_) continue;
      sort_key_ = sorter.record().key;
      Decoder in(sorter.record().payload);
      for (Value& argument : arguments) argument = unpack_value(in);
      add(aggregate, accumulator, arguments);
    }
    sorter.reset();
  }

  // An accumulator that was reset may have kept its room.
  void count_kept_bytes() {
    outside_bytes_ = 0;
    for (const auto& accumulator : current_) outside_bytes_ += accumulator->outside_bytes();
  }

  void accumulate_adjacent_rows() {
    // The last group's keys overwrote slots that the input, which is one row ahead, still uses.
    for (std::size_t i = 0; i < keys_.size(); ++i) slots()[key_slots_[i]] = rows_[i];
    for (const auto& accumulator : current_) accumulator->reset();
    if (outside_bytes_ != 0) count_kept_bytes();
    group_key_ = row_keys_[0];
    pack({rows_.data(), keys_.size()}, saved_keys_);
    for (; has_row_ && (keys_.empty() || row_keys_[0] == group_key_); has_row_ = read_row()) {
      accumulate(rows_.data(), [&](std::size_t i) -> Accumulator& { return *current_[i]; });
    }
    for (std::size_t i = 0; i < aggregates_.size(); ++i) {
      if (aggregates_[i].sorter) accumulate_sorted(aggregates_[i], *current_[i]);
    }
  }

  template <class AccumulatorOf>
  void emit(ByteView keys, AccumulatorOf accumulator) {
    result_arena_.reset();
    slots().restore(key_slots_, keys);
    for (std::size_t i = 0; i < aggregates_.size(); ++i)
      slots()[aggregates_[i].slot] = accumulator(i).result(result_arena_);
  }

  std::vector<Assignment> keys_;
  SlotList key_slots_;
  std::vector<Aggregate> aggregates_;
  bool grouped_input_;
  bool hashable_ = true;

  std::size_t width_;
  std::vector<Value> rows_;
  std::array<Bytes, kRowsAhead> row_keys_;
  Arena input_arena_{memory()};

  Accumulators current_;
  Bytes group_key_;
  Bytes saved_keys_;
  bool has_row_ = false;
  bool owes_row_ = false;

  GroupTable table_;
  std::size_t next_group_ = 0;
  Sorter overflow_;
  std::uint64_t overflowed_ = 0;
  std::size_t outside_bytes_ = 0;  // Of all accumulators.
  std::size_t charged_ = 0;

  Bytes packed_;
  Bytes sort_key_;
  Arena result_arena_{memory()};
};

}  // namespace

OperatorPtr make_aggregation(Slots& slots, OperatorPtr input, std::vector<Assignment> keys,
                             std::vector<Assignment> aggregates, bool grouped_input) {
  return std::make_unique<Aggregation>(slots, std::move(input), std::move(keys), std::move(aggregates),
                                       grouped_input);
}

}  // namespace tideline::sql
