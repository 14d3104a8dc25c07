#include <fmt/format.h>

#include <cmath>

#include "cli/failover.h"
#include "cli/output.h"
#include "cli/status.h"
#include "cli/weak_points.h"
#include "node/config/units.h"
#include "repo/archive/fence.h"
#include "shard/losses.h"
#include "shard/rehearsal.h"

namespace tideline::cli {
namespace {

constexpr double kStalledSeconds = 5;
constexpr double kLateArchiveSeconds = 60;
constexpr double kNearlyFullSeconds = 3600;
constexpr std::uint64_t kLogWorthReleasing = kMiB;

std::string text_at(const NodeView& node, const char* field) {
  const Json value = node.status.value(field, Json());  // An older node gives fewer.
  return value.is_string() ? value.get<std::string>() : "";
}

bool archiving_fails(const NodeView* primary) {
  return primary != nullptr && !text_at(*primary, "archive_error").empty();
}

std::string seconds_text(const Json& seconds) {
  return format_duration(std::chrono::seconds(seconds.get<std::int64_t>()));
}

double seconds_left(const NodeView& node) {
  const Json left = node.answers() ? node.status.at("seconds_until_full") : Json();
  return left.is_number() ? left.get<double>() : std::numeric_limits<double>::infinity();
}

// What an absent member costs.
std::string pinned_log(const Survey& survey, const std::string& name) {
  const NodeView* primary = survey.primary();
  if (primary == nullptr) return "";
  for (const Json& hold : primary->status.at("log").at("held_by")) {
    if (!hold.at("holder").get<std::string>().ends_with(" " + name)) continue;
    if (hold.at("bytes") < kLogWorthReleasing)
      return fmt::format(" It holds only {} of log.", format_size(hold.at("bytes")));
    const double left = seconds_left(std::ranges::min(survey.nodes, {}, seconds_left));
    return fmt::format(" It holds {} of log, {}.", format_size(hold.at("bytes")),
                       std::isinf(left) ? "which is not growing now"
                                        : "and writes will be refused in " + seconds_text(left));
  }
  return "";
}

// A standby leaves the sync set only for another that may save writes, or as the last.
std::string commands_to_release(const Survey& survey, const std::string& name) {
  const ShardRecord record = survey.record.value_or(ShardRecord());
  const bool leaves_only_barred =
      record.is_sync(name) && !record.barred.empty() && record.members.size() == record.barred.size() + 2;
  return fmt::format("{}tideline node remove {}",
                     leaves_only_barred ? "tideline node unbar " + record.barred.front() + "; " : "", name);
}

// Nodes fill at much the same rate, so only the first to be full is named.
void add_space_problem(std::vector<std::string>& problems, const Survey& survey) {
  const auto first = std::ranges::min_element(survey.nodes, {}, seconds_left);
  if (first == survey.nodes.end() || seconds_left(*first) >= kNearlyFullSeconds) return;
  const Json& holds = first->status.at("log").at("held_by");
  if (holds.empty() || holds.front().at("bytes") < kLogWorthReleasing) {
    problems.push_back(
        fmt::format("At the present rate {} is full in {}. Nobody holds its log back, so look at its pages, "
                    "and at what else writes to its disk.",
                    first->member.name, seconds_text(seconds_left(*first))));
    return;
  }
  problems.push_back(fmt::format("At the present rate {} is full in {}. It keeps {} of log, for {}.",
                                 first->member.name, seconds_text(seconds_left(*first)),
                                 format_size(first->status.at("log").at("bytes")),
                                 holds.front().at("holder").get<std::string>()));
}

void add_node_problems(std::vector<std::string>& problems, const Survey& survey, const NodeView& node) {
  const std::string& name = node.member.name;
  const NodeView* primary = survey.primary();
  // A node that is cut off advises as if the primary were lost, and no failover works without etcd.
  const auto cause = [&](const std::string& reason) {
    return (primary != nullptr || survey.etcd_error) && reason.contains("`tideline failover --")
               ? std::string(cause_in(reason))
               : reason;
  };
  if (!node.answers() && !node.mistrust && primary != nullptr) {
    problems.push_back(fmt::format("{}.{} Start it, or release it with: {}", node.describe(),
                                   pinned_log(survey, name), commands_to_release(survey, name)));
  } else if (node.state() == "unusable") {
    const std::string way = way_to_repair(name, survey.nodes.size());
    problems.push_back(fmt::format("{}{}.{}", node.describe(),
                                   node.describe().contains(way) ? "" : "; " + way,
                                   pinned_log(survey, name)));
  } else if (!node.serves()) {
    problems.push_back(cause(node.describe()) + ".");
  } else if (node.state() == "primary" && &node != primary) {
    problems.push_back(
        fmt::format("{} was replaced, but still acts as a primary. If that lasts, stop it: anything that it "
                    "still acknowledges is lost.",
                    name));
  } else if (node.state() == "standby" && text_at(node, "following").empty()) {
    problems.push_back(
        fmt::format("{} follows no primary: {}.{}", name, cause(text_at(node, "reason")),
                    primary != nullptr ? " Check that it can reach " + primary->member.name + "." : ""));
  }
  if (!node.answers()) return;
  if (const Json why = node.status.value("/health/limping"_json_pointer, Json()); why.is_string()) {
    problems.push_back(fmt::format("{} limps: {}. Look at its machine.", name, why.get<std::string>()));
  }
  if (node.status.value("holds_reads", false)) {
    problems.push_back(fmt::format(
        "{} is so far behind that its queries wait. Send them elsewhere, and look at its link and its disk.",
        name));
  }
  if (const Json follow = node.status.value("follow", Json());
      node.serves() && follow.is_object() && follow.at("error").is_string()) {
    problems.push_back(fmt::format("{} has stopped following, and shows an old state: {}.", name,
                                   follow.at("error").get<std::string>()));
  }
  if (const std::string why = text_at(node, "refusing_writes"); !why.empty()) {
    problems.push_back(fmt::format("{} refuses writes: {}.", name, why));
  }
  if (const std::string why = text_at(node, "fetch_error"); !why.empty()) {
    problems.push_back(
        fmt::format("{0} cannot fetch the pages that it lacks, so statements that need them fail: {1}. Mend "
                    "that, or if another node is whole, let it lead and run: tideline resync {0}",
                    name, why));
  }
  if (const std::string why = text_at(node, "expiry_error"); !why.empty() && !archiving_fails(primary)) {
    problems.push_back(fmt::format("Old backups are not expired: {}.", why));
  }
  if (const std::string why = text_at(node, "repo_error"); !why.empty() && !archiving_fails(primary)) {
    problems.push_back(fmt::format("{} cannot use the repository: {}.", name, why));
  }
  if (!survey.etcd_error && !text_at(node, "etcd_error").empty()) {
    problems.push_back(fmt::format("{} cannot reach etcd: {}.", name, text_at(node, "etcd_error")));
  }
}

void add_late_rejoins(std::vector<std::string>& problems, const NodeView& primary) {
  for (const Json& standby : primary.status.at("standbys")) {
    if (!standby.value("/rejoin/late"_json_pointer, false)) continue;
    problems.push_back(fmt::format(
        "{} will miss rejoin_deadline, even with writes slowed to rejoin_floor_percent. Lower the "
        "load, or give it a faster machine or a later deadline.",
        standby.at("name").get<std::string>()));
  }
}

void add_etcd_problems(std::vector<std::string>& problems, const Survey& survey) {
  std::map<std::string, Names> witnesses;
  for (const NodeView& node : survey.nodes) {
    if (!node.answers()) continue;
    for (const std::string& trouble : node.status.value("etcd_troubles", Names{}))
      witnesses[trouble].push_back(node.member.name);
  }
  for (const auto& [trouble, names] : witnesses) {
    problems.push_back(fmt::format(
        "etcd may fail the next failover: {} (seen by {}). See TidelineEtcdDegraded in the runbooks.",
        trouble, fmt::join(names, ", ")));
  }
}

// Those about the repository are left to the command's own look, which is fresher.
void add_concerns(std::vector<std::string>& problems, const Survey& survey) {
  Names unscheduled;
  bool any_schedules = false;
  for (const NodeView& node : survey.nodes) {
    if (!node.answers() || !node.status.contains("concerns")) continue;
    for (const Json& concern : node.status.at("concerns")) {
      const std::string text = concern.at("text");
      if (concern.at("about_repo") == false && std::ranges::count(problems, text) == 0)
        problems.push_back(text);
    }
    any_schedules = any_schedules || node.status.at("schedules_backups") == true;
    if (node.status.at("schedules_backups") == false) unscheduled.push_back(node.member.name);
  }
  if (any_schedules && !unscheduled.empty()) {
    problems.push_back(fmt::format("No backups are taken while {} leads. Set backup_at on every node.",
                                   fmt::join(unscheduled, " or ")));
  }
}

void add_stray_problems(std::vector<std::string>& problems, const Survey& survey) {
  for (const NodeView& node : survey.nodes) {
    if (!node.answers()) continue;
    for (const Json& stray : node.status.value("strays", Json::array())) {
      const std::string problem = fmt::format(
          "A stray {} runs on {}: a retired machine or a copied folder. It counts for nothing; stop it.",
          stray.at("name").get<std::string>(), stray.at("host").get<std::string>());
      if (std::ranges::find(problems, problem) == problems.end()) problems.push_back(problem);
    }
  }
}

void add_primary_problems(std::vector<std::string>& problems, const NodeView& primary,
                          const ShardRecord& record) {
  const auto saves_writes = [&](const Json& standby) {
    return standby.at("connected") == true && record.is_sync(standby.at("name").get<std::string>());
  };
  if (!record.sync_set.empty() && std::ranges::none_of(primary.status.at("standbys"), saves_writes)) {
    problems.push_back(fmt::format("Commits wait, because no synchronous standby is connected. Start {}.",
                                   fmt::join(record.sync_set, " or ")));
  } else if (const Json stalled = primary.status.value("saving_stalled_seconds", Json(0));
             stalled > kStalledSeconds) {
    problems.push_back(
        fmt::format("Commits wait: {} has saved nothing for {}. Look at the disks of its synchronous "
                    "standbys, and at the network to them, its MTU included.",
                    primary.member.name, seconds_text(stalled)));
  }
  const Json& delay = primary.status.at("archive_delay_seconds");
  const Json second = primary.status.value("second_repo", Json());
  if (const std::string why = text_at(primary, "archive_error"); !why.empty()) {
    problems.push_back(fmt::format("Archiving fails, and log piles up until it works{}: {}.",
                                   second.is_null() ? "" : ", unless the second repository takes it", why));
  } else if (delay > kLateArchiveSeconds) {
    problems.push_back(
        fmt::format("The archive is {} behind; check the repository's speed.", seconds_text(delay)));
  }
  if (second.is_null()) return;
  if (const Json& why = second.at("error"); !why.is_null()) {
    problems.push_back(
        fmt::format("The second repository is not kept up: {}.", printable(why.get<std::string>())));
  } else if (second.at("delay_seconds") > kLateArchiveSeconds) {
    problems.push_back(fmt::format("The second repository is {} behind; check its speed.",
                                   seconds_text(second.at("delay_seconds"))));
  }
}

// The usual advice would bring the members that were left out back to life, beside the shard.
std::optional<std::string> problem_of_those_left_out(const Survey& survey) {
  for (const NodeView& node : survey.nodes) {
    const std::optional<ShardRecord> later = node.remembered_record();
    if (!survey.record || !later || !has_leapt_past(later->generation, survey.record->generation) ||
        !text_at(node, "etcd_error").empty())
      continue;
    Names left_out;
    for (const Member& member : survey.record->members) {
      if (!later->has(member.name, member.peer)) left_out.push_back(member.name);
    }
    if (left_out.empty()) continue;
    return fmt::format(
        "{0} went on without {1}, with another etcd. Stop {1} and their etcd, and use the settings of {0}. "
        "Keep their folders: what they have acknowledged since is not in the shard.",
        node.member.name, fmt::join(left_out, " and "));
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::string> problems_of(const ShardLink& link, const Survey& survey) {
  if (auto problem = problem_of_those_left_out(survey)) return {*std::move(problem)};
  if (survey.record && !survey.record->fenced_in.empty())
    return {fmt::format("No node serves, since {}.", repo::describe_fence(survey.record->fenced_in))};
  std::vector<std::string> problems;
  const NodeView* primary = survey.primary();
  if (primary == nullptr) {
    if (!survey.primary_is_hidden() && !survey.follows())
      problems.emplace_back("There is no primary, so nothing can be written.");
  } else if (survey.record) {
    add_primary_problems(problems, *primary, *survey.record);
  }
  if (survey.etcd_error && survey.etcd_error->code == ErrorCode::kNotFound) {
    problems.emplace_back(
        "etcd has no record of this shard. A new one needs `tideline init --register`; if etcd lost its "
        "data, run: tideline recover-etcd");
  } else if (survey.etcd_error) {
    problems.push_back(
        fmt::format("Roles cannot change while etcd is away: {}.", survey.etcd_error->message));
    if (primary == nullptr && !survey.primary_is_hidden())
      problems.push_back(fmt::format("{}.", kWayPastLostEtcd));
  }
  if (survey.record && survey.record->paused) {
    problems.emplace_back(survey.follows()
                              ? "Replay is paused. Go on with: tideline resume"
                              : "Automatic failover is paused. Turn it on with: tideline resume");
  }
  for (const NodeView& node : survey.nodes) add_node_problems(problems, survey, node);
  if (survey.primary() != nullptr) add_late_rejoins(problems, *survey.primary());
  add_stray_problems(problems, survey);
  if (!survey.etcd_error) add_etcd_problems(problems, survey);
  std::ranges::move(weak_points(link, survey), std::back_inserter(problems));
  add_space_problem(problems, survey);
  add_concerns(problems, survey);
  return problems;
}

}  // namespace tideline::cli
