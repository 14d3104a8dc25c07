#include "sql/types/array.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <charconv>

#include "sql/types/big_endian.h"
#include "sql/types/numbers.h"
#include "sql/types/sent_type.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

class ArrayParser {
 public:
  explicit ArrayParser(std::string_view text) : text_(text), rest_(trim_spaces(text)) {}

  Value parse(Type element, const FormatContext& context, Arena& arena) {
    std::int32_t lower = 1;
    Lengths declared;
    while (take('[')) {
      check_dimensions(declared.size() + 1);
      std::int32_t upper = bound();
      lower = take(':') ? std::exchange(upper, bound()) : 1;
      if (!take(']')) malformed();
      if (upper < lower) throw SqlError("2202E", "upper bound cannot be less than lower bound");
      declared.push_back(std::int64_t{upper} - lower + 1);
    }
    if ((!declared.empty() && !take('=')) || !take('{')) malformed();
    ArrayBuilder elements(lower);
    const Lengths lengths = read_level(1, [&](const std::optional<std::string>& item) {
      elements.add(item ? parse_text(element, arena.copy(*item), context, arena) : Value());
    });
    if (!rest_.empty() || (!declared.empty() && declared != lengths)) malformed();
    // Only now, since a handler may catch bad input, and not this.
    if (lengths.size() > 1) throw unsupported("an array of more than one dimension");
    return elements.finish(arena);
  }

 private:
  static constexpr std::size_t kMostDimensions = 6;  // In PostgreSQL.
  using Lengths = boost::container::static_vector<std::int64_t, kMostDimensions>;

  static void check_dimensions(std::size_t count) {
    if (count > kMostDimensions)
      throw SqlError(sqlstate::kLimitExceeded, "number of array dimensions exceeds the maximum allowed ({})",
                     kMostDimensions);
  }

  // After its opening brace.
  Lengths read_level(std::size_t depth, const auto& add) {
    check_dimensions(depth);
    if (take('}')) return {0};
    std::int64_t count = 0;
    Lengths lengths;
    do {  // NOLINT(*-avoid-do-while)
      Lengths inner;
      if (take('{')) {
        inner = read_level(depth + 1, add);
      } else {
        add(next_item());
      }
      if (++count > 1 && inner != lengths) malformed();
      lengths = inner;
    } while (take(','));
    if (!take('}')) malformed();
    lengths.insert(lengths.begin(), count);
    return lengths;
  }

  [[noreturn]] void malformed() const {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "malformed array literal: \"{}\"", text_);
  }

  bool take(char c) {
    rest_ = trim_spaces(rest_);
    if (!rest_.starts_with(c)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  char next() {
    if (rest_.empty()) malformed();
    const char c = rest_[0];
    rest_.remove_prefix(1);
    return c;
  }

  std::int32_t bound() {
    std::int32_t value = 0;
    const auto [end, failure] = std::from_chars(rest_.begin(), rest_.end(), value);
    if (failure != std::errc()) malformed();
    rest_ = {end, rest_.end()};
    return value;
  }

  // Nothing for NULL.
  std::optional<std::string> next_item() {
    std::string item;
    if (take('"')) {
      for (char c = next(); c != '"'; c = next()) item += c == '\\' ? next() : c;
      return item;
    }
    bool escaped = false;
    std::size_t kept = 0;  // Leaves off trailing white space.
    while (!rest_.starts_with(',') && !rest_.starts_with('}')) {
      const char c = next();
      if (c == '{' || c == '"') malformed();
      escaped |= c == '\\';
      item += c == '\\' ? next() : c;
      if (!is_space(c)) kept = item.size();
    }
    if (kept == 0) malformed();
    item.resize(kept);
    if (!escaped && lowercase(item) == "null") return std::nullopt;
    return item;
  }

  std::string_view text_;
  std::string_view rest_;
};

bool needs_quotes(std::string_view item) {
  return item.empty() || item.find_first_of("\"\\{}, \t\n\r\v\f") != std::string_view::npos ||
         (item.size() == 4 && lowercase(item) == "null");
}

}  // namespace

ArrayBuilder::ArrayBuilder(std::int32_t lower_bound)
    : packed_(sizeof size_ + sizeof lower_bound_, '\0'), lower_bound_(lower_bound) {}

void ArrayBuilder::add(Value element) {
  pack_value(element, packed_);
  check_value_size(packed_.size());
  ++size_;
}

Value ArrayBuilder::finish(Arena& arena) {
  Bytes header;
  Encoder(header).put(size_).put(size_ == 0 ? 1 : lower_bound_);
  packed_.replace(0, header.size(), header);
  return Value::bytes(arena.copy(packed_));
}

Value make_array(std::span<const Value> elements, Arena& arena, std::int32_t lower_bound) {
  ArrayBuilder array(lower_bound);
  for (const Value element : elements) array.add(element);
  return array.finish(arena);
}

namespace {

constexpr std::size_t kBoundsBytes = 8;
constexpr std::size_t kPackedWordBytes = 9;

// An element of these types is a word or NULL, and NULL is shorter.
bool has_only_words(TypeId element, Value array) {
  const Representation form = info_of(element).representation;
  return (form == Representation::kInteger || form == Representation::kFloat) &&
         array.as_bytes().size() == kBoundsBytes + ArrayReader(array).size() * kPackedWordBytes;
}

}  // namespace

Value element_at(TypeId element, Value array, std::int64_t subscript) {
  ArrayReader elements(array);
  const auto place = static_cast<std::uint64_t>(subscript - elements.lower_bound());
  if (place >= elements.size()) return {};
  if (has_only_words(element, array)) {
    Decoder in(array.as_bytes().substr(kBoundsBytes + place * kPackedWordBytes));
    return unpack_value(in);
  }
  for (std::uint64_t i = 0; i < place; ++i) elements.next();
  return elements.next();
}

bool set_in_place(TypeId element, Bytes& array, std::int64_t subscript, Value value) {
  const ArrayReader elements(Value::bytes(array));
  const auto place = static_cast<std::uint64_t>(subscript - elements.lower_bound());
  Bytes packed;
  pack_value(value, packed);
  if (place == elements.size()) {
    check_value_size(array.size() + packed.size());
    store(array.append(packed).data(), elements.size() + 1);
    return true;
  }
  if (place > elements.size() || packed.size() != kPackedWordBytes ||
      !has_only_words(element, Value::bytes(array)))
    return false;
  array.replace(kBoundsBytes + place * kPackedWordBytes, kPackedWordBytes, packed);
  return true;
}

std::vector<Value> array_elements(Value array) {
  ArrayReader reader(array);
  std::vector<Value> elements;
  elements.reserve(reader.size());
  while (!reader.done()) elements.push_back(reader.next());
  return elements;
}

Value parse_array_text(Type element, std::string_view text, const FormatContext& context, Arena& arena) {
  return ArrayParser(text).parse(element, context, arena);
}

Value parse_array_binary(Type element, ByteView bytes, const FormatContext& context, Arena& arena) {
  BinaryReader in(bytes);
  const auto dimensions = in.get<std::uint32_t>();
  if (dimensions > 1) throw unsupported("an array of more than one dimension");
  if (in.get<std::uint32_t>() > 1)
    throw SqlError(sqlstate::kInvalidBinaryRepresentation, "invalid array flags");
  if (const auto sent = in.get<Oid>(); contradicts(sent, element)) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "binary data has array element type {} instead of expected {} ({})", sent, element.oid(),
                   type_name(element.id));
  }
  const std::uint32_t size = dimensions == 0 ? 0 : in.get<std::uint32_t>();
  const std::int32_t lower = dimensions == 0 ? 1 : in.get<std::int32_t>();
  if (!fits<std::int32_t>(std::int64_t{lower} + size)) {
    throw SqlError(sqlstate::kLimitExceeded, "array lower bound is too large: {}", lower);
  }
  ArrayBuilder elements(lower);
  for (std::uint32_t i = 0; i < size; ++i) {
    const auto length = in.get<std::int32_t>();
    elements.add(length == -1
                     ? Value()
                     : parse_binary(element, in.take(static_cast<std::uint32_t>(length)), context, arena));
  }
  in.expect_end();
  return elements.finish(arena);
}

void write_array_text(TypeId element, Value array, const FormatContext& context, Bytes& out) {
  ArrayReader reader(array);
  if (const std::int64_t lower = reader.lower_bound(); lower != 1) {
    out += fmt::format("[{}:{}]=", lower, lower + reader.size() - 1);
  }
  out += '{';
  while (!reader.done() && out.size() <= context.most_text_bytes) {
    const Value value = reader.next();
    const std::string item = value.is_null() ? "NULL" : to_text(element, value, context);
    if (value.is_null() || !needs_quotes(item)) {
      out += item;
    } else {
      out += '"';
      for (const char c : item) out.append(c == '"' || c == '\\' ? 1 : 0, '\\').push_back(c);
      out += '"';
    }
    if (!reader.done()) out += ',';
  }
  out += '}';
}

void write_array_binary(TypeId element, Value array, const FormatContext& context, Bytes& out) {
  const std::vector<Value> elements = array_elements(array);
  put_big_endian<std::int32_t>(elements.empty() ? 0 : 1, out);
  put_big_endian<std::int32_t>(std::ranges::any_of(elements, &Value::is_null) ? 1 : 0, out);
  put_big_endian(shown_oid(element), out);
  if (elements.empty()) return;
  put_big_endian(static_cast<std::int32_t>(elements.size()), out);
  put_big_endian(ArrayReader(array).lower_bound(), out);
  for (const Value value : elements) {
    Bytes item;
    if (!value.is_null()) write_binary(element, value, context, item);
    put_big_endian(value.is_null() ? -1 : static_cast<std::int32_t>(item.size()), out);
    out += item;
  }
}

}  // namespace tideline::sql
