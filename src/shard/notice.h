// Before any but a record's savers may save a write, three members or the repository store a *notice* of that
// record's epoch. So whoever hears the repository, and all members but two, learns of it. See rivals.h.
#pragma once

#include "shard/election.h"

namespace tideline {

inline constexpr std::size_t kNoticeWitnesses = 3;

// A notice is a number in the record's epoch. Its last digits stand for the process that gives it.
[[nodiscard]] std::uint64_t notice_by(Incarnation giver, const ShardRecord& record);
// For a change that another process may build on. It passes for a rival's, whoever answers.
[[nodiscard]] std::uint64_t notice_by_nobody(const ShardRecord& record);
// This one shows only that every record of an earlier epoch is old.
[[nodiscard]] inline std::uint64_t notice_of_epoch(const ShardRecord& record) { return record.epoch_start(); }
// Zero if there is none.
[[nodiscard]] inline std::uint64_t newest_of(const Notices& notices) {
  return notices.empty() ? 0 : *notices.rbegin();
}
// What a witness keeps: those of the newest epoch. Very many make one that is nobody's own.
[[nodiscard]] Notices merge_notices(Notices held, std::uint64_t given);
// Whether a witness's notice, or zero, is of a change that `record` does not show.
[[nodiscard]] bool is_open(std::uint64_t notice, const ShardRecord& record);
// Whether one is open whose giver is not among `reports`. A process that answers shows what came of its own.
[[nodiscard]] bool has_rivals_notice(const Notices& notices, const ShardRecord& record, Reports reports);

// The members that a primary may seat without a notice. In a shard of three, they may also elect without one.
[[nodiscard]] Names savers_of(const ShardRecord& record);

// Before a claim, and before the winner streams to anyone. `reports` are of those who take part.
[[nodiscard]] bool election_needs_notice(const ShardRecord& record, Reports reports);
// Before `next` replaces `record`.
[[nodiscard]] bool needs_notice(const ShardRecord& record, const ShardRecord& next);
// An operator has accepted a loss, and no standby has joined since. The witnesses may be what was lost.
[[nodiscard]] bool has_given_up_witnesses(const ShardRecord& record);
// Whether the primary of `next` could go on to save writes without any other member of `record`, while two of
// those elect. Every shard gives notice of that, to a second member of both records or to the repository.
[[nodiscard]] bool may_leave_voters_behind(const ShardRecord& record, const ShardRecord& next);

}  // namespace tideline
