// The port that PostgreSQL's clients connect to.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "runtime/net.h"

namespace tideline::sql {
class Engine;
}

namespace tideline::pgwire {

struct ServerOptions {
  Address listen;
  // Without it, only clients on loopback get in. With it, the others must use it.
  std::shared_ptr<TlsContext> tls;
  std::size_t max_connections = 2000;
  Duration login_timeout = 10s;
  // A client whose machine acknowledges nothing for this long has vanished.
  Duration silence_limit = 60s;
  // Large messages that all connections together may be receiving; more are refused with 53200.
  std::uint64_t large_message_memory_bytes = 256 * kMiB;
  // Any secret that the shard's nodes share and keep. It gives unknown users salts that are the same
  // on every node and after a restart, as real users' are. It also signs gateways' tickets. Empty: a random
  // one.
  std::string decoy_secret;
};

// What gateways are told of the shard.
struct ShardFacts {
  std::uint64_t timeline = 0;
  Address primary;
  std::vector<Address> members;
  bool may_keep_receipts = false;  // Every member knows their pages.
  Bytes era;                       // See sql::Tickets::lead().
};

struct ServerStats {
  std::uint64_t sessions = 0;  // Open now. The others count since the start.
  std::uint64_t logins = 0;
  std::uint64_t failed_logins = 0;
  std::uint64_t refused = 0;  // For a limit, or while no engine was attached.
  std::uint64_t resumed = 0;  // Sessions that a gateway has moved here.
  bool open = false;          // Whether clients are let in now.
};

// Listens for as long as it lives, while engines come and go. A `reason` is shown to the clients
// that are turned away, such as "node n2 is rewinding". Thread-safe.
class Server {
 public:
  static Result<std::unique_ptr<Server>> start(ServerOptions options);
  virtual ~Server() = default;

  // Lets clients in, also after drain(). Detach before destroying the engine or attaching another.
  virtual void attach(sql::Engine& engine) = 0;

  // Before the first attach(). Until then no gateway is served. It is called from any thread.
  virtual void describe_shard_by(std::function<ShardFacts()> facts) = 0;

  // Logins are completed no sooner than this; a past time lets them go. They then learn whether the
  // node takes writes as of that moment.
  virtual void hold_logins(Instant until) = 0;

  // Refuses logins with 57P03, and closes each session once it is outside a transaction and has been
  // sent all its answers. At the deadline it rolls back the transactions still open, but commits
  // under way are still answered. So the log must go on being saved meanwhile. True when every
  // session is gone, or rests behind a gateway and starts nothing more; follow it with detach() or attach().
  virtual bool drain(std::string reason, Instant deadline) = 0;
  // The same, but it rolls nothing back. A long wait belongs here, since drain() holds detach() up.
  virtual bool await_rest(std::string reason, Instant deadline) = 0;

  // Refuses logins with 57P03, cuts every session off, and returns when nothing uses the engine.
  // Without an engine, it only changes the reason.
  virtual void detach(std::string reason) = 0;

  [[nodiscard]] virtual Address address() const = 0;
  [[nodiscard]] virtual ServerStats stats() const = 0;
};

}  // namespace tideline::pgwire
