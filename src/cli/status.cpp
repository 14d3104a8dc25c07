#include "cli/status.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/error_cause.h"
#include "cli/commands.h"
#include "cli/fleet.h"
#include "cli/gateway_file.h"
#include "cli/old_copy.h"
#include "cli/output.h"
#include "cli/slow_commits.h"
#include "node/admin/routes.h"
#include "node/config/repo_settings.h"
#include "node/config/units.h"
#include "runtime/task.h"

namespace tideline::cli {
namespace {

constexpr Duration kRepositoryPatience = 2500ms;
constexpr Duration kInspectionTime = 300ms;
constexpr Duration kInspectionTimeForUnseen = 1500ms;
constexpr std::size_t kLossesNamed = 3;

std::string conninfo_value(const std::string& text) {
  if (!text.empty() && text.find_first_of(" \t\r\n'\\") == std::string::npos) return text;
  std::string quoted = "'";
  for (const char letter : text) {
    if (letter == '\'' || letter == '\\') quoted += '\\';
    quoted += letter;
  }
  return quoted + "'";
}

Json node_report(const ShardLink& link, const Survey& survey, const NodeView& node) {
  Json report = node.answers() ? node.status : Json{{"state", node.state()}, {"reason", node.silence}};
  for (const char* inner : {"record", "timelines", "standbys", "slots", "subscriptions", "last_repo"})
    report.erase(inner);
  for (const char* always : {"pid", "data_dir", "version", "flushed_lsn", "replayed_lsn", "last_rejoin",
                             "lag_bytes", "absent_bytes", "rejoin"}) {
    report.emplace(always, nullptr);
  }
  report.update(admin::json_of(node.member));
  report["conninfo"] = conninfo(link.config(), {&node, 1});
  report["sync"] = survey.record && survey.record->is_sync(node.member.name);
  report["barred"] = survey.record && survey.record->is_barred(node.member.name);
  if (const NodeView* primary = survey.primary(); primary != nullptr && primary != &node) {
    for (const Json& standby : primary->status.at("standbys")) {
      if (standby.at("name") != node.member.name) continue;
      report["lag_bytes"] = standby.at("lag_bytes");
      report["rejoin"] = standby.value("rejoin", Json());
    }
  }
  if (const Json follow = report.value("follow", Json()); follow.is_object())
    report["lag_bytes"] = follow.at("lag_bytes");
  if (const auto& local = link.local()) {
    if (const auto pid = local->process(node.member.name).pid()) report["pid"] = *pid;
    if (const auto config = local->node_config(node.member.name)) report["data_dir"] = config->data_dir;
  }
  return report;
}

// A small repository is looked over whole. For the older part of a large one, the primary's findings stand.
Result<repo::Inspection> look_into_repository(const Config& config, std::uint64_t count,
                                              repo::Inspector inspector) {
  const auto tally = std::make_shared<repo::Tally>();
  tally->learn(count);
  const auto repository = TRY(repo::Repository::open(repository_options(config), tally));
  const std::stop_source impatience;
  const Task timer = start_task("status-timer", [&](const std::stop_token& done) {
    if (sleep_for(kRepositoryPatience, done)) impatience.request_stop();
  });
  auto seen = inspector.look(*repository, Lsn(), std::numeric_limits<std::int32_t>::max(),
                             impatience.get_token(), kInspectionTimeForUnseen, kInspectionTime);
  if (seen || !impatience.stop_requested()) return seen;
  return fail(ErrorCode::kTimeout, "no answer within {}", format_duration(kRepositoryPatience));
}

void add_losses(Json& problems, const repo::Losses& losses) {
  std::vector<std::string> lines = losses.describe();
  if (lines.empty()) return;
  if (const std::size_t count = lines.size(); count > kLossesNamed) {
    lines.resize(kLossesNamed);
    lines.push_back(fmt::format("and {} more", count - kLossesNamed));
  }
  problems.push_back(
      fmt::format("Some restores would fail: {}. Take a new backup, and see TidelineRepositoryDamaged in the "
                  "runbooks.",
                  fmt::join(lines, "; ")));
}

// A range is called restorable only once all of its objects have been seen.
void add_ranges(Json& report, const repo::Inspection& seen) {
  const auto json_of_time = [](std::optional<WallTime> time) {
    return time ? Json(format_time(*time)) : Json();
  };
  const auto json_of_range = [&](const repo::Inspection::Range& range) -> Json {
    const auto [from_time, to_time] = seen.times_of(range);
    return {{"from_lsn", range.from.to_string()},
            {"to_lsn", range.to.to_string()},
            {"from_time", json_of_time(from_time)},
            {"to_time", json_of_time(to_time)}};
  };
  const std::vector<repo::Inspection::Range> checked = seen.seen_restorable();
  for (const repo::Inspection::Range& range : checked) {
    report["restorable"] = json_of_range(range);
    report["restorable"]["checked_within_seconds"] =
        std::chrono::ceil<std::chrono::seconds>(wall_now() - seen.coverage.since).count();
    report["restorable_ranges"].push_back(report["restorable"]);
  }
  for (const repo::Inspection::Range& range : seen.restorable()) {
    if (std::ranges::count(checked, range) == 0) report["unchecked_ranges"].push_back(json_of_range(range));
  }
}

void add_repository(Json& report, const Config& config, const NodeView* primary) {
  const auto told = [&](const char* field) {
    return primary != nullptr ? primary->status.value(field, Json()) : Json();
  };
  const repo::Losses known = admin::losses_in(told("repo_losses"));
  // The primary itself says if its own address leads to an old copy.
  const bool is_elsewhere = !told("last_repo").is_null() && told("last_repo").at("url") != config.repo;
  const std::uint64_t count = is_elsewhere ? count_in_status(primary->status, config, false) : 0;
  const auto seen =
      look_into_repository(config, count, repo::Inspector(known, admin::coverage_in(told("repo_coverage"))));
  report["repo"] = config.repo;
  report["repo_error"] = seen ? Json() : Json(seen.error().message);
  report["restorable"] = nullptr;
  report["verification"] = nullptr;
  report["restorable_ranges"] = Json::array();
  report["unchecked_ranges"] = Json::array();
  report["backups"] = Json::array();
  report["pins"] = Json::array();
  add_losses(report["problems"], seen ? seen->losses : known);
  if (!seen) {
    if (count != 0 && failed_for(ErrorCause::kOldCopy, seen)) {
      report["repo_error"] = fmt::format("the primary uses {}, and this is no other name for it",
                                         printable(told("last_repo").at("url").get<std::string>()));
      report["problems"].push_back(fmt::format(
          "The shard no longer archives to {}. Give this command's file the nodes' `repo`.", config.repo));
    }
    for (const Json& concern : told("concerns")) {
      if (concern.at("about_repo") == true) report["problems"].push_back(concern.at("text"));
    }
    return;
  }
  if (told("read_only") != true) {  // A copy has nothing to lose.
    for (const Concern& concern : concerns_about(*seen, config, wall_now()))
      report["problems"].push_back(concern.text);
  }
  if (const auto& last = seen->verification) {
    report["verification"] = {{"time", format_time(last->time)},
                              {"passed", last->passed},
                              {"report", last->key},
                              {"standing_failures", seen->findings.size()}};
  }
  const repo::Overview& overview = seen->overview;
  if (report.at("timelines").empty()) report["timelines"] = admin::json_of(overview.history);
  if (report.at("primary").is_null()) {
    const Lsn saved = Lsn::parse(report.at("saved_lsn").get<std::string>()).value_or(Lsn());
    report["saved_lsn"] = std::max(saved, overview.archive_end).to_string();
    report["archived_lsn"] = overview.archive_end.to_string();
    report["timeline"] =
        std::max(report.at("timeline").get<std::uint64_t>(), overview.history.newest().number);
  }
  add_ranges(report, *seen);
  for (const repo::Pin& pin : seen->pins) {
    if (pin.is_for_other() && !report.at("primary").is_null() && report.at("second_repo").is_null()) {
      report["problems"].push_back(
          fmt::format("Expiry waits for a second repository, but the primary has none. Set second_repo on "
                      "every node, or run "
                      "`tideline backup unpin {}`.",
                      pin.name()));
    }
    report["pins"].push_back(
        {{"id", pin.name()}, {"from_lsn", pin.from.to_string()}, {"text", printable(pin.describe())}});
  }
  for (const repo::BackupInfo& backup : overview.backups) {
    report["backups"].push_back(
        {{"id", backup.id},
         {"state", repo::name_of(backup.state)},
         {"broken", backup.damaged || seen->why_broken(backup).has_value()},
         {"abandoned", backup.abandoned_by(overview.history)},
         {"incremental", !backup.parent.empty()},
         {"end_lsn", backup.state == repo::BackupState::kComplete ? Json(backup.end.to_string()) : Json()},
         {"age_seconds", (wall_now() - backup.ended_at.value_or(backup.started_at)) / 1s},
         {"bytes", backup.bytes}});
  }
}

// By the node that is furthest behind.
Json follow_report(const Survey& survey) {
  if (!survey.follows()) return {};
  Json lag;
  for (const NodeView& node : survey.nodes) {
    if (node.serves() && node.status.at("follow").is_object())
      lag = std::max(lag, node.status.at("follow").at("lag_seconds"));
  }
  return {{"url", survey.record->follows},
          {"delay_seconds", survey.record->follow_delay / 1s},
          {"lag_seconds", lag}};
}

Json shard_report(const ShardLink& link, const Survey& survey) {
  const NodeView* primary = survey.primary();
  const auto highest = [&](const char* field) {
    Lsn most;
    const std::uint64_t rollback = survey.record ? survey.record->last_rollback() : 0;
    for (const NodeView& node : survey.nodes) {
      // One that has yet to rewind counts in the abandoned history.
      if (node.answers() && node.status.at("timeline") >= rollback)
        most = std::max(most, node.position(field));
    }
    return most.to_string();
  };
  const ShardRecord record = survey.record.value_or(ShardRecord{});
  const Json commits = ask_about_commits(link, survey);
  Json report = {
      {"shard", link.config().shard},
      {"primary", primary != nullptr ? Json(primary->member.name) : Json()},
      {"timeline", primary != nullptr ? primary->status.at("timeline") : Json(record.timeline.number)},
      {"timelines", primary != nullptr ? primary->status.at("timelines") : Json::array()},
      {"sync_set", record.sync_set},
      {"paused", record.paused},
      {"follows", follow_report(survey)},
      {"feature_level", survey.record ? Json(name_of(record.level)) : Json()},
      {"durability", survey.nodes.size() == 1 ? "one node alone" : "the primary and one synchronous standby"},
      {"conninfo", conninfo(link.config(), survey.nodes) +
                       (survey.follows() ? "" : " target_session_attrs=read-write") + " connect_timeout=5"},
      {"saved_lsn", highest("saved_lsn")},
      {"archived_lsn", highest("archived_lsn")},
      {"archive_delay_seconds", primary != nullptr ? primary->status.at("archive_delay_seconds") : Json()},
      {"second_repo", primary != nullptr ? primary->status.value("second_repo", Json()) : Json()},
      {"etcd_error", survey.etcd_error ? Json(survey.etcd_error->message) : Json()},
      {"primary_hidden", survey.primary_is_hidden()},
      {"commits", commits},
      {"history", primary != nullptr ? primary->status.value("history", Json()) : Json()},
      {"slots", primary != nullptr ? primary->status.value("slots", Json::array()) : Json::array()},
      {"subscriptions",
       primary != nullptr ? primary->status.value("subscriptions", Json::array()) : Json::array()},
      {"problems", problems_of(link, survey)},
      {"nodes", Json::array()}};
  if (const auto problem = problem_with(commits)) report["problems"].push_back(*problem);
  for (const NodeView& node : survey.nodes) report["nodes"].push_back(node_report(link, survey, node));
  return report;
}

struct Flags {
  ShardChoice shard;
  std::vector<std::string> other_files;
  std::string fleet;
  Duration wait{};
  bool json = false;
  bool all = false;
  bool watch = false;
};

bool has_gap(const NodeView& node) {
  if (node.state() != "standby") return false;
  const Json rejoin = node.status.value("last_rejoin", Json());
  return rejoin.is_object() && rejoin.value("whole_seconds", Json(0)).is_null();
}

Result<> await_all_serving(const ShardLink& link, Instant deadline) {
  std::vector<std::string> names;
  for (const NodeView& node : link.survey().nodes) names.push_back(node.member.name);
  // While an election's winner replays, all nodes serve as standbys. And whoever restarts the next node
  // counts on this one being able to lead.
  for (;; sleep_for(50ms)) {
    const Survey seen = TRY(link.await_serving(names, deadline));
    const auto filling = std::ranges::find_if(seen.nodes, has_gap);
    if ((seen.primary() != nullptr || seen.follows()) && filling == seen.nodes.end()) return {};
    if (now() <= deadline) continue;
    TRY(seen.require_primary());
    return fail(ErrorCode::kTimeout, "gave up waiting: {} serves, but is not whole yet",
                filling->member.name);
  }
}

Result<> status(const Flags& flags) {
  const bool all = flags.all || !flags.fleet.empty();
  std::vector<ShardLink> links = TRY(open_shards(flags.shard, flags.fleet));
  if (flags.wait > Duration::zero()) {
    const Instant deadline = now() + flags.wait;
    for (const ShardLink& link : links) {
      if (const Result<> serving = await_all_serving(link, deadline); !serving)
        return fail(all ? serving.error().context(link.config().shard) : serving.error());
    }
  }
  for (const std::string& file : flags.other_files) {
    if (all) links.push_back(TRY(ShardLink::open(ShardChoice{.config = file})));
  }
  const ShardLink& link = links.front();
  const bool redraws = flags.watch && !flags.json && isatty(STDOUT_FILENO) != 0;
  do {
    const Json report = all ? fleet_report(links) : status_report(link, link.survey());
    if (redraws) std::fputs("\033[H\033[2J", stdout);
    if (!flags.json) {
      fmt::print("{}{}", all ? draw_fleet(report) : draw_status(report), flags.watch ? "\n" : "");
    } else if (flags.watch) {
      fmt::print("{}", admin::line_of(report));
    } else {
      print_json(report);
    }
    if (std::fflush(stdout) != 0) break;
  } while (flags.watch && sleep_for(1s, interruption()));
  return {};
}

void add_gateway(Json& report, const Config& config, const LocalShard& shard) {
  const Result<GatewayFile> file = GatewayFile::load(shard.gateway_file());
  if (!file) return;
  const auto conninfo_for = [&](const Address& address) {
    const NodeView place{.member = {.client = address}};
    return conninfo(config, {&place, 1});
  };
  report["gateway_conninfo"] = conninfo_for(file->options.listen);
  if (file->options.read_listen) report["gateway_read_conninfo"] = conninfo_for(*file->options.read_listen);
  const std::optional<pid_t> pid = shard.gateway().pid();
  report["gateway_pid"] = pid ? Json(*pid) : Json();
}

}  // namespace

std::string conninfo(const Config& config, std::span<const NodeView> nodes) {
  std::vector<std::string> hosts;
  std::vector<std::uint16_t> ports;
  for (const NodeView& node : nodes) {
    hosts.push_back(node.member.client.host);
    ports.push_back(node.member.client.port);
  }
  std::string text = fmt::format(
      "host={} port={} user={} dbname={}", conninfo_value(fmt::format("{}", fmt::join(hosts, ","))),
      fmt::join(ports, ","), conninfo_value(config.superuser), conninfo_value(config.database));
  if (!config.passfile.empty()) text += " passfile=" + conninfo_value(config.passfile);
  if (config.uses_tls()) text += " sslmode=verify-full sslrootcert=" + conninfo_value(config.tls.authority);
  return text;
}

Json status_report(const ShardLink& link, const Survey& survey) {
  Json report = shard_report(link, survey);
  add_repository(report, link.config(), survey.primary());
  if (link.local() && link.local()->has_gateway()) add_gateway(report, link.config(), *link.local());
  return report;
}

void add_status_command(Command program) {
  auto& flags = program.flags<Flags>();
  program
      .add("status", "Show roles, lag, timelines, backups and what needs attention",
           {"tideline status --dir /var/tmp/shard", "tideline status --watch",
            "tideline status --json | jq -r .conninfo", "tideline status --all",
            "tideline status --fleet ledgers/"})
      .shard(flags.shard)
      .json(flags.json)
      .flag("--watch", flags.watch, "Refresh every second; with --json, one report a line")
      .option("--wait DURATION", flags.wait,
              "First wait until every node serves and is whole; fail if that takes longer")
      .flag("--all", flags.all, "A line for each shard in etcd")
      .option("--fleet FOLDER", flags.fleet, "Like --all, with the problems of each shard in this folder")
      .option("--also FILE", flags.other_files,
              "With --all: another shard's settings, so that its nodes are asked too")
      .run([&flags] { return status(flags); });
}

}  // namespace tideline::cli
