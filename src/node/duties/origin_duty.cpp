#include "node/duties/origin_duty.h"

#include "base/logging.h"

namespace tideline {
namespace {

constexpr Duration kLookGap = 1s;
constexpr Duration kRetryGap = 30s;

// Those of all the other members, if each is whole. An empty one may be about to take the origin on.
std::optional<std::vector<NodeReport>> reports_if_whole(Links& links, const std::stop_token& stop) {
  const Result<ShardRecord> record = links.records.refresh(stop);
  if (!record || !links.is_member(*record)) return std::nullopt;
  std::vector<NodeReport> reports =
      links.peers->canvass(record->members, {.patience = links.config.failover_timeout}, stop).reports;
  const auto is_whole = [](const NodeReport& other) { return !other.lacks_pages && other.end != Lsn(); };
  if (reports.size() + 1 < record->members.size() || !std::ranges::all_of(reports, is_whole))
    return std::nullopt;
  return reports;
}

Result<> let_go(Storage& storage, const Origin& origin, Reports others, const std::stop_token& stop) {
  const Result<> released = storage.origin().release_pin(origin, stop);
  // Otherwise another has done it, and that repository may be gone by now.
  if (std::ranges::all_of(others, &NodeReport::has_origin)) TRY(released);
  if (released)
    report_info("fill.released", "every member is whole, so expiry may take the backup that they came from");
  return storage.control().update([](ControlState& state) { state.origin.reset(); });
}

}  // namespace

Task start_origin_duty(Storage& storage, Links& links) {
  // Only an empty folder can gain an origin while its node runs.
  if (const ControlState state = storage.control().state(); !state.origin && state.page_count > 0) return {};
  return start_task("origin", [&](const std::stop_token& stop) {
    if (storage.control().state().lacks_pages()) storage.origin().open_early(stop);
    // Twice in a row, since the members do not answer at one moment.
    for (bool were_whole = false; sleep_for(kLookGap, stop);) {
      const ControlState state = storage.control().state();
      if (state.is_read_only() || (!state.origin && state.page_count > 0)) return;
      if (!state.origin || state.lacks_pages() || !links.joined) continue;
      storage.origin().close();
      const auto others = reports_if_whole(links, stop);
      if (!std::exchange(were_whole, others.has_value()) || !others) continue;
      if (const Result<> released = let_go(storage, *state.origin, *others, stop); !released) {
        report_warning("fill.not_released", "{}", released.error().message);
        sleep_for(kRetryGap, stop);
      }
    }
  });
}

}  // namespace tideline
