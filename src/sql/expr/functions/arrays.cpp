#include "sql/expr/function.h"
#include "sql/types/array.h"

namespace tideline::sql {
namespace {

using enum TypeId;

// `Lower` times the lower bound, plus `Size` times the size, plus `Offset`; for dimension 1 only.
template <int Lower, int Size, int Offset>
Value measure(const Call& call) {
  const ArrayReader array(call[0]);
  if (call.integer(1) != 1 || array.size() == 0) return {};
  return Value::integer(std::int64_t{Lower} * array.lower_bound() + std::int64_t{Size} * array.size() +
                        Offset);
}

Value array_to_string(const Call& call) {
  std::string joined;
  std::string_view separator;
  for (const Value element : array_elements(call[0])) {
    if (element.is_null()) continue;
    joined += std::exchange(separator, call.text(1));
    write_text(info_of(call.type_of(0)).element, element, call.environment(), joined);
    check_value_size(joined.size());
  }
  return call.keep(joined);
}

}  // namespace

void add_array_functions(FunctionTable& table) {
  table.add("array_lower", {kAnyArray, kInt4}, kInt4, measure<1, 0, 0>);
  table.add("array_upper", {kAnyArray, kInt4}, kInt4, measure<1, 1, -1>);
  table.add("array_length", {kAnyArray, kInt4}, kInt4, measure<0, 1, 0>);
  table.add("cardinality", {kAnyArray}, kInt4,
            [](const Call& c) { return Value::integer(ArrayReader(c[0]).size()); });
  table.add("array_to_string", {kAnyArray, kText}, kText, array_to_string).stable();
  table.refuse("array_to_string", {kAnyArray, kText, kText});
}

}  // namespace tideline::sql
