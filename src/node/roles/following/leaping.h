// A follower's part in serving first: it leaps over missed log, and fills the gap while it streams.
#pragma once

#include "node/roles/following/repair_choice.h"
#include "pages/missed_edits.h"
#include "runtime/task.h"

namespace tideline {

// After the repairs, with the link connected. Gives the log that it skipped, if that can be had.
[[nodiscard]] Result<std::shared_ptr<MissedLog>> leap_if_far_behind(const FollowingNode& node,
                                                                    const LeaderLink& link,
                                                                    const RepairChoice& choice);

// Once the cache is open. The task is empty if the node is whole, and must end before the stream's link does.
[[nodiscard]] Task start_filling_gap(const FollowingNode& node, const LeaderLink& link,
                                     std::shared_ptr<MissedLog> missed, const std::stop_token& stream_ended);

}  // namespace tideline
