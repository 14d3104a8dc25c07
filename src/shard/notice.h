// Before any but a record's savers may save a write, three members or the repository store a *notice* of that
// record's epoch. So whoever hears the repository, and all members but two, learns of it. See rivals.h.
#pragma once

#include "shard/election.h"

namespace tideline {

inline constexpr std::size_t kNoticeWitnesses = 3;

// A notice is a number in the record's epoch. Its last digits stand for the process that gives it.
[[nodiscard]] std::uint64_t notice_by(Incarnation giver, const ShardRecord& record);
// What a witness keeps. Two notices of one epoch make one that is nobody's own.
[[nodiscard]] std::uint64_t merge_notices(std::uint64_t held, std::uint64_t given);
// Whether a witness's notice, or zero, is of a change that `record` does not show.
[[nodiscard]] bool is_open(std::uint64_t notice, const ShardRecord& record);

// The members that a primary may seat without a notice. In a shard of three, they may also elect without one.
[[nodiscard]] Names savers_of(const ShardRecord& record);

// Before a claim, and before the winner streams to anyone. `reports` are of those who take part.
[[nodiscard]] bool election_needs_notice(const ShardRecord& record, Reports reports);
// Before `next` replaces `record`.
[[nodiscard]] bool needs_notice(const ShardRecord& record, const ShardRecord& next);

}  // namespace tideline
