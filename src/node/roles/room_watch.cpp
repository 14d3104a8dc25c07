#include "node/roles/room_watch.h"

#include "base/logging.h"
#include "node/common/waiting.h"
#include "node/roles/leader.h"

namespace tideline {
namespace {

constexpr Duration kGap = 200ms;
constexpr Duration kTimeToFreeLog = 5s;  // A checkpoint may be all that it takes.
constexpr Duration kRetryGap = 30s;      // Each try ends the sessions.

std::optional<std::string> successor_if_full(Storage& storage, Links& links, Service& service) {
  const auto leader = service.leader.borrow();
  const auto log = storage.borrow_log();
  if (!leader || !log || log->end() < log->disk_room().for_writes) return std::nullopt;
  return roomier_successor(*links.records.known(), leader->standbys(), log->end());
}

}  // namespace

Task start_room_watch(Storage& storage, Standing& standing, Links& links, Service& service,
                      std::function<Result<std::string>(const std::string& to)> switchover) {
  return start_task("room-watch", [&, switchover = std::move(switchover)](const std::stop_token& stop) {
    for (Spell full; sleep_for(kGap, stop);) {
      const std::optional<std::string> successor = standing.view().state == NodeState::kPrimary
                                                       ? successor_if_full(storage, links, service)
                                                       : std::nullopt;
      if (full.observe(successor.has_value()) < kTimeToFreeLog || !successor) continue;
      if (const auto record = links.records.refresh(stop); !record || record->paused) continue;
      report_warning("space.giving_way", "its disk is nearly full, and {} has room", *successor);
      if (const auto handed = switchover(*successor); !handed) {
        report_warning("health.staying", "it stays the primary: {}", handed.error().message);
        sleep_for(kRetryGap, stop);
      }
    }
  });
}

}  // namespace tideline
