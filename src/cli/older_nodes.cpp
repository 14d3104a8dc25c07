#include "cli/older_nodes.h"

#include "shard/whole_copies.h"

namespace tideline::cli {
namespace {

bool guards_copies(const NodeView& node) {
  const std::string version = node.status.value("version", "");
  return std::ranges::none_of(std::array{"0.2.", "0.3.", "0.4.", "0.5."},
                              [&](const char* release) { return version.starts_with(release); });
}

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

Result<> require_copies_without(const Survey& survey, const std::string& name) {
  if (!survey.record) return fail(ErrorCode::kUnavailable, "the shard's record cannot be read; mend etcd");
  const ShardRecord& record = *survey.record;
  if (record.member(name) == nullptr || name == record.primary || record.timeline == Timeline()) return {};
  return require_two_whole_copies(record, reports_of(survey, record), name);
}

}  // namespace

Result<> check_copies_for_older_node(const Survey& survey, const std::string& asked,
                                     const std::string& leaving) {
  if (guards_copies(*TRY(survey.require_answering(asked)))) return {};
  return require_copies_without(survey, leaving);
}

Result<> check_resync_of_older_node(const Survey& survey, const std::string& name) {
  const NodeView& node = *TRY(survey.require_answering(name));
  if (guards_copies(node) || !is_sound(node) || require_copies_without(survey, name)) return {};
  return fail(ErrorCode::kConflict,
              "{} runs {}, whose resync may leave it unable to lead, and no other standby is known to have "
              "all the data. Upgrade it first, or wait until another serves",
              name, node.status.value("version", ""));
}

}  // namespace tideline::cli
