#include "cli/older_nodes.h"

#include <set>
#include <sstream>

#include "runtime/fault.h"
#include "shard/whole_copies.h"

namespace tideline::cli {
namespace {

using Leavers = std::set<std::string>;

bool is_sound(const NodeView& node) { return node.state() != "resyncing" && node.state() != "unusable"; }

// As far as a status tells.
std::vector<NodeReport> reports_of(const Survey& survey, const ShardRecord& record) {
  std::vector<NodeReport> reports;
  for (const NodeView& node : survey.nodes) {
    if (!node.answers()) continue;
    NodeReport& report = reports.emplace_back();
    report.name = node.member.name;
    if (record.incarnations.contains(report.name)) report.incarnation = record.incarnations.at(report.name);
    report.end = node.position("flushed_lsn");
    report.sound = is_sound(node);
    report.leading = &node == survey.primary();
    report.serving = node.serves();
    report.lacks_pages = node.status.value("absent_bytes", std::uint64_t{0}) > 0;
  }
  return reports;
}

Result<> require_copies_without(const Survey& survey, const std::string& name, const Leavers& others) {
  if (!survey.record) return fail(ErrorCode::kUnavailable, "the shard's record cannot be read; mend etcd");
  const ShardRecord& record = *survey.record;
  if (record.member(name) == nullptr || name == record.primary || record.timeline == Timeline()) return {};
  std::vector<NodeReport> reports = reports_of(survey, record);
  TRY(require_two_whole_copies(record, reports, name));
  std::erase_if(reports, [&](const NodeReport& node) { return others.contains(node.name); });
  if (require_two_whole_copies(record, reports, name)) return {};
  return fail(
      ErrorCode::kUnavailable,
      "another command removes, bars or resyncs {}, so no other standby is sure to keep all the data. "
      "Wait for that command, or run it again if it was interrupted",
      fmt::join(others, " and "));
}

// Puts `name` on the list or takes it off, and gives the others.
Result<Leavers> set_leaving(const ShardLink& link, const std::string& name, bool leaves) {
  Etcd& etcd = link.store().etcd();
  const std::string key = fmt::format("{}/leaving/{}", link.config().etcd_prefix, link.config().shard);
  while (true) {
    const Result<EtcdEntry> stored = etcd.get(key);
    if (!stored && stored.error().code != ErrorCode::kNotFound) return fail(stored.error());
    Leavers others;
    std::istringstream words(stored ? stored->value : "");
    for (std::string word; words >> word;) others.insert(word);
    others.erase(name);
    const std::string next = fmt::format("{} {}", fmt::join(others, " "), leaves ? name : "");
    const auto swapped = etcd.swap(key, stored ? stored->revision : 0, next);
    if (swapped) return others;
    if (swapped.error().code != ErrorCode::kConflict) return fail(swapped.error());
  }
}

// `check` must look at the shard anew, to see the work of a command that has just left the list.
Result<> while_leaving(const ShardLink& link, const std::string& name,
                       const std::function<Result<>(const Leavers&)>& check, const GuardedStep& step) {
  Result<> outcome = check(TRY(set_leaving(link, name, true)));
  if (outcome) outcome = fault_point("command.copies_counted");
  if (outcome) outcome = step();
  (void)set_leaving(link, name, false);
  return outcome;
}

}  // namespace

bool is_older(const NodeView& node) {
  const std::string version = node.answers() ? node.status.value("version", "") : "";
  return std::ranges::any_of(std::array{"0.2.", "0.3.", "0.4.", "0.5."},
                             [&](const char* release) { return version.starts_with(release); });
}

Result<> guard_older_nodes(const ShardLink& link, const Survey& survey, const std::string& asked,
                           const std::string& leaving, const GuardedStep& step) {
  if (std::ranges::none_of(survey.nodes, is_older)) return step();
  const bool asks_older = is_older(*TRY(survey.require_answering(asked)));
  const auto check = [&](const Leavers& others) {
    return asks_older || !others.empty() ? require_copies_without(link.survey(), leaving, others)
                                         : Result<>();
  };
  return while_leaving(link, leaving, check, step);
}

Result<> guard_resync_of_older_node(const ShardLink& link, const Survey& survey, const std::string& name,
                                    const GuardedStep& step) {
  const NodeView& node = *TRY(survey.require_answering(name));
  if (!is_older(node) || !is_sound(node)) return step();
  const auto check = [&](const Leavers& others) -> Result<> {
    Result<> enough = require_copies_without(link.survey(), name, others);
    if (enough || enough.error().code != ErrorCode::kConflict) return enough;
    return fail(ErrorCode::kConflict,
                "{} runs {}, whose resync may leave it unable to lead, and no other standby is known to have "
                "all the data. Upgrade it first, or wait until another serves",
                name, node.status.value("version", ""));
  };
  return while_leaving(link, name, check, step);
}

}  // namespace tideline::cli
