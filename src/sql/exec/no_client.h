#pragma once

#include "sql/client.h"

namespace tideline::sql {

// For the engine's own sessions.
class NoClient final : public Client {
 public:
  Result<> row_description(std::span<const ColumnDescription> /*columns*/) override { return {}; }
  Result<> data_row(ByteView /*body*/) override { return {}; }
  Result<> command_complete(std::string_view /*tag*/) override { return {}; }
  Result<> empty_query() override { return {}; }
  void notice(const Diagnostic& /*notice*/) override {}
  void parameter_status(std::string_view /*name*/, std::string_view /*value*/) override {}
  Result<> copy_in_start(WireFormat /*format*/, std::size_t /*columns*/) override { return {}; }
  Result<std::optional<ByteView>> copy_in_read() override { return std::nullopt; }
  Result<> copy_out_start(WireFormat /*format*/, std::size_t /*columns*/) override { return {}; }
  Result<> copy_out_data(ByteView /*data*/) override { return {}; }
  Result<> copy_out_done() override { return {}; }
  [[nodiscard]] std::uint64_t arrivals() const override { return 0; }
  void disconnect() override {}
};

}  // namespace tideline::sql
