// `tideline certificates renew`.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/key_change.h"

namespace tideline::cli {
namespace {

struct Flags {
  ShardChoice shard;
  bool new_keys = false;
};

void print_steps(const ShardKit& kit, KeyChange::Round round) {
  using enum KeyChange::Round;
  fmt::print(
      "Round {} of 3: {}.\n\n"
      "1. On one node at a time, copy {}/{{ca.crt,tls.crt,tls.key}} to /etc/tideline/secrets/ and run:\n"
      "   systemctl reload tideline; systemctl try-restart tideline-etcd\n"
      "2. Give clients and Prometheus the new {}\n{}",
      std::to_underlying(round),
      round == kTrustBoth ? "a new authority is trusted beside the old one"
      : round == kUseNew  ? "every node and the operator have a new key"
                          : "the old authority and its keys are no longer trusted",
      (kit.node_folder("NODE") / kSecretsFolder).string(),
      (kit.shard_file().parent_path() / kSecretsFolder / "ca.crt").string(),
      round == kDropOld ? "" : "3. Run this command again.\n");
}

Result<> renew(const Flags& flags) {
  const ShardKit kit(flags.shard.file().parent_path());
  if (!kit.has_authority()) {
    return fail(
        ErrorCode::kNotFound,
        "{} has no authority's key beside it; use --config with the shard.toml that `init` left with you",
        flags.shard.file().string());
  }
  const KeyChange change(kit);
  const KeyChange::Round round = TRY(change.due());
  if (flags.new_keys) {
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

}  // namespace

void add_certificate_commands(Command program) {
  auto& flags = program.flags<Flags>();
  program.add("certificates", "Look after the certificates that `init` made")
      .add("renew", "Renew them all in the folder that `init` wrote, for copying to the nodes",
           {"tideline certificates renew --config ledger-01/shard.toml"})
      .option("--config FILE", flags.shard.config, "That folder's shard.toml")
      .flag("--new-keys", flags.new_keys, "Replace the authority and every key too. It takes three rounds")
      .run([&flags] { return renew(flags); });
}

}  // namespace tideline::cli
