// The answering side of node/peers/messages.h.
#pragma once

#include "node/parts/links.h"
#include "node/parts/service.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"

namespace tideline {

// It answers in every state, and never waits for the role thread to answer a fence.
[[nodiscard]] std::unique_ptr<PeerService> serve_members(Storage& storage, Standing& standing, Links& links,
                                                         Service& service);

// Has the role thread stand for election, and waits until this node leads or has failed to.
[[nodiscard]] Result<> take_over(Standing& standing, Links& links, Mandate mandate,
                                 const Losses& losses = {});

}  // namespace tideline
