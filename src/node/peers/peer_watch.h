#pragma once

#include <list>

#include "node/common/waiting.h"
#include "node/peers/peers.h"

namespace tideline {

// While the node is busy, keeps asking each member for its report, and times the answers. Thread-safe.
class PeerWatch {
 public:
  // It has connections of its own, so an election never waits behind it.
  PeerWatch(const Config& config, PeerIdentity self) : config_(config), peers_(config, std::move(self)) {}

  // Whom to ask, and whether to. One caller at a time.
  void watch(const std::vector<Member>& members, bool busy);
  // Of those that answered lately.
  [[nodiscard]] std::vector<NodeReport> reports() const;
  [[nodiscard]] Vitals vitals_of(const std::string& name) const;
  [[nodiscard]] std::uint64_t gap_bytes_of(const std::string& name) const;
  // Whether it has a symptom. A standby that is only overloaded is still better passed over.
  [[nodiscard]] bool limping(const std::string& name) const;
  [[nodiscard]] bool too_weak(const std::string& name) const;  // See Vitals.
  // The longest hold-up since the last call that most of this node's links had. One bad peer does not show.
  [[nodiscard]] Duration take_network_delay();
  // How long probes have lately queued on all of its links, and so on this node or its way out.
  [[nodiscard]] Duration queueing() const;

 private:
  struct Link {
    Member member;
    std::optional<NodeReport> report;  // This and the next five are guarded by mutex_.
    Instant answered_at;
    std::optional<Instant> asked_at;
    Duration usual = Duration::max();  // The shortest round trip of late.
    Duration held_up{};
    Duration queueing{};  // A moving average.
    Doorbell bell;
    Task task;
  };

  void ask(Link& link, const std::stop_token& stop);
  [[nodiscard]] bool answers(const Link& link) const;
  // Empty unless it answered lately.
  template <class T>
  [[nodiscard]] T reported(const std::string& name, T NodeReport::* field) const;

  const Config& config_;
  Peers peers_;
  std::atomic<bool> busy_ = false;
  mutable Mutex mutex_;
  Instant suspicious_until_;  // Guarded by mutex_.
  std::list<Link> links_;     // Likewise.
};

}  // namespace tideline
