#include "node/roles/rival_check.h"

#include <fmt/format.h>

#include "node/common/time_limit.h"
#include "repo/store/notices.h"
#include "shard/notice.h"
#include "shard/rivals.h"

namespace tideline {
namespace {

constexpr Duration kWaitForRepository = 15s;
constexpr Duration kQuickRound =
    50ms;  // etcd or the repository can usually speak for those that take longer.
constexpr Duration kPatientRound = 2s;

Seat own_seat(const Links& links) { return {links.config.name, links.peers->self().incarnation}; }

Error unproven(const ShardRecord& record, Reports reports, bool repository_would_do) {
  const Names unheard = unheard_members(record, reports);
  const bool all_restarted =
      std::ranges::none_of(reports, [&](const NodeReport& node) { return is_named(record, node); });
  return {ErrorCode::kUnavailable,
          fmt::format(
              "waiting for {}{}, since nothing else shows that etcd has not gone back in time{}; {}",
              fmt::join(unheard.empty() ? Names{"the nodes that were last removed"} : unheard, " and "),
              repository_would_do ? ", or for the repository" : "", all_restarted ? " or been replaced" : "",
              unheard.empty() ? "run `tideline failover --accept-data-loss`" : way_past_doubt(unheard))};
}

// Empty if the repository does not answer.
std::optional<bool> repository_knows_no_rival(Links& links, const ShardRecord& record,
                                              const std::stop_token& stop) {
  if (!links.repo.repository()) return false;  // Nobody gives notices then.
  const TimeLimit limit(links.config.failover_timeout + kWaitForRepository, stop);
  const Result<std::uint64_t> notice = repo::newest_notice(
      *links.repo.repository(), notice_by(own_seat(links).incarnation, record), limit.token());
  return notice ? std::optional(!is_open(*notice, record)) : std::nullopt;
}

}  // namespace

Result<> check_against_members(const ShardRecord& record, Reports reports) {
  const auto later =
      std::ranges::find_if(reports, [&](const NodeReport& each) { return outdates(each, record); });
  if (later == reports.end()) return {};
  return fail(ErrorCode::kConflict,
              "{} has seen a newer shard record than etcd gave; if that lasts, run `tideline recover-etcd`",
              later->name);
}

Result<> reread_claim(Links& links, Timeline claimed, const std::stop_token& stop) {
  if (TRY(links.records.refresh(stop)).claimed == claimed) return {};
  return fail(ErrorCode::kConflict, "timeline {} is no longer the one that is claimed", claimed.number);
}

Result<> rule_out_rivals(Links& links, const ShardRecord& record, Reports reports, const Names& lost,
                         const std::stop_token& stop) {
  const Seat self = own_seat(links);
  Doubt doubt = doubt_about(record, self, reports, restarts_beside(lost, reports));
  if (doubt == Doubt::kNone) return {};

  // The repository or a member of etcd may hang, so both are asked at once.
  const EitherStop settled(stop);
  std::optional<bool> no_notice;
  Task witness;
  if (doubt_about(record, self, reports, Restarts::kExcused) != Doubt::kUntilHeard) {
    witness = start_task(
        "notice-reader", [&, decides = doubt == Doubt::kUnlessWitnessed](const std::stop_token& done) {
          no_notice = repository_knows_no_rival(links, record, EitherStop(stop, done).token());
          if (decides && no_notice == true) settled.source().request_stop();
        });
  }
  const RanOn ran_on = links.records.continuity().ran_on(
      [&] { return reread_claim(links, record.claimed, settled.token()); }, settled.token());
  if (ran_on.all) return {};
  const bool own_etcd = !links.config.etcd_peers.empty();
  doubt =
      std::min(doubt, doubt_about(record, self, reports, restarts_beside(ran_on, own_etcd, record, reports)));
  if (doubt == Doubt::kNone) return {};
  if (doubt == Doubt::kUntilHeard) return fail(unproven(record, reports, false));
  witness.join();
  if (no_notice == true) return {};
  return fail(unproven(record, reports, !no_notice));
}

Result<> look_for_rivals(Standing& standing, Links& links, const ShardRecord& record, const Names& lost,
                         const std::stop_token& stop) {
  const NodeReport own = standing.report();
  // A member that has promised another timeline may still serve a rival.
  const auto loyal = [&](Canvass answers) {
    answers.reports.push_back(own);
    std::erase_if(answers.reports, [&](const NodeReport& node) { return node.promised != record.claimed; });
    return std::move(answers.reports);
  };
  const auto enough = [&](const Canvass& answers) {
    return doubt_about(record, standing.self(), loyal(answers)) == Doubt::kNone;
  };
  Result<> outcome;
  for (const Duration patience : {kQuickRound, kPatientRound}) {
    const std::uint64_t generation = links.records.known()->generation;
    const Canvass answers = links.peers->canvass(
        record.members, {.payload = Bytes(bytes_of(generation)), .patience = patience, .enough = enough},
        stop);
    // One of them may only have read etcd later than this node.
    if (!check_against_members(*links.records.known(), answers.reports))
      TRY(check_against_members(TRY(links.records.refresh(stop)), answers.reports));
    outcome = rule_out_rivals(links, record, loyal(answers), lost, stop);
    if (outcome || answers.reports.size() + answers.failures.size() + 1 >= record.members.size()) break;
  }
  return outcome;
}

}  // namespace tideline
