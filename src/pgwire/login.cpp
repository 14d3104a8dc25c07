#include "pgwire/login.h"

#include "base/scram.h"

namespace tideline::pgwire {
namespace {

using namespace std::string_view_literals;
using sql::sqlstate::kInvalidAuthorization;
using sql::sqlstate::kProtocolViolation;

Diagnostic ending_login(const Error& failure) {
  switch (failure.code) {
    case ErrorCode::kTimeout:
      return fatal(sql::sqlstate::kQueryCanceled, "the login was not completed in time").error();
    case ErrorCode::kInvalid:
      return fatal(kProtocolViolation, failure.message).error();
    default:
      return fatal(sql::sqlstate::kCannotConnectNow, "the login was interrupted: " + failure.message).error();
  }
}

template <class T>
Outcome<T> in_login(Result<T> result) {
  if (!result) return std::unexpected(ending_login(result.error()));
  if constexpr (std::is_void_v<T>) {
    return {};
  } else {
    return *std::move(result);
  }
}

Outcome<> start_tls(Link& link, const TlsContext& tls, HandshakeQueue& queue, Instant& deadline) {
  // Bytes that came before the handshake would pass for encrypted ones.
  if (!link.inbox().empty()) return fatal(kProtocolViolation, "received unencrypted data after SSL request");
  TRY(in_login(link.stream().write("S", deadline)));
  auto started = link.stream().await_input(deadline);
  if (started) {
    TRY(await_turn(link, queue, deadline));
    started = link.stream().start_tls_server(tls, deadline);
  }
  if (!started) link.stream().shutdown();
  return in_login(std::move(started));
}

// False if the client did not open with a handshake.
Outcome<bool> start_direct_tls(Link& link, const TlsContext& tls, HandshakeQueue& queue, Instant& deadline) {
  const ByteView hello = TRY(in_login(link.inbox().take_handshake(deadline)));
  if (hello.empty()) return false;
  TRY(await_turn(link, queue, deadline));
  auto started = link.stream().accept_direct_tls(tls, hello, deadline);
  if (!started) link.stream().shutdown();
  TRY(in_login(std::move(started)));
  return true;
}

Outcome<> require_privacy(Link& link, bool encrypted, bool has_tls) {
  const Address peer = link.stream().peer();
  if (encrypted || peer.is_loopback()) return {};
  return fatal(kInvalidAuthorization, fmt::format("connections from {} must use TLS", peer.host),
               has_tls ? "Connect with sslmode=verify-full and the shard's authority as sslrootcert."
                       : "This node has no certificate. Configure one, or connect over loopback.");
}

Outcome<ByteView> ask(Link& link, AuthenticationStep step, ByteView data, Instant deadline) {
  link.replies().authentication(step, data);
  TRY(in_login(link.send(deadline)));
  const Message answer = TRY(in_login(link.inbox().read_login_message(deadline)));
  if (answer.type != 'p') return fatal(kProtocolViolation, "expected a SASL response");
  return answer.body;
}

}  // namespace

// The wait is the node's doing, so it does not count against the client's time.
Outcome<> await_turn(Link& link, HandshakeQueue& queue, Instant& deadline) {
  const Instant began = now();
  queue.await_turn();
  if (deadline != kNever) deadline += now() - began;
  // Otherwise clients that give up and try again could keep the queue full of handshakes for nobody.
  if (!link.stream().hung_up()) return {};
  link.stream().shutdown();
  return fatal(sql::sqlstate::kCannotConnectNow, "the client has hung up");
}

Outcome<sql::Login> accept_startup(Link& link, ByteView packet, std::string client_address) {
  Startup startup = TRY(decode_startup(packet));
  if (startup.newer_version || !startup.unknown_extensions.empty()) {
    link.replies().negotiate_version(startup.unknown_extensions);
  }
  startup.login.client_address = std::move(client_address);
  return std::move(startup.login);
}

Outcome<Opening> read_opening(Link& link, const TlsContext* tls, HandshakeQueue& queue, Instant& deadline) {
  bool encrypted = false;
  // A repeated request falls through, and is refused as an unknown protocol.
  bool asked_for_tls = false;
  bool asked_for_gss = false;
  if (tls != nullptr) encrypted = asked_for_tls = TRY(start_direct_tls(link, *tls, queue, deadline));
  while (true) {
    const ByteView packet = TRY(in_login(link.inbox().read_opening(deadline)));
    Fields in(packet);
    const auto code = in.number<std::uint32_t>();
    if (code == kCancelRequest) {
      const CancelRequest request{in.number<std::uint32_t>(), in.number<std::uint32_t>()};
      if (!in.finish()) return fatal(kProtocolViolation, "invalid cancel request");
      return request;
    }
    if (code == kGatewayRequest && !encrypted) return GatewayRequest{GatewayProof::kCertificate};
    if (code == kGatewayPassRequest && !encrypted) return GatewayRequest{GatewayProof::kPass};
    const bool wants_tls = code == kTlsRequest && !std::exchange(asked_for_tls, true);
    const bool wants_gss = code == kGssRequest && !std::exchange(asked_for_gss, true);
    if (wants_tls && tls != nullptr) {
      TRY(start_tls(link, *tls, queue, deadline));
      encrypted = true;
    } else if (wants_tls || wants_gss) {
      TRY(in_login(link.stream().write("N", deadline)));
    } else {
      TRY(require_privacy(link, encrypted, tls != nullptr));
      return StartupPacket{packet, encrypted};
    }
  }
}

Outcome<sql::Role> authenticate(Link& link, sql::Engine& engine, const std::string& user, Bytes binding,
                                ByteView decoy_secret, Instant deadline) {
  const auto found = engine.find_role(user);
  if (!found) return fatal(sql::sqlstate::kCannotConnectNow, found.error().message);
  const sql::Role role = found->value_or(sql::Role{});
  // Both are worked out for every user, so that the time taken says little.
  const ScramVerifier decoy = ScramVerifier::decoy(user, decoy_secret);
  ScramExchange exchange(ScramVerifier::parse(role.verifier).value_or(decoy));

  const ByteView offer = binding.empty() ? "SCRAM-SHA-256\0\0"sv : "SCRAM-SHA-256-PLUS\0SCRAM-SHA-256\0\0"sv;
  Fields first(TRY(ask(link, AuthenticationStep::kMechanisms, offer, deadline)));
  const std::string_view mechanism = first.text();
  const ByteView client_first = first.bytes(first.number<std::uint32_t>());
  const bool bound = !binding.empty() && mechanism == "SCRAM-SHA-256-PLUS";
  if (!first.finish() || (!bound && mechanism != "SCRAM-SHA-256")) {
    return fatal(kProtocolViolation, "the client did not start a SCRAM-SHA-256 exchange");
  }
  exchange.offered_binding(std::move(binding), bound);
  const std::string challenge = TRY(in_login(exchange.challenge(client_first)));
  const ByteView client_final = TRY(ask(link, AuthenticationStep::kChallenge, challenge, deadline));
  const auto verdict = exchange.verify(client_final);
  if (!verdict && verdict.error().code == ErrorCode::kDenied) {
    TRY(engine.prove_refusal());
    return fatal(kInvalidPassword, fmt::format("password authentication failed for user \"{}\"", user));
  }
  const std::string proof = TRY(in_login(verdict));
  // Before kOk, after which libpq would not try its next host.
  if (!role.can_login) TRY(engine.prove_refusal());
  link.replies().authentication(AuthenticationStep::kProof, proof);
  link.replies().authentication(AuthenticationStep::kOk);
  if (!role.can_login) {
    return fatal(kInvalidAuthorization, fmt::format("role \"{}\" is not permitted to log in", user));
  }
  return role;
}

}  // namespace tideline::pgwire
