#pragma once

#include "sql/client.h"
#include "sql/exec/execution.h"

namespace tideline::sql {

// Puts columns and rows into the forms that a Client takes. Each result lasts until the next of its kind.
// `formats` has none, one for all columns, or one for each.
class ResultEncoder {
 public:
  explicit ResultEncoder(const FormatContext& context) : context_(context) {}

  const std::vector<ColumnDescription>& describe(std::span<const OutputColumn> columns,
                                                 std::span<const WireFormat> formats = {});
  ByteView encode(std::span<const OutputColumn> columns, std::span<const WireFormat> formats,
                  const Value* row);
  void release_large_buffer() {
    if (row_.capacity() > kMiB) Bytes().swap(row_);
  }

 private:
  const FormatContext& context_;
  std::vector<ColumnDescription> description_;
  Bytes row_;
};

}  // namespace tideline::sql
