#include "node/roles/write_stop.h"

#include "base/logging.h"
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

// The asker has not seen the entries that came while it prepared. One may be a day older than its commit.
void keep_recent_audit_entries(Service& service) {
  const auto keeper = service.audit_keeper.borrow();
  if (!keeper || service.instance() == nullptr) return;
  auto entries = service.instance()->sql().audit_trail(wall_now() - 48h, SIZE_MAX);
  if (!entries) report_warning("audit.unread", "a rollback may undo entries: {}", entries.error().message);
  if (entries && !entries->empty()) (*keeper)(*std::move(entries));
}

// The stop as etcd has it. No rollback begins without it.
class RecordedStop {
 public:
  RecordedStop(Links& links, Timeline timeline)
      : links_(links),
        timeline_(timeline),
        sent_(links.records.known()->stopped_at ? Sent::kPerhapsTaken : Sent::kNothing) {}

  // It always swaps, which makes every swap fail that is still on its way.
  Result<> set(std::optional<Lsn> position, const std::stop_token& stop) {
    ShardRecord record = TRY(links_.records.refresh(stop));
    if (record.claimed != timeline_) return fail(ErrorCode::kStopped, "it no longer leads");
    if (!position && !record.stopped_at && sent_ == Sent::kRefused) return {};
    record.set_stop(position, wall_now());
    const auto swapped = links_.records.swap(record, stop);
    sent_ =
        std::max(sent_, !swapped && Etcd::is_refusal(swapped.error()) ? Sent::kRefused : Sent::kPerhapsTaken);
    TRY(swapped);
    return {};
  }

  Result<> withdraw(const std::stop_token& stop) {
    return sent_ == Sent::kNothing ? Result<>() : set(std::nullopt, stop);
  }

 private:
  // A refused swap may have been stored, but cannot be stored later.
  enum class Sent : std::uint8_t { kNothing, kRefused, kPerhapsTaken };

  Links& links_;
  Timeline timeline_;
  Sent sent_;
};

}  // namespace

void stop_writes_for(const std::string& asker, Leader& leader, Storage& storage, Standing& standing,
                     Links& links, Service& service, const std::stop_token& stop) {
  const std::string reason = fmt::format("{} is rolling the shard back", asker);
  service.drain(reason, now() + kDrainTime);
  service.shut_clients_out(NodeState::kCatchingUp, reason);
  const Lsn acknowledged = storage.log().saved().get();
  keep_recent_audit_entries(service);
  (void)leader.drain_archive(now() + kArchiveTime, stop);  // The asker checks the archive itself.

  const bool is_asker = asker == links.config.name;
  RecordedStop recorded(links, leader.timeline());
  do {
    if (links.records.known()->stopped_at != acknowledged) (void)recorded.set(acknowledged, stop);
    (void)fault_point("rollback.writes_stopped");
    if (is_asker) standing.end_turn();
  } while (sleep_for(kLookGap, stop) && prepares_rollback(links, asker, stop));

  for (Backoff pause(10ms, 500ms); !stop.stop_requested(); sleep_for(pause.next(), stop)) {
    const Result<> resumed = recorded.withdraw(stop);
    if (resumed) return;
    standing.set_reason(
        "waiting for etcd to show whether the shard was rolled back: " + resumed.error().message, false);
  }
}

}  // namespace tideline
