// Values of several fields: anonymous records, and the rows of tables, views and composite types. Each holds
// the names and types of its fields, so reading one needs no catalog. A record is never stored.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/types/value.h"

namespace tideline::sql {

struct CompositeField {
  std::string name;
  Type type;
  Oid domain = 0;
};

struct FieldValue {
  std::string_view name;
  TypeId type;
  Value value;
  // What an assignment to the field must heed. Only a record has these, as the catalog knows any other row's.
  std::int32_t modifier = -1;
  Oid domain = 0;
};

class CompositeBuilder {
 public:
  CompositeBuilder();
  // Copies it. Throws 54000 or 54001 past the limits of size and nesting.
  void add(const FieldValue& field);
  [[nodiscard]] Value finish(Arena& arena);

 private:
  Bytes packed_;
  std::uint16_t size_ = 0;
  std::uint8_t depth_ = 1;
};

// Walks a value that is not NULL. The fields point into it.
class CompositeReader {
 public:
  explicit CompositeReader(Value row)
      : in_(row.as_bytes()), size_(in_.get<std::uint16_t>()), depth_(in_.get<std::uint8_t>()) {}

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] int depth() const { return depth_; }
  [[nodiscard]] bool done() const { return in_.rest().empty(); }
  FieldValue next();

 private:
  Decoder in_;
  std::uint16_t size_;
  std::uint8_t depth_;
};

[[nodiscard]] std::optional<FieldValue> find_field(Value row, std::string_view name);
// Field by field. NULL equals NULL, and comes last. Throws 42804 for rows of different shapes.
[[nodiscard]] int compare_composites(Value left, Value right);

// What io.h does for them.
[[nodiscard]] Value parse_composite_text(TypeId type, std::string_view text, const FormatContext& context,
                                         Arena& arena);
[[nodiscard]] Value parse_composite_binary(TypeId type, ByteView bytes, const FormatContext& context,
                                           Arena& arena);
void write_composite_text(Value row, const FormatContext& context, Bytes& out);
void write_composite_binary(TypeId type, Value row, const FormatContext& context, Bytes& out);

}  // namespace tideline::sql
