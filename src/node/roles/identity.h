// Which of several processes with one name is the member: the one that answers at its address. This only
// chooses; what makes the choice safe is the incarnation in the shard's record (shard/README.md).
#pragma once

#include "node/parts/links.h"

namespace tideline {

[[nodiscard]] Result<Incarnation> who_answers(Links& links, const std::string& member,
                                              const std::stop_token& stop);

// For a primary: whether the other end of `stream` may follow it. kDenied for a stray.
[[nodiscard]] Result<> admit_standby(Links& links, const PeerConnection& stream, const std::stop_token& stop);

// For a node that no primary has admitted, before it stands for election. kDenied if it is a stray.
[[nodiscard]] Result<> confirm_own_address(Links& links, const ShardRecord& record,
                                           const std::stop_token& stop);

}  // namespace tideline
