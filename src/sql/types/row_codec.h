// Stored rows: a version, a column count, a NULL bitmap, every fixed-width value, then the others
// with their lengths. Only changed bytes are logged, so a fixed-width value never moves, NULL or
// not, and a numeric of up to 18 digits keeps its size. Pages carry the checksum.
#pragma once

#include <span>
#include <vector>

#include "sql/types/value.h"

namespace tideline::sql {

// Immutable once built, and then thread-safe.
class RowCodec {
 public:
  // Appends a column. Rows written before it existed read as `missing`. A column that is not
  // `stored`, because the key holds it, takes no space, and decoding leaves its place untouched.
  void add_column(TypeId type, Value missing = {}, bool stored = true);
  // Keeps the place of a column that is gone. It has no value, and new rows hold NULL there.
  void add_dropped_column(TypeId type, bool stored);
  [[nodiscard]] std::size_t size() const { return places_.size(); }

  // Appends to `out`. Takes one value for each column.
  void encode(std::span<const Value> values, Bytes& out) const;
  // Values point into `row` or this codec. Throws XX001 for a malformed row.
  void decode(ByteView row, std::span<Value> values) const;
  // Sets values[c] for each c of `wanted`, which ascends, and leaves the rest.
  void decode(ByteView row, std::span<const std::uint16_t> wanted, std::span<Value> values) const;
  // False if the row holds no value of a dropped column. Else `out` is the same row with NULL for those.
  bool without_dropped(ByteView row, Bytes& out) const;

 private:
  enum class Storage : std::uint8_t {
    kNone,
    kInt8,
    kInt16,
    kInt32,

    kWord,
    kSixteenBytes,
    kNumeric,
    kBytes
  };
  struct Column {
    Storage storage;
    std::uint32_t offset;     // Among the fixed-width values, or the ordinal among the others.
    std::uint32_t fixed_end;  // The size of the fixed-width values up to and including this column.
    bool dropped;
    OwnedValue missing;
  };
  class Reader;

  std::vector<Column> columns_;
  std::vector<std::uint16_t> places_;  // Among columns_, for each value.
  std::uint32_t variable_columns_ = 0;
};

}  // namespace tideline::sql
