// COPY's text, CSV and binary formats. They know nothing of tables or connections.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/error.h"
#include "sql/expr/context.h"
#include "sql/parser/nodes.h"

namespace tideline::sql {

struct CopyColumn {
  std::string name;
  Type type;
};

class CopyReader {
 public:
  virtual ~CopyReader() = default;
  // One value for each column, valid until the next call and while `arena` is not reset. False once
  // all input is consumed. An error's context names the line and the column.
  virtual bool next(std::span<Value> row, Arena& arena) = 0;
  // Of the row last read, for an error that it causes later.
  [[nodiscard]] virtual std::uint64_t line() const = 0;
};

[[nodiscard]] inline std::string copy_context(std::string_view table, std::uint64_t line) {
  return fmt::format("COPY {}, line {}", table, line);
}

// Each call appends at most one CopyData's worth to `out`.
class CopyWriter {
 public:
  virtual ~CopyWriter() = default;
  virtual void header(Bytes& out) = 0;
  virtual void row(std::span<const Value> row, Bytes& out) = 0;
  virtual void trailer(Bytes& out) = 0;
};

// Gives the next piece of input, valid until the next call, or nothing at the end.
using CopySource = std::function<std::optional<ByteView>()>;

// `options` are the DefElems of a CopyStmt. These throw for a wrong option, and read no input.
[[nodiscard]] bool copy_is_binary(NodeList options);
[[nodiscard]] std::unique_ptr<CopyReader> make_copy_reader(NodeList options, std::string table,
                                                           std::vector<CopyColumn> columns,
                                                           Environment& environment, CopySource source);
[[nodiscard]] std::unique_ptr<CopyWriter> make_copy_writer(NodeList options, std::vector<CopyColumn> columns,
                                                           Environment& environment);

}  // namespace tideline::sql
