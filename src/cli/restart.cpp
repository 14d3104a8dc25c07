// `tideline restart`: every node of one shard or many in turn, through a command of the operator's.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/fleet.h"
#include "cli/output.h"
#include "cli/switchover.h"
#include "node/config/units.h"
#include "runtime/backoff.h"
#include "runtime/interruption.h"
#include "runtime/shell.h"

namespace tideline::cli {
namespace {

struct Flags {
  ShardChoice shard;
  std::string fleet;
  std::string first_shard;
  std::string hook;
  std::string release;
  std::vector<std::string> only;
  Duration timeout = 10min;
  Duration drain{};
};

std::string seated_run(const Survey& survey, const std::string& name) {
  return fmt::format("{:x}", std::to_underlying(survey.record->seat(name).incarnation));
}

// Changes with each start. A node of 0.6.0 does not tell it, but its primary soon records it.
std::string run_of(const Survey& survey, const NodeView& node) {
  return node.status.value("incarnation", seated_run(survey, node.member.name));
}

struct Restarted {
  std::string name;
  std::string earlier_run;
};

std::string release_of(const NodeView& node) {
  return node.answers() ? node.status.value("version", "") : "";
}

// Whether the shard could rely on this standby in another's place.
Result<> check_current(const Survey& survey, const NodeView& node, Lsn saved) {
  const std::string& name = node.member.name;
  if (node.state() != "standby") return fail(ErrorCode::kUnavailable, "{}", node.describe());
  if (node.status.at("following") != survey.record->primary || node.status.at("trusted") != true ||
      node.position("replayed_lsn") < saved) {
    return fail(ErrorCode::kUnavailable, "{} has not caught up", name);
  }
  if (const Json absent = node.status.value("absent_bytes", Json()); absent.is_number() && absent > 0)
    return fail(ErrorCode::kUnavailable, "{} still lacks pages", name);
  if (survey.record->is_sync(name) && run_of(survey, node) != seated_run(survey, name))
    return fail(ErrorCode::kUnavailable, "{} has not rejoined the sync set", name);
  return {};
}

Result<> check_all_follow(const Survey& survey) {
  for (const NodeView& node : survey.nodes) {
    if (!node.serves()) return fail(ErrorCode::kUnavailable, "{}", node.describe());
    if (const Json& follow = node.status.at("follow"); follow.is_null() || !follow.at("error").is_null())
      return fail(ErrorCode::kUnavailable, "{} does not follow", node.member.name);
  }
  return {};
}

class RollingRestart {
 public:
  RollingRestart(const ShardLink& link, const Flags& flags) : link_(link), flags_(flags) {}

  Result<> run() {
    survey_ = link_.survey();
    if (survey_.etcd_error) return fail(survey_.etcd_error->context("no node can rejoin without etcd"));
    if (!survey_.follows()) primary_ = TRY(survey_.require_primary())->member.name;
    for (const std::string& name : flags_.only) TRY(survey_.require_member(name));
    for (const NodeView& node : survey_.nodes) {
      const bool is_named = flags_.only.empty() || std::ranges::count(flags_.only, node.member.name) > 0;
      if (is_named && (flags_.release.empty() || release_of(node) != flags_.release))
        left_.push_back(node.member.name);
    }
    std::ranges::stable_sort(left_, {}, [&](const std::string& name) {
      return std::pair(name == primary_, survey_.record->is_sync(name));
    });
    if (std::ranges::count(left_, primary_) > 0) TRY(check_drain(*survey_.primary(), flags_.drain));
    if (const Result<> whole = await_all_current(); !whole)
      return fail(whole.error().context("no node was restarted"));
    for (; !left_.empty(); left_.erase(left_.begin())) {
      if (const Result<> done = restart(left_.front()); !done) {
        return fail(done.error().context("stopped at " + left_.front()));
      }
    }
    fmt::print("{} is done, and {}.\n", link_.config().shard,
               primary_.empty() ? "follows" : primary_ + " is its primary");
    return {};
  }

  // The nodes that a failed run() had yet to finish. Empty if it failed before it knew them.
  [[nodiscard]] const std::vector<std::string>& left() const { return left_; }

 private:
  Result<> restart(const std::string& name) {
    const NodeView before = *TRY(survey_.require_member(name));
    const Restarted restarted{name, run_of(survey_, before)};
    if (name == primary_ && survey_.nodes.size() > 1) {
      primary_ = TRY(switch_over(link_, before, "", flags_.drain, stop_));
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
    TRY(await_all_current(&restarted));
    const std::string release = release_of(*TRY(survey_.require_member(name)));
    if (!flags_.release.empty() && release != flags_.release)
      return fail(ErrorCode::kConflict, "it came back with {}, and not {}", release, flags_.release);
    fmt::print("{} runs {} and is current, after {}.\n", name, release, format_duration(now() - began));
    std::fflush(stdout);
    return {};
  }

  Result<> await_all_current(const Restarted* restarted = nullptr) {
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
  Result<> check_for_trouble(const Restarted* restarted) const {
    for (const NodeView& node : survey_.nodes) {
      const bool may_be_down = restarted != nullptr && restarted->name == node.member.name;
      if (node.state() == "unusable" || ((node.stopped || node.mistrust) && !may_be_down))
        return fail(ErrorCode::kUnavailable, "{}", node.describe());
    }
    if (const NodeView* primary = survey_.primary(); primary != nullptr && primary->member.name != primary_)
      return fail(ErrorCode::kConflict, "{} has taken over from {} unasked", primary->member.name, primary_);
    return {};
  }

  // `saved` is fixed once the restarted node serves, since under load no standby ever has all.
  Result<> check_all_current(const Restarted* restarted, std::optional<Lsn>& saved) const {
    if (survey_.etcd_error) return fail(*survey_.etcd_error);
    if (restarted != nullptr) {
      const NodeView& node = *TRY(survey_.require_member(restarted->name));
      if (!node.serves()) return fail(ErrorCode::kUnavailable, "{}", node.describe());
      if (run_of(survey_, node) == restarted->earlier_run)
        return fail(ErrorCode::kUnavailable, "the hook has not restarted {}", node.member.name);
    }
    if (survey_.follows()) return check_all_follow(survey_);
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
  std::vector<std::string> left_;
};

Result<> restart_shards(const Flags& flags) {
  std::vector<ShardLink> links = TRY(open_shards(flags.shard, flags.fleet));
  const auto name_of = [](const ShardLink& link) { return link.config().shard; };
  if (!flags.fleet.empty() && !flags.only.empty())
    return fail(ErrorCode::kInvalid, "--only names nodes of one shard, so it cannot go with --fleet");
  if (!flags.first_shard.empty()) {
    links.erase(links.begin(), std::ranges::find(links, flags.first_shard, name_of));
    if (links.empty()) return fail(ErrorCode::kNotFound, "there is no shard {}", flags.first_shard);
  }
  for (const ShardLink& link : links) {
    RollingRestart rolling(link, flags);
    const Result<> done = rolling.run();
    if (done) continue;
    const std::string rest = !flags.fleet.empty() ? ", with --from " + name_of(link)
                             : rolling.left().empty()
                                 ? ""
                                 : fmt::format(", with --only {}", fmt::join(rolling.left(), " --only "));
    return fail(done.error().code, "{}: {}. Once `tideline status` is healthy, run this again{}",
                name_of(link), done.error().message, rest);
  }
  return {};
}

}  // namespace

void add_restart_command(Command program) {
  auto& flags = program.flags<Flags>();
  program
      .add("restart", "Restart or upgrade the nodes in turn, the primary last. Stops at the first trouble",
           {R"(tideline restart --hook 'ssh -- "$TIDELINE_HOST" systemctl restart tideline')",
            R"(tideline restart --fleet ledgers/ --release 0.7.0 --hook 'upgrade-node "$TIDELINE_HOST"')"})
      .option("--hook COMMAND", flags.hook,
              "Restarts one node. /bin/sh runs it with TIDELINE_NODE, TIDELINE_HOST and TIDELINE_SHARD set")
      .required()
      .option("--fleet FOLDER", flags.fleet, "Every shard in this folder, one after the other")
      .option("--from SHARD", flags.first_shard, "Skip the fleet's shards before this one")
      .option("--release VERSION", flags.release,
              "Skip the nodes that run it, and stop if one returns with another")
      .option("--drain DURATION", flags.drain, "How long the primary's open transactions may take to end")
      .option("--only NODE", flags.only, "Restart just this node; repeat it for several")
      .option("--timeout DURATION", flags.timeout, "For each hook, and for each wait; 10min by default")
      .shard(flags.shard)
      .run([&flags] { return restart_shards(flags); });
}

}  // namespace tideline::cli
