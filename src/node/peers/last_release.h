#pragma once

#include "node/peers/peers.h"
#include "node/peers/record_cache.h"

namespace tideline {

// kUnsupported if the member runs 0.4.0, and kUnavailable if it does not answer.
[[nodiscard]] Result<> require_upgraded(const Config& config, const PeerIdentity& self, const Member& member,
                                        const std::stop_token& stop);

// Makes the shard record one that 0.4.0 cannot read. Unless `known_gone`, every member must first show that
// it runs a later release.
[[nodiscard]] Result<> shut_out_last_release(const Config& config, const Peers& peers, RecordCache& records,
                                             bool known_gone, const std::stop_token& stop);

}  // namespace tideline
