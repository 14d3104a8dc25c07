// `tideline audit`: who logged in, changed definitions or rights, or ran a command.
#include <set>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/shard_link.h"
#include "node/config/units.h"

namespace tideline::cli {
namespace {

struct AuditFlags {
  ShardChoice shard;
  std::optional<WallTime> since;
  std::string role;
  bool no_logins = false;
  bool json = false;
};

Result<std::vector<Json>> read_trail(const ShardLink& link, const Member& node, WallTime since) {
  std::vector<Json> entries;
  for (;;) {
    const Json page = TRY(link.call(node, "audit.list", {{"since", format_time(since)}}));
    if (page.empty()) return entries;
    entries.insert(entries.end(), page.begin(), page.end());
    since = TRY(parse_time(page.back().at("time").get<std::string>())) + 1us;
  }
}

// The logins of each node, and the commands that it has yet to hand to a primary.
std::vector<Json> read_from_nodes(const ShardLink& link, const Survey& survey, bool with_logins) {
  std::vector<Json> entries;
  for (const NodeView& node : survey.nodes) {
    const Result<Json> own = node.answers() ? link.call(node.member, "audit.local")
                                            : fail(ErrorCode::kUnavailable, "{}", node.describe());
    if (!own) {
      note(fmt::format("The logins of {} are not listed: {}", node.member.name, own.error().message));
      continue;
    }
    entries.insert(entries.end(), own->at("waiting").begin(), own->at("waiting").end());
    for (Json login : with_logins ? own->at("logins") : Json::array()) {
      login["node"] = node.member.name;
      entries.push_back(std::move(login));
    }
  }
  return entries;
}

void print_entries(const std::vector<Json>& entries) {
  Table table({"TIME", "WHO", "FROM", "WHAT"});
  for (const Json& entry : entries) {
    const auto text = [&](const char* field) { return printable(entry.at(field).get<std::string>()); };
    std::string what = text("text");
    if (entry.contains("node")) {
      what = entry.at("kind") == "login" ? "logged in to " + text("node")
                                         : fmt::format("was refused by {}: {}", text("node"), what);
    }
    table.add({text("time"), text("author") + (text("role").empty() ? "" : " as " + text("role")),
               text("client"), what});
  }
  fmt::print("{}", entries.empty() ? "The audit trail has no such entry.\n" : table.to_string());
}

Result<> list_audit(const AuditFlags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Survey survey = link.survey();
  const auto standby = std::ranges::find_if(survey.nodes, &NodeView::serves);
  const NodeView* source = survey.primary() == nullptr && standby != survey.nodes.end()
                               ? &*standby
                               : TRY(survey.require_primary());
  const std::string since = format_time(flags.since.value_or(WallTime()));
  // First, so that a command which is on its way to the trail is seen at least once.
  std::vector<Json> entries = read_from_nodes(link, survey, !flags.no_logins);
  std::ranges::move(TRY(read_trail(link, source->member, flags.since.value_or(WallTime()))),
                    std::back_inserter(entries));

  std::set<std::string> seen;
  std::erase_if(entries, [&](const Json& entry) {
    const bool is_other =
        !flags.role.empty() && entry.at("author") != flags.role && entry.at("role") != flags.role;
    return is_other || entry.at("time").get<std::string>() < since ||
           !seen.insert(admin::line_of(entry)).second;
  });
  std::ranges::stable_sort(entries, {},
                           [](const Json& entry) { return entry.at("time").get<std::string>(); });
  flags.json ? print_json(entries) : print_entries(entries);
  return {};
}

}  // namespace

void add_audit_command(Command program) {
  auto& flags = program.flags<AuditFlags>();
  program
      .add("audit", "List who logged in, changed definitions or rights, or ran a command",
           {"tideline audit --since 2027-01-04T21:00:00Z", "tideline audit --role alice --json"})
      .option("--since TIME", flags.since, "From this time on, which needs its zone")
      .option("--role NAME", flags.role, "Only what this role or operator did")
      .flag("--no-logins", flags.no_logins, "Leave logins out")
      .shard(flags.shard)
      .json(flags.json)
      .run([&flags] { return list_audit(flags); });
}

}  // namespace tideline::cli
