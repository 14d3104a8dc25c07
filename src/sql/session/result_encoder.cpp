#include "sql/session/result_encoder.h"

#include <algorithm>

namespace tideline::sql {
namespace {

constexpr std::size_t kMaxRowBytes = 256 * kMiB;

WireFormat format_of(std::span<const WireFormat> formats, std::size_t column) {
  return formats.empty() ? WireFormat::kText : formats[std::min(column, formats.size() - 1)];
}

}  // namespace

const std::vector<ColumnDescription>& ResultEncoder::describe(std::span<const OutputColumn> columns,
                                                              std::span<const WireFormat> formats) {
  description_.resize(columns.size());
  for (std::size_t i = 0; i < columns.size(); ++i) {
    const OutputColumn& column = columns[i];
    description_[i] = {column.name,
                       column.table,
                       column.column_number,
                       shown_oid(column.type.id),
                       declared_length(column.type.id),
                       column.type.modifier,
                       format_of(formats, i)};
  }
  return description_;
}

ByteView ResultEncoder::encode(std::span<const OutputColumn> columns, std::span<const WireFormat> formats,
                               const Value* row) {
  row_.clear();
  Encoder out(row_);
  out.put(std::byteswap(static_cast<std::uint16_t>(columns.size())));
  for (std::size_t i = 0; i < columns.size(); ++i) {
    out.put(std::int32_t{-1});
    if (row[i].is_null()) continue;
    const std::size_t start = row_.size();
    if (format_of(formats, i) == WireFormat::kText) {
      write_text(columns[i].type.id, row[i], context_, row_);
    } else {
      write_binary(columns[i].type.id, row[i], context_, row_);
    }
    store(row_.data() + start - sizeof(std::int32_t),
          std::byteswap(static_cast<std::uint32_t>(row_.size() - start)));
    if (row_.size() <= kKeptBytes) continue;
    context_.check_interrupts();
    // The connection makes a copy.
    memory_.resize(std::max(memory_.bytes(), row_.capacity() + row_.size()));
    if (row_.size() > kMaxRowBytes)
      throw SqlError(sqlstate::kLimitExceeded, "a row of the result is larger than {} MiB",
                     kMaxRowBytes / kMiB);
  }
  return row_;
}

}  // namespace tideline::sql
