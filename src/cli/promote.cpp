// `tideline promote`.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/old_site.h"
#include "cli/output.h"
#include "cli/shard_link.h"
#include "node/config/units.h"
#include "repo/archive/fence.h"

namespace tideline::cli {
namespace {

constexpr Duration kStandbyPatience = 30s;

struct Flags {
  ShardChoice shard;
  bool planned = false;
  bool accept_data_loss = false;
  bool yes = false;
  bool json = false;
};

Result<Member> choose_leader(const Survey& survey) {
  if (survey.etcd_error) return fail(survey.etcd_error->context("reading the shard's record"));
  if (survey.record->follows.empty())
    return fail(ErrorCode::kInvalid, "the shard follows no other, so there is nothing to promote");
  const auto merit = [&](const NodeView& node) {
    return std::tuple(node.serves(), !survey.record->is_barred(node.member.name), node.log_tip());
  };
  const NodeView& best = *std::ranges::max_element(survey.nodes, {}, merit);
  if (best.serves()) return best.member;
  return fail(ErrorCode::kUnavailable, "no node serves yet; {}", best.describe());
}

std::string what_it_lacks(const Json& summary) {
  if (summary.at("lacks_nothing") == true)
    return "The old primary has stopped, and the shard has every commit that it acknowledged.";
  const Json& time = summary.at("complete_until");
  std::string text =
      fmt::format("The shard may lack commits past {}{}.", summary.at("end_lsn").get<std::string>(),
                  time.is_null() ? "" : ", made after " + time.get<std::string>());
  if (const std::uint64_t bytes = summary.at("given_up_bytes"); bytes > 0)
    text += fmt::format(" It gives up {} of archived log.", format_size(bytes));
  const Json& unreachable = summary.at("repo_error");
  if (unreachable.is_null() && summary.at("heeds_fence") == true) return text;
  if (unreachable.is_null())
    return text + "\nThe old site may run 0.6.0, which ignores the fence. Make sure that it stays down.";
  return fmt::format(
      "{}\nThe repository cannot be used: {}.\nSo nothing stops the old "
      "primary. Make sure that it is down: whatever it still acknowledges is lost.",
      text, printable(unreachable.get<std::string>()));
}

// A primary lets clients in once a standby has joined its sync set.
Result<NodeView> await_writes(const ShardLink& link, const Member& leader) {
  ProgressLine progress;
  Json standbys;
  for (Instant moved = now();; sleep_for(20ms)) {
    NodeView node = link.look_at(leader);
    if (node.state() == "primary") return node;
    Json flushed;
    for (const Json& standby : node.answers() ? node.status.at("standbys") : Json())
      flushed.push_back(standby.at("flushed_lsn"));
    if (std::exchange(standbys, flushed) != flushed) moved = now();
    if (!node.answers() || now() > moved + kStandbyPatience)
      return fail(ErrorCode::kUnavailable, "the shard is promoted, but {}; see `tideline status`",
                  node.describe());
    progress.show(node.describe(), 0, 0);
  }
}

Result<> call_off(const Flags& flags, const ShardLink& link, const ShardRecord& record) {
  // That asks for a move back, and calling off may give up what the other site has acknowledged.
  if (flags.planned) return fail(ErrorCode::kDenied, "{}", repo::describe_fence(record.fenced_in));
  if (!flags.yes) TRY(confirm("Call off the other site's promotion, and go on here?"));
  TRY(pass_fence(link, record, flags.accept_data_loss));
  if (flags.json) {
    print_json({{"called_off", true}});
  } else {
    fmt::print(
        "The other site's promotion is called off. This shard elects a primary; see `tideline status`.\n");
  }
  return {};
}

Result<> promote(const Flags& flags) {
  if (flags.planned && flags.accept_data_loss)
    return fail(ErrorCode::kInvalid, "--planned loses nothing, so it does not go with --accept-data-loss");
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Survey survey = link.survey();
  if (!survey.etcd_error && !survey.record->fenced_in.empty()) return call_off(flags, link, *survey.record);
  const Member leader = TRY(choose_leader(survey));
  const auto ask = [&](bool dry_run) {
    return link.call_with_progress(
        leader, "promote",
        {{"planned", flags.planned}, {"accept_data_loss", flags.accept_data_loss}, {"dry_run", dry_run}});
  };
  if (!flags.yes) {
    const Json plan = TRY(ask(true));
    if (!flags.planned) note(what_it_lacks(plan));
    TRY(confirm("Take the place of the shard that this one follows?"));
  }
  const Instant began = now();
  Json summary = TRY(ask(false));
  if (!flags.json) fmt::print("{}\n", what_it_lacks(summary));
  const Json timeline = TRY(await_writes(link, leader)).status.at("timeline");
  if (flags.json) {
    summary.update(
        {{"primary", leader.name}, {"timeline", timeline}, {"seconds", to_seconds(now() - began)}});
    print_json(summary);
  } else {
    fmt::print("{} takes writes on timeline {}, after {}.\n", leader.name, timeline.dump(),
               format_duration(now() - began));
  }
  return {};
}

}  // namespace

void add_promote_command(Command program) {
  auto& flags = program.flags<Flags>();
  program
      .add("promote", "Make a shard that follows another take its place. Shows what it may lack, and asks",
           {"tideline promote", "tideline promote --planned --yes"})
      .shard(flags.shard)
      .flag("--planned", flags.planned, "Lose nothing: fail unless the old primary stops and archives all")
      .flag("--accept-data-loss", flags.accept_data_loss,
            "Go on from where replay is paused or stuck, and give up the rest of the archive")
      .flag("--yes", flags.yes, "Do not ask")
      .json(flags.json)
      .run([&flags] { return promote(flags); });
}

}  // namespace tideline::cli
