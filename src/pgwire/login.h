// A connection's first steps: encryption, the startup packet, and the password.
#pragma once

#include <variant>

#include "pgwire/handshake_queue.h"
#include "pgwire/link.h"
#include "pgwire/requests.h"
#include "sql/engine.h"
#include "sql/error.h"

namespace tideline::pgwire {

inline constexpr sql::SqlState kInvalidPassword = "28P01";

struct CancelRequest {
  std::uint32_t session_id = 0;
  std::uint32_t secret = 0;
};

struct StartupPacket {
  ByteView bytes;  // Valid until the next read.
  bool encrypted = false;
};
struct GatewayRequest {
  GatewayProof proof;
};

using Opening = std::variant<StartupPacket, CancelRequest, GatewayRequest>;

// Starts TLS if the client asks and `tls` is not null. Refuses a plaintext login off loopback.
// The deadline moves by the time spent in the queue.
[[nodiscard]] Outcome<Opening> read_opening(Link& link, const TlsContext* tls, HandshakeQueue& queue,
                                            Instant& deadline);

// Fails if the client has hung up meanwhile.
[[nodiscard]] Outcome<> await_turn(Link& link, HandshakeQueue& queue, Instant& deadline);

// Its replies are buffered.
[[nodiscard]] Outcome<sql::Login> accept_startup(Link& link, ByteView packet, std::string client_address);

// An unknown user goes through the same steps as a known one, and fails with the same error. On
// success the last replies are buffered, not yet sent.
[[nodiscard]] Outcome<sql::Role> authenticate(Link& link, sql::Engine& engine, const std::string& user,
                                              Bytes binding, ByteView decoy_secret, Instant deadline);

}  // namespace tideline::pgwire
