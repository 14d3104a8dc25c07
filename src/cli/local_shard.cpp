#include "cli/local_shard.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cli/command.h"
#include "cli/gateway_file.h"
#include "cli/output.h"
#include "cli/own_etcd.h"
#include "cli/provision.h"

namespace tideline::cli {
namespace {

// Offsets from the first port: 30 client ports, 30 peer ports, 30 admin ports, a gateway's three, and
// etcd's two last.
constexpr std::uint16_t kSlots = 30;
constexpr std::uint16_t kGatewayOffset = 90;
constexpr std::uint16_t kEtcdPeerOffset = 99;

Address loopback(std::uint64_t port) { return {"127.0.0.1", static_cast<std::uint16_t>(port)}; }

Result<> check_port_free(const Address& address) {
  if (const auto listener = Listener::listen(address); !listener) {
    return fail(ErrorCode::kConflict, "{}; choose other ports with --port", listener.error().message);
  }
  return {};
}

Result<> make_etcd_credentials(const Path& dir, SettingsFile& shard) {
  const Identity authority = TRY(make_authority("Tideline local etcd"));
  const Path secrets = kSecretsFolder;
  TRY(replace_file(dir / secrets / "etcd-ca.crt", authority.certificate));
  TRY(write_identity(dir / secrets / "etcd", TRY(issue_certificate(authority, "etcd", {loopback(0).host}))));
  shard.set_path("etcd_ca_file", secrets / "etcd-ca.crt");
  shard.set_path("etcd_cert_file", secrets / "etcd.crt");
  shard.set_path("etcd_key_file", secrets / "etcd.key");
  return {};
}

Result<> change_file(const Path& path, const Settings& settings) {
  if (settings.empty()) return {};
  const Bytes before = TRY(read_file(path));
  SettingsFile file(before);
  TRY(file.set(settings));
  TRY(file.write(path));
  const auto config = Config::load(path);
  if (config) return {};
  TRY(replace_file(path, before));
  return fail(config.error());
}

}  // namespace

Result<> check_ports_free(std::uint64_t nodes, std::uint16_t first_port) {
  for (std::uint64_t slot = 0; slot < nodes; ++slot) {
    for (std::uint64_t kind = 0; kind < 3; ++kind)
      TRY(check_port_free(loopback(first_port + kind * kSlots + slot)));
  }
  TRY(check_port_free(loopback(first_port + kEtcdPeerOffset - 1)));
  return check_port_free(loopback(first_port + kEtcdPeerOffset));
}

bool LocalShard::exists() const { return path_exists(dir_ / kShardFile) && path_exists(dir_ / kLockFile); }

Result<File> LocalShard::lock() const {
  File file = TRY(File::open(dir_ / kLockFile, {.write = true, .create = true}));
  ProgressLine progress;
  while (true) {
    const auto locked = file.lock();
    if (locked) return file;
    if (locked.error().code != ErrorCode::kConflict) return fail(locked.error());
    progress.show("waiting for another command on this shard", 0, 0);
    sleep_for(5ms);
  }
}

Result<> LocalShard::create(std::uint64_t nodes, std::uint16_t first_port, const Settings& settings) const {
  const Address etcd_peer = loopback(first_port + kEtcdPeerOffset);
  SettingsFile shard("# Settings of every node. A node reads them when it starts.\n");
  shard.set_path("repo", "repo");
  TRY(make_credentials(dir_, shard));
  TRY(make_etcd_credentials(dir_, shard));
  TRY(shard.set(etcd_settings({{"etcd", etcd_peer}})));
  TRY(shard.set(settings_for("", settings)));

  for (const std::string& stale : node_names()) TRY(remove_file(node_file(stale)));
  for (std::uint64_t slot = 0; slot < nodes; ++slot) {
    const std::string name = fmt::format("n{}", slot + 1);
    TRY(write_node(name, first_port + slot, settings_for(name, settings)));
  }
  const Path draft = dir_ / "shard.draft";
  TRY(shard.write(draft));
  TRY(remove_file(dir_ / kSecretsFolder / "pgpass"));
  TRY(write_passfile(TRY(Config::load(draft))));
  TRY(rename_file(draft, dir_ / kShardFile));
  return sync_directory(dir_);
}

Result<> LocalShard::write_node(const std::string& name, std::uint64_t client_port,
                                const Settings& settings) const {
  SettingsFile file(fmt::format("include = \"{}\"\n", kShardFile));
  TRY(file.set({"name=" + name}));
  file.set_path("data_dir", name);
  for (const std::string use : {"client", "peer", "admin"}) {
    const std::string address = loopback(client_port).to_string();
    TRY(file.set({fmt::format("{}_address={}", use, address), fmt::format("{}_listen={}", use, address)}));
    client_port += kSlots;
  }
  TRY(file.set(settings));
  return file.write(node_file(name));
}

Result<> LocalShard::change_settings(const Settings& settings) const {
  TRY(change_file(dir_ / kShardFile, settings_for("", settings)));
  for (const std::string& name : node_names())
    TRY(change_file(node_file(name), settings_for(name, settings)));
  return {};
}

Result<> LocalShard::add_node(const std::string& name, const Settings& settings) const {
  TRY(check_name("the node name", name));
  if (name == "etcd" || name == "gateway" || name == "repo" || name == "shard" || path_exists(dir_ / name)) {
    return fail(ErrorCode::kExists, "the name {} is taken in {}; choose another", name, dir_.string());
  }
  std::set<std::uint64_t> taken;
  for (const std::string& other : node_names()) taken.insert(TRY(node_config(other)).client_listen.port);
  const std::uint64_t first = TRY(first_port());
  for (std::uint64_t port = first; port < first + kSlots; ++port) {
    if (!taken.contains(port)) return write_node(name, port, settings);
  }
  return fail(ErrorCode::kTooLarge, "all of this shard's ports are in use; remove a node first");
}

Result<Path> LocalShard::retire_node(const std::string& name) const {
  const Path data_dir = TRY(node_config(name)).data_dir;
  const Path kept = fmt::format("{}.removed-{}", data_dir.string(), random_hex(3));
  if (path_exists(data_dir)) TRY(rename_file(data_dir, kept));
  TRY(remove_file(node_file(name)));
  TRY(sync_directory(dir_));
  return kept;
}

std::vector<std::string> LocalShard::node_names() const {
  std::vector<std::string> names;
  for (const Path file : list_directory(dir_).value_or(std::vector<std::string>{})) {
    if (file.extension() == ".toml" && is_node_file(file)) names.push_back(file.stem());
  }
  std::ranges::stable_sort(names, {}, &std::string::size);
  return names;
}

bool LocalShard::is_node_file(const Path& file) const {
  return read_file(dir_ / file).value_or("").contains(fmt::format("name = \"{}\"", file.stem().string()));
}

Result<> LocalShard::check_node(const std::string& name) const {
  if (!check_name("", name) || !is_node_file(name + ".toml")) {
    return fail(ErrorCode::kNotFound, "{} has no node {}; its nodes are {}", dir_.string(), name,
                fmt::join(node_names(), ", "));
  }
  return {};
}

Result<Config> LocalShard::node_config(const std::string& name, const Settings& overrides) const {
  TRY(check_node(name));
  return Config::load(node_file(name), overrides);
}

Result<std::uint16_t> LocalShard::first_port() const {
  const Config config = TRY(Config::load(dir_ / kShardFile));
  if (config.etcd_peers.empty())
    return fail(ErrorCode::kInvalid, "etcd_peers is missing from {}", kShardFile);
  return config.etcd_peers.begin()->second.port - kEtcdPeerOffset;
}

std::string LocalShard::unused_name() const {
  for (int number = 1;; ++number) {
    std::string name = fmt::format("n{}", number);
    if (!examine(node_file(name)) && !examine(process(name).log_file())) return name;
  }
}

Result<> LocalShard::start_etcd() const {
  const Config config = TRY(Config::load(dir_ / kShardFile));
  auto started = etcd().start(TRY(etcd_command(config, "etcd", dir_ / "etcd")), "ETCD_");
  if (started || started.error().code != ErrorCode::kNotFound) return started;
  return fail(ErrorCode::kNotFound, "etcd is not on PATH; install it with: apt-get install etcd-server");
}

Path LocalShard::gateway_file() const { return dir_ / kGatewayFile; }

Result<> LocalShard::start_gateway(const Settings& settings) const {
  if (gateway().pid()) return {};
  if (!has_gateway()) {
    if (TRY(Config::load(dir_ / kShardFile)).uses_tls()) {
      return fail(ErrorCode::kInvalid,
                  "this shard has TLS, so write {} yourself, with a gateway's certificate",
                  gateway_file().string());
    }
    std::vector<Address> nodes;
    for (const std::string& name : node_names()) nodes.push_back(TRY(node_config(name)).client_address);
    TRY(write_gateway_file(dir_, loopback(TRY(first_port()) + kGatewayOffset), nodes, false));
  }
  const Address address = TRY(GatewayFile::load(gateway_file(), settings)).options.listen;
  TRY(check_port_free(address));
  std::vector<std::string> command = {own_program(), "gateway", "--config", gateway_file()};
  for (const std::string& setting : settings) command.insert(command.end(), {"--set", setting});
  TRY(gateway().start(command));
  for (const Instant deadline = now() + 60s; !Stream::connect(address, now() + 1s); sleep_for(5ms)) {
    if (!gateway().pid() || now() > deadline) return fail(gateway().obituary());
  }
  return {};
}

Result<> LocalShard::start_node(const std::string& name, const Settings& settings) const {
  TRY(TRY(node_config(name, settings)).check_for_serving());
  std::vector<std::string> command = {own_program(), "serve", "--config", node_file(name)};
  for (const std::string& setting : settings) command.insert(command.end(), {"--set", setting});
  return process(name).start(command);
}

}  // namespace tideline::cli
