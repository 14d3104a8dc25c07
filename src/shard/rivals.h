// etcd may go back in time at any moment. A *rival* is then a primary or a sync set that the record does not
// show. This rule finds out without a clock that there is none; README.md has the argument.
#pragma once

#include "shard/election.h"

namespace tideline {

// Whether the record names the process that answers, which has then forgotten nothing since.
[[nodiscard]] bool is_named(const ShardRecord& record, const NodeReport& report);

[[nodiscard]] bool members_have_rivals_notice(const ShardRecord& record, Reports reports);

// Whether one suspect may have changed the members, and so have saved writes without any of the others.
// doubt_about() leaves that out. `reports` are from before the fence.
[[nodiscard]] bool may_be_left_behind(const ShardRecord& record, Reports reports);

// With no etcd to go by: whether one that has restarted may have led and changed the members since, and be
// back on an older disk. `reports` are of all members, from before the fence.
[[nodiscard]] bool may_have_forgotten_members(const ShardRecord& record, Reports reports);

// What must still speak for the record. It always does if all of etcd has run on: see Continuity.
enum class Doubt : std::uint8_t {
  kNone,
  kUnlessWitnessed,  // The repository must answer, and have no notice of a rival.
  kUntilHeard,       // Only more members can.
};

// Whether a process that the record does not name may run on an older disk. None does if the one disk that
// may be lost is known to be another.
enum class Restarts : bool { kSuspect, kExcused };

// `reports` includes that of `asker`.
[[nodiscard]] Doubt doubt_about(const ShardRecord& record, const Seat& asker, Reports reports,
                                Restarts restarts = Restarts::kSuspect);

// An operator has declared the disks of `lost` lost.
[[nodiscard]] Restarts restarts_beside(const Names& lost, Reports reports);
// If most of etcd ran on, it went back only through an older disk of one of its other machines. With
// `own_etcd`, a node may be on that one.
[[nodiscard]] Restarts restarts_beside(const RanOn& ran_on, bool own_etcd, const ShardRecord& record,
                                       Reports reports);

}  // namespace tideline
