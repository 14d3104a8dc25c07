#include "node/duties/origin_duty.h"

#include "base/logging.h"

namespace tideline {
namespace {

constexpr Duration kLookGap = 1s;
constexpr Duration kRetryGap = 30s;

// An empty member may be about to take the origin on.
bool others_are_whole(Links& links, const std::stop_token& stop) {
  const Result<ShardRecord> record = links.records.refresh(stop);
  if (!record || !links.is_member(*record)) return false;
  const Canvass answers =
      links.peers->canvass(record->members, {.patience = links.config.failover_timeout}, stop);
  return answers.reports.size() + 1 == record->members.size() &&
         std::ranges::none_of(answers.reports, [](const NodeReport& other) {
           return other.lacks_pages || other.end == Lsn();
         });
}

Result<> let_go(Storage& storage, const Origin& origin, const std::stop_token& stop) {
  TRY(storage.origin().release_pin(origin, stop));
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
      const bool are_whole = others_are_whole(links, stop);
      if (!std::exchange(were_whole, are_whole) || !are_whole) continue;
      if (const Result<> released = let_go(storage, *state.origin, stop); !released) {
        report_warning("fill.not_released", "{}", released.error().message);
        sleep_for(kRetryGap, stop);
      }
    }
  });
}

}  // namespace tideline
