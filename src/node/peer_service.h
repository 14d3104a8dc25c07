// The answering side of node/messages.h.
#pragma once

#include "node/context.h"

namespace tideline {

// It answers in every state, and never waits for the role thread to answer a fence.
[[nodiscard]] std::unique_ptr<PeerService> serve_members(Context& node);

// Has the role thread stand for election, and waits until this node leads or has failed to.
[[nodiscard]] Result<> take_over(Context& node, Mandate mandate);

}  // namespace tideline
