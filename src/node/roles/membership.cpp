#include "node/roles/membership.h"

#include <fmt/format.h>

#include "node/roles/handover.h"
#include "node/roles/leader.h"
#include "node/roles/notices.h"
#include "node/roles/record_check.h"
#include "node/roles/rival_check.h"
#include "runtime/fault.h"
#include "shard/whole_copies.h"

namespace tideline {
namespace {

constexpr Duration kCountingTime = 5s;
constexpr Duration kWaitForWitness = 10s;
constexpr Duration kWaitForReplaced = 1s;
constexpr Duration kLongestConfirmation = 3s;
constexpr Duration kConfirmationPoll = 10ms;

enum class Disk : bool { kKept, kDeclaredLost };

bool is_old_standby(const ShardRecord& record, const std::string& name) {
  return record.member(name) != nullptr && name != record.primary && !record.is_newcomer(name);
}

// Gives up after a while, since the primary goes on trying.
void await_confirmation(Links& links, const std::stop_token& stop) {
  for (const Instant deadline = now() + kLongestConfirmation; now() < deadline;) {
    const ShardRecord record = *links.records.known();
    if ((record.departed == 0 && record.newcomers.empty()) || !sleep_for(kConfirmationPoll, stop)) return;
  }
}

// Removing the members that an election doubts must not be a way around that doubt.
Result<Disk> check_before_removal(Standing& standing, Links& links, const std::string& name) {
  if (!links.joined)
    return fail(ErrorCode::kUnavailable, "{} has not joined its shard yet", links.config.name);
  const std::stop_token stop = standing.stopping();
  const ShardRecord record = TRY(links.records.refresh(stop));
  std::vector<NodeReport> reports =
      probe_members(standing, links, record, Mandate::kTakeOver, links.config.failover_timeout, stop);
  // The check below is for elections, which do not get that far while a log is missing.
  if (const Names needed = still_needed(record, reports, {name}); !needed.empty()) {
    return fail(ErrorCode::kUnavailable,
                "without {0}, nothing shows that {1} holds no saved write. Start {0}, or if that is lost for "
                "good, run `tideline failover --accept-data-loss`",
                fmt::join(needed, " and "), name);
  }
  TRY(check_record_is_current(standing, links, record, reports, stop, {name}));
  if (std::erase_if(reports, [&](const NodeReport& node) { return node.name == name; }) == 0)
    return Disk::kDeclaredLost;
  if (record.members.size() == 2 || rule_out_rivals(links, record, reports, {}, stop)) return Disk::kKept;
  return fail(
      ErrorCode::kUnavailable,
      "the next election needs the answer of {0}. Remove it once there is a primary; or stop {0} first, "
      "and its removal then declares its disk lost",
      name);
}

}  // namespace

Result<> check_copies_without(Standing& standing, Links& links, const std::string& name,
                              const std::stop_token& stop) {
  if (!links.joined)
    return fail(ErrorCode::kUnavailable, "{} has not joined its shard yet", links.config.name);
  const ShardRecord record = TRY(links.records.refresh(stop));
  // The record refuses the first two itself, and a new shard has nothing to lose.
  if (record.member(name) == nullptr || name == record.primary || record.timeline == Timeline()) return {};
  const NodeReport own = standing.report();
  const auto judge = [&](Canvass answers) -> Result<> {
    if (std::ranges::any_of(answers.reports,
                            [&](const NodeReport& node) { return is_primary(record, node); }))
      return fail(not_primary(links));
    answers.reports.push_back(own);
    return require_two_whole_copies(record, answers.reports, name);
  };
  const Question question{.patience = kCountingTime, .enough = [&](const Canvass& answers) {
                            return is_primary(record, own) && judge(answers).has_value();
                          }};
  return judge(links.peers->canvass(record.members, question, stop));
}

Result<> add_to_shard(Standing& standing, Links& links, Service& service, const Member& member, bool barred,
                      const std::string& replaced) {
  const auto leader = service.leader.borrow();
  if (!leader) return fail(not_primary(links));
  const std::stop_token& stop = leader.recalled();
  ShardRecord before;
  const auto add = [&](ShardRecord& record) -> Result<> {
    before = record;
    TRY(record.add_member(member));
    if (barred) (void)record.set_barred(member.name, true);  // Unless it is needed to save writes.
    if (record.claimed != leader->timeline()) return fail(not_primary(links));
    TRY(leader->sync_keeper().record_keeper().check({}, stop));
    if (before.member(member.name) == nullptr || before.is_newcomer(member.name)) {
      // The witness that counts is told after the swap. This only refuses what would be of no use.
      // A standby that stays off is a suspect in every election on an earlier record, which is as good as its
      // word.
      const bool needs_witness = !is_old_standby(before, replaced);
      const Result<> witnessed =
          tell_old_witness(standing, links, before, needs_witness ? kWaitForWitness : kWaitForReplaced, stop);
      if (!witnessed && needs_witness) return fail(witnessed.error());
      std::erase(record.newcomers, member.name);
      if (witnessed)
        record.newcomers.insert(std::ranges::upper_bound(record.newcomers, member.name), member.name);
    }
    record.begin_epoch();
    TRY(give_notice(links, before, record, stop));
    return fault_point("members.before_add");
  };
  const ShardRecord added = TRY(links.records.update(add, stop));
  announce_members(links, before, added, stop);
  await_confirmation(links, stop);
  return {};
}

Result<> remove_from_shard(Standing& standing, Links& links, Service& service, const std::string& name,
                           bool accept_one_copy) {
  const auto leader = service.leader.borrow();
  const std::stop_token stop = leader ? leader.recalled() : standing.stopping();
  ShardRecord known = TRY(links.records.refresh(stop));
  if (known.member(name) == nullptr || name == known.primary)
    return known.remove_member(name);  // It refuses.
  const Disk disk = leader ? Disk::kKept : TRY(check_before_removal(standing, links, name));
  if (!accept_one_copy) TRY(check_copies_without(standing, links, name, stop));
  if (leader) TRY(leader->sync_keeper().record_keeper().check({name}, stop));
  ShardRecord before;
  const auto remove_from = [&](ShardRecord& record) -> Result<> {
    before = record;
    if (record.member(name) == nullptr) return {};  // The last standby leaves together with its seat.
    TRY(record.remove_member(name));
    if (disk == Disk::kDeclaredLost) record.departed_lost = true;
    // That closes the notice. Without a primary, the next election does.
    if (leader && record.claimed == leader->timeline()) record.begin_epoch();
    return give_notice(links, before, record, stop);
  };
  const auto remove = [&]() -> Result<> {
    const ShardRecord removed = TRY(links.records.update(remove_from, stop));
    if (leader) announce_members(links, before, removed, stop);
    return {};
  };
  if (!leader) return remove();
  TRY(leader->sync_keeper().without(name, remove, stop));
  // Until the record is confirmed, a restart of the whole shard would wait for the node that has left.
  await_confirmation(links, stop);
  return {};
}

}  // namespace tideline
