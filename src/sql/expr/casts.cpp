#include "sql/expr/casts.h"

#include <cmath>

#include "sql/expr/composites.h"
#include "sql/expr/context.h"
#include "sql/types/array.h"
#include "sql/types/datetime.h"
#include "sql/types/interval.h"
#include "sql/types/network.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;
using enum Coercion;

bool is_float(TypeId type) { return type == kFloat4 || type == kFloat8; }
bool is_string(TypeId type) { return info_of(type).category == 'S'; }

// Numbers convert implicitly up this order, and by assignment down it. Zero for other types.
int number_rank(TypeId type) {
  int rank = 0;
  for (const TypeId number : {kInt2, kInt4, kInt8, kNumeric, kFloat4, kFloat8}) {
    ++rank;
    if (type == number) return rank;
  }
  return 0;
}

int time_rank(TypeId type) {
  return static_cast<int>(type == kDate) + 2 * static_cast<int>(type == kTimestamp) +
         3 * static_cast<int>(type == kTimestampTz);
}

Value from_integer(Value value, TypeId /*from*/, TypeId to, EvalContext& /*context*/) {
  if (to == kFloat4) return Value::real(static_cast<float>(value.as_integer()));
  if (to == kFloat8) return Value::real(static_cast<double>(value.as_integer()));
  return to == kNumeric ? value : Value::integer(checked_integer(to, value.as_integer()));
}

Value from_float(Value value, TypeId from, TypeId to, EvalContext& context) {
  if (to == kNumeric) return numeric_from_float(from, value.as_real(), *context.arena);
  if (to == kFloat4) return Value::real(narrow_float(value.as_real()));
  const double whole = std::rint(value.as_real());
  if (!float_fits<std::int64_t>(whole)) throw_out_of_range(to);
  return Value::integer(checked_integer(to, static_cast<std::int64_t>(whole)));
}

Value from_numeric(Value value, TypeId /*from*/, TypeId to, EvalContext& /*context*/) {
  return is_float(to) ? Value::real(numeric_to_float(value, to))
                      : Value::integer(numeric_to_integer(value, to));
}

Cast number_cast(TypeId from, TypeId to) {
  const bool widens = number_rank(from) < number_rank(to);
  if (widens && (is_integer(to) || from == kFloat4)) return {kImplicit};
  Converter convert = from_numeric;
  if (from != kNumeric) convert = is_float(from) ? from_float : from_integer;
  return {widens ? kImplicit : kAssignment, convert};
}

Value convert_time(Value value, TypeId from, TypeId to, EvalContext& context) {
  return Value::integer(convert_datetime(from, to, value.as_integer(), context.environment->time_zone));
}

Value convert_time_of_day(Value value, TypeId from, TypeId to, EvalContext& context) {
  if (to == kInterval) return Interval{value.as_integer()}.to_value(*context.arena);
  if (from != kInterval)
    return is_finite_timestamp(value.as_integer()) ? convert_time(value, from, to, context) : Value();
  const Interval interval = Interval::of(value);
  if (interval.infinite_sign() != 0)
    throw SqlError(sqlstate::kDatetimeOverflow, "cannot convert infinite interval to time");
  return Value::integer(floor_modulo(interval.micros, kMicrosPerDay));
}

Value to_cidr(Value value, TypeId /*from*/, TypeId /*to*/, EvalContext& context) {
  return NetworkAddress::of(value).network().to_value(*context.arena);
}

Value from_bits(Value value, TypeId /*from*/, TypeId to, EvalContext& /*context*/) {
  if (value.as_bytes().size() > (to == kInt4 ? 32U : 64U)) throw_out_of_range(to);
  std::uint64_t bits = 0;
  for (const char digit : value.as_bytes()) bits = bits << 1 | (digit == '1' ? 1U : 0U);
  return Value::integer(to == kInt4 ? static_cast<std::int32_t>(bits) : static_cast<std::int64_t>(bits));
}

std::optional<Cast> time_cast(TypeId from, TypeId to) {
  const Volatility volatility =
      from == kTimestampTz || to == kTimestampTz ? Volatility::kStable : Volatility::kImmutable;
  if (from == kTime && to == kInterval) return Cast{kImplicit, convert_time_of_day};
  if (to == kTime && (from == kInterval || from == kTimestamp || from == kTimestampTz))
    return Cast{kAssignment, convert_time_of_day, volatility};
  if (time_rank(from) == 0 || time_rank(to) == 0) return std::nullopt;
  return Cast{time_rank(from) < time_rank(to) ? kImplicit : kAssignment, convert_time, volatility};
}

// The cast from an integer needs the modifier, so the binder makes it a call.
std::optional<Cast> cast_of_bits(TypeId from, TypeId to) {
  if (is_bits(to)) return Cast{kImplicit};
  if (from == kBit && (to == kInt4 || to == kInt8)) return Cast{kExplicit, from_bits};
  return std::nullopt;
}

// Writes the value as text and reads that back as the other type.
Value through_text(Value value, TypeId from, TypeId to, EvalContext& context) {
  std::string_view text;
  if (from == kBool) {
    text = value.is_true() ? "true" : "false";
  } else if (is_network(from) && to != kName) {
    text = context.arena->copy(NetworkAddress::of(value).to_string(true));
  } else if (is_string(from)) {
    text = from == kBpchar && is_string(to) ? without_padding(value.as_bytes()) : value.as_bytes();
  } else {
    text = context.arena->copy(to_text(from, value, *context.environment));
  }
  return parse_text(to, text, *context.environment, *context.arena);
}

// Through text, these depend on the session or the catalog.
Volatility text_volatility(TypeId type) {
  const bool stable = time_rank(type) != 0 || type == kInterval || is_enum(type) || is_array(type) ||
                      is_composite(type) || (is_oid(type) && type != kOid);
  return stable ? Volatility::kStable : Volatility::kImmutable;
}

Cast string_cast(TypeId from, TypeId to) {
  if (!is_string(to)) {
    if (to == kRegclass && (from == kText || from == kVarchar))
      return {kImplicit, through_text, Volatility::kStable};
    return {to == kChar && from != kName ? kAssignment : kExplicit, through_text,
            to == kTime ? Volatility::kStable : text_volatility(to)};
  }
  if (!is_string(from))
    return {from == kChar && to == kText ? kImplicit : kAssignment, through_text, text_volatility(from)};
  return {from == kName && to != kText ? kAssignment : kImplicit,
          from == kBpchar || to == kName ? through_text : nullptr};
}

Value convert_oid(Value value, TypeId from, TypeId to, EvalContext& /*context*/) {
  if (to == kInt4) return Value::integer(static_cast<std::int32_t>(value.as_integer()));
  if (from == kInt8 && !fits<Oid>(value.as_integer()))
    throw SqlError(sqlstate::kNumericOutOfRange, "OID out of range");
  return Value::integer(static_cast<Oid>(value.as_integer()));
}

Value to_boolean(Value value, TypeId /*from*/, TypeId /*to*/, EvalContext& /*context*/) {
  return Value::boolean(value.as_integer() != 0);
}

// As the integer's binary form; a short bytea is padded with zeros.
Value convert_integer_bytes(Value value, TypeId from, TypeId to, EvalContext& context) {
  Bytes bytes;
  if (to == kBytea) {
    write_binary(from, value, *context.environment, bytes);
    return Value::bytes(context.arena->copy(bytes));
  }
  const auto width = static_cast<std::size_t>(info_of(to).length);
  if (value.as_bytes().size() > width) throw_out_of_range(to);
  bytes.append(width - value.as_bytes().size(), '\0').append(value.as_bytes());
  return parse_binary(to, bytes, *context.environment, *context.arena);
}

Value from_jsonb_scalar(Value value, TypeId /*from*/, TypeId to, EvalContext& context) {
  const std::string_view text = value.as_bytes();
  if (text == "null") return {};
  if (to == kBool && (text == "true" || text == "false")) return Value::boolean(text == "true");
  if (to == kBool || (text[0] != '-' && !is_digit(text[0]))) {
    throw SqlError(sqlstate::kInvalidParameterValue, "cannot cast this jsonb value to type {}",
                   type_name(to));
  }
  const Value number = parse_numeric(text, *context.arena);
  return to == kNumeric ? number : from_numeric(number, kNumeric, to, context);
}

Value convert_elements(Value value, TypeId from, TypeId to, EvalContext& context) {
  const TypeId source = info_of(from).element;
  const TypeId target = info_of(to).element;
  const Converter convert = find_cast(source, target).value_or(Cast{}).convert;
  CHECK(convert != nullptr);
  ArrayReader reader(value);
  ArrayBuilder converted(reader.lower_bound());
  while (!reader.done()) {
    const Value element = reader.next();
    converted.add(element.is_null() ? element : convert(element, source, target, context));
  }
  return converted.finish(*context.arena);
}

std::optional<Cast> oid_cast(TypeId from, TypeId to) {
  if (is_integer(from)) return Cast{kImplicit, convert_oid};
  if (is_oid(from) && (to == kInt4 || to == kInt8)) return Cast{kAssignment, convert_oid};
  if (is_oid(from) && is_oid(to) && (from == kOid || to == kOid || (from == kRegproc && to == kRegprocedure)))
    return Cast{kImplicit};
  return std::nullopt;
}

}  // namespace

Value convert_time_saturating(Value value, TypeId from, TypeId to, EvalContext& context) {
  return Value::integer(convert_datetime(from, to, value.as_integer(), context.environment->time_zone, true));
}

std::optional<Cast> find_cast(TypeId from, TypeId to) {
  if (from == to) return Cast{kImplicit};
  if (number_rank(from) != 0 && number_rank(to) != 0) return number_cast(from, to);
  if (is_string(from) || is_string(to)) return string_cast(from, to);
  if (const std::optional<Cast> cast = time_cast(from, to)) return cast;
  if (is_bits(from)) return cast_of_bits(from, to);
  if (is_network(from) && is_network(to)) return to == kInet ? Cast{kImplicit} : Cast{kAssignment, to_cidr};
  if (is_oid(from) || is_oid(to)) return oid_cast(from, to);
  if (is_composite(from) && to == kRecord) return Cast{kImplicit};
  if (from == kRecord && is_composite(to)) return Cast{kImplicit, convert_record, Volatility::kStable};
  if (from == kBool && to == kInt4) return Cast{kExplicit};
  if (from == kInt4 && to == kBool) return Cast{kExplicit, to_boolean};
  if (from == kJson && to == kJsonb) return Cast{kAssignment, through_text};
  if (from == kJsonb && to == kJson) return Cast{kAssignment};
  if (from == kJsonb && (to == kBool || number_rank(to) != 0)) return Cast{kExplicit, from_jsonb_scalar};
  if ((from == kBytea && is_integer(to)) || (is_integer(from) && to == kBytea))
    return Cast{kExplicit, convert_integer_bytes};
  if (!is_array(from) || !is_array(to) || to == kInt2Vector || to == kOidVector) return std::nullopt;
  std::optional<Cast> cast = find_cast(info_of(from).element, info_of(to).element);
  if (cast && cast->convert != nullptr) cast->convert = convert_elements;
  return cast;
}

bool can_cast(TypeId from, TypeId to, Coercion coercion) {
  const std::optional<Cast> cast = find_cast(from, to);
  return cast && cast->needs <= coercion;
}

}  // namespace tideline::sql
