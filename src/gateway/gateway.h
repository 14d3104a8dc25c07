// One address for a shard's clients. Their sessions outlast any change of primary. See README.md.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "runtime/net.h"

namespace tideline::gateway {

struct Options {
  Address listen;
  std::optional<Address> read_listen;  // Its sessions go to the standbys.
  std::vector<Address> nodes;          // Their addresses for clients. They tell of any other members.
  // With a gateway's certificate. Without it, clients and nodes must all be on loopback.
  std::shared_ptr<TlsContext> tls;
  std::size_t max_connections = 10'000;
  // For all buffers that outgrow kFreeBufferBytes, and for the state of sessions.
  std::uint64_t memory_bytes = kGiB;
  Duration patience = 30s;  // How long a client waits for a primary.
  Duration login_timeout = 10s;
};

struct Stats {
  std::uint64_t connections = 0;  // Open now.
  std::uint64_t waiting = 0;      // For a primary, now.
  std::uint64_t memory_bytes = 0;
  std::uint64_t nodes_heard = 0;
  std::optional<Address> primary;
  std::uint64_t timeline = 0;
  bool draining = false;
  // These count since the start.
  std::uint64_t logins = 0;
  std::uint64_t refused = 0;
  std::uint64_t relayed = 0;             // To a primary of 0.6.
  std::uint64_t moves = 0;               // Sessions that resumed,
  std::uint64_t moves_with_receipt = 0;  // and those of them whose commit was answered from its receipt.
  std::uint64_t unmoved = 0;             // Sessions that ended with their link.
  Duration paused{};                     // By all moves together.
};

// Thread-safe. Destruction cuts every connection.
class Gateway {
 public:
  static Result<std::unique_ptr<Gateway>> start(Options options);
  virtual ~Gateway() = default;

  // Stops listening, so that a successor can, and closes each session once all that it has asked is answered
  // and it is outside a transaction. True if none is left by the deadline.
  virtual bool drain(Instant deadline) = 0;

  [[nodiscard]] virtual Address address() const = 0;
  [[nodiscard]] virtual std::optional<Address> read_address() const = 0;
  [[nodiscard]] virtual Stats stats() const = 0;
};

}  // namespace tideline::gateway
