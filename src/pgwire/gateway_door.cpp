#include "pgwire/gateway_door.h"

#include "pgwire/login.h"

namespace tideline::pgwire {
namespace {

Result<Greeting> read_greeting(Link& link, GatewayProof proof, const TlsContext* tls, HandshakeQueue& queue,
                               Instant& deadline) {
  Stream& stream = link.stream();
  Greeting greeting;
  TRY(stream.write(tls != nullptr ? "S" : "N", deadline));
  if (tls != nullptr) {
    TRY(stream.await_input(deadline));
    // A pass takes no turn: it is cheap, and its client is waiting to pay.
    if (proof == GatewayProof::kCertificate && !await_turn(link, queue, deadline))
      return fail(ErrorCode::kUnavailable, "the gateway has hung up");
    greeting.gateway = TRY(stream.accept_gateway_tls(*tls, proof, deadline));
  }
  std::array<char, sizeof(std::uint32_t)> size{};
  TRY(stream.read_exactly(size, deadline));
  if (load<std::uint32_t>(size.data()) > kMaxHelloBytes) return fail(malformed_message());
  Bytes hello(load<std::uint32_t>(size.data()), '\0');
  TRY(stream.read_exactly(hello, deadline));
  greeting.hello = TRY(decode_fields<Hello>(hello));
  if (proof == GatewayProof::kPass && greeting.hello.purpose != Hello::Purpose::kResume)
    return fail(ErrorCode::kDenied, "a pass is only for resuming");
  return greeting;
}

}  // namespace

std::unexpected<Diagnostic> not_now(std::string_view reason) {
  return fatal(sql::sqlstate::kCannotConnectNow, std::string(reason));
}

Outcome<Greeting> greet_gateway(Link& link, GatewayProof proof, const TlsContext* tls, HandshakeQueue& queue,
                                Instant& deadline) {
  // Bytes that came before the handshake would pass for encrypted ones.
  if (!link.inbox().empty())
    return fatal(sql::sqlstate::kProtocolViolation, "received unencrypted data after a gateway's request");
  if (tls == nullptr && !link.stream().peer().is_loopback()) {
    return fatal(sql::sqlstate::kInvalidAuthorization,
                 "this node has no certificate, so it takes gateways only over loopback");
  }
  Result<Greeting> greeting = read_greeting(link, proof, tls, queue, deadline);
  if (!greeting) {
    link.stream().shutdown();
    return not_now(greeting.error().message);
  }
  link.speak_in_frames(greeting->hello.cancel_secret);
  return *std::move(greeting);
}

Outcome<Redeemed> redeem(Link& link, sql::Engine& engine, const Hello& hello,
                         const sql::Tickets::Holder& holder) {
  auto ticket = engine.tickets()->redeem(hello.ticket, holder);
  if (!ticket && ticket.error().code != ErrorCode::kNotFound) return not_now(ticket.error().message);
  if (!ticket) {
    TRY(engine.prove_refusal());  // A deposed primary may never have heard of the ticket.
    return std::unexpected(cannot_resume(
        "it was ended, its role has changed, or the shard has been rolled back or has accepted a loss"));
  }
  if (hello.state_bytes > kMaxStateBytes)
    return std::unexpected(cannot_resume("its prepared statements and settings are too large"));
  Bytes state(hello.state_bytes, '\0');
  if (const Result<> read = link.stream().read_exactly(state, holder.deadline); !read)
    return not_now(read.error().message);
  auto resumption = Resumption::of(hello, state, **ticket);
  if (!resumption) return std::unexpected(cannot_resume(resumption.error().message));
  link.gateway()->go_on_from(resumption->place.answered, hello.received);
  return Redeemed{*std::move(ticket), *std::move(resumption)};
}

}  // namespace tideline::pgwire
