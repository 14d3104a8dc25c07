// Calls a node's admin API.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "node/admin/protocol.h"
#include "runtime/net.h"

namespace tideline::admin {

struct Credentials {
  std::string token;                // Only its first line is sent.
  std::shared_ptr<TlsContext> tls;  // Null for plain HTTP.
};

struct CallOptions {
  // A long operation reports progress several times a second, so this bounds only a dead node.
  Duration silence_limit = 10s;
  std::function<void(std::string_view phase, std::uint64_t done_bytes, std::uint64_t total_bytes)>
      on_progress;
  std::stop_token stop;  // Hangs up, which asks the operation to stop.
};

// Gives the operation's result or its own error. kUnavailable or kTimeout if the node did not answer.
[[nodiscard]] Result<Json> call(const Address& node, const Credentials& credentials,
                                std::string_view operation, const Json& arguments,
                                const CallOptions& options = {});

// Whether one of the node's health checks passes. It sends no secret and needs no certificate, so it suits
// another shard's node. kDenied for a node of 0.6.0, which runs but answers no stranger.
[[nodiscard]] Result<bool> probe(const Address& node, std::string_view check, Duration patience);

}  // namespace tideline::admin
