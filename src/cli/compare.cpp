#include <fmt/format.h>

#include <set>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/shard_link.h"
#include "node/config/units.h"
#include "node/node.h"
#include "repair/page_comparison.h"
#include "replication/page_service.h"

namespace tideline::cli {
namespace {

Result<PageComparison> compare_nodes(const ShardLink& link, const Survey& survey) {
  const NodeView* primary = TRY(survey.require_primary());
  if (!survey.record) return fail(*survey.etcd_error);
  PeerIdentity identity = TRY(peer_identity(link.config(), survey.record->id));
  identity.name.clear();

  std::vector<std::unique_ptr<RemotePages>> sources;
  std::vector<ComparedNode> nodes;
  for (const NodeView& node : survey.nodes) {
    if (!node.serves()) {
      return fail(ErrorCode::kUnavailable, "{}; every node must serve to be compared", node.describe());
    }
    sources.push_back(RemotePages::at(identity, node.member.peer, {.reports_damage = true}));
    nodes.insert(&node == primary ? nodes.begin() : nodes.end(), {node.member.name, sources.back().get()});
  }
  ProgressLine progress;
  auto comparison = compare_pages(nodes, std::bind_front(&ProgressLine::show, &progress, "comparing"));
  if (!comparison) return fail(comparison.error().context("the comparison was cut short, so run it again"));
  return comparison;
}

Result<> compare(const ShardChoice& choice, bool json) {
  const ShardLink link = TRY(ShardLink::open(choice));
  const Survey survey = link.survey();
  const PageComparison comparison = TRY(compare_nodes(link, survey));

  std::set<std::string> suspects;
  Json differences = Json::array();
  for (const auto& [node, what, page] : comparison.differences) {
    suspects.insert(node);
    differences.push_back({{"node", node}, {"what", what}});
    if (!json) fmt::print("{}: {}\n", node, what);
  }
  if (json) {
    print_json({{"same", suspects.empty()},
                {"nodes", survey.nodes.size()},
                {"lsn", comparison.position.to_string()},
                {"pages", comparison.pages},
                {"busy_pages", comparison.busy_pages},
                {"difference_count", comparison.difference_count},
                {"differences", differences}});
  } else if (suspects.empty()) {
    fmt::print("All {} nodes hold the same {} pages ({}), at {} or later.\n", survey.nodes.size(),
               comparison.pages, format_size(comparison.pages * kPageBytes), comparison.position);
    if (comparison.busy_pages > 0) {
      fmt::print("{} of them kept changing, and were checked against the checksums in the log.\n",
                 comparison.busy_pages);
    }
  }
  if (suspects.empty()) return {};
  return fail(ErrorCode::kCorrupt, "the pages of {} differ; repair a node with: {}tideline resync {}",
              fmt::join(suspects, ", "),
              *suspects.begin() == survey.primary()->member.name ? "tideline switchover && " : "",
              *suspects.begin());
}

}  // namespace

void add_compare_command(Command program) {
  struct Flags {
    ShardChoice shard;
    bool json = false;
  };
  auto& flags = program.flags<Flags>();
  program
      .add("compare", "Check, under load, that all nodes hold the same pages",
           {"tideline compare --dir /var/tmp/shard"})
      .shard(flags.shard)
      .json(flags.json)
      .run([&flags] { return compare(flags.shard, flags.json); });
}

}  // namespace tideline::cli
