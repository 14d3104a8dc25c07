#include "cli/etcd_start.h"

#include <algorithm>
#include <charconv>

#include "base/logging.h"
#include "cli/own_etcd.h"
#include "cli/provision.h"
#include "node/admin/client.h"
#include "node/admin/server.h"

namespace tideline::cli {
namespace {

// A member that waits answers this on its client port. The answer is no secret.
constexpr const char* kWaitsOperation = "etcd.waits";
constexpr const char* kWaitsToken = "etcd";
constexpr Duration kAnswerTime = 2s;
// An etcd that is starting knows too few members until it has replayed its log. And two that wait must each
// see the other.
constexpr Duration kSettlingTime = 1s;

Address client_address(Address peer) {
  --peer.port;
  return peer;
}

Result<bool> has_data(const Path& data_dir) {
  const auto files = list_directory(data_dir / "member/wal");
  if (!files && files.error().code == ErrorCode::kNotFound) return false;
  return std::ranges::any_of(TRY(files), [](const std::string& name) { return name.ends_with(".wal"); });
}

// Each file of etcd's log begins with its member's id, as the first field of a protocol buffer.
Result<bool> is_data_of(const EtcdMember& member, const Path& data_dir) {
  constexpr std::size_t kHeadBytes = 128;
  std::string field = "\x08";
  std::uint64_t id = 0;
  std::from_chars(member.id.data(), member.id.data() + member.id.size(), id);
  for (; id >= 0x80; id >>= 7) field += static_cast<char>(id | 0x80);
  field += static_cast<char>(id);
  for (const std::string& name : TRY(list_directory(data_dir / "member/wal"))) {
    if (!name.ends_with(".wal")) continue;
    std::string head(kHeadBytes, '\0');
    TRY(TRY(File::open(data_dir / "member/wal" / name)).read_at(0, head));
    if (head.contains(field)) return true;
  }
  return false;
}

// `node replace` gives a machine a new place, and etcd would end at once on the data of the former.
Result<> set_former_data_aside(const Config& config, const Path& data_dir) {
  if (config.etcd_newcomer != config.name || !TRY(has_data(data_dir))) return {};
  const std::string own_url = etcd_peer_url(config.etcd_peers.at(config.name));
  bool has_unused_place = false;
  for (const auto& [name, peer] : config.etcd_peers) {
    if (name == config.name) continue;
    for (const EtcdMember& member : Etcd::members_known_to(etcd_peer_url(peer), config.etcd_tls, kAnswerTime)
                                        .value_or(std::vector<EtcdMember>())) {
      if (is_data_of(member, data_dir).value_or(true)) return {};
      has_unused_place = has_unused_place || (member.peer_url == own_url && !member.started);
    }
  }
  if (!has_unused_place) return {};
  const Path aside = data_dir.string() + ".removed";
  report_warning("etcd.replaced", "this member has a new place, so its former data goes to {}",
                 aside.string());
  TRY(remove_tree(aside));
  return rename_file(data_dir, aside);
}

std::vector<std::vector<EtcdMember>> ask_others(const Config& config, const admin::Credentials& credentials) {
  std::vector<std::vector<EtcdMember>> answers;
  for (const auto& [name, peer] : config.etcd_peers) {
    if (name == config.name) continue;
    if (auto known = Etcd::members_known_to(etcd_peer_url(peer), config.etcd_tls, kAnswerTime)) {
      if (!known->empty()) answers.push_back(*std::move(known));
    } else if (admin::call(client_address(peer), credentials, kWaitsOperation, admin::Json::object(),
                           {.silence_limit = kAnswerTime})) {
      answers.emplace_back();
    }
  }
  return answers;
}

}  // namespace

EtcdStart judge_empty_member(const Config& config, std::span<const std::vector<EtcdMember>> answers) {
  const std::string own_url = etcd_peer_url(config.etcd_peers.at(config.name));
  bool runs = false;
  bool has_place = false;
  bool ran_before = false;
  for (const std::vector<EtcdMember>& members : answers) {
    if (std::ranges::none_of(members, &EtcdMember::started)) continue;
    runs = true;
    const auto own = std::ranges::find(members, own_url, &EtcdMember::peer_url);
    has_place = has_place || own != members.end();
    ran_before = ran_before || (own != members.end() && own->started);
  }
  if (ran_before || (runs && !has_place)) {
    return {.reason =
                fmt::format("this member of etcd has {0}; give it a new place with `tideline node replace "
                            "{1} {1}={2}`, and the shard.toml that `init` left with you",
                            ran_before ? "lost its data" : "been removed", config.name,
                            config.client_address.to_string())};
  }
  if (runs) return {EtcdStart::Way::kJoin};
  if ((answers.size() + 1) * 2 > config.etcd_peers.size()) return {EtcdStart::Way::kFound};
  return {.reason = "this member of etcd has no data, and waits to hear from another"};
}

Result<bool> await_etcd_start(const Config& config, const Path& data_dir) {
  TRY(set_former_data_aside(config, data_dir));
  if (config.etcd_peers.size() == 1 || TRY(has_data(data_dir))) return false;
  const admin::Credentials credentials{kWaitsToken, TRY(TlsContext::load(config.etcd_tls))};
  admin::Routes routes;
  routes.operations[kWaitsOperation].run = [](const admin::Json&, const std::stop_token&,
                                              const admin::Caller&) {
    return Result<admin::Json>(admin::Json::object());
  };
  const auto sign =
      TRY(admin::Server::start({.listen = listen_address(client_address(config.etcd_peers.at(config.name))),
                                .tls = credentials.tls,
                                .admin_token = kWaitsToken},
                               std::move(routes)));
  EtcdStart last;
  for (Instant since = now(); !TRY(has_data(data_dir)); sleep_for(100ms)) {
    const EtcdStart start = judge_empty_member(config, ask_others(config, credentials));
    if (start.way != last.way) since = now();
    if (start.way != EtcdStart::Way::kWait && now() >= since + kSettlingTime)
      return start.way == EtcdStart::Way::kJoin;
    if (!start.reason.empty() && start.reason != last.reason)
      report_warning("etcd.waiting", "{}", start.reason);
    last = start;
  }
  return false;
}

}  // namespace tideline::cli
