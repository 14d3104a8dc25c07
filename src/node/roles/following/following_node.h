#pragma once

#include "node/parts/links.h"
#include "node/parts/repairs.h"
#include "node/parts/service.h"
#include "node/parts/standing.h"
#include "node/parts/storage.h"
#include "shard/role.h"

namespace tideline {

// How long a follower waits before it looks again whether its replay has failed.
inline constexpr Duration kDamageCheckGap = 500ms;

// The parts of a node, for one turn of following a leader.
struct FollowingNode {
  const Config& config;
  Storage& storage;
  Standing& standing;
  Links& links;
  Service& service;
  Repairs& repairs;
  const Turn& turn;
};

}  // namespace tideline
