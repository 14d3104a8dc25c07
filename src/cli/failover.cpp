#include "cli/failover.h"

#include <fmt/format.h>

#include "cli/output.h"

namespace tideline::cli {
namespace {

// Whether the upgrade's comparison has passed a node's pages. 0.6.0 makes none, and leads without it.
enum class Vetted : std::uint8_t { kNotYet, kUnknown, kYes };

Vetted vetting_of(const Survey& survey, const NodeView& node) {
  if (!node.status.contains("pages_vetted")) return Vetted::kUnknown;
  // The recorded primary's pages are what clients have seen.
  const bool led = survey.record && survey.record->primary == node.member.name;
  return led || node.status.at("pages_vetted") == true ? Vetted::kYes : Vetted::kNotYet;
}

// A node takes an order to lead for the operator's word that its pages are right. So this command must not
// give that word in the operator's place, where a rollback by 0.5.0 may have spoiled them.
Result<> check_choice(const Survey& survey, const NodeView& node, bool accept_data_loss) {
  if (vetting_of(survey, node) != Vetted::kNotYet) return {};
  const std::string doubt =
      fmt::format("the pages of {} have not been compared after the upgrade", node.member.name);
  if (!accept_data_loss && (!survey.record || survey.record->last_rollback() != 0)) {
    return fail(ErrorCode::kUnavailable,
                "nothing was changed, since {}. Start a node that has passed; or if {} missed no rollback by "
                "0.5.0, run `tideline failover --to {}`",
                doubt, node.member.name, node.member.name);
  }
  note(fmt::format("No standby that has passed can take over, and {}.", doubt));
  return {};
}

// Right pages come first, since log can be fetched. Then the best log, so that the least has to be. A barred
// node is the last resort, but for one with a gap, which can only say why it refuses.
Result<const NodeView*> choose_successor(const Survey& survey, bool accept_data_loss) {
  const auto merit = [&](const NodeView& node) {
    return std::tuple(!node.has_gap(), !survey.record || !survey.record->is_barred(node.member.name),
                      vetting_of(survey, node), node.status.at("timeline").get<std::uint64_t>(),
                      node.position("flushed_lsn"), node.serves());
  };
  const NodeView* best = nullptr;
  for (const NodeView& node : survey.nodes) {
    const bool able = node.state() == "standby" || node.state() == "catching_up";
    if (survey.primary() != nullptr && survey.record && survey.record->is_barred(node.member.name)) continue;
    if (able && (best == nullptr || merit(node) > merit(*best))) best = &node;
  }
  if (best == nullptr && accept_data_loss) best = survey.primary();
  if (best == nullptr)
    return fail(ErrorCode::kUnavailable,
                "no standby can take over; start one, or restore from the repository");
  TRY(check_choice(survey, *best, accept_data_loss));
  return best;
}

bool all_predate_rollback(const Survey& survey) {
  return survey.record && std::ranges::none_of(survey.nodes, [&](const NodeView& node) {
           return node.answers() &&
                  node.status.value("timeline", std::uint64_t{0}) >= survey.record->last_rollback();
         });
}

Result<Json> ask_for_plan(const ShardLink& link, const Survey& survey, const Member& successor,
                          const Names& lost) {
  Result<Json> plan = link.call_with_progress(successor, "failover.plan", {{"lost_disks", lost}});
  if (plan || !survey.etcd_error) return plan;
  return fail(plan.error().code, "{}. {}", plan.error().message, kWayPastLostEtcd);
}

// With `--without`, if that would do.
Error refusal(const ShardLink& link, const Survey& survey, const Member& successor, const Json& plan) {
  const auto silent = plan.at("silent").get<Names>();
  const auto without = silent.size() == 1 ? ask_for_plan(link, survey, successor, silent) : plan;
  const bool would_do = without && without->at("may_lose") == false;
  return {
      ErrorCode::kConflict,
      fmt::format(
          "nothing was changed; bring back {}, or run `tideline failover --accept-data-loss`{}",
          fmt::join(silent, ", "),
          would_do ? fmt::format(". If no other disk is lost, `tideline failover --without {}` loses nothing",
                                 silent.front())
                   : "")};
}

void describe_loss(const Survey& survey, const Member& successor, const Json& plan, const Losses& losses) {
  note(fmt::format(
      "The best log within reach ends at {}, on {}. Saved writes past it may exist only on {}.\n"
      "Making {} the primary loses those that are not archived, for good. Sequences may give "
      "their numbers again, if those lie beyond the leap that each now takes, usually ten million.",
      plan.at("log_end_lsn").get<std::string>(), plan.at("best_owner").get<std::string>(),
      fmt::join(plan.at("silent").get<Names>(), ", "), successor.name));
  if (!losses.members.empty()) {
    note(fmt::format(
        "It takes {} for lost. Make sure that they are stopped: what they still acknowledge is lost too.",
        fmt::join(losses.members, ", ")));
  }
  if (losses.repository && all_predate_rollback(survey))
    note("The shard was rolled back, and none of these nodes has that state. This undoes the rollback.");
}

}  // namespace

Json json_of(const Losses& losses, bool accept_data_loss) {
  return {{"accept_data_loss", accept_data_loss},
          {"without", losses.members},
          {"without_repository", losses.repository},
          {"without_second_repository", losses.second_repository}};
}

Result<Failover> plan_failover(const ShardLink& link, const Survey& survey, const FailoverWish& wish) {
  for (const std::string& name : wish.losses.members) TRY(survey.require_member(name));
  const Member successor = TRY(wish.to.empty() ? choose_successor(survey, wish.accept_data_loss)
                                               : survey.require_answering(wish.to))
                               ->member;
  const Json plan = TRY(ask_for_plan(link, survey, successor, wish.losses.members));
  const bool may_lose = plan.at("may_lose");
  // The loss is accepted for the members that are named here, and not for one that falls silent later.
  Losses losses = wish.losses;
  if (losses.members.empty()) losses.members = plan.value("unheard", Names());
  if (may_lose) {
    describe_loss(survey, successor, plan, losses);
    if (!wish.accept_data_loss) return fail(refusal(link, survey, successor, plan));
  } else {
    note(fmt::format("{} can take over with every saved write{}. Open transactions will be cut off.",
                     successor.name,
                     wish.losses.members.empty() ? "" : ", unless another disk was lost or put back too"));
  }
  Json arguments = json_of(losses, wish.accept_data_loss);
  arguments["lost_disks"] = wish.losses.members;
  arguments["may_return"] = wish.losses.may_return;
  return Failover{successor, may_lose, std::move(arguments)};
}

Result<> Failover::run(const ShardLink& link) const {
  TRY(link.call_with_progress(successor, "failover", arguments));
  return {};
}

}  // namespace tideline::cli
