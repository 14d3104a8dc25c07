// Commands that change, or stop changes of, who is primary.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/failover.h"
#include "cli/output.h"
#include "cli/shard_kit.h"
#include "cli/shard_link.h"
#include "cli/switchover.h"
#include "node/config/units.h"
#include "shard/losses.h"

namespace tideline::cli {
namespace {

struct Flags : FailoverWish {
  ShardChoice shard;
  Duration drain{};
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
  return report_new_primary(flags, link, survey, TRY(switch_over(link, *primary, flags.to, flags.drain)),
                            began);
}

Result<> failover(const Flags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Survey survey = link.survey();
  TRY(survey.require_no_old_release());
  const Failover chosen = TRY(plan_failover(link, survey, flags));
  // A script has said all that it can by its flags.
  if (!flags.yes && can_ask()) TRY(confirm(chosen.may_lose ? "Accept the loss?" : "Fail over?"));
  const Instant began = now();
  TRY(chosen.run(link));
  return report_new_primary(flags, link, survey, chosen.successor.name, began);
}

// Directly, since any one node may be cut off from etcd, and then through every node, so that each has
// heard of it when this returns.
Result<> set_paused(const Flags& flags, bool paused) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Survey survey = link.survey();
  const std::vector<NodeView>& nodes = survey.nodes;
  // With a token that was revoked, no node would record it.
  for (const NodeView& node : nodes) {
    if (node.mistrust && std::ranges::none_of(nodes, &NodeView::answers))
      TRY(survey.require_answering(node.member.name));
  }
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
    fmt::print("{} is {}.\n", survey.follows() ? "Replay" : "Automatic failover",
               paused ? "off until `tideline resume`" : "on");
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
  Names emptied;
  const ShardRecord newest = node->remembered_record().value_or(ShardRecord());
  for (const NodeView& each : all.nodes) {
    const std::string& name = each.member.name;
    if (each.remembered_record() || std::ranges::count(flags.losses.members, name) > 0) continue;
    const bool is_empty = each.answers() && each.status.at("timeline") == 0;
    (is_empty && newest.member(name) != nullptr ? emptied : unheard).push_back(name);
  }
  TRY(account_for_members(unheard, flags.losses));
  Json arguments = json_of(flags.losses, flags.accept_data_loss);
  arguments["emptied"] = emptied;
  for (const std::string& name : emptied) {
    const NodeView& empty = *TRY(all.require_member(name));
    const Json mark = TRY(link.call(empty.member, "member.mark", {{"shard_id", newest.id}}));
    arguments["marks_of_emptied"][name] = mark.at("epoch");
  }
  const Json result = TRY(link.call_with_progress(node->member, "record.recover", arguments));
  // The record is written, and a second try would be refused. A member of etcd that hangs can fail this read.
  if (const Result<> remembered = remember_members(flags.shard, link); !remembered)
    note(fmt::format("Check that admin_seeds still names the members: {}", remembered.error().message));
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
      {"tideline switchover", "tideline switchover --to n3 --drain 30s"})
      .option("--to NODE", flags.to, "The new primary; by default the best standby")
      .option("--drain DURATION", flags.drain, "How long open transactions may take to end; 500ms by default")
      .run([&flags] { return switchover(flags); });
  add("failover", "Force a new primary. Shows what may be lost, and asks",
      {"tideline failover", "tideline failover --without n1", "tideline failover --accept-data-loss"})
      .option("--to NODE", flags.to, "The new primary; by default the one with the best log")
      .flag("--accept-data-loss", flags.accept_data_loss, "Go on even if saved writes may be lost")
      .option("--without NODE", flags.losses.members,
              "A node whose disk is lost for good. If it is the only one, nothing is lost")
      .flag("--without-repository", flags.losses.repository, "The repository is lost too; do not read it")
      .flag("--without-second-repository", flags.losses.second_repository, "The same, for the second one")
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
      .flag("--without-second-repository", flags.losses.second_repository, "The same, for the second one")
      .flag("--accept-data-loss", flags.accept_data_loss, "Go on even if saved writes may be lost")
      .run([&flags] { return recover_etcd(flags); });
}

}  // namespace tideline::cli
