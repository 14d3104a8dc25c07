// `tideline rewind`. A running node rewinds by itself, so only a stopped one has anything to do here.
#include "node/roles/manual_rewind.h"

#include "node/config/settings.h"
#include "node/parts/missing_volume.h"
#include "node/roles/lost_numbers.h"
#include "node/roles/page_sources.h"
#include "pages/files.h"
#include "repair/damaged_pages.h"
#include "repair/executor.h"

namespace tideline {
namespace {

constexpr Duration kConnectTime = 5s;

Result<Member> recorded_primary(const ShardRecord& record) {
  const Member* primary = record.member(record.primary);
  if (record.electing() || record.timeline == Timeline{} || primary == nullptr) {
    return fail(ErrorCode::kUnavailable, "shard {} has no primary to rewind to; see `tideline status`",
                record.name);
  }
  return *primary;
}

Result<PrimaryGreeting> greeting_of(const Config& config, const PeerIdentity& self, const ShardRecord& record,
                                    const Member& primary) {
  const auto receiver = LogReceiver::connect(self, peer_route(config, primary), {}, now() + kConnectTime);
  if (!receiver) return fail(receiver.error().context("reaching the primary " + primary.name));
  if ((*receiver)->greeting().history.newest() != record.timeline) {
    return fail(ErrorCode::kUnavailable, "a failover is under way; retry once it has ended");
  }
  return (*receiver)->greeting();
}

Result<RewindSummary> summarise(const RepairPlan& plan, Storage& storage, const Member& primary,
                                const History& target) {
  RewindSummary summary{
      .diverged = plan.cuts || plan.pages == PagesToCopy::kDiverged,
      .source = primary.name,
      .fork = plan.fork,
      .discarded_log_bytes = storage.log().end().bytes_since(storage.log().history().fork_from(target))};
  if (plan.pages == PagesToCopy::kDiverged && !plan.resumes)
    summary.pages = TRY(plan_rewind(storage.control(), storage.log(), target, fork_kind(plan))).pages.size();
  return summary;
}

Result<> refuse_unusable(const Control& control, const std::string& name) {
  const ControlState state = control.state();
  if (state.condition != Condition::kUnusable) return {};
  return fail(ErrorCode::kCorrupt, "{0} is unusable: {1}; run `tideline resync {0}`", name,
              state.unusable_because);
}

}  // namespace

Result<RewindSummary> plan_node_rewind(Storage& storage, Standing& standing, Links& links, Repairs& repairs,
                                       const std::stop_token& stop) {
  TRY(refuse_unusable(storage.control(), links.config.name));
  if (!links.joined)
    return fail(ErrorCode::kUnavailable, "{} has not joined its shard yet", links.config.name);
  const ShardRecord record = TRY(links.records.refresh(stop));
  const Member primary = TRY(recorded_primary(record));
  if (primary.name == links.config.name) return RewindSummary{.source = primary.name};
  if (standing.view().state == NodeState::kRewinding) return repairs.last_rewind();
  const PrimaryGreeting greeting = TRY(greeting_of(links.config, links.peers->self(), record, primary));
  const auto log = storage.borrow_log();
  if (!log)
    return fail(ErrorCode::kUnavailable, "{} is resyncing, or cannot open its log", links.config.name);
  const RepairPlan plan =
      plan_repair(repair_facts(links.config, storage, record, primary_facts(links.config, greeting, {})));
  // Only the role thread may open the page files, and it is about to.
  if (plan.follows_rollback)
    return RewindSummary{.diverged = true, .source = primary.name, .fork = plan.fork};
  return summarise(plan, storage, primary, greeting.history);
}

Result<RewindSummary> rewind_stopped_node(const Config& config, bool dry_run, CopyProgress& progress,
                                          const std::stop_token& stop) {
  Storage storage(config, TRY(Control::open(config.data_dir)));
  TRY(refuse_unusable(storage.control(), config.name));
  RecordCache records(config, storage.control().state().shard_id, [](const ShardRecord&) {});
  const ShardRecord record = TRY(records.refresh(stop));
  const Member primary = TRY(recorded_primary(record));
  if (primary.name == config.name) return RewindSummary{.source = primary.name};
  const PeerIdentity self = TRY(peer_identity(config, record.id));
  const PrimaryGreeting greeting = TRY(greeting_of(config, self, record, primary));

  TRY(require_volumes(storage.control()));
  const auto repair = [&]() -> Result<RewindSummary> {
    TRY(storage.open_log());
    const PrimaryFacts facts = primary_facts(config, greeting, {});
    const RepairPlan plan = plan_repair(repair_facts(config, storage, record, facts));
    if (plan.pages == PagesToCopy::kDiffering) {
      return fail(ErrorCode::kInvalid, "{} has no log to rewind by; start it, and it resyncs", config.name);
    }
    RewindSummary summary = TRY(summarise(plan, storage, primary, greeting.history));
    // Here, so that a dry run meets what would stop the real one.
    if (summary.diverged) TRY(PageFiles::open(storage.control(), storage.control().state().page_count));
    if (dry_run || !summary.diverged) return summary;
    TRY(keep_lost_numbers(storage, record, plan.fork));
    Repair steps(storage, facts, plan, progress);
    TRY(steps.prepare_log([] {}, stop));
    if (plan.pages == PagesToCopy::kNone) return summary;
    std::vector<Member> standbys = record.members;  // Those that do not serve are dropped.
    std::erase_if(standbys,
                  [&](const Member& each) { return each.name == primary.name || each.name == config.name; });
    TRY(steps.copy_pages(PageSources(config, self, standbys, primary, facts, stop).sources(), stop));
    TRY(steps.finish());
    return summary;
  };
  Result<RewindSummary> summary = repair();
  if (!summary && summary.error().code == ErrorCode::kCorrupt && !dry_run)
    mark_unusable(storage.control(), summary.error());
  return summary;
}

}  // namespace tideline
