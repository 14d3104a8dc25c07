#include "replication/handshake.h"

#include "base/crypto.h"
#include "base/ids.h"

namespace tideline {
namespace {

constexpr MessageType kHandshake = 0;
constexpr std::size_t kNonceBytes = 16;

Bytes proof_of(ByteView side, const PeerIdentity& self, ByteView hello, ByteView challenge) {
  Bytes text;
  Encoder(text).put_sized(side).put_sized(hello).put_sized(challenge);
  return hmac_sha256(self.secret, text);
}

Bytes nonce_of(const PeerIdentity& self) {
  Bytes nonce = random_hex(kNonceBytes);
  Encoder(nonce).put(self.incarnation).put(self.features);
  return nonce;
}

Result<> check_proof(ByteView given, ByteView expected) {
  if (same_secret(given, expected)) return {};
  return fail(ErrorCode::kDenied, "the two ends have different shard secrets; give both the shard's secret");
}

// Late log is fetched over another conduit, which is better than cutting a busy one's window at each hiccup.
// Probes keep the usual pace too, so that they still show a lossy link as clients feel it.
bool holds_commits_up(Purpose purpose) {
  return purpose == Purpose::kStream || purpose == Purpose::kStreamEcho;
}

}  // namespace

Result<> Handshake::read_nonce(ByteView nonce, const PeerIdentity& self, PeerConnection& connection) {
  Decoder in(nonce);
  in.get_raw(2 * kNonceBytes);
  connection.peer_incarnation_ = in.get<Incarnation>();
  connection.features_ = self.features & in.get<std::uint64_t>();
  if (connection.both_have(Feature::kRelease6)) return {};
  return fail(ErrorCode::kUnsupported, "{} runs 0.5.0 or earlier; upgrade every node to 0.6.0 first",
              connection.peer_name_.empty() ? "this tool" : connection.peer_name_);
}

Result<Bytes> Handshake::timed_call(PeerConnection& connection, ByteView payload, Instant deadline) {
  const Instant began = now();
  auto answer = connection.call(kHandshake, payload, deadline);
  connection.round_trip_ = now() - began;
  return answer;
}

Result<> Handshake::as_client(PeerConnection& connection, const PeerIdentity& self, Purpose purpose,
                              Instant deadline) {
  Bytes hello;
  Encoder(hello).put(purpose).put_sized(self.shard_id).put_sized(self.name).put_sized(nonce_of(self));
  const Bytes challenge = TRY(connection.call(kHandshake, hello, deadline));
  const Bytes proof = TRY(timed_call(connection, proof_of("client", self, hello, challenge), deadline));
  TRY(check_proof(proof, proof_of("server", self, hello, challenge)));
  Decoder in(challenge);
  connection.peer_name_ = in.get_sized();
  TRY(read_nonce(in.get_sized(), self, connection));
  connection.payload_limit_ = kMaxMessageBytes;
  if (holds_commits_up(purpose)) connection.stream_->resend_soon();
  return {};
}

Result<> Handshake::as_server(PeerConnection& connection, const PeerIdentity& self,
                              const std::function<Result<>(Purpose)>& admit, Instant deadline) {
  const Credit credit =
      self.tls ? TRY(connection.stream_->accept_member_tls(*self.tls, deadline)) : Credit::kGood;
  const Message hello = TRY(connection.receive(deadline));
  if (credit != Credit::kGood)
    return fail(ErrorCode::kDenied,
                "the caller's certificate is revoked, or is not from the shard's authority");
  Decoder in(hello.payload);
  const auto purpose = in.get<Purpose>();
  const ByteView shard_id = in.get_sized();
  const ByteView name = in.get_sized();
  const ByteView nonce = in.get_sized();
  if (hello.type != kHandshake || !in.finished()) return fail(ErrorCode::kCorrupt, "malformed peer greeting");
  if (shard_id != self.shard_id) {
    return fail(ErrorCode::kDenied, "the node at this address belongs to another shard; check the address");
  }

  Bytes challenge;
  Encoder(challenge).put_sized(self.name).put_sized(nonce_of(self));
  const Bytes proof = TRY(timed_call(connection, challenge, deadline));
  TRY(check_proof(proof, proof_of("client", self, hello.payload, challenge)));
  connection.peer_name_ = name;
  TRY(read_nonce(nonce, self, connection));
  connection.payload_limit_ = kMaxMessageBytes;
  TRY(admit(purpose));
  if (holds_commits_up(purpose)) connection.stream_->resend_soon();
  return connection.send(kHandshake, proof_of("server", self, hello.payload, challenge), deadline);
}

}  // namespace tideline
