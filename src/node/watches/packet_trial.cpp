#include "node/watches/packet_trial.h"

#include "runtime/either_stop.h"
#include "runtime/task.h"

namespace tideline {
namespace {

constexpr std::size_t kLargeBytes = 16 * kKiB;  // More than a jumbo frame. Every release ignores it.
constexpr int kSmallProbes = 30;
constexpr Duration kGap = 100ms;
constexpr Duration kSmallPatience = 1s;

}  // namespace

bool drops_large_packets(Peers& peers, const std::vector<Member>& members, const std::stop_token& stop) {
  const EitherStop arrived(stop);
  std::atomic<std::size_t> pending = 0;
  std::vector<Task> large;
  for (const Member& member : members) {
    if (member.name == peers.self().name) continue;
    ++pending;
    large.push_back(start_task("large-probe", [&](const std::stop_token& ended) {
      if (peers.call(member, Request::kProbe, Bytes(kLargeBytes, '\0'), kNever, ended))
        arrived.source().request_stop();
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
