// `tideline certificates ...`.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/key_change.h"
#include "cli/revocation.h"

namespace tideline::cli {
namespace {

struct GatewayPlan {
  ShardChoice shard;
  std::string name;
  std::vector<std::string> hosts;
  std::string listen = "127.0.0.1:6432";
};

Result<ShardKit> kit_with_authority(const ShardChoice& choice) {
  const ShardKit kit(choice.file().parent_path());
  if (!kit.has_authority()) {
    return fail(
        ErrorCode::kNotFound,
        "{} has no authority's key beside it; use --config with the shard.toml that `init` left with you",
        choice.file().string());
  }
  return kit;
}

Result<> certify_gateway(const GatewayPlan& plan) {
  const Address listen = TRY(Address::parse(plan.listen));
  if (listen.port == 0 || listen.port > UINT16_MAX - 2)
    return fail(ErrorCode::kInvalid, "--listen needs the first of three ports");
  const std::vector<std::string> hosts =
      plan.hosts.empty() ? std::vector<std::string>{"localhost", "127.0.0.1", "::1"} : plan.hosts;
  const Path folder = TRY(TRY(kit_with_authority(plan.shard)).write_gateway(plan.name, hosts, listen));
  fmt::print(
      "Wrote {}. It holds no password, and no right of a node or an operator.\n\n"
      "1. Copy it to /etc/tideline/gateway on the gateway's machine, for the user tideline.\n"
      "2. There, run: systemctl enable --now tideline-gateway\n"
      "3. Point the application at host={} port={}\n",
      folder.string(), hosts.front(), listen.port);
  return {};
}

struct Renewal {
  ShardChoice shard;
  bool new_keys = false;
};

void print_steps(const ShardKit& kit, KeyChange::Round round) {
  using enum KeyChange::Round;
  constexpr std::array kOutcomes{"a new authority is trusted beside the old one",
                                 "every node, every gateway and the operator have a new key",
                                 "the old authority and its keys are no longer trusted"};
  fmt::print(
      "Round {} of 3: {}.\n\n"
      "1. On one node at a time, copy {}/{{ca.crt,tls.crt,tls.key}} to /etc/tideline/secrets/ and run:\n"
      "   systemctl reload tideline; systemctl try-restart tideline-etcd\n"
      "2. Copy the same three files of each gateway, if any, and run: systemctl reload tideline-gateway\n"
      "3. Give clients and Prometheus the new {}\n{}",
      std::to_underlying(round), kOutcomes.at(std::to_underlying(round) - 1),
      (kit.node_folder("NODE") / kSecretsFolder).string(),
      (kit.shard_file().parent_path() / kSecretsFolder / "ca.crt").string(),
      round == kDropOld ? ""
                        : "4. Run this command again. It checks the nodes, but not gateways or clients.\n");
}

Result<> renew(const Renewal& renewal) {
  const ShardKit kit = TRY(kit_with_authority(renewal.shard));
  const KeyChange change(kit);
  const KeyChange::Round round = TRY(change.due());
  if (renewal.new_keys) {
    TRY(change.write(round));
    print_steps(kit, round);
    return {};
  }
  if (round != KeyChange::Round::kTrustBoth)
    return fail(ErrorCode::kConflict, "the keys are being replaced; finish that with --new-keys");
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

Result<> revoke(const ShardChoice& shard) {
  TRY(kit_with_authority(shard));
  const Names revoked = TRY(revoke_former_nodes(shard, TRY(ShardLink::open(shard))));
  if (revoked.empty()) fmt::print("Each certificate is revoked already, or its machine still has a place.\n");
  if (!revoked.empty()) fmt::print("Revoked the certificates of {}.\n", fmt::join(revoked, ", "));
  return {};
}

}  // namespace

void add_certificate_commands(Command program) {
  auto& renewal = program.flags<Renewal>();
  auto& plan = program.flags<GatewayPlan>();
  Command certificates = program.add("certificates", "Look after the certificates that `init` made");
  certificates
      .add("gateway", "Write a gateway's certificate and settings into the folder that `init` wrote",
           {"tideline certificates gateway app1 --config ledger-01/shard.toml"})
      .option("NAME", plan.name, "Any name for it")
      .option("--config FILE", plan.shard.config, "That folder's shard.toml")
      .option("--host HOST", plan.hosts,
              "A name or address that clients know it by; by default those of loopback")
      .option("--listen HOST:PORT", plan.listen, "The first of its three ports; by default 127.0.0.1:6432")
      .run([&plan] { return certify_gateway(plan); });
  certificates
      .add("renew", "Renew them all in the folder that `init` wrote, for copying to the nodes",
           {"tideline certificates renew --config ledger-01/shard.toml"})
      .option("--config FILE", renewal.shard.config, "That folder's shard.toml")
      .flag("--new-keys", renewal.new_keys, "Replace the authority and every key too. It takes three rounds")
      .run([&renewal] { return renew(renewal); });
  certificates
      .add("revoke", "Shut out every node that has left the shard, as `node remove` does by itself",
           {"tideline certificates revoke --config ledger-01/shard.toml"})
      .option("--config FILE", renewal.shard.config, "The shard.toml that `init` left with you")
      .run([&renewal] { return revoke(renewal.shard); });
}

}  // namespace tideline::cli
