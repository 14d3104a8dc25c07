// gateway.toml: a gateway's settings. It shares none with the nodes, since it may have none of their secrets.
#pragma once

#include "gateway/gateway.h"

namespace tideline::cli {

inline constexpr std::string_view kGatewayName = "gateway";  // Of a local shard's process.
inline constexpr std::string_view kGatewayFile = "gateway.toml";

struct GatewayFile {
  // Each of `overrides` is KEY=VALUE. Paths count from the file's folder.
  [[nodiscard]] static Result<GatewayFile> load(const Path& file,
                                                const std::vector<std::string>& overrides = {});

  gateway::Options options;  // Without `tls`.
  TlsFiles tls;
  std::optional<Address> admin_listen;
  Path monitor_token_file;
  Duration drain_time = 30s;

  [[nodiscard]] bool uses_tls() const { return !tls.certificate.empty(); }
};

// Also makes the token that opens its metrics. The gateway takes three ports in a row.
[[nodiscard]] Result<> write_gateway_file(const Path& folder, const Address& listen,
                                          const std::vector<Address>& nodes, bool has_tls);

}  // namespace tideline::cli
