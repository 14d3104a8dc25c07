// Functions on arrays, which have one dimension or, when empty, none.
#include <algorithm>

#include "sql/expr/function.h"
#include "sql/types/array.h"
#include "sql/types/numbers.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr SqlState kArraySubscriptError = "2202E";

// The elements of an argument side by side. Each takes more room so than in the array.
struct Unpacked {
  Unpacked(const Call& call, std::size_t argument)
      : charge(call.environment().memory,
               call[argument].is_large() ? size_of(call[argument]) * sizeof(Value) : 0),
        elements(array_elements(call[argument])) {}

  static std::uint32_t size_of(Value array) { return ArrayReader(array).size(); }

  MemoryCharge charge;
  std::vector<Value> elements;
};

TypeId element_type(const Call& call) { return info_of(call.type_of(0)).element; }

Comparator comparator_of(const Call& call) {
  require_comparable(element_type(call), "equality");
  return comparator_for(element_type(call));
}

// An empty array has no bounds, and gets those from 1.
std::int32_t lower_bound_of(Value array) {
  return array.is_null() || ArrayReader(array).size() == 0 ? 1 : ArrayReader(array).lower_bound();
}

Value finished(const Call& call, ArrayBuilder& builder, std::int64_t lower_bound) {
  if (!fits<std::int32_t>(lower_bound + builder.size()))
    throw SqlError(sqlstate::kLimitExceeded, "array lower bound is too large: {}", lower_bound);
  return builder.finish(call.arena());
}

void add_all(ArrayBuilder& builder, Value array) {
  if (array.is_null()) return;
  for (ArrayReader elements(array); !elements.done();) builder.add(elements.next());
}

// `Lower` times the lower bound, plus `Size` times the size, plus `Offset`; for dimension 1 only.
template <int Lower, int Size, int Offset>
Value measure(const Call& call) {
  const ArrayReader array(call[0]);
  if ((call.args.size() > 1 && call.integer(1) != 1) || array.size() == 0) return {};
  return Value::integer(std::int64_t{Lower} * array.lower_bound() + std::int64_t{Size} * array.size() +
                        Offset);
}

Value array_dims(const Call& call) {
  const ArrayReader array(call[0]);
  if (array.size() == 0) return {};
  return call.keep(
      fmt::format("[{}:{}]", array.lower_bound(), std::int64_t{array.lower_bound()} + array.size() - 1));
}

Value array_to_string(const Call& call) {
  if (call[0].is_null() || call[1].is_null()) return {};
  const Value for_null = call.args.size() == 3 ? call[2] : Value();
  std::string joined;
  std::string_view separator;
  for (ArrayReader elements(call[0]); !elements.done();) {
    const Value element = elements.next();
    if (element.is_null() && for_null.is_null()) continue;
    joined += std::exchange(separator, call.text(1));
    if (element.is_null()) {
      joined += for_null.as_bytes();
    } else {
      write_text(element_type(call), element, call.environment(), joined);
    }
    check_value_size(joined.size());
  }
  return call.keep(joined);
}

// Tells whether an element is the second argument. Here NULL is NULL.
auto matcher_of(const Call& call) {
  return [compare = comparator_of(call), wanted = call[1]](Value element) {
    if (element.is_null() || wanted.is_null()) return element.is_null() && wanted.is_null();
    return compare(element, wanted) == 0;
  };
}

// array_replace(), and without a third argument array_remove().
Value replace(const Call& call) {
  if (call[0].is_null()) return {};
  const auto matches = matcher_of(call);
  ArrayBuilder kept(lower_bound_of(call[0]));
  for (ArrayReader elements(call[0]); !elements.done();) {
    if (const Value element = elements.next(); !matches(element)) {
      kept.add(element);
    } else if (call.args.size() == 3) {
      kept.add(call[2]);
    }
  }
  return kept.finish(call.arena());
}

Value concatenate(const Call& call) {
  if (call[0].is_null() || call[1].is_null()) return call[call[0].is_null() ? 1 : 0];
  if (ArrayReader(call[0]).size() == 0) return call[1];
  ArrayBuilder both(lower_bound_of(call[0]));
  for (const Value array : call.args) add_all(both, array);
  return finished(call, both, lower_bound_of(call[0]));
}

// The array is the argument at `At`, and the new element the other.
template <std::size_t At>
Value extend(const Call& call) {
  ArrayBuilder longer(lower_bound_of(call[At]));
  if (At == 1) longer.add(call[0]);
  add_all(longer, call[At]);
  if (At == 0) longer.add(call[1]);
  return finished(call, longer, lower_bound_of(call[At]));
}

Value array_position(const Call& call) {
  if (call[0].is_null() || ArrayReader(call[0]).size() == 0) return {};
  const auto matches = matcher_of(call);
  if (call.args.size() == 3 && call[2].is_null())
    throw SqlError(sqlstate::kNullValueNotAllowed, "initial position must not be null");
  ArrayReader array(call[0]);
  for (std::int64_t at = array.lower_bound(); !array.done(); ++at) {
    if (matches(array.next()) && (call.args.size() == 2 || at >= call.integer(2))) return Value::integer(at);
  }
  return {};
}

Value array_positions(const Call& call) {
  if (call[0].is_null()) return {};
  const auto matches = matcher_of(call);
  ArrayBuilder positions;
  ArrayReader array(call[0]);
  for (std::int64_t at = array.lower_bound(); !array.done(); ++at) {
    if (matches(array.next())) positions.add(Value::integer(at));
  }
  return positions.finish(call.arena());
}

Value between(const Call& call, std::int64_t first, std::int64_t last) {
  ArrayBuilder part;
  ArrayReader array(call[0]);
  for (std::int64_t at = array.lower_bound(); !array.done() && at <= last; ++at) {
    if (const Value element = array.next(); at >= first) part.add(element);
  }
  return part.finish(call.arena());
}

Value slice(const Call& call) {
  return between(call, call[3].is_true() ? call.integer(1) : INT64_MIN,
                 call[4].is_true() ? call.integer(2) : INT64_MAX);
}

Value trim_array(const Call& call) {
  const ArrayReader array(call[0]);
  if (call.integer(1) < 0 || call.integer(1) > array.size())
    throw SqlError(kArraySubscriptError, "number of elements to trim must be between 0 and {}", array.size());
  return between(call, INT64_MIN, array.lower_bound() + (array.size() - call.integer(1)) - 1);
}

Value array_fill(const Call& call) {
  const auto only_number = [&](std::size_t argument) -> std::optional<std::int64_t> {
    if (call[argument].is_null())
      throw SqlError(sqlstate::kNullValueNotAllowed, "dimension array or low bound array cannot be null");
    ArrayReader numbers(call[argument]);
    if (numbers.size() > 1) throw unsupported("an array of more than one dimension");
    if (numbers.done()) return std::nullopt;
    const Value number = numbers.next();
    if (number.is_null()) throw SqlError(sqlstate::kNullValueNotAllowed, "dimension values cannot be null");
    return number.as_integer();
  };
  const std::optional<std::int64_t> size = only_number(1);
  const std::optional<std::int64_t> lower =
      call.args.size() == 3 ? only_number(2) : size.transform([](auto) { return std::int64_t{1}; });
  if (size.has_value() != lower.has_value())
    throw SqlError(kArraySubscriptError, "wrong number of array subscripts");
  if (size.value_or(0) < 0)
    throw SqlError(sqlstate::kLimitExceeded, "array size exceeds the maximum allowed");
  ArrayBuilder filled(static_cast<std::int32_t>(lower.value_or(1)));
  while (filled.size() < size.value_or(0)) filled.add(call[0]);
  return finished(call, filled, lower.value_or(1));
}

Value array_reverse(const Call& call) {
  Unpacked array(call, 0);
  std::ranges::reverse(array.elements);
  return make_array(array.elements, call.arena(), lower_bound_of(call[0]));
}

// A comparison for sorting that can be cancelled.
auto ascending(const Call& call) {
  return [&call, compare = comparator_of(call), count = std::uint16_t{0}](Value left, Value right) mutable {
    if (++count == 0 || left.is_large()) call.environment().check_interrupts();
    return compare(left, right) < 0;
  };
}

Value array_sort(const Call& call) {
  if (Unpacked::size_of(call[0]) < 2) return call[0];
  const bool descending = call.args.size() > 1 && call[1].is_true();
  const bool nulls_first = call.args.size() > 2 ? call[2].is_true() : descending;
  Unpacked array(call, 0);
  const std::size_t nulls = std::erase_if(array.elements, std::mem_fn(&Value::is_null));
  auto less = ascending(call);
  std::ranges::stable_sort(array.elements, [&](Value one, Value other) {
    return descending ? less(other, one) : less(one, other);
  });
  array.elements.insert(nulls_first ? array.elements.begin() : array.elements.end(), nulls, Value());
  return make_array(array.elements, call.arena(), lower_bound_of(call[0]));
}

// Whether all, or any, of the other argument's elements are in the argument at `Outer`. NULL is in nothing.
template <std::size_t Outer, bool All>
Value shares(const Call& call) {
  constexpr std::size_t kFewElements = 16;  // Looking for so many by scanning beats sorting.
  auto less = ascending(call);
  const Comparator compare = comparator_of(call);
  ArrayReader inner(call[1 - Outer]);
  Unpacked outer(call, Outer);
  std::erase_if(outer.elements, std::mem_fn(&Value::is_null));
  const bool sorted = inner.size() > kFewElements;
  if (sorted) std::ranges::sort(outer.elements, std::ref(less));
  const auto has = [&](Value wanted) {
    if (sorted) return std::ranges::binary_search(outer.elements, wanted, std::ref(less));
    return std::ranges::any_of(outer.elements, [&](Value own) { return compare(own, wanted) == 0; });
  };
  while (!inner.done()) {
    if (const Value element = inner.next(); (!element.is_null() && has(element)) != All)
      return Value::boolean(!All);
  }
  return Value::boolean(All);
}

}  // namespace

void add_array_functions(FunctionTable& table) {
  table.add("array_lower", {kAnyArray, kInt4}, kInt4, measure<1, 0, 0>);
  table.add("array_upper", {kAnyArray, kInt4}, kInt4, measure<1, 1, -1>);
  table.add("array_length", {kAnyArray, kInt4}, kInt4, measure<0, 1, 0>);
  table.add("array_ndims", {kAnyArray}, kInt4, measure<0, 0, 1>);
  table.add("array_dims", {kAnyArray}, kText, array_dims);
  table.add("cardinality", {kAnyArray}, kInt4,
            [](const Call& c) { return Value::integer(ArrayReader(c[0]).size()); });
  table.add("array_to_string", {kAnyArray, kText}, kText, array_to_string).stable();
  table.add("array_to_string", {kAnyArray, kText, kText}, kText, array_to_string).stable().taking_nulls();

  const TypeId array = kCompatibleArray;
  const TypeId element = kCompatible;
  for (const std::string_view name : {"||", "array_cat"})
    table.add(name, {array, array}, array, concatenate).taking_nulls();
  for (const std::string_view name : {"||", "array_append"})
    table.add(name, {array, element}, array, extend<0>).taking_nulls();
  for (const std::string_view name : {"||", "array_prepend"})
    table.add(name, {element, array}, array, extend<1>).taking_nulls();
  table.add("array_remove", {array, element}, array, replace).taking_nulls();
  table.add("array_replace", {array, element, element}, array, replace).taking_nulls();
  table.add("array_position", {array, element}, kInt4, array_position).taking_nulls();
  table.add("array_position", {array, element, kInt4}, kInt4, array_position).taking_nulls();
  table.add("array_positions", {array, element}, array_of(kInt4), array_positions).taking_nulls();

  table.add(kArraySlice, {kAnyArray, kInt4, kInt4, kBool, kBool}, kAnyArray, slice);
  table.add("trim_array", {kAnyArray, kInt4}, kAnyArray, trim_array);
  table.add("array_fill", {kAnyElement, array_of(kInt4)}, kAnyArray, array_fill).taking_nulls();
  table.add("array_fill", {kAnyElement, array_of(kInt4), array_of(kInt4)}, kAnyArray, array_fill)
      .taking_nulls();
  table.add("array_reverse", {kAnyArray}, kAnyArray, array_reverse);
  table.add("array_sort", {kAnyArray}, kAnyArray, array_sort);
  table.add("array_sort", {kAnyArray, kBool}, kAnyArray, array_sort);
  table.add("array_sort", {kAnyArray, kBool, kBool}, kAnyArray, array_sort);
  table.add("@>", {kAnyArray, kAnyArray}, kBool, shares<0, true>);
  table.add("<@", {kAnyArray, kAnyArray}, kBool, shares<1, true>);
  table.add("&&", {kAnyArray, kAnyArray}, kBool, shares<0, false>);
}

}  // namespace tideline::sql
