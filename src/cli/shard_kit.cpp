#include "cli/shard_kit.h"

#include <fmt/format.h>

#include <sstream>

#include "cli/command.h"
#include "cli/gateway_file.h"
#include "cli/own_etcd.h"
#include "cli/revocation.h"

namespace tideline::cli {
namespace {

constexpr std::uint16_t kDefaultPort = 5432;
constexpr std::uint16_t kPeerOffset = 1;
constexpr std::uint16_t kAdminOffset = 2;
constexpr std::uint16_t kEtcdPeerOffset = 4;
constexpr std::size_t kRepoKeyBytes = 32;
constexpr std::string_view kNodeFile = "node.toml";
constexpr std::string_view kGatewaysFolder = "gateways";
constexpr std::string_view kFoundersFile = "unregistered";

Path secret_path(std::string_view name) { return Path(kSecretsFolder) / name; }

void name_certificates(SettingsFile& file, const std::string& prefix) {
  file.set_path(prefix + "_ca_file", secret_path("ca.crt"));
  file.set_path(prefix + "_cert_file", secret_path("tls.crt"));
  file.set_path(prefix + "_key_file", secret_path("tls.key"));
}

// Members are spread over zones first, and then over hosts.
Result<> plan_etcd(SettingsFile& shard, std::span<const NodePlace> nodes) {
  std::vector<NodePlace> chosen;
  const auto crowding = [&](const NodePlace& node) {
    return std::tuple(std::ranges::count(chosen, node.name, &NodePlace::name),
                      std::ranges::count(chosen, node.zone, &NodePlace::zone),
                      std::ranges::count(chosen, node.client.host,
                                         [](const NodePlace& other) { return other.client.host; }));
  };
  std::map<std::string, Address> peers;
  while (chosen.size() < (nodes.size() >= kEtcdMembers ? kEtcdMembers : 1)) {
    chosen.push_back(*std::ranges::min_element(nodes, {}, crowding));
    peers[chosen.back().name] = chosen.back().etcd_peer();
  }
  name_certificates(shard, "etcd");
  return shard.set(etcd_settings(peers));
}

// Files that the settings name are copied in, so that a node's folder is all that it needs.
Result<> adopt_settings(SettingsFile& file, const Path& dir, const Settings& settings) {
  constexpr std::string_view kFileSuffix = "_file";
  TRY(file.set(settings));
  for (const std::string& setting : settings) {
    const std::string key = setting.substr(0, setting.find('='));
    const std::string source = setting.substr(key.size() + 1);
    if (!key.ends_with(kFileSuffix) || source.empty()) continue;
    // Something else renews it, on each machine.
    if (key.ends_with("s3_credentials_file")) {
      file.set_path(key, std::filesystem::absolute(source));
      continue;
    }
    const Path copy = secret_path(key.substr(0, key.size() - kFileSuffix.size()));
    TRY(replace_file(dir / copy, TRY(read_file(source))));
    file.set_path(key, copy);
  }
  return {};
}

std::string seeds_setting(const std::vector<Member>& members) {
  std::vector<std::string> seeds;
  seeds.reserve(members.size());
  for (const Member& member : members) seeds.push_back(member.name + "=" + member.admin.to_string());
  return fmt::format("admin_seeds={}", fmt::join(seeds, ","));
}

}  // namespace

Result<NodePlace> NodePlace::parse(std::string_view text) {
  NodePlace place;
  if (const std::size_t at = text.find('@'); at != std::string_view::npos) {
    place.zone = text.substr(at + 1);
    TRY(check_name("the zone", place.zone));
    text = text.substr(0, at);
  }
  const std::size_t equals = text.find('=');
  place.name = text.substr(0, equals);
  TRY(check_name("the node name", place.name));
  if (equals == std::string_view::npos) return place;

  const std::string_view host = text.substr(equals + 1);
  const bool has_port = host.contains(':') && !host.ends_with(']');
  place.client = TRY(Address::parse(has_port ? std::string(host) : fmt::format("{}:{}", host, kDefaultPort)));
  const auto plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::string_view(".-_:").contains(letter);
  };
  if (!std::ranges::all_of(place.client.host, plain) || place.client.port == 0 ||
      place.client.port > std::numeric_limits<std::uint16_t>::max() - kEtcdPeerOffset) {
    return fail(ErrorCode::kInvalid, "\"{}\" is not a host, with the first of five ports if any", host);
  }
  return place;
}

Address NodePlace::address_after(std::uint16_t ports) const {
  return {client.host, static_cast<std::uint16_t>(client.port + ports)};
}

Address NodePlace::etcd_peer() const { return address_after(kEtcdPeerOffset); }

Path ShardKit::shard_file() const { return dir_ / kShardFile; }

bool ShardKit::has_authority() const { return path_exists(dir_ / secret_path("ca.key")); }

Result<> ShardKit::create(const std::vector<NodePlace>& nodes, const Settings& settings,
                          bool make_repo_key) const {
  const Settings shared = settings_for("", settings);
  SettingsFile shard("# Settings of every node, and of commands. A node reads them when it starts.\n");
  TRY(shard.set(shared));
  TRY(make_credentials(dir_, shard));
  const Identity authority = TRY(make_authority("Tideline shard " + random_hex(4)));
  TRY(write_identity(dir_ / secret_path("ca"), authority));
  TRY(write_identity(dir_ / secret_path("tls"),
                     TRY(issue_certificate(authority, "operator", {"operator.invalid"}))));
  name_certificates(shard, "tls");
  if (make_repo_key) {
    TRY(replace_file(dir_ / secret_path("repo_key"), random_hex(kRepoKeyBytes) + "\n"));
    shard.set_path("repo_key_file", secret_path("repo_key"));
  }
  const auto names_etcd = [](const std::string& setting) { return setting.starts_with("etcd_endpoints="); };
  if (std::ranges::none_of(shared, names_etcd)) TRY(plan_etcd(shard, nodes));
  TRY(adopt_settings(shard, dir_, shared));

  std::vector<Member> members;
  std::string names;
  for (const NodePlace& node : nodes) {
    members.push_back({.name = node.name, .admin = node.address_after(kAdminOffset)});
    names += node.name + "\n";
  }
  TRY(shard.set({seeds_setting(members)}));
  TRY(shard.write(shard_file()));
  TRY(write_passfile(TRY(Config::load(shard_file()))));
  for (const NodePlace& node : nodes) TRY(write_node(node, settings_for(node.name, settings)));
  return replace_file(dir_ / kFoundersFile, names);
}

Result<Member> ShardKit::write_node(const NodePlace& node, const Settings& settings,
                                    const std::string& predecessor) const {
  const Path folder = node_folder(node.name);
  const Path inherited = node_folder(predecessor);
  const bool inherits = !predecessor.empty() && path_exists(inherited / kNodeFile);
  const std::string own_settings =
      inherits ? TRY(read_file(inherited / kNodeFile)) : fmt::format("include = \"{}\"\n", kShardFile);
  TRY(note_certificate(*this, node.name));
  TRY(make_directories(folder / kSecretsFolder));
  for (const std::string& name : inherits ? TRY(list_directory(inherited / kSecretsFolder)) : Names{})
    TRY(replace_file(folder / secret_path(name), TRY(read_file(inherited / secret_path(name)))));
  TRY(replace_file(folder / kShardFile, TRY(read_file(shard_file()))));
  for (const std::string& name : TRY(list_directory(dir_ / kSecretsFolder))) {
    const bool has_its_own = own_settings.contains(fmt::format("\"{}\"", secret_path(name).string()));
    if (name == "ca.key" || name == "tls.key" || has_its_own) continue;
    TRY(replace_file(folder / secret_path(name), TRY(read_file(dir_ / secret_path(name)))));
  }
  const Identity authority = TRY(read_identity(dir_ / secret_path("ca")));
  TRY(write_identity(folder / secret_path("tls"),
                     TRY(issue_certificate(authority, node.name, {node.client.host}))));

  SettingsFile file(own_settings);
  TRY(file.set({"name=" + node.name, "zone=" + node.zone}));
  if (!inherits && TRY(Config::load(shard_file())).data_dir.empty())
    file.set_path("data_dir", "/var/lib/tideline/data");
  for (const auto& [use, address] : {std::pair{"client", node.client},
                                     {"peer", node.address_after(kPeerOffset)},
                                     {"admin", node.address_after(kAdminOffset)}}) {
    TRY(file.set({fmt::format("{}_address={}", use, address.to_string()),
                  fmt::format("{}_listen={}", use, listen_address(address).to_string())}));
  }
  TRY(adopt_settings(file, folder, settings));
  TRY(file.write(folder / kNodeFile));
  const Config config = TRY(Config::load(folder / kNodeFile));
  TRY(config.check_for_serving());
  return member_of(config);
}

Result<Path> ShardKit::write_gateway(const std::string& name, const std::vector<std::string>& hosts,
                                     const Address& listen) const {
  TRY(check_name("the gateway's name", name));
  const Path folder = dir_ / kGatewaysFolder / name;
  if (path_exists(folder / kGatewayFile))
    return fail(ErrorCode::kExists, "{} exists; choose another name, or remove it", folder.string());
  std::vector<Address> nodes;
  for (const std::string& node : TRY(list_directory(node_folder("")))) {
    if (path_exists(node_folder(node) / kNodeFile))
      nodes.push_back(TRY(Config::load(node_folder(node) / kNodeFile)).client_address);
  }
  const Identity authority = TRY(read_identity(dir_ / secret_path("ca")));
  const Identity identity = TRY(issue_certificate(authority, std::string(kGatewayNamePrefix) + name, hosts,
                                                  CertificateUse::kServerOnly));
  TRY(make_directories(folder / kSecretsFolder));
  TRY(write_identity(folder / secret_path("tls"), identity));
  TRY(replace_file(folder / secret_path("ca.crt"), authority.certificate));
  TRY(write_gateway_file(folder, listen, nodes, true));
  return folder;
}

Result<Names> ShardKit::renew_certificates() const {
  const Identity authority = TRY(read_identity(dir_ / secret_path("ca")));
  const std::string renewed_authority = TRY(renew_certificate(authority, authority.certificate));
  std::map<Path, std::string> files;
  const std::vector<Path> folders = TRY(secrets_folders());
  for (const Path& folder : folders) {
    const Path own = folder / "tls.crt";
    const auto renewed = renew_certificate(authority, TRY(read_file(own)));
    if (!renewed) return fail(renewed.error().context(own.string()));
    files[own] = *renewed;
    files[folder / "ca.crt"] = renewed_authority;
  }
  for (const std::string& node : TRY(node_names())) TRY(note_certificate(*this, node));
  for (const auto& [path, text] : files) TRY(replace_file(path, text));
  return node_names();
}

Result<Names> ShardKit::node_names() const {
  Names nodes = TRY(list_directory(node_folder("")));
  std::erase_if(nodes, [&](const std::string& name) { return !path_exists(node_folder(name) / kNodeFile); });
  return nodes;
}

// Not from its settings as a whole, whose files may since have gone.
Result<Address> ShardKit::address_of(const std::string& node) const {
  return Address::parse(
      SettingsFile(TRY(read_file(node_folder(node) / kNodeFile))).text_of("client_address"));
}

Result<std::vector<Path>> ShardKit::secrets_folders() const {
  std::vector<Path> folders;
  for (const std::string& name : TRY(node_names())) folders.push_back(node_folder(name) / kSecretsFolder);
  for (const std::string& name : list_directory(dir_ / kGatewaysFolder).value_or(Names{})) {
    if (path_exists(dir_ / kGatewaysFolder / name / kGatewayFile))
      folders.push_back(dir_ / kGatewaysFolder / name / kSecretsFolder);
  }
  folders.push_back(dir_ / kSecretsFolder);
  return folders;
}

Result<std::vector<Member>> ShardKit::founders() const {
  std::istringstream names(TRY(read_file(dir_ / kFoundersFile)));
  std::vector<Member> members;
  for (std::string name; names >> name;)
    members.push_back(member_of(TRY(Config::load(node_folder(name) / kNodeFile))));
  if (members.empty()) return fail(ErrorCode::kInvalid, "{} names no node", (dir_ / kFoundersFile).string());
  return members;
}

Result<> ShardKit::forget_founders() const {
  TRY(remove_file(dir_ / kFoundersFile));
  return sync_directory(dir_);
}

Result<> ShardKit::remember_members(const std::vector<Member>& members) const {
  return change_settings({seeds_setting(members)});
}

// The operator's own file comes last, since it says whether the change is still to be made.
Result<> ShardKit::change_settings(const Settings& settings) const {
  std::vector<Path> files;
  for (const std::string& name : list_directory(node_folder("")).value_or(Names{})) {
    if (path_exists(node_folder(name) / kShardFile)) files.push_back(node_folder(name) / kShardFile);
  }
  files.push_back(shard_file());
  for (const Path& path : files) {
    SettingsFile file(TRY(read_file(path)));
    TRY(file.set(settings));
    TRY(file.write(path));
  }
  return {};
}

Result<> remember_members(const ShardChoice& shard, const ShardLink& link) {
  const ShardKit kit(shard.file().parent_path());
  if (link.local() || !kit.has_authority()) return {};
  return kit.remember_members(TRY(link.store().read(link.config().shard)).members);
}

}  // namespace tideline::cli
