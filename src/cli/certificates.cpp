// `tideline certificates renew`.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/shard_kit.h"

namespace tideline::cli {
namespace {

Result<> renew(const ShardChoice& choice) {
  const ShardKit kit(choice.file().parent_path());
  if (!kit.has_authority()) {
    return fail(
        ErrorCode::kNotFound,
        "{} has no authority's key beside it; use --config with the shard.toml that `init` left with you",
        choice.file().string());
  }
  const Names nodes = TRY(kit.renew_certificates());
  fmt::print(
      "Renewed the authority and the certificates of {} for ten years. Old and new ones accept each "
      "other.\n\n"
      "1. For each node, copy {}/{{ca,tls}}.crt to /etc/tideline/secrets/ and run: systemctl reload "
      "tideline\n"
      "2. Before the old authority ends, restart tideline-etcd on one node at a time, and give clients and\n"
      "   Prometheus the new {}\n",
      fmt::join(nodes, ", "), (kit.node_folder("NODE") / kSecretsFolder).string(),
      (kit.shard_file().parent_path() / kSecretsFolder / "ca.crt").string());
  return {};
}

}  // namespace

void add_certificate_commands(Command program) {
  auto& shard = program.flags<ShardChoice>();
  program.add("certificates", "Look after the certificates that `init` made")
      .add("renew", "Renew them all in the folder that `init` wrote, for copying to the nodes",
           {"tideline certificates renew --config ledger-01/shard.toml"})
      .option("--config FILE", shard.config, "That folder's shard.toml")
      .run([&shard] { return renew(shard); });
}

}  // namespace tideline::cli
