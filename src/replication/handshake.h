// Opens a peer connection. Internal to this folder.
//
//   client: purpose, shard id, name, nonce     server: name, nonce
//   client: proof                              server: proof, or an error
//
// A nonce ends with its sender's incarnation and features; fields may be added after that.
// A proof is an HMAC, under the shard's secret, of the prover's side and the first two messages. The
// server proves itself second, so a stranger who connects learns nothing to guess the secret from.
#pragma once

#include <functional>

#include "replication/peer.h"

namespace tideline {

class Handshake {
 public:
  [[nodiscard]] static Result<> as_client(PeerConnection& connection, const PeerIdentity& self,
                                          Purpose purpose, Instant deadline);
  // Asks `admit` about the purpose of an authenticated client.
  [[nodiscard]] static Result<> as_server(PeerConnection& connection, const PeerIdentity& self,
                                          const std::function<Result<>(Purpose)>& admit, Instant deadline);

 private:
  static Result<Bytes> timed_call(PeerConnection& connection, ByteView payload, Instant deadline);
  static Result<> read_nonce(ByteView nonce, const PeerIdentity& self, PeerConnection& connection);
};

}  // namespace tideline
