#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "replication/peer.h"

namespace tideline {

// Serves one purpose for as long as it lives. Destruction closes its connections and waits for their
// handlers, so a handler must not destroy it. It must not outlive its server.
class PeerService {
 public:
  virtual ~PeerService() = default;
};

// A node's port for its peers: a thread for each connection, at most 1,024. Thread-safe.
class PeerServer {
 public:
  // Runs for each authenticated connection. An error is sent to the peer; then the connection closes.
  using Handler = std::function<Result<>(PeerConnection&, const std::stop_token&)>;

  static Result<std::unique_ptr<PeerServer>> start(PeerIdentity self, const Address& on);
  virtual ~PeerServer() = default;

  // One service for a purpose at a time.
  [[nodiscard]] virtual std::unique_ptr<PeerService> serve(Purpose purpose, Handler handler) = 0;
  [[nodiscard]] virtual Address address() const = 0;
};

}  // namespace tideline
