// Each part starts with a tag. NULL is a tag alone, below or above all others. An integer's tag
// holds its sign and length, so small ones are short. A descending part has every byte inverted.
#include "sql/types/key_codec.h"

#include <cmath>

#include "sql/error.h"
#include "sql/types/array.h"
#include "sql/types/big_endian.h"
#include "sql/types/interval.h"
#include "sql/types/json.h"
#include "sql/types/json_items.h"
#include "sql/types/numeric.h"
#include "sql/types/short_bytes.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr char kNullFirst = '\x01';
constexpr char kNullLast = '\xFE';
constexpr char kPresent = '\x10';
constexpr char kEndOfArray = '\x02';
constexpr int kZeroTag = 0x80;  // Plus the length of a positive integer; -1 is the tag below.
constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;
constexpr std::size_t kUuidBytes = 16;

void invert_from(std::size_t start, Bytes& out) {
  for (std::size_t i = start; i < out.size(); ++i) out[i] = static_cast<char>(~out[i]);
}

void append_integer(std::int64_t value, Bytes& out) {
  const auto bits = static_cast<std::uint64_t>(value);
  const auto length = static_cast<int>(std::bit_width(value < 0 ? ~bits : bits) + 7) / 8;
  ShortBytes key;
  key.put(static_cast<char>(value < 0 ? kZeroTag - 1 - length : kZeroTag + length));
  key.put(length == 0 ? 0 : std::byteswap(bits << 8 * (8 - length)));
  out.append(key.view().data(), 1 + static_cast<std::size_t>(length));
}

void append_float(double value, Bytes& out) {
  if (std::isnan(value)) value = std::numeric_limits<double>::quiet_NaN();
  const auto bits = std::bit_cast<std::uint64_t>(value == 0 ? 0.0 : value);
  out += kPresent;
  put_big_endian((bits & kSignBit) != 0 ? ~bits : bits | kSignBit, out);
}

// Ends in a zero; the bytes 0 and 1 become 1 1 and 1 2.
void append_bytes(ByteView bytes, Bytes& out) {
  out += kPresent;
  std::size_t start = 0;
  for (std::size_t i = 0; i < bytes.size(); ++i) {
    if (static_cast<std::uint8_t>(bytes[i]) > 1) continue;
    out.append(bytes.substr(start, i - start)).append({'\1', static_cast<char>(bytes[i] + 1)});
    start = i + 1;
  }
  out.append(bytes.substr(start)).push_back('\0');
}

// The class; then the first digit's position, pairs of digits and a zero, inverted if negative.
void append_numeric(Value value, Bytes& out) {
  const NumericDigits number = numeric_digits(value);
  out += static_cast<char>(kPresent + static_cast<char>(number.kind));
  if (number.digits.empty()) return;
  const std::size_t start = out.size();
  append_integer(number.exponent + static_cast<int>(number.digits.size()), out);
  for (std::size_t i = 0; i < number.digits.size(); i += 2) {
    const int second = i + 1 < number.digits.size() ? number.digits[i + 1] - '0' : 0;
    out += static_cast<char>(1 + 10 * (number.digits[i] - '0') + second);
  }
  out += '\0';
  if (number.kind == NumericClass::kNegative) invert_from(start, out);
}

void append_interval(const Interval& interval, Bytes& out) {
  const Int128 span = interval.span();
  append_integer(static_cast<std::int64_t>(span / kMicrosPerDay), out);
  append_integer(static_cast<std::int64_t>(span % kMicrosPerDay), out);
}

// Each field has its type before it, so that the key can be read without the catalog.
void append_composite(Value row, Bytes& out) {
  out += kPresent;
  for (CompositeReader fields(row); !fields.done();) {
    const FieldValue field = fields.next();
    require_comparable(field.type, "ordering");
    append_integer(static_cast<Oid>(field.type), out);
    append_key(field.type, field.value, {}, out);
  }
  append_integer(0, out);
}

class KeyReader {
 public:
  KeyReader(ByteView& key, bool inverted, Arena& arena)
      : key_(key), mask_(inverted ? 0xFF : 0), arena_(arena) {}

  Value take(TypeId type) {
    if (key_.starts_with(kNullFirst) || key_.starts_with(kNullLast)) {
      key_.remove_prefix(1);
      return {};
    }
    const TypeInfo& info = info_of(type);
    switch (info.representation) {
      case Representation::kInteger:
        return Value::integer(integer());
      case Representation::kFloat: {
        byte();
        const std::uint64_t bits = big_endian(8, 0);
        return Value::real(std::bit_cast<double>((bits & kSignBit) != 0 ? bits ^ kSignBit : ~bits));
      }
      case Representation::kNumeric:
        return numeric();
      case Representation::kUuid:
        return uuid();
      case Representation::kInterval: {
        const std::int64_t days = integer();
        return Interval::from_span(Int128{days} * kMicrosPerDay + integer()).to_value(arena_);
      }
      case Representation::kArray:
        return array(info.element);
      case Representation::kComposite:
        return composite();
      case Representation::kJsonb:
        return jsonb();
      default:
        return bytes();
    }
  }

 private:
  [[noreturn]] static void throw_malformed() {
    throw SqlError(sqlstate::kDataCorrupted, "a stored key is malformed");
  }

  int byte() {
    if (key_.empty()) throw_malformed();
    const int value = static_cast<std::uint8_t>(key_[0]) ^ mask_;
    key_.remove_prefix(1);
    return value;
  }

  std::uint64_t big_endian(int length, std::uint64_t bits) {
    for (int i = 0; i < length; ++i) bits = (bits << 8) | static_cast<std::uint64_t>(byte());
    return bits;
  }

  std::int64_t integer() {
    const int tag = byte();
    return static_cast<std::int64_t>(tag >= kZeroTag ? big_endian(tag - kZeroTag, 0)
                                                     : big_endian(kZeroTag - 1 - tag, ~std::uint64_t{0}));
  }

  Value uuid() {
    byte();
    if (mask_ == 0 && key_.size() >= kUuidBytes) {
      const ByteView view = key_.substr(0, kUuidBytes);
      key_.remove_prefix(kUuidBytes);
      return Value::bytes(view);
    }
    char* copy = arena_.allocate(kUuidBytes);
    for (std::size_t i = 0; i < kUuidBytes; ++i) copy[i] = static_cast<char>(byte());
    return Value::bytes({copy, kUuidBytes});
  }

  Value bytes() {
    byte();
    const std::size_t end = key_.find(static_cast<char>(mask_));
    if (end == ByteView::npos) throw_malformed();
    if (const ByteView plain = key_.substr(0, end); mask_ == 0 && !plain.contains('\1')) {
      key_.remove_prefix(end + 1);
      return Value::bytes(plain);
    }
    char* copy = arena_.allocate(end);
    std::size_t size = 0;
    for (int next = byte(); next != 0; next = byte()) {
      if (size == end) throw_malformed();
      copy[size++] = static_cast<char>(next == 1 ? byte() - 1 : next);
    }
    return Value::bytes({copy, size});
  }

  Value numeric() {
    NumericDigits number{static_cast<NumericClass>(byte() - kPresent)};
    if (number.kind > NumericClass::kNan) throw_malformed();
    if (number.kind == NumericClass::kNegative || number.kind == NumericClass::kPositive) {
      KeyReader body(key_, (mask_ != 0) != (number.kind == NumericClass::kNegative), arena_);
      const auto position = static_cast<int>(body.integer());
      for (int pair = body.byte(); pair != 0; pair = body.byte())
        number.digits += fmt::format("{:02}", pair - 1);
      if (number.digits.ends_with('0')) number.digits.pop_back();
      number.exponent = position - static_cast<int>(number.digits.size());
      number.scale = std::max(0, -number.exponent);
    }
    return numeric_from_digits(number, arena_);
  }

  Value array(TypeId element) {
    byte();
    std::vector<Value> elements;
    while (!key_.starts_with(static_cast<char>(kEndOfArray ^ mask_))) elements.push_back(take(element));
    byte();
    return make_array(elements, arena_, static_cast<std::int32_t>(integer()));
  }

  Value composite() {
    byte();
    CompositeBuilder row;
    while (const std::int64_t oid = integer()) {
      const TypeId type{static_cast<Oid>(oid)};
      row.add({{}, type, take(type)});
    }
    return row.finish(arena_);
  }

  Value jsonb() {
    ByteView sort_key = bytes().as_bytes();
    if (sort_key.empty()) return Value::bytes("[]");
    std::string text;
    KeyReader(sort_key, false, arena_).write_json(text);
    return Value::bytes(arena_.copy(text));
  }

  // Undoes jsonb_sort_key().
  void write_json(std::string& out) {
    const auto kind = static_cast<JsonKind>(byte());
    if (kind == JsonKind::kNumber) return write_numeric(numeric(), out);
    if (kind == JsonKind::kString) return append_quoted_json(bytes().as_bytes(), out);
    if (kind < JsonKind::kArray) {
      const std::string_view truth = byte() == 't' ? "true" : "false";
      out += kind == JsonKind::kNull ? "null" : truth;
      return;
    }
    const bool is_object = kind == JsonKind::kObject;
    out += is_object ? '{' : '[';
    for (std::uint64_t i = 0, count = big_endian(4, 0); i < count; ++i) {
      if (i > 0) out += is_object && i % 2 == 1 ? ": " : ", ";
      write_json(out);
    }
    out += is_object ? '}' : ']';
  }

  ByteView& key_;
  int mask_;
  Arena& arena_;
};

}  // namespace

void append_key(TypeId type, Value value, KeyOrder order, Bytes& out) {
  if (value.is_null()) {
    out += order.nulls_first ? kNullFirst : kNullLast;
    return;
  }
  const std::size_t start = out.size();
  const TypeInfo& info = info_of(type);
  switch (info.representation) {
    case Representation::kInteger:
      append_integer(value.as_integer(), out);
      break;
    case Representation::kFloat:
      append_float(value.as_real(), out);
      break;
    case Representation::kNumeric:
      append_numeric(value, out);
      break;
    case Representation::kBytes:
      append_bytes(value.as_bytes(), out);
      break;
    case Representation::kPaddedBytes:
      append_bytes(without_padding(value.as_bytes()), out);
      break;
    case Representation::kUuid:
      out.append(1, kPresent).append(value.as_bytes());
      break;
    case Representation::kInterval:
      append_interval(Interval::of(value), out);
      break;
    case Representation::kComposite:
      append_composite(value, out);
      break;
    case Representation::kJsonb:
      append_bytes(jsonb_sort_key(value.as_bytes()), out);
      break;
    case Representation::kArray: {
      out += kPresent;
      ArrayReader elements(value);
      while (!elements.done()) append_key(info.element, elements.next(), {}, out);
      out += kEndOfArray;
      append_integer(elements.lower_bound(), out);
      break;
    }
  }
  if (order.descending) invert_from(start, out);
}

Value take_key(TypeId type, KeyOrder order, ByteView& key, Arena& arena) {
  return KeyReader(key, order.descending, arena).take(type);
}

void skip_key(TypeId type, KeyOrder order, ByteView& key) {
  Arena unused;
  KeyReader(key, order.descending, unused).take(type);
}

bool key_is_lossless(TypeId type) {
  const Representation representation = info_of(type).representation;
  return representation == Representation::kInteger || representation == Representation::kBytes ||
         representation == Representation::kUuid;
}

}  // namespace tideline::sql
