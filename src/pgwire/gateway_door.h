// The first steps of a gateway's link: its certificate, its Hello, and the ticket of a session that resumes.
#pragma once

#include "pgwire/handshake_queue.h"
#include "pgwire/requests.h"
#include "pgwire/resumable.h"

namespace tideline::pgwire {

struct Greeting {
  GatewayIdentity gateway;  // Empty on a node without TLS.
  Hello hello;
};

// After kGatewayRequest. From then on the link sends frames.
[[nodiscard]] Outcome<Greeting> greet_gateway(Link& link, GatewayProof proof, const TlsContext* tls,
                                              HandshakeQueue& queue, Instant& deadline);

// Has the gateway try again, here or elsewhere.
[[nodiscard]] std::unexpected<Diagnostic> not_now(std::string_view reason);

struct Redeemed {
  std::unique_ptr<sql::Ticket> ticket;
  Resumption resumption;
};
[[nodiscard]] Outcome<Redeemed> redeem(Link& link, sql::Engine& engine, const Hello& hello,
                                       const sql::Tickets::Holder& holder);

}  // namespace tideline::pgwire
