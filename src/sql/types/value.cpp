#include "sql/types/value.h"

#include <cmath>
#include <functional>

#include "sql/error.h"
#include "sql/types/array.h"
#include "sql/types/composite.h"
#include "sql/types/interval.h"
#include "sql/types/json_items.h"
#include "sql/types/numeric.h"
#include "sql/types/short_bytes.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

template <class T>
int three_way(T left, T right) {
  return static_cast<int>(left > right) - static_cast<int>(left < right);
}

int compare_integers(Value left, Value right) { return three_way(left.as_integer(), right.as_integer()); }

// NaN equals itself and is greater than everything else.
int compare_floats(Value left, Value right) {
  const double a = left.as_real();
  const double b = right.as_real();
  if (std::isnan(a) || std::isnan(b)) return three_way(std::isnan(a), std::isnan(b));
  return three_way(a, b);
}

int compare_bytes(Value left, Value right) { return left.as_bytes().compare(right.as_bytes()); }

int compare_padded(Value left, Value right) {
  return without_padding(left.as_bytes()).compare(without_padding(right.as_bytes()));
}

int compare_intervals(Value left, Value right) {
  return three_way(Interval::of(left).span(), Interval::of(right).span());
}

int compare_jsonb(Value left, Value right) {
  return jsonb_sort_key(left.as_bytes()).compare(jsonb_sort_key(right.as_bytes()));
}

template <Comparator CompareElements>
int compare_arrays(Value left, Value right) {
  ArrayReader a(left);
  ArrayReader b(right);
  while (!a.done() && !b.done()) {
    const Value x = a.next();
    const Value y = b.next();
    const int order =
        x.is_null() || y.is_null() ? three_way(x.is_null(), y.is_null()) : CompareElements(x, y);
    if (order != 0) return order;
  }
  return a.size() != b.size() ? three_way(a.size(), b.size()) : three_way(a.lower_bound(), b.lower_bound());
}

template <Comparator Compare>
Comparator alone_or_in_array(bool array) {
  return array ? compare_arrays<Compare> : Compare;
}

enum class Packed : std::uint8_t { kNull, kWord, kScaledWord, kBytes };

}  // namespace

Comparator comparator_for(TypeId type) {
  const TypeInfo& info = info_of(type);
  const bool array = info.representation == Representation::kArray;
  switch (array ? info_of(info.element).representation : info.representation) {
    case Representation::kInteger:
      return alone_or_in_array<compare_integers>(array);
    case Representation::kFloat:
      return alone_or_in_array<compare_floats>(array);
    case Representation::kNumeric:
      return alone_or_in_array<numeric_compare>(array);
    case Representation::kPaddedBytes:
      return alone_or_in_array<compare_padded>(array);
    case Representation::kInterval:
      return alone_or_in_array<compare_intervals>(array);
    case Representation::kComposite:
      return alone_or_in_array<compare_composites>(array);
    case Representation::kJsonb:
      return alone_or_in_array<compare_jsonb>(array);
    default:
      return alone_or_in_array<compare_bytes>(array);
  }
}

bool identical(Value left, Value right) {
  if (left.is_null() || right.is_null()) return left.is_null() && right.is_null();
  if (left.has_bytes() != right.has_bytes()) return false;
  if (left.has_bytes()) return left.as_bytes() == right.as_bytes();
  return left.as_integer() == right.as_integer() && left.decimal_scale() == right.decimal_scale();
}

void pack_value(Value value, Bytes& out) {
  if (value.is_null()) return out.push_back(static_cast<char>(Packed::kNull));
  ShortBytes head;
  if (value.has_bytes()) {
    head.put(Packed::kBytes).put_varint(value.as_bytes().size());
  } else if (value.decimal_scale() == 0) {
    head.put(Packed::kWord).put(value.as_integer());
  } else {
    head.put(Packed::kScaledWord).put(value.as_integer()).put_varint(value.decimal_scale());
  }
  out += head.view();
  if (value.has_bytes()) out += value.as_bytes();
}

Value unpack_value(Decoder& in) {
  switch (in.get<Packed>()) {
    case Packed::kWord:
      return Value::integer(in.get<std::int64_t>());
    case Packed::kScaledWord: {
      const auto coefficient = in.get<std::int64_t>();
      return Value::decimal(coefficient, static_cast<std::uint32_t>(in.get_varint()));
    }
    case Packed::kBytes:
      return Value::bytes(in.get_sized());
    default:
      return {};
  }
}

void check_value_size(std::size_t bytes) {
  if (bytes > kMaxValueBytes) [[unlikely]] {
    throw SqlError(sqlstate::kLimitExceeded, "a value of {} bytes is over the limit of {} MiB", bytes,
                   kMaxValueBytes / kMiB);
  }
}

}  // namespace tideline::sql
