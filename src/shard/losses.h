// The rule for every command that can give up saved history: silence is not absence. A member that does not
// answer may be running, and a repository that cannot be read may hold saved log. So the command hears from
// each of them, or an operator has declared that one lost. node/roles/archived_log.h reads the repository.
#pragma once

#include "shard/election.h"
#include "shard/sites.h"

namespace tideline {

// What an operator has declared lost.
struct Losses {
  Names members;
  bool repository = false;
  bool may_return = false;  // The members are only removed, so their machines may start again as they were.
  bool second_repository = false;
  Names emptied;  // Those of `members` that run again on an empty folder, and stay in the shard.
  std::map<std::string, std::uint64_t> marks_of_emptied;  // See NodeReport::members_mark.
  std::optional<Takeover> takeover;                       // The site that this shard follows.

  [[nodiscard]] Names gone_for_good() const { return may_return ? Names() : members; }
};

[[nodiscard]] Names unheard_members(const ShardRecord& record, Reports reports);

// How an operator ends a wait for members that are lost for good: for one more witness of a notice,
[[nodiscard]] std::string way_past_witnesses(const Names& silent);
// and for those who could show that the record is old. Any two of them may have saved a write.
[[nodiscard]] std::string way_past_doubt(const Names& unheard);

// How an operator repairs an unusable node, in a shard of so many `members`.
[[nodiscard]] std::string way_to_repair(const std::string& node, std::size_t members);

// kUnavailable, naming them, unless all of `unheard` are declared lost.
[[nodiscard]] Result<> account_for_members(Names unheard, const Losses& losses);

// Every saved byte is on two nodes, so one may be missing. kConflict for more, unless the loss is accepted.
[[nodiscard]] Result<> require_second_copy(const Losses& losses, bool accept_data_loss);

// A node that has begun again on an empty folder may have a copy of the record, but is no whole disk.
// kConflict if that leaves no log of a pair that saved writes. The disks of `lost` are gone.
[[nodiscard]] Result<> require_kept_logs(const ShardRecord& known, Reports reports, const Names& lost);

// kConflict if `best` lacks log that a standby knows to be saved, and that nobody has given up.
[[nodiscard]] Result<> require_one_history(const ShardRecord& known, Reports reports, const NodeReport& best);

// For a record that is rebuilt from `reports`, which leave out some member of `known`: kConflict if that one
// alone may have held saved writes, or if a rollback began there.
[[nodiscard]] Result<> require_no_sole_holder(const ShardRecord& known, Reports reports,
                                              const History& archived);

// A record that is rebuilt without some members leaps so many generations. Those may return with the old
// record, in an etcd of their own, and no number of elections there must make that pass for the newer one.
inline constexpr std::uint64_t kRecoveryLeap = 1'000'000 * kGenerationsAnEpoch;
[[nodiscard]] bool has_leapt_past(std::uint64_t generation, std::uint64_t earlier);

// Whether the node shows that the shard has gone on without the primary of `record`. Unlike outdates(), it is
// not true of a change that this primary has merely yet to read.
[[nodiscard]] bool supersedes(const NodeReport& report, const ShardRecord& record);

// How far the archive reaches. All of it was saved.
struct ArchivedLog {
  History history;
  Lsn end;

  [[nodiscard]] NodeReport as_report() const {
    return {.name = "the archive", .history = history, .end = end};
  }
  // Whether going on from the best of `reports` would give up some of it. A log on a later timeline has
  // settled that already.
  [[nodiscard]] bool is_ahead_of(const ShardRecord& record, Reports reports) const;
};

// Before every member's log is given up: kConflict unless the archive has all that was acknowledged. Only the
// last primary's own word shows how much that is, and that it has stopped saving.
[[nodiscard]] Result<> require_all_archived(const ShardRecord& record, const ArchivedLog& archive);

}  // namespace tideline
