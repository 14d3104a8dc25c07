#include "sql/expr/aggregate.h"

#include <cmath>

#include "sql/expr/function.h"
#include "sql/types/array.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"
#include "sql/types/tid.h"

namespace tideline::sql {
namespace {

using enum TypeId;

class Count final : public Placeable<Count> {
 public:
  void add(std::span<const Value> args, const FormatContext& /*context*/) override {
    count_ += static_cast<int>(args.empty() || !args[0].is_null());
  }
  bool remove(std::span<const Value> args) override {
    count_ -= static_cast<int>(args.empty() || !args[0].is_null());
    return true;
  }
  [[nodiscard]] Value result(Arena& /*arena*/) const override { return Value::integer(count_); }
  void reset() override { count_ = 0; }

 private:
  std::int64_t count_ = 0;
};

// Feeds the values that are not NULL to a State, with how many came before. Without any, it gives NULL.
template <class State>
class Folding final : public Placeable<Folding<State>> {
 public:
  explicit Folding(const Expr& call) : type_(call.type.id) {}
  void add(std::span<const Value> args, const FormatContext& /*context*/) override {
    if (!args[0].is_null()) state_.add(args, count_++, type_);
  }
  bool remove(std::span<const Value> args) override {
    if (args[0].is_null()) return true;
    --count_;
    if constexpr (requires { state_.remove(args[0]); }) return state_.remove(args[0]);
    return false;
  }
  [[nodiscard]] Value result(Arena& arena) const override {
    return count_ == 0 ? Value() : state_.result(count_, type_, arena);
  }
  void reset() override {
    state_ = {};
    count_ = 0;
  }
  [[nodiscard]] std::size_t outside_bytes() const override {
    if constexpr (requires { state_.outside_bytes(); }) return state_.outside_bytes();
    return 0;
  }

 private:
  State state_;
  std::int64_t count_ = 0;
  TypeId type_;
};

using Args = std::span<const Value>;

struct IntegerSum {
  void add(Args args, std::int64_t /*before*/, TypeId /*type*/) { sum += args[0].as_integer(); }
  bool remove(Value value) {
    sum -= value.as_integer();
    return true;
  }
  [[nodiscard]] Value result(std::int64_t /*count*/, TypeId type, Arena& arena) const {
    return type == kNumeric ? numeric_from_integer(sum, 0, arena)
                            : Value::integer(checked_integer(type, sum));
  }
  Int128 sum = 0;
};

// Amounts of one scale add up in a wide integer, so even a huge total needs no long arithmetic.
struct NumericSum {
  void add(Args args, std::int64_t before, TypeId /*type*/) {
    const Value value = args[0];
    if (before == 0) scale = value.has_bytes() ? 0 : value.decimal_scale();
    if (!value.has_bytes() && value.decimal_scale() == scale) {
      words += value.as_integer();
      return;
    }
    Arena arena;
    others.set(numeric_add(others.get(), value, arena).copy_to(arena));
    has_others = true;
  }
  // The sum's scale is the largest of those that remain, which is known only if all have the same.
  bool remove(Value value) {
    if (!has_others) words -= value.as_integer();
    return !has_others;
  }
  [[nodiscard]] Value result(std::int64_t /*count*/, TypeId /*type*/, Arena& arena) const {
    return numeric_add(numeric_from_integer(words, scale, arena), others.get(), arena);
  }
  [[nodiscard]] std::size_t outside_bytes() const { return others.capacity(); }
  Int128 words = 0;
  std::uint32_t scale = 0;
  bool has_others = false;
  OwnedValue others{Value::decimal(0, 0)};
};

template <class Sum>
struct ExactAverage : Sum {
  [[nodiscard]] Value result(std::int64_t count, TypeId type, Arena& arena) const {
    return numeric_divide(Sum::result(count, type, arena), Value::decimal(count, 0), arena);
  }
};

struct FloatSum {
  void add(Args args, std::int64_t before, TypeId type) {
    const double value = args[0].as_real();
    const double next = before == 0 ? value : sum + value;
    if (std::isinf(next) && !std::isinf(sum) && !std::isinf(value)) throw_float_range(true);
    sum = type == kFloat4 ? narrow_float(next) : next;
  }
  [[nodiscard]] Value result(std::int64_t /*count*/, TypeId /*type*/, Arena& /*arena*/) const {
    return Value::real(sum);
  }
  double sum = 0;
};

struct FloatAverage : FloatSum {
  [[nodiscard]] Value result(std::int64_t count, TypeId /*type*/, Arena& /*arena*/) const {
    return Value::real((0.0 + sum) / static_cast<double>(count));
  }
};

template <bool Average>
struct IntervalTotal {
  void add(Args args, std::int64_t /*before*/, TypeId /*type*/) {
    const Interval value = Interval::of(args[0]);
    Interval& total = value.infinite_sign() == 0 ? finite : infinite;
    total = total.plus(value);
  }
  [[nodiscard]] Value result(std::int64_t count, TypeId /*type*/, Arena& arena) const {
    const Interval sum = finite.plus(infinite);
    return (Average ? sum.divided_by(static_cast<double>(count)) : sum).to_value(arena);
  }
  Interval finite;
  Interval infinite;
};

// Of equal values, such as 1.0 and 1.00, PostgreSQL keeps the last; of char(n) values the first.
template <CompareOp Better>
struct Extreme {
  void add(Args args, std::int64_t before, TypeId type) {
    if (before == 1) require_comparable(type, "ordering");
    if (before == 0) comparator = comparator_for(type);
    const int order = before == 0 ? 0 : comparator(args[0], best.get());
    if (before == 0 || satisfies(Better, order) || (order == 0 && type != kBpchar)) best.set(args[0]);
  }
  [[nodiscard]] Value result(std::int64_t /*count*/, TypeId /*type*/, Arena& /*arena*/) const {
    return best.get();
  }
  [[nodiscard]] std::size_t outside_bytes() const { return best.capacity(); }
  Comparator comparator = nullptr;
  OwnedValue best;
};

struct First {
  void add(Args args, std::int64_t before, TypeId /*type*/) {
    if (before == 0) first.set(args[0]);
  }
  [[nodiscard]] Value result(std::int64_t /*count*/, TypeId /*type*/, Arena& /*arena*/) const {
    return first.get();
  }
  [[nodiscard]] std::size_t outside_bytes() const { return first.capacity(); }
  OwnedValue first;
};

template <class Operation>
struct Bitwise {
  void add(Args args, std::int64_t before, TypeId /*type*/) {
    bits = before == 0 ? args[0].as_integer() : Operation()(bits, args[0].as_integer());
  }
  [[nodiscard]] Value result(std::int64_t /*count*/, TypeId /*type*/, Arena& /*arena*/) const {
    return Value::integer(bits);
  }
  std::int64_t bits = 0;
};

struct Joined {
  void add(Args args, std::int64_t before, TypeId /*type*/) {
    if (before > 0 && !args[1].is_null()) text += args[1].as_bytes();
    text += args[0].as_bytes();
    check_value_size(text.size());
  }
  [[nodiscard]] Value result(std::int64_t /*count*/, TypeId /*type*/, Arena& /*arena*/) const {
    return Value::bytes(text);
  }
  [[nodiscard]] std::size_t outside_bytes() const { return text.capacity(); }
  Bytes text;
};

class Collect final : public Placeable<Collect> {
 public:
  void add(Args args, const FormatContext& /*context*/) override {
    pack_value(args[0], packed_);
    check_value_size(packed_.size());
  }
  [[nodiscard]] Value result(Arena& arena) const override {
    std::vector<Value> elements;
    for (Decoder in(packed_); !in.rest().empty();) elements.push_back(unpack_value(in));
    return elements.empty() ? Value() : make_array(elements, arena);
  }
  void reset() override { packed_.clear(); }
  [[nodiscard]] std::size_t outside_bytes() const override { return packed_.capacity(); }

 private:
  Bytes packed_;
};

template <class State>
std::unique_ptr<Accumulator> folding(const Expr& call) {
  return std::make_unique<Folding<State>>(call);
}

template <class Whole>
std::unique_ptr<Accumulator> plain(const Expr& /*call*/) {
  return std::make_unique<Whole>();
}

}  // namespace

std::unique_ptr<Accumulator> make_accumulator(const Expr& aggregate) {
  return aggregate.function->accumulate(aggregate);
}

void add_window_functions(FunctionTable& table) {
  using enum WindowFunction;
  table.add("rank", {}, kInt8).window = kRank;
  table.add("dense_rank", {}, kInt8).window = kDenseRank;
  table.add("percent_rank", {}, kFloat8).window = kPercentRank;
  table.add("cume_dist", {}, kFloat8).window = kCumeDist;
  table.add("ntile", {kInt4}, kInt4).window = kNtile;
  for (const auto& [name, function] : {std::pair("lag", kLag), {"lead", kLead}}) {
    table.add(name, {kAnyElement}, kAnyElement).window = function;
    table.add(name, {kAnyElement, kInt4}, kAnyElement).window = function;
    table.add(name, {kCompatible, kInt4, kCompatible}, kCompatible).window = function;
  }
  table.add("first_value", {kAnyElement}, kAnyElement).window = kFirstValue;
  table.add("last_value", {kAnyElement}, kAnyElement).window = kLastValue;
  table.add("nth_value", {kAnyElement, kInt4}, kAnyElement).window = kNthValue;
}

void add_aggregates(FunctionTable& table) {
  table.add("count", {}, kInt8).accumulate = plain<Count>;
  table.add("count", {kAnyType}, kInt8).accumulate = plain<Count>;
  for (const TypeId type : {kInt2, kInt4, kInt8}) {
    table.add("sum", {type}, type == kInt8 ? kNumeric : kInt8).accumulate = folding<IntegerSum>;
    table.add("avg", {type}, kNumeric).accumulate = folding<ExactAverage<IntegerSum>>;
  }
  table.add("sum", {kNumeric}, kNumeric).accumulate = folding<NumericSum>;
  table.add("avg", {kNumeric}, kNumeric).accumulate = folding<ExactAverage<NumericSum>>;
  for (const TypeId type : {kFloat4, kFloat8}) {
    table.add("sum", {type}, type).accumulate = folding<FloatSum>;
    table.add("avg", {type}, kFloat8).accumulate = folding<FloatAverage>;
  }
  table.add("sum", {kInterval}, kInterval).accumulate = folding<IntervalTotal<false>>;
  table.add("avg", {kInterval}, kInterval).accumulate = folding<IntervalTotal<true>>;

  for (const TypeId type : {kInt2,   kInt4,  kInt8, kNumeric,   kFloat4,      kFloat8,   kText,
                            kBpchar, kBytea, kDate, kTimestamp, kTimestampTz, kInterval, kOid,
                            kTime,   kInet,  kTid,  kRecord,    kAnyEnum,     kAnyArray}) {
    table.add("min", {type}, type).accumulate = folding<Extreme<CompareOp::kLess>>;
    table.add("max", {type}, type).accumulate = folding<Extreme<CompareOp::kGreater>>;
  }

  table.add("any_value", {kAnyElement}, kAnyElement).accumulate = folding<First>;
  for (const TypeId type : {kInt2, kInt4, kInt8}) {
    table.add("bit_and", {type}, type).accumulate = folding<Bitwise<std::bit_and<>>>;
    table.add("bit_or", {type}, type).accumulate = folding<Bitwise<std::bit_or<>>>;
    table.add("bit_xor", {type}, type).accumulate = folding<Bitwise<std::bit_xor<>>>;
  }
  for (const std::string_view name : {"bit_and", "bit_or", "bit_xor"}) table.refuse(name, {kBit});
  table.add("bool_and", {kBool}, kBool).accumulate = folding<Extreme<CompareOp::kLess>>;
  table.add("every", {kBool}, kBool).accumulate = folding<Extreme<CompareOp::kLess>>;
  table.add("bool_or", {kBool}, kBool).accumulate = folding<Extreme<CompareOp::kGreater>>;
  for (const TypeId type : {kText, kBytea})
    table.add("string_agg", {type, type}, type).accumulate = folding<Joined>;
  table.add("array_agg", {kAnyElement}, kAnyArray).accumulate = plain<Collect>;
}

}  // namespace tideline::sql
