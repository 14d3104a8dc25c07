// One-dimensional arrays, for parameters, `= ANY` and the catalog.
#pragma once

#include <span>
#include <vector>

#include "sql/types/io.h"
#include "sql/types/value.h"

namespace tideline::sql {

[[nodiscard]] Value make_array(std::span<const Value> elements, Arena& arena, std::int32_t lower_bound = 1);

// Gathers elements one by one, so that an array past the size limit fails before the rest is computed.
class ArrayBuilder {
 public:
  explicit ArrayBuilder(std::int32_t lower_bound = 1);
  void add(Value element);  // Copies it.
  [[nodiscard]] std::uint32_t size() const { return size_; }
  [[nodiscard]] Value finish(Arena& arena);

 private:
  Bytes packed_;
  std::uint32_t size_ = 0;
  std::int32_t lower_bound_;
};

// Walks an array that is not NULL. Elements point into it.
class ArrayReader {
 public:
  explicit ArrayReader(Value array)
      : in_(array.as_bytes()), size_(in_.get<std::uint32_t>()), lower_bound_(in_.get<std::int32_t>()) {}

  [[nodiscard]] std::uint32_t size() const { return size_; }
  [[nodiscard]] std::int32_t lower_bound() const { return lower_bound_; }
  [[nodiscard]] bool done() const { return in_.rest().empty(); }
  Value next() { return unpack_value(in_); }

 private:
  Decoder in_;
  std::uint32_t size_;
  std::int32_t lower_bound_;
};

[[nodiscard]] std::vector<Value> array_elements(Value array);
// NULL outside its bounds. It takes constant time if all elements are words.
[[nodiscard]] Value element_at(TypeId element, Value array, std::int64_t subscript);
// Changes the bytes of an array, if that takes constant time: it adds a last element, or replaces one of only
// words.
[[nodiscard]] bool set_in_place(TypeId element, Bytes& array, std::int64_t subscript, Value value);

// What io.h does for an array of `element`.
[[nodiscard]] Value parse_array_text(Type element, std::string_view text, const FormatContext& context,
                                     Arena& arena);
[[nodiscard]] Value parse_array_binary(Type element, ByteView bytes, const FormatContext& context,
                                       Arena& arena);
void write_array_text(TypeId element, Value array, const FormatContext& context, Bytes& out);
void write_array_binary(TypeId element, Value array, const FormatContext& context, Bytes& out);

}  // namespace tideline::sql
