#include "node/peers/last_release.h"

#include "node/config/settings.h"

namespace tideline {
namespace {

constexpr Duration kPatience = 5s;

}  // namespace

Result<> require_upgraded(const Config& config, const PeerIdentity& self, const Member& member,
                          const std::stop_token& stop) {
  const auto connection =
      PeerConnection::connect(self, peer_route(config, member), Purpose::kNode, now() + kPatience, stop);
  if (!connection)
    return fail(ErrorCode::kUnavailable, "{} does not answer; start or remove it", member.name);
  if ((*connection)->both_have(Feature::kRelease5)) return {};
  return fail(ErrorCode::kUnsupported, "{} runs 0.4.0; upgrade it", member.name);
}

Result<> shut_out_last_release(const Config& config, const Peers& peers, RecordCache& records,
                               bool known_gone, const std::stop_token& stop) {
  if (records.known()->upgraded) return {};
  const auto mark = [&](ShardRecord& record) -> Result<> {
    for (const Member& member : record.members) {
      if (!known_gone && member.name != config.name)
        TRY(require_upgraded(config, peers.self(), member, stop));
    }
    record.upgraded = true;
    return {};
  };
  TRY(records.update(mark, stop));
  return {};
}

}  // namespace tideline
