// By hand, what a node does at its start, and what that threw away.
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/shard_link.h"
#include "node/admin/routes.h"
#include "node/config/units.h"
#include "runtime/task.h"
#include "shard/losses.h"

namespace tideline::cli {
namespace {

struct Flags {
  ShardChoice shard;
  std::string node;
  bool dry_run = false;
  bool json = false;
};

Result<Json> rewind_here(const ShardLink& link, const NodeView& node, bool dry_run) {
  const std::string& name = node.member.name;
  const Config config = link.local() ? TRY(link.local()->node_config(name)) : link.config();
  if (config.name != name) {
    return fail(ErrorCode::kUnavailable, "{}; start it, and it rewinds by itself, or run this on its machine",
                node.describe());
  }
  if (!path_exists(config.data_dir))
    return fail(ErrorCode::kNotFound, "{} has no data folder; start it, and it copies one", name);
  TRY(keep_owners(config, config.data_dir));
  CopyProgress copied;
  ProgressLine progress;
  const Task painter = start_task("progress", [&](const std::stop_token& stop) {
    while (sleep_for(100ms, stop)) progress.show("rewinding " + name, copied.bytes_done, copied.bytes_total);
  });
  return admin::json_of(TRY(rewind_stopped_node(config, dry_run, copied, interruption())));
}

Result<> rewind_node(const Flags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Survey survey = link.survey();
  const NodeView& node = *TRY(survey.require_member(flags.node));
  Json summary =
      TRY(node.answers() ? link.call_with_progress(node.member, "rewind", {{"dry_run", flags.dry_run}})
                         : rewind_here(link, node, flags.dry_run));
  summary["dry_run"] = flags.dry_run;
  if (flags.json) {
    print_json(summary);
  } else if (summary.at("diverged") == false) {
    fmt::print("{} has not diverged, so there is nothing to rewind.\n", flags.node);
  } else {
    const std::uint64_t pages = summary.at("pages");
    fmt::print("{} diverged at {}. The rewind {} {} of log and {} {} pages ({}) from {}.\n", flags.node,
               summary.at("fork_lsn").get<std::string>(), flags.dry_run ? "would discard" : "discarded",
               format_size(summary.at("discarded_log_bytes")), flags.dry_run ? "copy" : "copied", pages,
               format_size(pages * kPageBytes), summary.at("source").get<std::string>());
    if (!flags.dry_run && !node.answers())
      fmt::print("Start it; it serves once it has replayed the new timeline.\n");
  }
  return {};
}

Result<> resync_node(const Flags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  if (const auto& local = link.local()) {
    const File lock = TRY(local->lock());
    TRY(local->start_node(flags.node));
  }
  const Survey survey = link.survey();
  if (const auto& local = link.local(); local && !local->process(flags.node).pid()) {
    return fail(local->process(flags.node).obituary());
  }
  if (survey.record && survey.nodes.size() == 1 && survey.primary() == nullptr && !survey.follows()) {
    TRY(survey.require_member(flags.node));
    return fail(ErrorCode::kInvalid, "{} has no other node to copy from. If it is damaged, {}", flags.node,
                way_to_repair(flags.node, 1));
  }
  const Json rejoin =
      TRY(link.call_with_progress(TRY(survey.require_answering(flags.node))->member, "resync"));
  if (flags.json) {
    print_json(rejoin);
  } else {
    fmt::print("{} serves again. It copied {} in {:.1f} s.\n", flags.node,
               format_size(rejoin.at("bytes_copied")), rejoin.at("seconds").get<double>());
  }
  return {};
}

void print_discarded(const std::string& node, const Json& report) {
  const Json& transactions = report.at("transactions");
  if (report.at("fork_lsn").is_null()) return fmt::print("{} has never discarded anything.\n", node);
  fmt::print("{} discarded {} of timeline {}, from {} on, with {} commits. None of them is in the shard.\n",
             node, format_size(report.at("log_bytes")), report.at("timeline").dump(),
             report.at("fork_lsn").get<std::string>(), transactions.size());
  if (const auto unlisted = report.value("unlisted_log_bytes", std::uint64_t{0}); unlisted > 0)
    fmt::print(
        "It also threw away the commits in the first {} of that log, and cannot list them. "
        "`tideline log --timeline {}` shows those that were archived.\n",
        format_size(unlisted), report.at("timeline").dump());
  if (transactions.empty()) return;
  Table table({"COMMIT TIME", "TRANSACTION", "POSITION", "ACTION", "TABLE", "KEY", "BEFORE", "AFTER"});
  for (const Json& transaction : transactions) {
    std::vector<std::string> row = {transaction.at("time"), transaction.at("transaction").dump(),
                                    transaction.at("lsn")};
    if (transaction.at("writes").empty()) table.add(row);
    for (const Json& write : transaction.at("writes")) {
      for (const char* field : {"action", "table", "key", "before", "after"})
        row.push_back(printable(write.value(field, "")));
      table.add(std::exchange(row, {"", "", ""}));
    }
  }
  fmt::print("\n{}", table.to_string());
}

Result<> show_discarded(const Flags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Survey survey = link.survey();
  const NodeView* node = TRY(survey.require_answering(flags.node));
  auto report = link.call(node->member, "discarded", Json::object(), {.silence_limit = 60s});
  if (!report && report.error().code != ErrorCode::kNotFound) return fail(report.error());
  if (!report)
    report =
        Json{{"fork_lsn", nullptr}, {"timeline", nullptr}, {"log_bytes", 0}, {"transactions", Json::array()}};
  if (!node->serves()) note(fmt::format("Tables and keys are shown once {} serves.", flags.node));
  if (flags.json) {
    print_json(*report);
  } else {
    print_discarded(flags.node, *report);
  }
  return {};
}

}  // namespace

void add_repair_commands(Command program) {
  auto& flags = program.flags<Flags>();
  const auto add = [&](const std::string& name, const std::string& summary, const std::string& example) {
    return program.add(name, summary, {example})
        .option("NODE", flags.node, "The node")
        .shard(flags.shard)
        .json(flags.json);
  };
  add("rewind", "Bring a diverged node back onto the primary's timeline, as its start would",
      "tideline rewind n1 --dry-run")
      .flag("--dry-run", flags.dry_run, "Only show the plan")
      .run([&flags] { return rewind_node(flags); });
  add("resync", "Repair a node by copying the pages that differ from the primary's", "tideline resync n3")
      .run([&flags] { return resync_node(flags); });
  add("discarded", "List the transactions that a node's last rewind or rollback discarded",
      "tideline discarded n1 --json")
      .run([&flags] { return show_discarded(flags); });
}

}  // namespace tideline::cli
