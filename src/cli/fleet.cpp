#include "cli/fleet.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "cli/output.h"
#include "cli/status.h"
#include "runtime/task.h"

namespace tideline::cli {
namespace {

constexpr std::size_t kShardsAtOnce = 16;
constexpr std::size_t kProbesAtOnce = 256;  // So that a dead site costs one wait, and not one for each shard.
constexpr Duration kProbePatience = 2s;

Json line_of(const std::string& name, const ShardRecord& record) {
  return {{"shard", name},
          {"primary", record.follows.empty() ? record.primary : "(follows)"},
          {"timeline", record.timeline.number},
          {"nodes", record.members.size()},
          {"sync_set", record.sync_set},
          {"paused", record.paused},
          {"electing", record.electing() && record.follows.empty()},
          {"dead", nullptr},
          {"serving", nullptr},
          {"problems", nullptr}};
}

Json line_by_survey(const ShardLink& link, const Survey& survey) {
  Json line = line_of(link.config().shard, survey.record.value_or(ShardRecord{}));
  line["nodes"] = survey.nodes.size();
  line["serving"] = std::ranges::count_if(survey.nodes, &NodeView::serves);
  if (!survey.primary_is_hidden())
    line["dead"] = survey.follows() ? line["serving"] == 0 : survey.primary() == nullptr;
  line["problems"] = status_report(link, survey).at("problems");
  return line;
}

// A shard's secrets must never go to another's nodes, so those get only plain health checks.
std::vector<Json> lines_by_probes(const std::vector<ShardRecord>& records) {
  struct Probe {
    const Member* member;
    const char* check;
    Result<bool> passed;
  };
  std::vector<Probe> probes;
  for (const ShardRecord& record : records) {
    for (const Member& member : record.members)
      probes.push_back(
          {&member, member.name == record.primary && record.follows.empty() ? "primary" : "serving"});
  }
  (void)parallel_for("probe", kProbesAtOnce, probes.size(), [&](std::size_t index) -> Result<> {
    probes[index].passed = admin::probe(probes[index].member->admin, probes[index].check, kProbePatience);
    return {};
  });
  const auto passed = [](const Probe& probe) { return probe.passed.value_or(false); };
  const auto is_hidden = [](const Probe& probe) {
    return !probe.passed && probe.passed.error().code == ErrorCode::kDenied;
  };
  std::vector<Json> lines;
  std::span<const Probe> rest = probes;
  for (const ShardRecord& record : records) {
    const std::span own = rest.first(record.members.size());
    rest = rest.subspan(own.size());
    Json& line = lines.emplace_back(line_of(record.name, record));
    if (std::ranges::none_of(own, is_hidden)) line["serving"] = std::ranges::count_if(own, passed);
    const auto primary = std::ranges::find(own, record.member(record.primary), &Probe::member);
    if (primary == own.end() || !is_hidden(*primary))
      line["dead"] = record.follows.empty() ? primary == own.end() || !passed(*primary)
                                            : std::ranges::none_of(own, passed);
  }
  return lines;
}

std::vector<std::string> notes_on(const Json& line) {
  if (line.at("problems").is_array()) return line.at("problems");
  std::vector<std::string> notes;
  if (line.at("dead") == true) notes.emplace_back("No primary answers.");
  if (line.at("electing")) notes.emplace_back("An election is under way.");
  if (line.at("paused")) notes.emplace_back("Automatic failover is paused.");
  if (line.at("serving").is_number() && line.at("serving") < line.at("nodes"))
    notes.emplace_back("Some nodes do not serve.");
  return notes;
}

}  // namespace

Result<std::vector<ShardLink>> open_shards(const ShardChoice& choice, const std::string& fleet) {
  if (fleet.empty()) return std::vector{TRY(ShardLink::open(choice))};
  if (!choice.dir.empty() || !choice.config.empty())
    return fail(ErrorCode::kInvalid, "--fleet names the shards itself, so leave out --dir and --config");
  std::vector<std::string> names = TRY(list_directory(fleet));
  std::ranges::sort(names);
  std::vector<ShardLink> links;
  for (const std::string& name : names) {
    const Path folder = Path(fleet) / name;
    // A folder that cannot be read may hold a shard, which must not be passed over in silence.
    std::error_code error;
    if (!std::filesystem::exists(folder / kShardFile, error) && !error) continue;
    Result<ShardLink> link =
        ShardLink::open(LocalShard(folder).exists()
                            ? ShardChoice{.dir = folder, .settings = choice.settings}
                            : ShardChoice{.config = folder / kShardFile, .settings = choice.settings});
    if (!link) return fail(link.error().context(folder.string()));
    links.push_back(*std::move(link));
  }
  if (links.empty())
    return fail(ErrorCode::kNotFound, "no folder in {} has a {}, as `tideline init` writes", fleet,
                kShardFile);
  return links;
}

Json fleet_report(std::span<const ShardLink> links) {
  std::vector<Survey> surveys(links.size());
  std::vector<Json> surveyed(links.size());
  (void)parallel_for("status", kShardsAtOnce, links.size(), [&](std::size_t index) -> Result<> {
    surveys[index] = links[index].survey();
    surveyed[index] = line_by_survey(links[index], surveys[index]);
    return {};
  });
  std::vector<Json> lines;
  std::set<std::string> ids;
  for (std::size_t index = 0; index < links.size(); ++index) {
    const std::optional<ShardRecord>& record = surveys[index].record;
    if (!record || ids.insert(record->id).second) lines.push_back(std::move(surveyed[index]));
  }
  std::vector<ShardRecord> others;
  std::set<std::vector<std::string>> listed_etcds;
  for (std::size_t index = 0; index < links.size(); ++index) {
    // If an etcd is away, the lines of its shards say so.
    if (surveys[index].etcd_error || !listed_etcds.insert(links[index].config().etcd_endpoints).second)
      continue;
    for (ShardRecord& record : links[index].store().list().value_or(std::vector<ShardRecord>())) {
      if (ids.insert(record.id).second) others.push_back(std::move(record));
    }
  }
  std::ranges::move(lines_by_probes(others), std::back_inserter(lines));
  std::ranges::stable_sort(lines, {}, [](const Json& line) { return line.at("shard").get<std::string>(); });
  return lines;
}

std::string draw_fleet(const Json& lines) {
  Table table({"SHARD", "PRIMARY", "TIMELINE", "SYNC SET", "SERVING", "NOTES"});
  for (const Json& line : lines) {
    const std::vector<std::string> notes = notes_on(line);
    const std::string more = notes.size() > 1 ? fmt::format(" (and {} more)", notes.size() - 1) : "";
    table.add({printable(line.at("shard").get<std::string>()),
               line.at("dead") == true ? paint(Colour::kRed, "DEAD")
                                       : printable(line.at("primary").get<std::string>()),
               line.at("timeline").dump(),
               printable(fmt::format("{}", fmt::join(line.at("sync_set").get<Names>(), ","))),
               fmt::format("{}/{}", line.at("serving").is_null() ? "?" : line.at("serving").dump(),
                           line.at("nodes").dump()),
               notes.empty() ? "" : paint(Colour::kYellow, printable(notes.front()) + more)});
  }
  return table.to_string();
}

}  // namespace tideline::cli
