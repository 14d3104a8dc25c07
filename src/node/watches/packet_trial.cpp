#include "node/watches/packet_trial.h"

#include "runtime/either_stop.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr std::size_t kLargeBytes = 16 * kKiB;
constexpr int kSmallProbes = 30;
constexpr Duration kGap = 100ms;
constexpr Duration kSmallPatience = 1s;
constexpr Duration kLargePatience = kSmallProbes * (kGap + kSmallPatience);  // It outlasts the trial.

bool gets_large_packets(Peers& peers, const Member& member, const std::stop_token& stop) {
  return peers.call(member, Request::kProbe, large_packet(), kNever, stop) &&
         peers.call(member, Request::kCallBack, peers.self().name, kNever, stop);
}

}  // namespace

Bytes large_packet() {
  Bytes zeros(kLargeBytes, '\0');
  return zeros;
}

Result<> fetch_large_packet(Peers& peers, const Member& from, const std::stop_token& stop) {
  // A path that passes nothing is another fault.
  TRY(peers.call(from, Request::kProbe, {}, now() + kSmallPatience, stop));
  TRY(peers.call(from, Request::kLargeAnswer, {}, now() + kLargePatience, stop));
  return {};
}

bool drops_large_packets(Peers& peers, const std::vector<Member>& members, const std::stop_token& stop) {
  const EitherStop arrived(stop);
  std::atomic<std::size_t> pending = 0;
  std::vector<Task> large;
  for (const Member& member : members) {
    if (member.name == peers.self().name) continue;
    ++pending;
    large.push_back(start_task("large-probe", [&](const std::stop_token& ended) {
      if (gets_large_packets(peers, member, ended)) arrived.source().request_stop();
      --pending;
    }));
  }
  const auto two = [](const Canvass& answers) { return answers.reports.size() >= 2; };
  for (int probe = 0; probe < kSmallProbes; ++probe) {
    if (!sleep_for(kGap, arrived.token()) || pending < 2) return false;
    if (!two(peers.canvass(members, {.patience = kSmallPatience, .enough = two}, arrived.token())))
      return false;
  }
  return !arrived.token().stop_requested();
}

}  // namespace tideline
