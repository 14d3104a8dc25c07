// `tideline restart`: every node in turn, through a command of the operator's.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/shard_link.h"
#include "node/config/units.h"
#include "runtime/backoff.h"
#include "runtime/interruption.h"
#include "runtime/shell.h"

namespace tideline::cli {
namespace {

struct Flags {
  ShardChoice shard;
  std::string hook;
  std::vector<std::string> only;
  Duration timeout = 10min;
};

// A node of 0.4.0 names no incarnation, and one in a container always has the same pid.
std::pair<Json, Json> run_of(const NodeView& node) {
  return {node.status.value("pid", Json()), node.status.value("incarnation", Json())};
}

// Whether the shard could rely on this standby in another's place.
Result<> check_current(const Survey& survey, const NodeView& node, Lsn saved) {
  const std::string& name = node.member.name;
  if (node.state() != "standby") return fail(ErrorCode::kUnavailable, "{}", node.describe());
  if (node.status.at("following") != survey.record->primary || node.status.at("trusted") != true ||
      node.position("replayed_lsn") < saved) {
    return fail(ErrorCode::kUnavailable, "{} has not caught up", name);
  }
  const auto seated = std::to_underlying(survey.record->seat(name).incarnation);
  if (survey.record->is_sync(name) && node.status.value("incarnation", seated) != seated)
    return fail(ErrorCode::kUnavailable, "{} has not rejoined the sync set", name);
  return {};
}

class RollingRestart {
 public:
  RollingRestart(const ShardLink& link, const Flags& flags) : link_(link), flags_(flags) {}

  Result<> run() {
    survey_ = link_.survey();
    if (survey_.etcd_error) return fail(survey_.etcd_error->context("no node can rejoin without etcd"));
    primary_ = TRY(survey_.require_primary())->member.name;
    for (const std::string& name : flags_.only) TRY(survey_.require_member(name));
    std::vector<std::string> left;
    for (const NodeView& node : survey_.nodes) {
      if (flags_.only.empty() || std::ranges::count(flags_.only, node.member.name) > 0)
        left.push_back(node.member.name);
    }
    std::ranges::stable_sort(left, {}, [&](const std::string& name) {
      return std::pair(name == primary_, survey_.record->is_sync(name));
    });
    if (const Result<> whole = await_all_current(); !whole)
      return fail(whole.error().context("no node was restarted"));
    for (; !left.empty(); left.erase(left.begin())) {
      if (const Result<> done = restart(left.front()); !done) {
        return fail(done.error().code,
                    "stopped at {}: {}. Once `tideline status` is healthy, go on with: --only {}",
                    left.front(), done.error().message, fmt::join(left, " --only "));
      }
    }
    fmt::print("Done. {} is the primary.\n", primary_);
    return {};
  }

 private:
  Result<> restart(const std::string& name) {
    const NodeView before = *TRY(survey_.require_member(name));
    if (name == primary_ && survey_.nodes.size() > 1) {
      primary_ = TRY(link_.call_with_progress(before.member, "switchover", {{"to", ""}})).at("primary");
      note(fmt::format("{} has handed over to {}.", name, primary_));
      TRY(await_all_current());
    }
    note(fmt::format("Restarting {}.", name));
    const Instant began = now();
    const Result<> ran = run_shell(flags_.hook,
                                   {{"TIDELINE_SHARD", link_.config().shard},
                                    {"TIDELINE_NODE", name},
                                    {"TIDELINE_HOST", before.member.admin.host}},
                                   deadline_in(flags_.timeout), stop_);
    if (!ran) return fail(ran.error().context("the hook"));
    TRY(await_all_current(&before));
    fmt::print("{} runs {} and is current, after {}.\n", name,
               TRY(survey_.require_member(name))->status.value("version", ""),
               format_duration(now() - began));
    std::fflush(stdout);
    return {};
  }

  // `restarted` is the node whose hook has run, as it was before.
  Result<> await_all_current(const NodeView* restarted = nullptr) {
    const Instant deadline = deadline_in(flags_.timeout);
    ProgressLine progress;
    std::optional<Lsn> saved;
    for (Backoff pause(20ms, 500ms); sleep_for(pause.next(), stop_);) {
      survey_ = link_.survey();
      TRY(check_for_trouble(restarted));
      const Result<> current = check_all_current(restarted, saved);
      if (current) return {};
      if (now() > deadline)
        return fail(current.error().context("gave up after " + format_duration(flags_.timeout)));
      progress.show("Waiting: " + current.error().message, 0, 0);
    }
    return fail(ErrorCode::kCancelled, "interrupted");
  }

  // What no waiting mends, or what nobody asked for.
  Result<> check_for_trouble(const NodeView* restarted) const {
    for (const NodeView& node : survey_.nodes) {
      const bool may_be_down = restarted != nullptr && restarted->member.name == node.member.name;
      if (node.state() == "unusable" || ((node.stopped || node.mistrust) && !may_be_down))
        return fail(ErrorCode::kUnavailable, "{}", node.describe());
    }
    if (const NodeView* primary = survey_.primary(); primary != nullptr && primary->member.name != primary_)
      return fail(ErrorCode::kConflict, "{} has taken over from {} unasked", primary->member.name, primary_);
    return {};
  }

  // `saved` is fixed once the restarted node serves, since under load no standby ever has all.
  Result<> check_all_current(const NodeView* restarted, std::optional<Lsn>& saved) const {
    if (survey_.etcd_error) return fail(*survey_.etcd_error);
    if (restarted != nullptr) {
      const NodeView& node = *TRY(survey_.require_member(restarted->member.name));
      if (!node.serves()) return fail(ErrorCode::kUnavailable, "{}", node.describe());
      if (run_of(node) == run_of(*restarted))
        return fail(ErrorCode::kUnavailable, "the hook has not restarted {}", node.member.name);
    }
    const NodeView* primary = TRY(survey_.require_primary());
    if (!saved) saved = primary->position("saved_lsn");
    for (const NodeView& node : survey_.nodes) {
      if (&node != primary) TRY(check_current(survey_, node, *saved));
    }
    return {};
  }

  const ShardLink& link_;
  const Flags& flags_;
  const std::stop_token stop_ = interruption();
  Survey survey_;
  std::string primary_;
};

}  // namespace

void add_restart_command(Command program) {
  auto& flags = program.flags<Flags>();
  program
      .add("restart", "Restart or upgrade the nodes in turn, the primary last. Stops at the first trouble",
           {R"(tideline restart --hook 'ssh -- "$TIDELINE_HOST" systemctl restart tideline')"})
      .option("--hook COMMAND", flags.hook,
              "Restarts one node. /bin/sh runs it with TIDELINE_NODE, TIDELINE_HOST and TIDELINE_SHARD set")
      .required()
      .option("--only NODE", flags.only, "Restart just this node; repeat it for several")
      .option("--timeout DURATION", flags.timeout, "For each hook, and for each wait; 10min by default")
      .shard(flags.shard)
      .run([&flags]() -> Result<> {
        const ShardLink link = TRY(ShardLink::open(flags.shard));
        return RollingRestart(link, flags).run();
      });
}

}  // namespace tideline::cli
