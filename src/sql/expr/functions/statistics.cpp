// Variances and standard deviations.
#include <cmath>

#include "sql/expr/function.h"
#include "sql/types/numeric_math.h"

namespace tideline::sql {
namespace {

using enum TypeId;

struct Measure {
  explicit Measure(const Expr& call)
      : correction(function_name(call).ends_with("_pop") ? 0 : 1),
        is_root(function_name(call).starts_with("stddev")) {}

  std::int64_t correction;  // A sample counts one value less.
  bool is_root;
};

class ExactSpread final : public Placeable<ExactSpread> {
 public:
  explicit ExactSpread(const Expr& call) : measure_(call) {}

  // An integer is also the numeric with that value.
  void add(std::span<const Value> args, const FormatContext& /*context*/) override {
    if (args[0].is_null()) return;
    Arena arena;
    ++count_;
    sum_.set(numeric_add(sum_.get(), args[0], arena).copy_to(arena));
    squares_.set(
        numeric_add(squares_.get(), numeric_multiply(args[0], args[0], arena), arena).copy_to(arena));
  }
  [[nodiscard]] Value result(Arena& arena) const override {
    if (count_ <= measure_.correction) return {};
    const Value count = Value::integer(count_);
    const Value excess = numeric_subtract(numeric_multiply(count, squares_.get(), arena),
                                          numeric_multiply(sum_.get(), sum_.get(), arena), arena);
    if (numeric_class(excess) == NumericClass::kNan) return excess;
    if (numeric_class(excess) != NumericClass::kPositive) return Value::integer(0);
    const Value variance = numeric_divide(
        excess, numeric_multiply(count, Value::integer(count_ - measure_.correction), arena), arena);
    return measure_.is_root ? numeric_sqrt(variance, numeric_digits(variance).scale, arena) : variance;
  }
  void reset() override {
    count_ = 0;
    sum_ = squares_ = OwnedValue(Value::integer(0));
  }
  [[nodiscard]] std::size_t outside_bytes() const override { return sum_.capacity() + squares_.capacity(); }

 private:
  Measure measure_;
  std::int64_t count_ = 0;
  OwnedValue sum_{Value::integer(0)};
  OwnedValue squares_{Value::integer(0)};
};

// By the method of Youngs and Cramer, which loses no digits to a large mean.
class FloatSpread final : public Placeable<FloatSpread> {
 public:
  explicit FloatSpread(const Expr& call) : measure_(call) {}

  void add(std::span<const Value> args, const FormatContext& /*context*/) override {
    if (args[0].is_null()) return;
    const double value = args[0].as_real();
    const bool were_finite = std::isfinite(sum_) && std::isfinite(value);
    const auto count = static_cast<double>(++count_);
    sum_ += value;
    const double distance = value * count - sum_;
    if (count_ > 1) squares_ += distance * distance / (count * (count - 1));
    if (were_finite && (std::isinf(sum_) || std::isinf(squares_))) throw_float_range(true);
    if (!were_finite) squares_ = std::numeric_limits<double>::quiet_NaN();
  }
  [[nodiscard]] Value result(Arena& /*arena*/) const override {
    if (count_ <= measure_.correction) return {};
    const double variance = squares_ / static_cast<double>(count_ - measure_.correction);
    return Value::real(measure_.is_root ? std::sqrt(variance) : variance);
  }
  void reset() override {
    count_ = 0;
    sum_ = squares_ = 0;
  }

 private:
  Measure measure_;
  std::int64_t count_ = 0;
  double sum_ = 0;
  double squares_ = 0;  // Of the distances from the mean.
};

template <class Spread>
std::unique_ptr<Accumulator> make(const Expr& call) {
  return std::make_unique<Spread>(call);
}

}  // namespace

void add_statistics(FunctionTable& table) {
  for (const std::string_view name :
       {"stddev", "stddev_pop", "stddev_samp", "variance", "var_pop", "var_samp"}) {
    for (const TypeId type : {kInt2, kInt4, kInt8, kNumeric})
      table.add(name, {type}, kNumeric).accumulate = make<ExactSpread>;
    for (const TypeId type : {kFloat4, kFloat8})
      table.add(name, {type}, kFloat8).accumulate = make<FloatSpread>;
  }
}

}  // namespace tideline::sql
