#include "node/roles/following/repair_choice.h"

#include "base/logging.h"
#include "node/common/time_limit.h"
#include "node/parts/missing_volume.h"
#include "node/roles/page_sources.h"
#include "node/roles/resync_room.h"

namespace tideline {

Result<RepairPlan> RepairChoice::choose() {
  if (may_have_missed_rollback()) TRY(link_.read_record());
  if (const NodeReport own = node_.standing.report();
      !knows_timeline() && own.history.fork_from(link_.primary().history) < own.end)
    (void)node_.links.records.refresh(TimeLimit(node_.config.failover_timeout / 4, node_.turn.stop).token());
  catches_up_first_ = must_catch_up_before_resync();
  const bool record_is_current = knows_timeline();
  const RepairPlan plan = plan_repair(facts());
  if (plan.pages != PagesToCopy::kDiverged || record_is_current) return plan;
  TRY(link_.read_record_without_clients());  // Only etcd says whether this timeline came with a loss of data.
  return plan_repair(facts());
}

std::optional<RepairPlan> RepairChoice::weigh(RepairFacts known, const std::stop_token& stop) {
  const auto absence = survey_absence(node_.config, node_.links.peers->self(), link_.leader(),
                                      node_.storage.log(), known, stop);
  if (!absence) {
    report_info("catch_up.chosen", "by log, since {}", absence.error().message);
    return std::nullopt;
  }
  known.absence = *absence;
  const RepairPlan plan = plan_repair(known);
  report_info("catch_up.chosen",
              "by {}: replay would take as long as copying {} MiB, and {} MiB of pages changed",
              plan.pages == PagesToCopy::kChanged ? "pages" : "log", plan.costs.by_log / kMiB,
              plan.costs.by_pages / kMiB);
  return plan.pages == PagesToCopy::kChanged ? std::optional(plan) : std::nullopt;
}

RepairFacts RepairChoice::facts() const {
  RepairFacts facts =
      repair_facts(node_.config, node_.storage, *node_.links.records.known(), link_.primary());
  if (!resync_waits()) facts.resync = node_.repairs.resync_wanted;
  return facts;
}

ShardRecord RepairChoice::record_or_worst_case() const {
  const bool is_known = knows_timeline();
  ShardRecord record = *node_.links.records.known();
  if (!is_known) record.breaks.add({.kind = Break::Kind::kLoss, .timeline = node_.turn.timeline});
  return record;
}

bool RepairChoice::knows_timeline() const {
  return node_.links.records.known()->claimed.number >= node_.turn.timeline.number;
}

// A rollback takes a timeline of its own before its election, and only the record tells it from a failover.
bool RepairChoice::may_have_missed_rollback() const {
  const std::uint64_t known = node_.links.records.known()->claimed.number;
  const History own = node_.standing.report().history;
  return std::ranges::any_of(link_.primary().history.entries(), [&](const History::Entry& entry) {
    const bool has_followed =
        std::ranges::count(own.entries(), entry.timeline, &History::Entry::timeline) > 0;
    return !has_followed && known < entry.timeline.number &&
           entry.timeline.number < node_.turn.timeline.number;
  });
}

bool RepairChoice::resync_waits() const {
  return catches_up_first_ && node_.repairs.resync_wanted == ResyncCause::kAsked;
}

bool RepairChoice::must_catch_up_before_resync() const {
  if (node_.repairs.resync_wanted != ResyncCause::kAsked || caught_up_for_resync_) return false;
  const RepairPlan unasked =
      plan_repair(repair_facts(node_.config, node_.storage, *node_.links.records.known(), link_.primary()));
  if (unasked.pages != PagesToCopy::kNone || !require_volumes(node_.storage.control())) return false;
  return lacks_room_to_resync(node_.config.data_dir, link_.primary().log_end.bytes_since(unasked.fork));
}

Result<> RepairChoice::make_room_for_resync(const std::stop_token& stop) {
  const auto on_wait = [this](const std::string& owner) {
    node_.standing.set_reason(fmt::format(
        "{}. Its resync waits for room, which log takes that is kept for: {}", link_.following(), owner));
  };
  const Result<> shed = shed_replayed_log(node_.storage.control(), node_.storage.log(),
                                          node_.service.instance()->cache(), on_wait, stop);
  // The pages are in doubt, so a failed checkpoint is one more reason to go on.
  if (!shed && !stop.stop_requested()) report_warning("resync.log_kept", "{}", shed.error().message);
  caught_up_for_resync_ = !stop.stop_requested();
  return {};
}

}  // namespace tideline
