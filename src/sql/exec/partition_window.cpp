// Window functions that look at other rows than those up to the current one. Each partition is kept, on disk
// if need be, and read by a few cursors that mostly move forward.
#include <algorithm>
#include <cmath>
#include <deque>

#include "sql/exec/window.h"
#include "sql/expr/function.h"
#include "sql/spill/row_store.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"

namespace tideline::sql {
namespace {

using enum WindowFunction;

// A record is a byte of these flags, the function's arguments, the key if the frame measures it, and the
// slots that are kept.
constexpr char kFirstOfPeers = 1;
constexpr char kFilteredOut = 2;

class Cursor {
 public:
  Cursor(const RowStore& rows, Execution& execution) : rows_(rows), execution_(execution) {}

  void rewind() {
    reader_.reset();
    position_ = -1;
  }
  // The row must exist. Good until the next call.
  ByteView at(std::int64_t position) {
    if (position < position_) rewind();
    if (!reader_) reader_.emplace(rows_);
    for (; position_ < position; ++position_, execution_.tick()) record_ = reader_->next().value_or("");
    return record_;
  }

 private:
  const RowStore& rows_;
  Execution& execution_;
  std::optional<RowStore::Reader> reader_;
  std::int64_t position_ = -1;
  ByteView record_;
};

// One end of the frame.
struct Edge {
  const Window::Bound& bound;
  bool is_end;  // Then it lies after the frame's last row.
  Cursor cursor;
  OwnedValue offset;
  // For GROUPS and RANGE, in which it only moves forward.
  std::int64_t position = 0;
  std::int64_t group = 1;
};

class PartitionWindow final : public Operator {
 public:
  PartitionWindow(Slots& slots, OperatorPtr input, Window window, SlotList kept)
      : Operator(slots, std::move(input)),
        window_(std::move(window)),
        function_(window_.aggregate->function->window),
        kept_(std::move(kept)),
        accumulator_(function_ == kNone ? make_accumulator(*window_.aggregate) : nullptr),
        rows_(workspace(), overseer()) {}

  void open() override {
    for (Edge* edge : {&start_, &end_}) edge->offset.set(offset_of(edge->bound));
    input().open();
    read_ahead();
    size_ = row_ = 0;
  }

  bool next() override {
    tick();
    if (++row_ >= size_) {
      if (!has_row_ahead_) return false;
      gather_partition();
    }
    if (row_ == peers_end_) find_peers();
    arena_.reset();
    const ByteView kept = unpack(current_.at(row_), arguments_);
    const Value value = compute();
    slots().restore(kept_, kept);
    slots()[window_.slot] = value;
    return true;
  }

  void close() noexcept override {
    forget_partition();
    Operator::close();
  }

 private:
  Value offset_of(const Window::Bound& bound) {
    if (!bound.offset) return Value::integer(0);
    const Value offset = slots().evaluate(*bound.offset);
    if (offset.is_null()) throw SqlError(sqlstate::kNullValueNotAllowed, "frame offset must not be null");
    const TypeId type = bound.offset->type.id;
    const Value zero = type == TypeId::kInterval ? Interval().to_value(arena_) : Value::integer(0);
    double number = type == TypeId::kFloat8 ? offset.as_real() : 0;
    if (type == TypeId::kNumeric && !is_finite(numeric_class(offset)))
      number = numeric_to_float(offset, TypeId::kFloat8);
    if (compare(type, offset, zero) < 0 || std::isnan(number))
      throw SqlError("22013", "invalid preceding or following size in window function");
    if (std::isinf(number) || (type == TypeId::kInterval && Interval::of(offset).infinite_sign() != 0))
      throw unsupported("an infinite offset of a frame");
    return offset;
  }

  // Gives whether the part of the keys has changed.
  bool take_keys(std::span<const SortKey> keys, Bytes& last) {
    key_.clear();
    append_keys(slots(), keys, key_);
    key_.swap(last);
    return key_ != last;
  }

  void read_ahead() {
    has_row_ahead_ = input().next();
    if (!has_row_ahead_) return;
    const std::span<const SortKey> keys = window_.keys;
    starts_partition_ = take_keys(keys.first(window_.partition_keys), partition_key_);
    ahead_.assign(1, take_keys(keys.subspan(window_.partition_keys), order_key_) ? kFirstOfPeers : '\0');
    const Expr& call = *window_.aggregate;
    const bool counts = !call.filter || slots().evaluate(*call.filter).is_true();
    if (!counts) ahead_[0] |= kFilteredOut;
    for (const ExprPtr& argument : call.args)
      execution().pack(counts ? slots().evaluate(*argument) : Value(), ahead_);
    if (window_.measure) execution().pack(slots().evaluate(*keys.back().expr), ahead_);
    slots().save(kept_, ahead_);
  }

  void forget_partition() noexcept {
    for (Cursor* cursor : {&current_, &peers_, &other_, &start_.cursor, &end_.cursor}) cursor->rewind();
    start_.position = end_.position = 0;
    start_.group = end_.group = 1;
    rows_.reset();
    frame_.clear();
    frame_memory_.release();
  }

  void gather_partition() {
    forget_partition();
    for (size_ = 0; has_row_ahead_ && (size_ == 0 || !starts_partition_); ++size_, read_ahead())
      rows_.add(ahead_);
    row_ = peers_end_ = groups_ = summed_start_ = summed_end_ = 0;
    buckets_.reset();
    if (accumulator_) accumulator_->reset();
  }

  void find_peers() {
    peers_start_ = row_;
    ++groups_;
    for (++peers_end_; peers_end_ < size_ && (peers_.at(peers_end_)[0] & kFirstOfPeers) == 0;) ++peers_end_;
  }

  // Gives the rest of the record.
  ByteView unpack(ByteView record, std::vector<Value>& arguments) {
    Decoder in(record.substr(1));
    arguments.resize(window_.aggregate->args.size());
    for (Value& argument : arguments) argument = unpack_value(in);
    if (window_.measure) unpacked_key_ = unpack_value(in);
    return in.rest();
  }

  // In bytes that sort as the window does.
  const Bytes& measure(const Expr& how, ByteView record, Value offset, Bytes& out) {
    unpack(record, other_arguments_);
    const std::array columns{unpacked_key_, offset};
    measure_arena_.reset();
    EvalContext context{&runtime(), &measure_arena_, columns.data()};
    out.clear();
    append_key(how.type.id, how.evaluate(context), window_.keys.back().order, out);
    return out;
  }

  std::int64_t advance_by_value(Edge& edge) {
    measure(*edge.bound.limit, current_.at(row_), edge.offset.get(), limit_);
    if (edge.is_end) limit_ += kAfterKeyPrefix;
    while (edge.position < size_ &&
           measure(*window_.measure, edge.cursor.at(edge.position), {}, key_) < limit_)
      ++edge.position;
    return edge.position;
  }

  std::int64_t place_of(Edge& edge) {
    using enum Window::Bound::Kind;
    if (edge.bound.kind == kUnbounded) return edge.is_end ? size_ : 0;
    if (edge.bound.kind == kPeers) return edge.is_end ? peers_end_ : peers_start_;
    if (window_.unit == Window::Unit::kRange) return advance_by_value(edge);
    const Int128 offset = edge.offset.get().as_integer();
    const Int128 steps = (edge.bound.kind == kPreceding ? -offset : offset) + (edge.is_end ? 1 : 0);
    if (window_.unit == Window::Unit::kRows)
      return static_cast<std::int64_t>(std::clamp<Int128>(row_ + steps, 0, size_));
    while (edge.position < size_ && edge.group < groups_ + steps) {
      if (++edge.position < size_ && (edge.cursor.at(edge.position)[0] & kFirstOfPeers) != 0) ++edge.group;
    }
    return edge.position;
  }

  [[nodiscard]] bool excludes() const { return window_.exclusion != Window::Exclusion::kNone; }
  [[nodiscard]] bool is_excluded(std::int64_t position) const {
    if (position == row_) return window_.exclusion != Window::Exclusion::kTies;
    return window_.exclusion != Window::Exclusion::kCurrentRow && position >= peers_start_ &&
           position < peers_end_;
  }

  // Counts in that direction, and only rows that are not excluded. The result may lie outside the partition.
  std::int64_t nth_from(std::int64_t position, std::int64_t count, std::int64_t step) {
    if (!excludes()) return position + (count - 1) * step;
    for (; position >= 0 && position < size_; position += step, tick()) {
      if (!is_excluded(position) && --count == 0) break;
    }
    return position;
  }

  Value value_at(std::int64_t position, std::int64_t start, std::int64_t end, Value otherwise = {}) {
    if (position < start || position >= end) return otherwise;
    unpack(other_.at(position), other_arguments_);
    return other_arguments_[0];
  }

  Value neighbour() {
    const Value distance = arguments_.size() > 1 ? arguments_[1] : Value::integer(1);
    if (distance.is_null()) return {};
    return value_at(row_ + (function_ == kLag ? -1 : 1) * distance.as_integer(), 0, size_,
                    arguments_.size() > 2 ? arguments_[2] : Value());
  }

  // The first buckets take a row more. As in PostgreSQL, they start with the first row that gives their
  // number.
  Value bucket() {
    if (!buckets_ && arguments_[0].is_null()) return {};
    if (!buckets_) buckets_ = {arguments_[0].as_integer(), row_};
    const auto [count, first_row] = *buckets_;
    if (count <= 0) throw SqlError("22014", "argument of ntile must be greater than zero");
    const std::int64_t least = size_ / count;
    const std::int64_t larger = size_ % count;
    const std::int64_t place = row_ - first_row;
    return Value::integer(1 +
                          (place < larger * (least + 1) ? place / (least + 1) : (place - larger) / least));
  }

  void accumulate(ByteView record) {
    tick();
    if ((record[0] & kFilteredOut) != 0) return;
    unpack(record, other_arguments_);
    accumulator_->add(other_arguments_, runtime());
  }

  // If the accumulator cannot take them back, those that remain are added up anew.
  void drop_rows_before(std::int64_t start) {
    bool exact = true;
    for (; summed_start_ < start && !frame_.empty(); ++summed_start_, frame_.pop_front()) {
      unpack(frame_.front(), other_arguments_);
      if (!excludes() && (frame_.front()[0] & kFilteredOut) == 0)
        exact = exact && accumulator_->remove(other_arguments_);
      frame_memory_.force(frame_memory_.bytes() - sizeof(Bytes) - frame_.front().size());
    }
    summed_start_ = start;
    summed_end_ = std::max(summed_end_, start);
    if (exact) return;
    accumulator_->reset();
    for (const Bytes& record : frame_) accumulate(record);
  }

  Value aggregate(std::int64_t start, std::int64_t end) {
    const bool slides = window_.start.kind != Window::Bound::Kind::kUnbounded || excludes();
    if (start > summed_start_) drop_rows_before(start);
    for (; summed_end_ < end; ++summed_end_) {
      const ByteView record = other_.at(summed_end_);
      if (!excludes()) accumulate(record);
      if (!slides) continue;
      const ByteView needed = record.substr(0, record.size() - unpack(record, other_arguments_).size());
      frame_memory_.add(sizeof(Bytes) + needed.size());
      frame_.emplace_back(needed);
    }
    if (excludes()) {
      accumulator_->reset();
      for (std::int64_t position = start; const Bytes& record : frame_) {
        if (!is_excluded(position++)) accumulate(record);
      }
    }
    execution().charge_buffer(charged_, accumulator_->outside_bytes());
    return accumulator_->result(arena_);
  }

  Value compute() {
    const std::int64_t start = place_of(start_);
    const std::int64_t end = place_of(end_);
    switch (function_) {
      case kRank:
        return Value::integer(peers_start_ + 1);
      case kDenseRank:
        return Value::integer(groups_);
      case kPercentRank:
        return Value::real(size_ == 1 ? 0
                                      : static_cast<double>(peers_start_) / static_cast<double>(size_ - 1));
      case kCumeDist:
        return Value::real(static_cast<double>(peers_end_) / static_cast<double>(size_));
      case kNtile:
        return bucket();
      case kLag:
      case kLead:
        return neighbour();
      case kFirstValue:
        return value_at(nth_from(start, 1, 1), start, end);
      case kLastValue:
        return value_at(nth_from(end - 1, 1, -1), start, end);
      case kNthValue:
        if (arguments_[1].is_null()) return {};
        if (arguments_[1].as_integer() <= 0)
          throw SqlError("22016", "argument of nth_value must be greater than zero");
        return value_at(nth_from(start, arguments_[1].as_integer(), 1), start, end);
      case kNone:
        break;
    }
    return aggregate(start, end);
  }

  Window window_;
  WindowFunction function_;
  SlotList kept_;
  std::unique_ptr<Accumulator> accumulator_;

  bool has_row_ahead_ = false;
  bool starts_partition_ = false;
  Bytes ahead_;
  Bytes key_;
  Bytes partition_key_;
  Bytes order_key_;

  RowStore rows_;
  Cursor current_{rows_, execution()};
  Cursor peers_{rows_, execution()};
  Cursor other_{rows_, execution()};
  Edge start_{window_.start, false, {rows_, execution()}};
  Edge end_{window_.finish, true, {rows_, execution()}};
  std::int64_t size_ = 0;
  std::int64_t row_ = 0;
  std::int64_t peers_start_ = 0;
  std::int64_t peers_end_ = 0;
  std::int64_t groups_ = 0;
  std::optional<std::pair<std::int64_t, std::int64_t>> buckets_;
  std::vector<Value> arguments_;
  std::vector<Value> other_arguments_;
  Value unpacked_key_;
  Bytes limit_;

  // The rows that are in the accumulator, and their arguments if the frame's start moves.
  std::int64_t summed_start_ = 0;
  std::int64_t summed_end_ = 0;
  std::deque<Bytes> frame_;
  MemoryCharge frame_memory_{memory()};
  std::size_t charged_ = 0;
  Arena arena_{memory()};
  Arena measure_arena_{memory()};
};

}  // namespace

OperatorPtr make_partition_window(Slots& slots, OperatorPtr input, Window window, SlotList kept) {
  return std::make_unique<PartitionWindow>(slots, std::move(input), std::move(window), std::move(kept));
}

}  // namespace tideline::sql
