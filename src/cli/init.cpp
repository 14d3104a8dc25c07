// `tideline init`: a shard on real machines.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/follow_flags.h"
#include "cli/output.h"
#include "cli/own_etcd.h"
#include "cli/shard_kit.h"
#include "cli/shard_link.h"

namespace tideline::cli {
namespace {

struct Flags {
  std::string out;
  std::string shard;
  std::vector<std::string> nodes;
  std::string repo;
  FollowFlags follow;
  std::vector<std::string> etcd;
  Settings settings;
  bool encrypt = false;
  bool registers = false;

  [[nodiscard]] Settings all_settings() const {
    Settings all = {"shard=" + shard, "repo=" + (repo.empty() ? follow.url : repo)};
    if (!etcd.empty()) all.push_back(fmt::format("etcd_endpoints={}", fmt::join(etcd, ",")));
    all.insert(all.end(), settings.begin(), settings.end());
    return all;
  }
};

Result<std::vector<NodePlace>> parse_places(const std::vector<std::string>& texts) {
  std::vector<NodePlace> places;
  ShardRecord trial;
  for (const std::string& text : texts) {
    const NodePlace place = TRY(NodePlace::parse(text));
    if (place.client.host.empty())
      return fail(ErrorCode::kInvalid, "--node {0} needs a host: --node {0}=HOST", text);
    if (trial.member(place.name) != nullptr)
      return fail(ErrorCode::kInvalid, "{} is named twice", place.name);
    TRY(trial.add_member({.name = place.name, .peer = place.client}));
    places.push_back(place);
  }
  return places;
}

void print_next_steps(const ShardKit& kit, const Config& config, const std::vector<NodePlace>& nodes,
                      const std::string& out) {
  Table table({"NODE", "HOST", "COPY TO /etc/tideline", "THEN RUN"});
  for (const NodePlace& node : nodes) {
    table.add({node.name, node.client.host, kit.node_folder(node.name).string() + "/",
               fmt::format("systemctl enable --now {}tideline",
                           config.etcd_peers.contains(node.name) ? "tideline-etcd " : "")});
  }
  fmt::print(
      "Wrote the shard {0} to {1}. Keep that folder safe: it holds every credential{2}.\n\n"
      "1. On each machine, install its folder, owned by the user tideline, and start the node:\n\n{3}\n"
      "2. Back here, put the shard into etcd, and watch it come up:\n\n"
      "   tideline init --out {1} --register\n   tideline status --config {4} --wait 1min\n",
      config.shard, out,
      config.repo_key.value.empty() ? "" : ", and the key without which no backup can be restored",
      table.to_string(), kit.shard_file().string());

  std::vector<std::string> zones;
  for (const NodePlace& node : nodes) {
    if (config.etcd_peers.contains(node.name)) zones.push_back(node.zone);
  }
  const auto zone = zone_with_majority(zones);
  if (zone && std::ranges::any_of(nodes, [&](const NodePlace& node) { return node.zone != *zone; })) {
    note(fmt::format(
        "\nMost of etcd is in {}, so no failover can follow the loss of that zone. To survive it, put "
        "a node in a third zone, or use --etcd.",
        *zone));
  }
}

Result<> write_kit(const Flags& flags) {
  if (flags.shard.empty() || flags.nodes.empty() || (flags.repo.empty() && !flags.follow.given())) {
    return fail(ErrorCode::kInvalid,
                "a new shard needs --shard, --repo and each --node; see `tideline init --help`");
  }
  const std::vector<NodePlace> nodes = TRY(parse_places(flags.nodes));
  std::vector<std::string> names(nodes.size());
  std::ranges::transform(nodes, names.begin(), &NodePlace::name);
  const Settings settings = flags.all_settings();
  TRY(check_settings(settings, names));
  if (path_exists(flags.out) && !TRY(list_directory(flags.out)).empty()) {
    return fail(ErrorCode::kExists, "{} is not empty, and may hold a shard's only keys; choose a new folder",
                flags.out);
  }
  if (flags.follow.given() && flags.encrypt)
    return fail(ErrorCode::kInvalid,
                "a shard that follows needs the repository's own key: --set repo_key_file=FILE");
  const ShardRecord following =
      TRY(flags.follow.check_repository(TRY(Config::from_overrides(settings_for("", settings)))));

  const ShardKit kit(flags.out);
  if (const auto made = kit.create(nodes, settings, flags.encrypt); !made) {
    for (const std::string& name : list_directory(flags.out).value_or(Names{}))
      TRY(remove_tree(Path(flags.out) / name));
    return made;
  }
  TRY(leave_for_registration(flags.out, following));
  print_next_steps(kit, TRY(Config::load(kit.shard_file())), nodes, flags.out);
  return {};
}

Result<> register_kit(const Flags& flags) {
  const ShardKit kit(flags.out);
  const ShardLink link = TRY(ShardLink::open(ShardChoice{.config = kit.shard_file()}));
  const auto founders = kit.founders();
  if (!founders && founders.error().code == ErrorCode::kNotFound) {
    return fail(ErrorCode::kExists,
                "this shard was registered before; if etcd has lost it, run: tideline recover-etcd");
  }
  const ShardRecord fresh = TRY(first_record(flags.out, link.config().shard, TRY(founders)));
  ProgressLine progress;
  for (const Instant deadline = now() + 60s;; sleep_for(200ms)) {
    const auto created = link.store().create(fresh);
    if (created) break;
    const bool transient =
        created.error().code == ErrorCode::kUnavailable || created.error().code == ErrorCode::kTimeout;
    if (!transient || now() > deadline) {
      return fail(created.error().code, "registering the shard in etcd: {}{}", created.error().message,
                  transient ? "; most of its members must run and reach each other, so see their logs" : "");
    }
    progress.show("waiting for etcd: " + created.error().message, 0, 0);
  }
  progress.clear();
  TRY(kit.forget_founders());
  fmt::print(
      "The shard {} is registered. {}.\n", fresh.name,
      fresh.follows.empty() ? fresh.primary + " is first in line to lead it" : "It follows " + fresh.follows);
  return {};
}

}  // namespace

void add_init_command(Command program) {
  auto& flags = program.flags<Flags>();
  Command command = program.add(
      "init", "Create a shard for real machines: settings, credentials and certificates",
      {"tideline init --out ledger-01 --shard ledger-01 --repo /mnt/backups/ledger-01 --encrypt \\",
       "    --node n1=db1@east --node n2=db2@west --node n3=db3@north",
       "tideline init --out ledger-01 --register"});
  command.option("--out DIR", flags.out, "A new folder for the result")
      .required()
      .option("--shard NAME", flags.shard, "The shard's name")
      .option("--node NAME=HOST[:PORT][@ZONE]", flags.nodes,
              "A node, on five ports from PORT (5432). The first leads first")
      .option("--repo URL", flags.repo, "s3://BUCKET/PREFIX, or a folder that every node mounts")
      .flag("--encrypt", flags.encrypt, "Generate a key that encrypts the repository")
      .option("--etcd URL", flags.etcd,
              "An etcd that you run. Without it, three nodes in different zones run one")
      .option("--set KEY=VALUE", flags.settings, "A setting; NODE.KEY=VALUE is for one node")
      .flag("--register", flags.registers, "The second step: put the shard of DIR into its etcd");
  flags.follow.add_options(command);
  command.run([&flags] { return flags.registers ? register_kit(flags) : write_kit(flags); });
}

}  // namespace tideline::cli
