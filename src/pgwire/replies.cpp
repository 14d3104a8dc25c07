#include "pgwire/replies.h"

#include "pgwire/requests.h"

namespace tideline::pgwire {

void Replies::authentication(AuthenticationStep step, ByteView data) {
  message('R').int32(std::to_underlying(step)).bytes(data);
}

void Replies::negotiate_version(std::span<const std::string> unknown_extensions) {
  MessageWriter out = message('v');
  out.int32(kProtocolVersion).int32(unknown_extensions.size());
  for (const std::string& name : unknown_extensions) out.text(name);
}

void Replies::parameter_description(std::span<const std::uint32_t> types) {
  MessageWriter out = message('t');
  out.int16(types.size());
  for (const std::uint32_t type : types) out.int32(type);
}

void Replies::row_description(std::span<const sql::ColumnDescription> columns) {
  MessageWriter out = message('T');
  out.int16(columns.size());
  for (const sql::ColumnDescription& column : columns) {
    out.text(column.name).int32(column.table_oid).int16(column.column_number);
    out.int32(column.type_oid).int16(column.type_size).int32(column.type_modifier);
    out.int16(std::to_underlying(column.format));
  }
}

void Replies::clear() {
  constexpr std::size_t kKeptBytes = 256 * kKiB;
  out_.clear();
  if (out_.capacity() > kKeptBytes) out_.shrink_to_fit();
}

void Replies::diagnostic(char type, const Diagnostic& diagnostic) {
  MessageWriter out = message(type);
  const auto field = [&](char code, std::string_view value) {
    if (!value.empty()) out.byte(code).text(value);
  };
  field('S', diagnostic.severity);
  field('V', diagnostic.severity);
  field('C', diagnostic.sqlstate);
  field('M', diagnostic.message);
  field('D', diagnostic.detail);
  field('H', diagnostic.hint);
  if (diagnostic.position > 0) field('P', std::to_string(diagnostic.position));
  field('W', diagnostic.context);
  field('t', diagnostic.table);
  field('c', diagnostic.column);
  field('n', diagnostic.constraint);
  field('R', diagnostic.routine);
  out.byte('\0');
}

void Replies::copy_start(char type, sql::WireFormat format, std::size_t columns) {
  MessageWriter out = message(type);
  out.byte(static_cast<char>(format)).int16(columns);
  for (std::size_t i = 0; i < columns; ++i) out.int16(std::to_underlying(format));
}

}  // namespace tideline::pgwire
