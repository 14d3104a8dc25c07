// What following another site, its fence and a promotion change in a shard's record, as pure functions.
#pragma once

#include "shard/record.h"

namespace tideline {

// What a promotion has found out before its claim.
struct Takeover {
  Break::Kind kind = Break::Kind::kPromotion;  // Or kMove.
  std::uint64_t term = 0;                      // Of its fence. Zero if it could leave none.
  Bytes given_numbers;                         // See ShardRecord.
};

// For what a shard that follows cannot do.
[[nodiscard]] Error only_follows();

// In both, `claim_id` is random. The claim is nobody's, and ends the turn of every node that reads it. 0.6.0
// would drop the new fields and lead again, so they raise the feature level, whoever has answered for it.
[[nodiscard]] ShardRecord with_fence(ShardRecord record, const std::string& url, std::uint64_t claim_id);
[[nodiscard]] ShardRecord as_follower(ShardRecord record, const std::string& url, std::uint64_t claim_id);

// For a fenced shard that goes on after all. `term` is that of a fence of its own. Without one, the other
// site may have taken writes.
[[nodiscard]] ShardRecord past_fence(ShardRecord record, std::optional<std::uint64_t> term,
                                     std::uint64_t claim_id);

// Just before the claim of `leader`, whose log has that `history` and `end`. Should it fail afterwards, the
// record names it as the one that holds all saved log. It may be repeated.
[[nodiscard]] Result<> end_following(ShardRecord& record, const std::string& leader, const History& history,
                                     Lsn end, const Takeover& takeover);

}  // namespace tideline
