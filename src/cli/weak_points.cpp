#include "cli/weak_points.h"

#include <fmt/format.h>

#include <set>

#include "cli/own_etcd.h"
#include "runtime/task.h"
#include "shard/rehearsal.h"

namespace tideline::cli {
namespace {

constexpr Duration kPatience = 3s;

Names rehearsed_losses(const ShardLink& link, const Survey& survey) {
  std::vector<Rehearsal> all(survey.nodes.size());
  const Result<> asked = parallel_for("rehearse", all.size(), all.size(), [&](std::size_t index) -> Result<> {
    const Member& member = survey.nodes[index].member;
    const Json found = TRY(link.call(member, "rehearse", Json::object(), {.silence_limit = kPatience}));
    all[index] = {member.name, found.at("as_primary"), found.at("weakness")};
    return {};
  });
  if (asked) return fatal_losses(all);
  return {fmt::format("It is not known whether a failover would work: {}.", asked.error().message)};
}

void add_etcd_placement(Names& problems, const Config& config, const ShardRecord& record) {
  std::set<std::string> zones;
  std::vector<std::string> of_etcd;
  for (const Member& member : record.members) {
    zones.insert(member.zone);
    if (config.etcd_peers.contains(member.name)) of_etcd.push_back(member.zone);
  }
  of_etcd.resize(config.etcd_peers.size());
  if (!of_etcd.empty() && of_etcd.size() < kEtcdMembers && record.members.size() >= kEtcdMembers) {
    problems.push_back(fmt::format(
        "No failover can follow the loss of the machine of {}, since etcd has fewer than three members. See "
        "\"Grow etcd\" in the manual's operations page.",
        config.etcd_peers.begin()->first));
  } else if (const auto zone = zone_with_majority(of_etcd); zone && zones.size() >= kEtcdMembers) {
    // With fewer than three zones, some zone must have the majority.
    problems.push_back(
        fmt::format("Most of etcd is in {}, so no failover can follow the loss of that zone. Move a "
                    "member to another zone with: tideline node replace",
                    *zone));
  }
}

}  // namespace

Names weak_points(const ShardLink& link, const Survey& survey) {
  if (!survey.record) return {};
  Names problems;
  // A local shard has one machine anyway.
  if (!link.local()) add_etcd_placement(problems, link.config(), *survey.record);
  if (survey.primary() != nullptr && !survey.etcd_error && survey.nodes.size() > 1 &&
      std::ranges::all_of(survey.nodes, &NodeView::serves)) {
    std::ranges::move(rehearsed_losses(link, survey), std::back_inserter(problems));
  }
  return problems;
}

}  // namespace tideline::cli
