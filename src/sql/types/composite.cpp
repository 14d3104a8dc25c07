#include "sql/types/composite.h"

#include <algorithm>

#include "sql/error.h"
#include "sql/types/array.h"
#include "sql/types/big_endian.h"
#include "sql/types/io.h"
#include "sql/types/sent_type.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

constexpr int kMaxDepth = 50;
constexpr std::size_t kHeaderBytes = 3;
// In the place of a field's type: a modifier and a domain come first.
constexpr Oid kLimitsFollow = 0;

int depth_of(TypeId type, Value value) {
  if (value.is_null() || !holds_composites(type)) return 0;
  if (is_composite(type)) return CompositeReader(value).depth();
  int deepest = 0;
  for (ArrayReader elements(value); !elements.done();)
    deepest = std::max(deepest, depth_of(TypeId::kRecord, elements.next()));
  return deepest;
}

std::vector<CompositeField> fields_to_read(TypeId type, const FormatContext& context) {
  if (type == TypeId::kRecord) throw unsupported_anywhere("input of an anonymous composite type");
  std::vector<CompositeField> fields = context.fields_of_type(type);
  if (std::ranges::any_of(fields, [](const CompositeField& field) { return field.domain != 0; }))
    throw unsupported("input of a composite type that has a field of a domain").with_hint("Use ROW(...).");
  return fields;
}

std::vector<CompositeField> fields_with_domains(TypeId type, const FormatContext& context) try {
  if (type == TypeId::kRecord) return {};
  std::vector<CompositeField> fields = context.fields_of_type(type);
  std::erase_if(fields, [](const CompositeField& field) { return field.domain == 0; });
  return fields;
} catch (const SqlError&) {
  return {};  // A held cursor's rows outlive their type.
}

Value read_field(Type type, const FormatContext& context, const auto& read_as) {
  const Value value = read_as(type);
  if (context.reads_row_to_compare && type.modifier >= 0 && compare(type.id, value, read_as(type.id)) != 0) {
    throw unsupported_anywhere("comparing a row with a value that has no type, and that its type would round")
        .with_hint("Use ROW(...), or cast the value.");
  }
  return value;
}

// Takes a field off the front, up to the comma or the parenthesis that ends it. Nothing stands for NULL.
std::optional<std::string> take_field(std::string_view& rest) {
  std::optional<std::string> field;
  for (bool quoted = false; !rest.empty() && (quoted || (rest[0] != ',' && rest[0] != ')'));
       rest.remove_prefix(1)) {
    if (!field) field.emplace();
    if (rest.size() > 1 && (rest[0] == '\\' || (quoted && rest.starts_with("\"\"")))) {
      rest.remove_prefix(1);
    } else if (rest[0] == '"') {
      quoted = !quoted;
      continue;
    }
    *field += rest[0];
  }
  return field;
}

}  // namespace

CompositeBuilder::CompositeBuilder() {
  constexpr std::size_t kUsualBytes = 500;
  packed_.reserve(kUsualBytes);
  packed_.resize(kHeaderBytes);
}

void CompositeBuilder::add(const FieldValue& field) {
  depth_ = static_cast<std::uint8_t>(std::max<int>(depth_, 1 + depth_of(field.type, field.value)));
  if (depth_ > kMaxDepth)
    throw SqlError(sqlstate::kStatementTooComplex, "rows are nested more than {} levels deep", kMaxDepth);
  Encoder out(packed_);
  out.put_sized(field.name);
  if (field.modifier >= 0 || field.domain != 0) {
    out.put(kLimitsFollow);
    out.put(field.modifier);
    out.put(field.domain);
  }
  out.put(field.type);
  pack_value(field.value, packed_);
  check_value_size(packed_.size());
  ++size_;
}

Value CompositeBuilder::finish(Arena& arena) {
  store(packed_.data(), size_);
  store(packed_.data() + sizeof size_, depth_);
  return Value::bytes(arena.copy(packed_));
}

FieldValue CompositeReader::next() {
  FieldValue field{in_.get_sized(), in_.get<TypeId>(), {}};
  if (static_cast<Oid>(field.type) == kLimitsFollow) {
    field.modifier = in_.get<std::int32_t>();
    field.domain = in_.get<Oid>();
    field.type = in_.get<TypeId>();
  }
  field.value = unpack_value(in_);
  return field;
}

std::optional<FieldValue> find_field(Value row, std::string_view name) {
  for (CompositeReader fields(row); !fields.done();) {
    if (const FieldValue field = fields.next(); field.name == name) return field;
  }
  return std::nullopt;
}

int compare_composites(Value left, Value right) {
  CompositeReader lefts(left);
  CompositeReader rights(right);
  while (!lefts.done() && !rights.done()) {
    const FieldValue one = lefts.next();
    const FieldValue other = rights.next();
    if (one.type != other.type) {
      throw SqlError(sqlstate::kDatatypeMismatch, "cannot compare dissimilar column types {} and {}",
                     type_name(one.type), type_name(other.type));
    }
    if (!holds_composites(one.type)) require_comparable(one.type, "equality");
    const int order = one.value.is_null() || other.value.is_null()
                          ? static_cast<int>(one.value.is_null()) - static_cast<int>(other.value.is_null())
                          : compare(one.type, one.value, other.value);
    if (order != 0) return order;
  }
  if (lefts.size() == rights.size()) return 0;
  throw SqlError(sqlstate::kDatatypeMismatch,
                 "cannot compare record types with different numbers of columns");
}

Value parse_composite_text(TypeId type, std::string_view text, const FormatContext& context, Arena& arena) {
  const std::vector<CompositeField> fields = fields_to_read(type, context);
  const auto malformed = [&] {
    return SqlError(sqlstate::kInvalidTextRepresentation, "malformed record literal: \"{}\"", text);
  };
  std::string_view rest = trim_spaces(text);
  CompositeBuilder row;
  for (const CompositeField& field : fields) {
    if (!rest.starts_with(&field == fields.data() ? '(' : ',')) throw malformed();
    rest.remove_prefix(1);
    const std::optional<std::string> written = take_field(rest);
    const auto read_as = [&](Type as) {
      return parse_text(as, arena.copy(written.value_or("")), context, arena);
    };
    row.add({field.name, field.type.id, written ? read_field(field.type, context, read_as) : Value()});
  }
  if (rest != (fields.empty() ? "()" : ")")) throw malformed();
  return row.finish(arena);
}

Value parse_composite_binary(TypeId type, ByteView bytes, const FormatContext& context, Arena& arena) {
  const std::vector<CompositeField> fields = fields_to_read(type, context);
  BinaryReader in(bytes);
  if (in.get<std::uint32_t>() != fields.size())
    throw SqlError(sqlstate::kDatatypeMismatch, "wrong number of columns, expected {}", fields.size());
  CompositeBuilder row;
  for (const CompositeField& field : fields) {
    if (contradicts(in.get<Oid>(), field.type))
      throw SqlError(sqlstate::kDatatypeMismatch, "binary data has the wrong type for column {}", field.name);
    const auto size = in.get<std::uint32_t>();
    const ByteView sent = in.take(size == UINT32_MAX ? 0 : size);
    const auto read_as = [&](Type as) { return parse_binary(as, sent, context, arena); };
    row.add(
        {field.name, field.type.id, size == UINT32_MAX ? Value() : read_field(field.type, context, read_as)});
  }
  in.expect_end();
  return row.finish(arena);
}

void write_composite_text(Value row, const FormatContext& context, Bytes& out) {
  const std::size_t start = out.size();
  out += '(';
  for (CompositeReader fields(row); !fields.done();) {
    if (const FieldValue field = fields.next(); !field.value.is_null()) {
      const std::string text = to_text(field.type, field.value, context);
      const bool quoted = text.empty() || text.find_first_of("\"\\(), \t\n\v\f\r") != std::string::npos;
      if (quoted) out += '"';
      for (const char c : text) out.append(c == '"' || c == '\\' ? 2 : 1, c);
      if (quoted) out += '"';
    }
    if (!fields.done()) out += ',';
    check_value_size(out.size() - start);  // Each level doubles the quotes.
  }
  out += ')';
}

void write_composite_binary(TypeId type, Value row, const FormatContext& context, Bytes& out) {
  const std::vector<CompositeField> of_domains = fields_with_domains(type, context);
  CompositeReader fields(row);
  put_big_endian(static_cast<std::uint32_t>(fields.size()), out);
  for (Bytes bytes; !fields.done(); bytes.clear()) {
    const FieldValue field = fields.next();
    if (!field.value.is_null()) write_binary(field.type, field.value, context, bytes);
    // Drivers compare it with what the catalog says.
    const auto declared = std::ranges::find(of_domains, field.name, &CompositeField::name);
    const bool has_domain = declared != of_domains.end() && declared->type.id == field.type;
    put_big_endian(has_domain ? declared->domain : shown_oid(field.type), out);
    put_big_endian(field.value.is_null() ? UINT32_MAX : static_cast<std::uint32_t>(bytes.size()), out);
    out += bytes;
  }
}

}  // namespace tideline::sql
