#include "cli/revocation.h"

#include <fmt/format.h>

#include <set>
#include <sstream>

namespace tideline::cli {
namespace {

struct Issued {
  NodePlace holder;
  std::uint64_t serial = 0;
};

Path ledger_of(const ShardKit& kit) { return kit.shard_file().parent_path() / "former-certificates"; }

Result<std::string> read_ledger(const ShardKit& kit) {
  return path_exists(ledger_of(kit)) ? read_file(ledger_of(kit)) : std::string();
}

Result<Issued> present_certificate(const ShardKit& kit, const std::string& node) {
  const Address client = TRY(kit.address_of(node));
  return Issued{{node, client},
                TRY(serial_of(TRY(read_file(kit.node_folder(node) / kSecretsFolder / "tls.crt"))))};
}

// etcd needs a member that still has its place, even one whose node has left.
Result<std::vector<Issued>> without_a_place(const ShardKit& kit, const Config& config,
                                            const ShardRecord& record) {
  std::vector<Issued> all;
  std::map<std::string, Address> in_use;
  for (const std::string& node : TRY(kit.node_names())) {
    all.push_back(TRY(present_certificate(kit, node)));
    if (record.member(node) != nullptr || config.etcd_peers.contains(node))
      in_use[node] = all.back().holder.client;
  }
  std::istringstream ledger(TRY(read_ledger(kit)));
  std::uint64_t serial = 0;
  for (std::string place; ledger >> place >> serial;) all.push_back({TRY(NodePlace::parse(place)), serial});
  std::erase_if(all, [&](const Issued& issued) {
    const NodePlace& holder = issued.holder;
    return (in_use.contains(holder.name) && in_use.at(holder.name) == holder.client) ||
           std::ranges::count(record.members, holder.client, &Member::client) > 0 ||
           std::ranges::count(std::views::values(config.etcd_peers), holder.etcd_peer()) > 0;
  });
  return all;
}

}  // namespace

Result<> note_certificate(const ShardKit& kit, const std::string& node) {
  const Result<Issued> issued = present_certificate(kit, node);
  if (!issued) return issued.error().code == ErrorCode::kNotFound ? Result<>() : fail(issued.error());
  return replace_file(ledger_of(kit), fmt::format("{}{}={} {}\n", TRY(read_ledger(kit)), node,
                                                  issued->holder.client.to_string(), issued->serial));
}

Result<Names> revoke_former_nodes(const ShardChoice& shard, const ShardLink& link) {
  const ShardKit kit(shard.file().parent_path());
  const Config config = TRY(shard.load());  // etcd's members may just have changed.
  if (!kit.has_authority())
    return fail(ErrorCode::kNotFound, "that needs --config with the shard.toml that `init` left with you");
  if (read_file(config.tls.authority).value_or("") !=
      TRY(read_file(kit.shard_file().parent_path() / kSecretsFolder / "ca.crt")))
    return fail(ErrorCode::kUnsupported, "the nodes' certificates are not those of `init`");
  const ShardRecord record = TRY(link.store().read(config.shard));
  Serials serials;
  std::set<std::string> names;
  for (const auto& [holder, serial] : TRY(without_a_place(kit, config, record))) {
    if (record.revoked.contains(serial)) continue;
    serials.insert(serial);
    names.insert(holder.name);
  }
  if (serials.empty()) return Names();
  if (record.level < FeatureLevel::kRelease7)  // A node of 0.6.0 could not say so.
    return fail(ErrorCode::kUnsupported, "the upgrade of the shard is not complete");
  const Survey survey = link.survey();
  TRY(link.call(TRY(survey.best_to_ask()), "certificates.revoke", {{"nodes", names}, {"serials", serials}}));
  return Names(names.begin(), names.end());
}

}  // namespace tideline::cli
