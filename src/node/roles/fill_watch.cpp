#include "node/roles/fill_watch.h"

#include "base/logging.h"

namespace tideline {
namespace {

constexpr Duration kLookGap = 1s;
constexpr int kTimeoutsOfPatience = 10;

std::optional<std::string> find_whole_source(Links& links, const std::stop_token& stop) {
  const ShardRecord record = *links.records.known();
  const bool leads = record.primary == links.config.name;
  const Canvass answers = links.peers->canvass(record.members, {.patience = kLookGap}, stop);
  for (const NodeReport& other : answers.reports) {
    const bool may_succeed = other.serving && !record.paused && !record.is_barred(other.name);
    if (!other.lacks_pages && (leads ? may_succeed : other.leading && other.name == record.primary))
      return other.name;
  }
  return std::nullopt;
}

}  // namespace

Task start_fill_watch(Storage& storage, Standing& standing, Links& links, Repairs& repairs,
                      std::function<Result<std::string>(const std::string& to)> switchover) {
  return start_task("fill-watch", [&, switchover = std::move(switchover)](const std::stop_token& stop) {
    for (Instant well_at = now(); sleep_for(kLookGap, stop);) {
      const ControlState state = storage.control().state();
      if (state.is_read_only() || (!state.lacks_pages() && state.page_count > 0)) return;
      // Its trouble may be another, such as a full disk.
      if (!state.origin || storage.origin().trouble().empty() ||
          repairs.resync_wanted != ResyncCause::kNone ||
          (!storage.origin().is_damaged() && storage.origin().check(*state.origin, stop)))
        well_at = now();
      if (!links.joined || now() < well_at + links.config.failover_timeout * kTimeoutsOfPatience) continue;
      const std::optional<std::string> source = find_whole_source(links, stop);
      if (!source) continue;
      report_warning("fill.turning", "its repository stays away or damaged, so it takes its pages from {}",
                     *source);
      if (standing.view().state == NodeState::kPrimary) {
        if (!switchover(*source)) well_at = now();
        continue;
      }
      repairs.resync_wanted = ResyncCause::kAsked;
      if (!standing.end_turn_unless_leading()) repairs.resync_wanted = ResyncCause::kNone;
    }
  });
}

}  // namespace tideline
