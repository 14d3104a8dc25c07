#include "node/roles/write_stop.h"

#include "node/roles/leader.h"
#include "runtime/backoff.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr Duration kDrainTime = 100ms;  // Whatever still commits is given up anyway.
constexpr Duration kArchiveTime = 15s;
constexpr Duration kLookGap = 50ms;

bool prepares_rollback(Links& links, const std::string& name, const std::stop_token& stop) {
  const ShardRecord record = *links.records.known();
  const Member* member = record.member(name);
  if (member == nullptr) return false;
  const auto report = links.peers->ask(*member, {.patience = links.config.failover_timeout * 3}, stop);
  return report && report->preparing && !(report->vitals.symptom && report->vitals.symptom->hung);
}

// It always swaps, which makes every swap fail that is still on its way.
Result<> record_stop_at(Links& links, Timeline timeline, std::optional<Lsn> position,
                        const std::stop_token& stop) {
  ShardRecord record = TRY(links.records.refresh(stop));
  if (record.claimed != timeline) return fail(ErrorCode::kStopped, "it no longer leads");
  record.stopped_at = position;
  TRY(links.records.swap(record, stop));
  return {};
}

}  // namespace

void stop_writes_for(const std::string& asker, Leader& leader, Storage& storage, Standing& standing,
                     Links& links, Service& service, const std::stop_token& stop) {
  const std::string reason = fmt::format("{} is rolling the shard back", asker);
  service.drain(reason, now() + kDrainTime);
  service.shut_clients_out(NodeState::kCatchingUp, reason);
  const Lsn acknowledged = storage.log().saved().get();
  (void)leader.drain_archive(now() + kArchiveTime, stop);  // The asker checks the archive itself.

  const bool is_asker = asker == links.config.name;
  do {
    if (links.records.known()->stopped_at != acknowledged)
      (void)record_stop_at(links, leader.timeline(), acknowledged, stop);
    (void)fault_point("rollback.writes_stopped");
    if (is_asker) standing.end_turn();
  } while (sleep_for(kLookGap, stop) && prepares_rollback(links, asker, stop));

  for (Backoff pause(10ms, 500ms); !stop.stop_requested(); sleep_for(pause.next(), stop)) {
    const Result<> resumed = record_stop_at(links, leader.timeline(), std::nullopt, stop);
    if (resumed) return;
    standing.set_reason(
        "waiting for etcd to show whether the shard was rolled back: " + resumed.error().message, false);
  }
}

}  // namespace tideline
