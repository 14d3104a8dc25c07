// Functions that give rows.
#include "sql/expr/composites.h"
#include "sql/expr/function.h"
#include "sql/types/array.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"

namespace tideline::sql {
namespace {

using enum TypeId;

// 1 or -1.
int direction_of(Int128 step) {
  if (step == 0) throw SqlError(sqlstate::kInvalidParameterValue, "step size cannot equal zero");
  return step < 0 ? -1 : 1;
}

class IntegerSeries final : public ValueSet {
 public:
  explicit IntegerSeries(const Call& call)
      : next_(call.integer(0)),
        last_(call.integer(1)),
        step_(call.args.size() == 3 ? call.integer(2) : 1),
        direction_(direction_of(step_)) {}

  std::optional<Value> next(Arena& /*arena*/) override {
    if (direction_ > 0 ? next_ > last_ : next_ < last_) return std::nullopt;
    return Value::integer(static_cast<std::int64_t>(std::exchange(next_, next_ + step_)));
  }

 private:
  Int128 next_;
  std::int64_t last_;
  std::int64_t step_;
  int direction_;
};

class NumericSeries final : public ValueSet {
 public:
  explicit NumericSeries(const Call& call)
      : next_(call[0]), last_(call[1]), step_(call.args.size() == 3 ? call[2] : Value::decimal(1, 0)) {
    for (const Value arg : call.args) {
      if (!is_finite(numeric_class(arg)))
        throw SqlError(sqlstate::kInvalidParameterValue, "a series cannot use NaN or infinity");
    }
    direction_ = direction_of(numeric_compare(step_.get(), Value::decimal(0, 0)));
  }

  std::optional<Value> next(Arena& arena) override {
    if (numeric_compare(next_.get(), last_.get()) * direction_ > 0) return std::nullopt;
    const Value value = next_.get().copy_to(arena);
    next_.set(numeric_add(value, step_.get(), arena));
    return value;
  }

 private:
  OwnedValue next_;
  OwnedValue last_;
  OwnedValue step_;
  int direction_ = 1;
};

class TimeSeries final : public ValueSet {
 public:
  explicit TimeSeries(const Call& call)
      : next_(call.integer(0)),
        last_(call.integer(1)),
        step_(Interval::of(call[2])),
        direction_(direction_of(step_.span())) {
    if (step_.infinite_sign() != 0)
      throw SqlError(sqlstate::kInvalidParameterValue, "step size cannot be infinite");
    if (call.result_type() == kTimestampTz) zone_ = call.environment().time_zone;
  }

  std::optional<Value> next(Arena& /*arena*/) override {
    if (direction_ > 0 ? next_ > last_ : next_ < last_) return std::nullopt;
    return Value::integer(std::exchange(next_, add_interval(next_, step_, zone_)));
  }

 private:
  std::int64_t next_;
  std::int64_t last_;
  Interval step_;
  int direction_;
  TimeZone zone_;
};

class Elements final : public ValueSet {
 public:
  explicit Elements(Value array) : array_(array), reader_(array_.get()) {}
  std::optional<Value> next(Arena& /*arena*/) override {
    return reader_.done() ? std::nullopt : std::optional(reader_.next());
  }

 private:
  OwnedValue array_;
  ArrayReader reader_;
};

class NumberedElements final : public ValueSet {
 public:
  explicit NumberedElements(const Call& call) : elements_(call[0]), type_(info_of(call.type_of(0)).element) {}
  std::optional<Value> next(Arena& arena) override {
    const std::optional<Value> element = elements_.next(arena);
    if (!element) return std::nullopt;
    CompositeBuilder row;
    row.add({"x", type_, *element});
    row.add({"n", kInt4, Value::integer(++count_)});
    return row.finish(arena);
  }

 private:
  Elements elements_;
  TypeId type_;
  std::int64_t count_ = 0;
};

template <class Set>
std::unique_ptr<ValueSet> open(const Call& call) {
  return std::make_unique<Set>(call);
}

std::unique_ptr<ValueSet> subscripts(const Call& call) {
  const ArrayReader array(call[0]);
  if (call.integer(1) != 1) return empty_set();
  const std::array bounds = {Value::integer(array.lower_bound()),
                             Value::integer(std::int64_t{array.lower_bound()} + array.size() - 1)};
  return open<IntegerSeries>({bounds, call.expr, call.context});
}

}  // namespace

std::unique_ptr<ValueSet> set_of_elements(Value array) { return std::make_unique<Elements>(array); }

std::unique_ptr<ValueSet> set_of_copied_elements(const Call& call, Value array) {
  if (array.is_null()) return empty_set();
  MemoryCharge charge(call.environment().memory, array.is_large() ? array.as_bytes().size() : 0);
  std::unique_ptr<ValueSet> set = set_of_elements(array);
  set->rows = std::move(charge);
  return set;
}

void add_set_functions(FunctionTable& table) {
  for (const TypeId type : {kInt4, kInt8, kNumeric}) {
    const auto series = type == kNumeric ? open<NumericSeries> : open<IntegerSeries>;
    table.add("generate_series", {type, type}, type).open = series;
    table.add("generate_series", {type, type, type}, type).open = series;
  }
  table.add("generate_series", {kTimestamp, kTimestamp, kInterval}, kTimestamp).open = open<TimeSeries>;
  table.add("generate_series", {kTimestampTz, kTimestampTz, kInterval}, kTimestampTz).stable().open =
      open<TimeSeries>;
  table.refuse("generate_series", {kTimestampTz, kTimestampTz, kInterval, kText});
  table.add("unnest", {kAnyArray}, kAnyElement).open = [](const Call& call) {
    return set_of_elements(call[0]);
  };
  table.add(kExpandArray, {kAnyArray}, kRecord).open = open<NumberedElements>;
  table.add("generate_subscripts", {kAnyArray, kInt4}, kInt4).open = subscripts;
  table.refuse("generate_subscripts", {kAnyArray, kInt4, kBool});
  table.refuse("unnest", {kAnyType, kAnyType});
}

}  // namespace tideline::sql
