#pragma once

#include "node/peers/peers.h"

namespace tideline {

// Whether this node's link passes only small packets, as with a wrong MTU: no member answers a large probe
// while two answer many small ones that were sent after it. It counts answers, so no stall can pass for that.
[[nodiscard]] bool drops_large_packets(Peers& peers, const std::vector<Member>& members,
                                       const std::stop_token& stop);

}  // namespace tideline
