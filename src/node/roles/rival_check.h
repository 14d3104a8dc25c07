// Applies the rule of shard/rivals.h.
#pragma once

#include "node/parts/links.h"
#include "node/parts/standing.h"

namespace tideline {

// kUnavailable unless `reports` rule out a rival of `record`, if need be with the word of etcd or the
// repository. An operator has declared the disks of `lost` lost.
[[nodiscard]] Result<> rule_out_rivals(Links& links, const ShardRecord& record, Reports reports,
                                       const Names& lost, const std::stop_token& stop);

// The same for the claimant of `record`, from a new round of questions. A leader does this before a swap that
// changes who may save writes. It does it again, with the same record, before it acts on that swap: etcd may
// have gone back in between, however short that was.
[[nodiscard]] Result<> look_for_rivals(Standing& standing, Links& links, const ShardRecord& record,
                                       const Names& lost, const std::stop_token& stop);

// For a candidate that may_be_left_behind(): fails if a suspect may have changed the members, and gone on
// without all of `reports`.
[[nodiscard]] Result<> rule_out_lone_rival(Standing& standing, Links& links, const ShardRecord& record,
                                           Reports reports, const Names& lost, const std::stop_token& stop);

// Fails if a member has seen a later record.
[[nodiscard]] Result<> check_against_members(const ShardRecord& record, Reports reports);

// Reads the record. kConflict unless `claimed` is still its newest claim.
[[nodiscard]] Result<> reread_claim(Links& links, Timeline claimed, const std::stop_token& stop);

}  // namespace tideline
