// Commands that change, or stop changes of, who is primary.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/shard_kit.h"
#include "cli/shard_link.h"
#include "node/config/units.h"
#include "shard/losses.h"

namespace tideline::cli {
namespace {

struct Flags {
  ShardChoice shard;
  std::string to;
  Losses losses;
  bool accept_data_loss = false;
  bool yes = false;
  bool json = false;
};

Result<> report_new_primary(const Flags& flags, const ShardLink& link, const Survey& survey,
                            const std::string& name, Instant began) {
  const Member member = TRY(survey.require_member(name))->member;
  const NodeView node = link.look_at(member);
  if (node.state() != "primary" && node.state() != "catching_up") {
    return fail(ErrorCode::kUnavailable, "{} was elected, but {}; see `tideline status`", name,
                node.describe());
  }
  const Json& timeline = node.status.at("timeline");
  if (flags.json) {
    print_json({{"primary", name}, {"timeline", timeline}, {"seconds", to_seconds(now() - began)}});
  } else {
    fmt::print("{} is the primary, on timeline {}, after {}.\n", name, timeline.dump(),
               format_duration(now() - began));
  }
  // After a loss of data, a primary lets clients in only once it has a standby.
  if (node.state() != "primary") fmt::print(stderr, "{}\n", node.describe());
  return {};
}

Result<> switchover(const Flags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Survey survey = link.survey();
  const NodeView* primary = TRY(survey.require_primary());
  if (!flags.to.empty()) TRY(survey.require_answering(flags.to));
  const Instant began = now();
  const Json result = TRY(link.call_with_progress(primary->member, "switchover", {{"to", flags.to}}));
  return report_new_primary(flags, link, survey, result.at("primary"), began);
}

// The one with the best log, so that the least has to be fetched.
Result<const NodeView*> choose_successor(const Survey& survey) {
  const auto merit = [&](const NodeView& node) {
    return std::tuple(node.status.at("timeline").get<std::uint64_t>(), node.position("flushed_lsn"),
                      node.serves());
  };
  const NodeView* best = nullptr;
  for (const NodeView& node : survey.nodes) {
    const bool able = node.state() == "standby" || node.state() == "catching_up";
    if (survey.record && survey.record->is_barred(node.member.name)) continue;
    if (able && (best == nullptr || merit(node) > merit(*best))) best = &node;
  }
  if (best != nullptr) return best;
  return fail(ErrorCode::kUnavailable, "no standby can take over; start one, or restore from the repository");
}

Json arguments_for(const Flags& flags, const Names& lost) {
  return {{"accept_data_loss", flags.accept_data_loss},
          {"without", lost},
          {"without_repository", flags.losses.repository}};
}

bool all_predate_rollback(const Survey& survey) {
  return survey.record && std::ranges::none_of(survey.nodes, [&](const NodeView& node) {
           return node.answers() &&
                  node.status.value("timeline", std::uint64_t{0}) >= survey.record->restored_timeline;
         });
}

Result<> failover(const Flags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Survey survey = link.survey();
  const Member successor =
      TRY(flags.to.empty() ? choose_successor(survey) : survey.require_answering(flags.to))->member;
  const Json plan = TRY(link.call_with_progress(successor, "failover.plan"));
  const bool may_lose = plan.at("may_lose");
  // The loss is accepted for the members that are named here, and not for one that falls silent later.
  const Names lost = flags.losses.members.empty() ? plan.value("unheard", Names()) : flags.losses.members;
  if (may_lose) {
    const std::string silent = fmt::format("{}", fmt::join(plan.at("silent").get<Names>(), ", "));
    note(fmt::format(
        "The best log within reach ends at {}, on {}. Saved writes past it may exist only on {}.\n"
        "Making {} the primary loses those that are not archived, for good.",
        plan.at("log_end_lsn").get<std::string>(), plan.at("best_owner").get<std::string>(), silent,
        successor.name));
    if (!lost.empty()) {
      note(
          fmt::format("It takes {} for lost. Make sure that they are stopped: what they still acknowledge is "
                      "lost too.",
                      fmt::join(lost, ", ")));
    }
    if (flags.losses.repository && all_predate_rollback(survey))
      note("The shard was rolled back, and none of these nodes has that state. This undoes the rollback.");
    if (!flags.accept_data_loss) {
      return fail(ErrorCode::kConflict, "nothing was changed; bring back {}, or add --accept-data-loss",
                  silent);
    }
  } else {
    note(fmt::format("{} can take over with every saved write. Open transactions will be cut off.",
                     successor.name));
  }
  // A script has said all that it can by its flags.
  if (!flags.yes && can_ask()) TRY(confirm(may_lose ? "Accept the loss?" : "Fail over?"));
  const Instant began = now();
  TRY(link.call_with_progress(successor, "failover", arguments_for(flags, lost)));
  return report_new_primary(flags, link, survey, successor.name, began);
}

// Directly, since any one node may be cut off from etcd, and then through every node, so that each has
// heard of it when this returns.
Result<> set_paused(const Flags& flags, bool paused) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const std::vector<NodeView> nodes = link.survey().nodes;
  TRY(link.store().update(link.config().shard, [&](ShardRecord& record) -> Result<> {
    // A write could make an etcd that has gone back in time look current.
    for (const NodeView& node : nodes) {
      if (node.remembered_generation() <= record.generation) continue;
      return fail(ErrorCode::kConflict, "{} knows a later record than etcd has; run `tideline recover-etcd`",
                  node.member.name);
    }
    record.paused = paused;
    return {};
  }));
  for (const NodeView& node : nodes) {
    if (!node.answers()) continue;
    const auto told = link.call(node.member, paused ? "pause" : "resume");
    if (!told) note(fmt::format("{} will learn it from etcd: {}", node.member.name, told.error().message));
  }
  if (flags.json) {
    print_json({{"paused", paused}});
  } else {
    fmt::print("Automatic failover is {}.\n", paused ? "off until `tideline resume`" : "on");
  }
  return {};
}

Result<> recover_etcd(const Flags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Survey all{.nodes = link.roll_call()};
  // The members are taken from the node that is asked, so it must have the newest copy.
  const auto node = std::ranges::max_element(all.nodes, {}, &NodeView::remembered_generation);
  if (node == all.nodes.end() || !node->answers()) {
    return fail(ErrorCode::kUnavailable,
                "no node answers; start the nodes, since the record is rebuilt from them");
  }
  for (const std::string& name : flags.losses.members) TRY(all.require_member(name));
  // One that the newest copy lacks may have been added since.
  Names unheard;
  for (const NodeView& each : all.nodes) {
    if (!each.remembered_record()) unheard.push_back(each.member.name);
  }
  TRY(account_for_members(unheard, flags.losses));
  // The node checks this too, unless it runs version 0.3.0.
  TRY(require_second_copy(flags.losses, flags.accept_data_loss));
  const Json result = TRY(
      link.call_with_progress(node->member, "record.recover", arguments_for(flags, flags.losses.members)));
  TRY(remember_members(flags.shard, link));
  if (flags.json) {
    print_json(result);
  } else {
    fmt::print("etcd holds the shard's record again, with {} nodes.\n", result.at("members").dump());
  }
  return {};
}

}  // namespace

void add_role_commands(Command program) {
  auto& flags = program.flags<Flags>();
  const auto add = [&](const std::string& name, const std::string& summary,
                       const std::vector<std::string>& examples) {
    return program.add(name, summary, examples).shard(flags.shard).json(flags.json);
  };
  add("switchover", "Drain the primary and hand its role over. No commit is left in doubt",
      {"tideline switchover", "tideline switchover --to n3"})
      .option("--to NODE", flags.to, "The new primary; by default the best standby")
      .run([&flags] { return switchover(flags); });
  add("failover", "Force a new primary. Shows what may be lost, and asks",
      {"tideline failover", "tideline failover --accept-data-loss"})
      .option("--to NODE", flags.to, "The new primary; by default the one with the best log")
      .flag("--accept-data-loss", flags.accept_data_loss, "Go on even if saved writes may be lost")
      .option("--without NODE", flags.losses.members,
              "A node that is lost; by default all that do not answer")
      .flag("--without-repository", flags.losses.repository, "The repository is lost too; do not read it")
      .flag("--yes", flags.yes, "Do not ask")
      .run([&flags] { return failover(flags); });
  add("pause", "Turn automatic failover off", {"tideline pause"}).run([&flags] {
    return set_paused(flags, true);
  });
  add("resume", "Turn automatic failover on", {"tideline resume"}).run([&flags] {
    return set_paused(flags, false);
  });
  add("recover-etcd", "Rebuild the shard's record from the nodes, after etcd lost its data",
      {"tideline recover-etcd", "tideline recover-etcd --without n4"})
      .option("--without NODE", flags.losses.members, "A node that is gone for good")
      .flag("--without-repository", flags.losses.repository, "The repository is lost too; do not read it")
      .flag("--accept-data-loss", flags.accept_data_loss, "Go on even if saved writes may be lost")
      .run([&flags] { return recover_etcd(flags); });
}

}  // namespace tideline::cli
