#include "sql/types/io.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "sql/types/array.h"
#include "sql/types/big_endian.h"
#include "sql/types/bits.h"
#include "sql/types/interval.h"
#include "sql/types/json.h"
#include "sql/types/json_path.h"
#include "sql/types/log_position.h"
#include "sql/types/network.h"
#include "sql/types/numeric.h"
#include "sql/types/object_names.h"
#include "sql/types/text.h"
#include "sql/types/tid.h"

namespace tideline::sql {
namespace {

using enum TypeId;

constexpr std::size_t kUuidBytes = 16;
constexpr char kJsonbVersion = 1;

bool parse_boolean(std::string_view text) {
  const std::string word = lowercase(trim_spaces(text));
  const auto begins = [&word](std::string_view whole) { return !word.empty() && whole.starts_with(word); };
  if (begins("true") || begins("yes") || word == "on" || word == "1") return true;
  if (begins("false") || begins("no") || word == "of" || word == "off" || word == "0") return false;
  throw invalid_input("boolean", text);
}

// Takes \ooo off the front.
std::optional<char> take_octal_escape(std::string_view& text) {
  const auto digit = [&text](std::size_t at, char highest) { return text[at] >= '0' && text[at] <= highest; };
  if (text.size() < 4 || text[0] != '\\' || !digit(1, '3') || !digit(2, '7') || !digit(3, '7'))
    return std::nullopt;
  const int code = (text[1] - '0') * 64 + (text[2] - '0') * 8 + (text[3] - '0');
  text.remove_prefix(4);
  return static_cast<char>(code);
}

Value parse_bytea(std::string_view text, Arena& arena) {
  if (text.starts_with("\\x")) return parse_hex(text.substr(2), arena);
  char* bytes = arena.allocate(text.size());
  std::size_t size = 0;
  while (!text.empty()) {
    if (const auto escaped = take_octal_escape(text)) {
      bytes[size++] = *escaped;
      continue;
    }
    if (text[0] == '\\' && !text.starts_with("\\\\")) {
      throw SqlError(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type bytea");
    }
    bytes[size++] = text[0];
    text.remove_prefix(text[0] == '\\' ? 2 : 1);
  }
  return Value::bytes({bytes, size});
}

Value transaction_id(std::int64_t number) {
  if (number < 0) throw SqlError(sqlstate::kNumericOutOfRange, "value is out of range for type xid8");
  return Value::integer(number);
}

Value parse_uuid(std::string_view text, Arena& arena) {
  std::string_view rest = text;
  if (rest.starts_with('{') && rest.ends_with('}')) rest = rest.substr(1, rest.size() - 2);
  char* bytes = arena.allocate(kUuidBytes);
  for (std::size_t i = 0; i < kUuidBytes; ++i) {
    if (i > 0 && i % 2 == 0 && rest.starts_with('-')) rest.remove_prefix(1);
    if (rest.size() < 2 || hex_digit(rest[0]) < 0 || hex_digit(rest[1]) < 0)
      throw invalid_input("uuid", text);
    bytes[i] = static_cast<char>(16 * hex_digit(rest[0]) + hex_digit(rest[1]));
    rest.remove_prefix(2);
  }
  if (!rest.empty()) throw invalid_input("uuid", text);
  return Value::bytes({bytes, kUuidBytes});
}

void write_uuid(ByteView bytes, Bytes& out) {
  std::size_t at = out.size();
  out.append(2 * kUuidBytes + 4, '-');
  for (const std::size_t size : {4U, 2U, 2U, 2U, 6U}) {
    write_hex(bytes.substr(0, size), &out[at]);
    bytes.remove_prefix(size);
    at += 2 * size + 1;
  }
}

Value parse_vector(TypeId element, std::string_view text, Arena& arena) {
  ArrayBuilder numbers(0);
  for (const auto word : std::views::split(text, ' ')) {
    if (!word.empty()) numbers.add(parse_text(element, {word.begin(), word.end()}, FormatContext(), arena));
  }
  return numbers.finish(arena);
}

void write_vector(Value vector, Bytes& out) {
  for (ArrayReader numbers(vector); !numbers.done();) {
    write_integer(numbers.next().as_integer(), out);
    if (!numbers.done()) out += ' ';
  }
}

Value parse_unmodified(Type type, std::string_view text, const FormatContext& context, Arena& arena) {
  switch (type.id) {
    case kBool:
      return Value::boolean(parse_boolean(text));
    case kInt2:
    case kInt4:
    case kInt8:
      return Value::integer(parse_integer(type.id, text));
    case kFloat4:
    case kFloat8:
      return Value::real(parse_float(type.id, text));
    case kNumeric:
      return parse_numeric(text, arena);
    case kBytea:
      return parse_bytea(text, arena);
    case kChar: {
      const std::optional<char> escaped = text.size() == 4 ? take_octal_escape(text) : std::nullopt;
      return Value::integer(static_cast<std::uint8_t>(escaped.value_or(text.empty() ? '\0' : text[0])));
    }
    case kName:
      return Value::bytes(clip_to_bytes(text, kMaxNameBytes));
    case kUuid:
      return parse_uuid(text, arena);
    case kXid8:
      return transaction_id(parse_integer(kInt8, text));
    case kLsn:
      if (const Result<Lsn> position = Lsn::parse(text)) return position_value(*position);
      throw invalid_input("pg_lsn", text);
    case kBit:
    case kVarbit:
      return parse_bits(text, arena);
    case kInet:
    case kCidr:
      return parse_network(type.id, text).to_value(arena);
    case kTime:
    case kDate:
    case kTimestamp:
    case kTimestampTz:
      return Value::integer(parse_datetime(type.id, text, context));
    case kInterval:
      return parse_interval(text, IntervalLimits::from_modifier(type.modifier)).to_value(arena);
    case kJsonpath:
      return Value::bytes(arena.copy(JsonPath::parse(text).to_string()));
    case kJson:
      check_json(text);
      return Value::bytes(text);
    case kJsonb:
      return Value::bytes(arena.copy(normalize_jsonb(text, [&] { context.check_conversion(); })));
    case kText:
    case kVarchar:
      return Value::bytes(text);
    case kVoid:
      return Value::bytes({});
    case kInt2Vector:
    case kOidVector:
      return parse_vector(info_of(type.id).element, text, arena);
    case kTrigger:
      throw unsupported("a value of type trigger");
    default:
      refuse_tid(type.id);
      if (is_composite(type.id)) return parse_composite_text(type.id, text, context, arena);
      if (is_enum(type.id)) return Value::integer(context.read_label(type.id, text));
      if (is_oid(type.id)) return Value::integer(parse_object_name(type.id, text, context));
      if (is_array(type.id)) return parse_array_text(info_of(type.id).element, text, context, arena);
      return Value::bytes(text);
  }
}

Value read_binary(TypeId type, BinaryReader& in, const FormatContext& context, Arena& arena) {
  switch (type) {
    case kBool:
      return Value::boolean(in.get<std::uint8_t>() != 0);
    case kChar:
      return Value::integer(in.get<std::uint8_t>());
    case kInt2:
      return Value::integer(in.get<std::int16_t>());
    case kInt4:
      return Value::integer(in.get<std::int32_t>());
    case kInt8:
    case kFloat8:
      return Value::integer(in.get<std::int64_t>());
    case kFloat4:
      return Value::real(std::bit_cast<float>(in.get<std::uint32_t>()));
    case kNumeric:
      return parse_numeric_binary(in, arena);
    case kBytea:
      return Value::bytes(in.take_rest());
    case kUuid:
      return Value::bytes(in.take(kUuidBytes));
    case kXid8:
      return transaction_id(in.get<std::int64_t>());
    case kLsn:
      return position_value(Lsn(in.get<std::uint64_t>()));
    case kBit:
    case kVarbit:
      return parse_bits_binary(in, arena);
    case kInet:
    case kCidr:
      return parse_network_binary(type, in).to_value(arena);
    case kTime: {
      const auto time = in.get<std::int64_t>();
      if (time < 0 || time > kMicrosPerDay) throw SqlError(sqlstate::kDatetimeOverflow, "time out of range");
      return Value::integer(time);
    }
    case kDate: {
      const std::int64_t date = in.get<std::int32_t>();
      return Value::integer(is_finite_date(date) ? checked_date(date) : date);
    }
    case kTimestamp:
    case kTimestampTz: {
      const auto time = in.get<std::int64_t>();
      return Value::integer(is_finite_timestamp(time) ? checked_timestamp(time) : time);
    }
    case kInterval:
      return Interval{in.get<std::int64_t>(), in.get<std::int32_t>(), in.get<std::int32_t>()}.to_value(arena);
    default: {
      if (is_oid(type)) return Value::integer(in.get<Oid>());
      if (is_composite(type)) return parse_composite_binary(type, in.take_rest(), context, arena);
      if (is_array(type)) return parse_array_binary(info_of(type).element, in.take_rest(), context, arena);
      if ((type == kJsonb || type == kJsonpath) && in.get<char>() != kJsonbVersion) {
        throw SqlError(sqlstate::kInvalidBinaryRepresentation, "unsupported jsonb version number");
      }
      const ByteView text = in.take_rest();
      check_utf8(text);
      return parse_unmodified(type, text, context, arena);
    }
  }
}

Value fit_string(Type type, std::string_view text, bool explicit_cast, Arena& arena) {
  const auto limit = static_cast<std::size_t>(type.modifier - kModifierBias);
  const std::string_view kept = first_characters(text, limit);
  if (!explicit_cast && without_padding(text).size() > kept.size()) {
    throw SqlError(sqlstate::kStringTooLong, "value too long for type {}", type_name(type));
  }
  const std::size_t padding = type.id == kBpchar ? limit - count_characters(kept) : 0;
  if (padding == 0) return Value::bytes(kept);
  char* padded = arena.allocate(kept.size() + padding);
  std::fill_n(store_raw(padded, kept), padding, ' ');
  return Value::bytes({padded, kept.size() + padding});
}

Value assigned(Type type, Value value, Arena& arena) {
  if (value.has_bytes()) check_value_size(value.as_bytes().size());
  return type.modifier < 0 ? value : apply_modifier(type, value, false, arena);
}

}  // namespace

std::int64_t FormatContext::read_label(TypeId /*type*/, std::string_view label) const {
  return parse_integer(kInt8, label);
}

void FormatContext::write_label(TypeId /*type*/, std::int64_t rank, Bytes& out) const {
  write_integer(rank, out);
}

std::vector<CompositeField> FormatContext::fields_of_type(TypeId /*type*/) const {
  throw unsupported("a composite type here");
}

Value parse_hex(std::string_view text, Arena& arena) {
  const auto digit = [&text](std::size_t at) {
    if (at == text.size())
      throw SqlError(sqlstate::kInvalidParameterValue, "invalid hexadecimal data: odd number of digits");
    const int value = hex_digit(text[at]);
    if (value >= 0) return value;
    throw SqlError(sqlstate::kInvalidParameterValue, "invalid hexadecimal digit: \"{}\"",
                   first_characters(text.substr(at), 1));
  };
  char* bytes = arena.allocate(text.size() / 2);
  std::size_t size = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (text[at] == ' ' || text[at] == '\n' || text[at] == '\t' || text[at] == '\r') continue;
    const int high = digit(at);
    bytes[size++] = static_cast<char>(16 * high + digit(++at));
  }
  return Value::bytes({bytes, size});
}

Value parse_text(Type type, std::string_view text, const FormatContext& context, Arena& arena) {
  return assigned(type, parse_unmodified(type, text, context, arena), arena);
}

Value parse_binary(Type type, ByteView bytes, const FormatContext& context, Arena& arena) {
  BinaryReader in(bytes);
  const Value value = read_binary(type.id, in, context, arena);
  in.expect_end();
  return assigned(type, value, arena);
}

void write_text(TypeId type, Value value, const FormatContext& context, Bytes& out) {
  switch (type) {
    case kBool:
      return out.push_back(value.is_true() ? 't' : 'f');
    case kInt2:
    case kInt4:
    case kInt8:
    case kXid8:
      return write_integer(value.as_integer(), out);
    case kFloat4:
    case kFloat8:
      return write_float(type, value.as_real(), context.extra_float_digits, out);
    case kNumeric:
      return write_numeric(value, out);
    case kBytea: {
      const std::size_t at = out.append("\\x").size();
      out.resize(at + 2 * value.as_bytes().size());
      return write_hex(value.as_bytes(), &out[at]);
    }
    case kChar:
      if (value.as_integer() > 0x7F) out += fmt::format("\\{:o}", value.as_integer());
      if (value.as_integer() > 0 && value.as_integer() <= 0x7F) out += static_cast<char>(value.as_integer());
      return;
    case kInet:
    case kCidr:
      return write_network(type, value, out);
    case kTime:
      return write_clock_time(static_cast<std::uint64_t>(value.as_integer()), out);
    case kUuid:
      return write_uuid(value.as_bytes(), out);
    case kLsn:
      out += position_in(value).to_string();
      return;
    case kDate:
    case kTimestamp:
    case kTimestampTz:
      return write_datetime(type, value.as_integer(), context.time_zone, out);
    case kInterval:
      return (context.iso_intervals ? write_iso_interval : write_interval)(Interval::of(value), out);
    case kText:
    case kVarchar:
      out += value.as_bytes();
      return;
    case kInt2Vector:
    case kOidVector:
      return write_vector(value, out);
    default:
      refuse_tid(type);
      if (is_composite(type)) return write_composite_text(value, context, out);
      if (is_enum(type)) return context.write_label(type, value.as_integer(), out);
      if (is_array(type)) return write_array_text(info_of(type).element, value, context, out);
      if (is_oid(type)) {
        out += object_name(type, static_cast<Oid>(value.as_integer()), context);
      } else {
        out += value.as_bytes();
      }
  }
}

void write_binary(TypeId type, Value value, const FormatContext& context, Bytes& out) {
  if (type == kLsn) return put_big_endian(position_in(value).offset(), out);
  if (is_enum(type)) return context.write_label(type, value.as_integer(), out);
  const TypeInfo& info = info_of(type);
  switch (info.representation) {
    case Representation::kInteger:
      out += bytes_of(std::byteswap(value.as_integer())).substr(static_cast<std::size_t>(8 - info.length));
      return;
    case Representation::kFloat:
      if (type == kFloat8) return put_big_endian(value.as_integer(), out);
      return put_big_endian(std::bit_cast<std::uint32_t>(static_cast<float>(value.as_real())), out);
    case Representation::kNumeric:
      return write_numeric_binary(value, out);
    case Representation::kInterval: {
      const Interval interval = Interval::of(value);
      put_big_endian(interval.micros, out);
      put_big_endian(interval.days, out);
      return put_big_endian(interval.months, out);
    }
    case Representation::kArray:
      return write_array_binary(info.element, value, context, out);
    case Representation::kComposite:
      return write_composite_binary(type, value, context, out);
    default:
      refuse_tid(type);
      if (is_bits(type)) return write_bits_binary(value, out);
      if (is_network(type)) return write_network_binary(type, value, out);
      if (type == kJsonb || type == kJsonpath) out += kJsonbVersion;
      out += value.as_bytes();
  }
}

std::string to_text(TypeId type, Value value, const FormatContext& context) {
  if (value.is_null()) return "null";
  std::string text;
  write_text(type, value, context, text);
  return text;
}

Value apply_modifier(Type type, Value value, bool explicit_cast, Arena& arena) {
  if (type.modifier < 0 || value.is_null()) return value;
  switch (type.id) {
    case kBpchar:
    case kVarchar:
      return fit_string(type, value.as_bytes(), explicit_cast, arena);
    case kNumeric:
      return numeric_fit(value, NumericLimits::from_modifier(type.modifier), arena);
    case kBit:
    case kVarbit:
      return fit_bits(type, value, explicit_cast, arena);
    case kTime:
    case kTimestamp:
    case kTimestampTz:
      if (!is_finite_timestamp(value.as_integer())) return value;
      return Value::integer(static_cast<std::int64_t>(round_micros(value.as_integer(), type.modifier)));
    case kInterval:
      return Interval::of(value).fitted(IntervalLimits::from_modifier(type.modifier)).to_value(arena);
    default: {
      if (!is_array(type.id)) return value;
      ArrayReader reader(value);
      ArrayBuilder fitted(reader.lower_bound());
      while (!reader.done())
        fitted.add(
            apply_modifier({info_of(type.id).element, type.modifier}, reader.next(), explicit_cast, arena));
      return fitted.finish(arena);
    }
  }
}

}  // namespace tideline::sql
