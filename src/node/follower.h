#pragma once

#include "node/context.h"

namespace tideline {

// How following ended.
struct Parting {
  Error why;
  bool streamed = false;
  std::optional<Instant> last_heard;  // From the primary.
};

// Follows the turn's leader: repairs the data folder, streams, replays, and serves once that is safe.
// Returns when the turn ends or the leader is lost. A node that serves goes on serving after that.
[[nodiscard]] Parting follow(Context& node, const Turn& turn);

}  // namespace tideline
