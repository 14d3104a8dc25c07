#pragma once

#include "node/peers/peers.h"

namespace tideline {

// More than a jumbo frame. As a probe's payload, every release ignores it.
[[nodiscard]] Bytes large_packet();

// A member's part in the trial below. Standbys open the connections that carry log, and a proxy or a firewall
// may treat those differently.
[[nodiscard]] Result<> fetch_large_packet(Peers& peers, const Member& from, const std::stop_token& stop);

// Whether this node's link passes only small packets, as with a wrong MTU: no member gets a large one on both
// its own connection and this node's, while two answer many small probes that were sent after it. It counts
// answers, so no stall can pass for that.
[[nodiscard]] bool drops_large_packets(Peers& peers, const std::vector<Member>& members,
                                       const std::stop_token& stop);

}  // namespace tideline
