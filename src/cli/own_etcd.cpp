#include "cli/own_etcd.h"

#include <fmt/format.h>

#include "cli/output.h"
#include "cli/provision.h"
#include "node/config/settings.h"

namespace tideline::cli {
namespace {

// etcd changes its members only once they have been connected for five seconds.
constexpr Duration kChangePatience = 30s;
// A member that is taken for dead loses its place, so a stall must not be enough.
constexpr Duration kLongestSilence = 15s;

// It looks first, since a change that timed out may have happened. etcd's manual puts the removal
// first, so that a dead member never counts towards a larger majority.
Result<> try_to_move(Etcd& etcd, const Address& from, const Address& to) {
  const std::vector<EtcdMember> members = TRY(etcd.members());
  const auto old = std::ranges::find(members, etcd_peer_url(from), &EtcdMember::peer_url);
  const auto added = std::ranges::find(members, etcd_peer_url(to), &EtcdMember::peer_url);
  if (added != members.end() && (added != old || !added->started)) return {};
  if (old != members.end()) TRY(etcd.remove_member(*old));
  return etcd.add_member(etcd_peer_url(to));
}

bool answers(const Config& config, const Address& member) {
  EtcdOptions options = etcd_options(config);
  options.endpoints = {etcd_endpoint(member)};
  options.timeout = kLongestSilence;
  return Etcd::connect(options)->members().has_value();
}

// Gives the place of the member at `from` to one that will start, empty, at `to`. A member that still
// answers at `to` stays. It can be repeated until the new member has started.
Result<> move_etcd_member(const Config& config, const Address& from, const Address& to) {
  if (from == to && answers(config, to)) return {};

  EtcdOptions options = etcd_options(config);
  std::erase(options.endpoints, etcd_endpoint(from));
  const auto etcd = Etcd::connect(options);
  ProgressLine progress;
  for (const Instant deadline = now() + kChangePatience;; sleep_for(250ms)) {
    const Result<> moved = try_to_move(*etcd, from, to);
    if (moved || now() > deadline) return moved;
    progress.show("waiting for etcd: " + moved.error().message, 0, 0);
  }
}

}  // namespace

std::optional<std::string> zone_with_majority(const std::vector<std::string>& zones) {
  for (const std::string& zone : zones) {
    const auto there = static_cast<std::size_t>(std::ranges::count(zones, zone));
    if (!zone.empty() && there * 2 > zones.size()) return zone;
  }
  return std::nullopt;
}

std::string etcd_peer_url(const Address& peer) { return "https://" + peer.to_string(); }

std::string etcd_endpoint(Address peer) {
  --peer.port;
  return "https://" + peer.to_string();
}

std::vector<std::string> etcd_settings(const std::map<std::string, Address>& peers) {
  std::vector<std::string> named;
  std::vector<std::string> endpoints;
  for (const auto& [name, peer] : peers) {
    named.push_back(name + "=" + peer.to_string());
    endpoints.push_back(etcd_endpoint(peer));
  }
  return {fmt::format("etcd_peers={}", fmt::join(named, ",")),
          fmt::format("etcd_endpoints={}", fmt::join(endpoints, ","))};
}

Result<std::vector<std::string>> etcd_command(const Config& config, const std::string& name,
                                              const Path& data_dir, bool joins) {
  const auto self = config.etcd_peers.find(name);
  if (self == config.etcd_peers.end()) {
    return fail(ErrorCode::kInvalid, "{} is not in etcd_peers, so it runs no etcd", name);
  }
  std::vector<std::string> members;
  for (const auto& [member, peer] : config.etcd_peers) {
    members.push_back(member + "=" + etcd_peer_url(peer));
  }
  const Address bound = listen_address(self->second);
  std::vector<std::string> command = {"etcd", "--name=" + name, "--data-dir=" + data_dir.string(),
                                      "--listen-client-urls=" + etcd_endpoint(bound),
                                      "--advertise-client-urls=" + etcd_endpoint(self->second),
                                      "--listen-peer-urls=" + etcd_peer_url(bound),
                                      "--initial-advertise-peer-urls=" + etcd_peer_url(self->second),
                                      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
                                      "--auto-compaction-retention=1h", "--logger=zap", "--log-level=warn",
                                      // Behind NAT or with two interfaces, a member calls from an address
                                      // that its certificate does not name. The shard's authority is enough.
                                      "--experimental-peer-skip-client-san-verification"};
  for (const std::string side : {"--", "--peer-"}) {
    command.insert(command.end(),
                   {side + "client-cert-auth", side + "trusted-ca-file=" + config.etcd_tls.authority.string(),
                    side + "cert-file=" + config.etcd_tls.certificate.string(),
                    side + "key-file=" + config.etcd_tls.key.string()});
  }
  // A machine that is lost may take etcd's leader and the primary at once, and writes then wait for both
  // elections. A member that is alone still waits out one election timeout at each start.
  command.insert(command.end(),
                 {"--pre-vote", members.size() == 1 ? "--heartbeat-interval=20" : "--heartbeat-interval=40",
                  members.size() == 1 ? "--election-timeout=100" : "--election-timeout=400"});
  // etcd ignores this once the member has data.
  if (joins) command.emplace_back("--initial-cluster-state=existing");
  return command;
}

Result<std::vector<std::string>> fill_place_in_etcd(const Config& config, const std::string& name,
                                                    const Address& peer, const std::string& replaces,
                                                    const std::function<bool(const std::string&)>& has_left) {
  std::map<std::string, Address> peers = config.etcd_peers;
  const auto vacant = [&](const auto& member) { return member.first == replaces || has_left(member.first); };
  auto heir_of = peers.find(name);
  if (heir_of == peers.end()) heir_of = peers.find(replaces);
  // A node that has left may have left its etcd running, and etcd needs that while another member is dead.
  if (heir_of == peers.end()) {
    heir_of = std::ranges::find_if(
        peers, [&](const auto& member) { return vacant(member) && !answers(config, member.second); });
  }
  if (heir_of == peers.end()) heir_of = std::ranges::find_if(peers, vacant);
  if (peers.size() < kEtcdMembers || heir_of == peers.end()) return Settings();
  if (!vacant(*heir_of) && heir_of->second == peer) return Settings();

  TRY(move_etcd_member(config, heir_of->second, peer));
  peers.erase(heir_of);
  peers[name] = peer;
  Settings settings = etcd_settings(peers);
  settings.push_back("etcd_newcomer=" + name);
  return settings;
}

}  // namespace tideline::cli
