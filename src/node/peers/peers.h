// The asking side of node/peers/messages.h.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "log/source.h"
#include "node/config/config.h"
#include "node/peers/messages.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline {

// The answers so far to one question that was put to several nodes.
struct Canvass {
  std::vector<NodeReport> reports;
  std::map<std::string, Error> failures;
};

struct Question {
  Request request = Request::kProbe;
  Bytes payload;
  Duration patience{};
  // Once this holds, the others get only a moment more. Optional.
  std::function<bool(const Canvass&)> enough;
};

// Thread-safe. It keeps a connection to each member open between calls.
class Peers {
 public:
  Peers(const Config& config, PeerIdentity self) : config_(config), self_(std::move(self)) {}

  [[nodiscard]] const PeerIdentity& self() const { return self_; }

  // Asks all but this node at once. A stop request ends the wait at once, however a peer hangs.
  [[nodiscard]] Canvass canvass(const std::vector<Member>& members, const Question& question,
                                const std::stop_token& stop);
  [[nodiscard]] Result<NodeReport> ask(const Member& member, const Question& question,
                                       const std::stop_token& stop);
  [[nodiscard]] Result<Bytes> call(const Member& member, Request request, ByteView payload, Instant deadline,
                                   const std::stop_token& stop);
  [[nodiscard]] Result<NodeReport> call_for_report(const Member& member, Request request, ByteView payload,
                                                   Instant deadline, const std::stop_token& stop);
  // Who last answered at the member's address, if anyone has.
  [[nodiscard]] std::optional<Incarnation> last_seen(const Member& member);
  // Renews the connections in the background, so that an election need not wait for handshakes.
  void keep_warm(const std::vector<Member>& members);
  // The member's log, unverified.
  [[nodiscard]] std::unique_ptr<LogSource> log_of(Member member, std::stop_token stop);

 private:
  struct Errand {
    std::atomic<bool> done = false;
    Task thread;
  };
  void run_errand(std::function<void(const std::stop_token&)> errand);

  const Config& config_;
  const PeerIdentity self_;
  Mutex mutex_;
  std::map<std::string, std::unique_ptr<PeerConnection>> idle_;  // By address. Guarded by mutex_.
  std::map<std::string, Incarnation> seen_;                      // Likewise.
  Mutex errands_mutex_;
  std::list<Errand> errands_;  // They may outlive their canvass. Guarded by errands_mutex_.
};

}  // namespace tideline
