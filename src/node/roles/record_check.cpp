#include "node/roles/record_check.h"

#include <fmt/format.h>

#include "node/config/settings.h"
#include "node/roles/archived_log.h"
#include "node/roles/campaign.h"
#include "node/roles/repository_wait.h"
#include "node/roles/rival_check.h"
#include "node/roles/saved_mark.h"
#include "node/roles/stop_note.h"
#include "runtime/run_folder.h"
#include "shard/rivals.h"

namespace tideline {
namespace {

RanOn ask_etcd(Links& links, const ShardRecord& record, const std::stop_token& stop) {
  return links.records.continuity().ran_on([&] { return reread_claim(links, record.claimed, stop); }, stop);
}

// Every start as primary opens a timeline. So if etcd has forgotten nothing, the machine's memory of the
// recorded one has the end of all that was saved. A mark that only passes for memory may be as old as the
// log.
bool memory_vouches(Links& links, const ShardRecord& record, const NodeReport& own,
                    const std::stop_token& stop) {
  const Result<LogTip> saved = SavedMark::read_from_memory(record, links.config);
  return is_run_folder_in_memory() && saved && saved->timeline == record.timeline && saved->end != Lsn() &&
         tip_of(record, own) >= *saved && ask_etcd(links, record, stop).all;
}

// Whether something else than the archive shows how far a single node has saved.
bool is_end_known(Links& links, const ShardRecord& record, const NodeReport& own,
                  const std::stop_token& stop) {
  return record.stopped_at ? ask_etcd(links, record, stop).all : memory_vouches(links, record, own, stop);
}

// After a reboot, nothing tells an older copy of a single node's disk from the newest, but the archive.
Result<> require_archive(Links& links, const ShardRecord& record, const NodeReport& own,
                         const std::optional<Glance>& seen, const std::stop_token& stop) {
  const bool stop_is_witnessed =
      record.stopped_at && (!links.config.etcd_peers.contains(own.name) ||
                            ask_etcd(links, record, stop).members.contains(own.name));
  if (!links.repo.repository() || !own.knows_archive || stop_is_witnessed) return {};
  if (memory_vouches(links, record, own, stop)) return {};
  if (seen && seen->unsure) {
    return fail(ErrorCode::kUnavailable,
                "this folder may be an older copy: in the repository, {}. To go on from all that both hold, "
                "run `tideline failover --accept-data-loss`",
                seen->unsure->message);
  }
  return fail(
      ErrorCode::kUnavailable,
      "waiting for the repository, since nothing else shows that this folder is not an older copy; if "
      "that is lost for good, run `tideline backup init` for a new one, or "
      "`tideline failover --accept-data-loss --without-repository`");
}

// A single node behind address translation does not find itself either, and one that has moved is no copy.
// But after a crash, both together are all that shows of a copy that has never met the node.
Result<> require_no_stray_copy(Links& links, const ShardRecord& record) {
  if (record.members.size() > 1 || record.stopped_at || links.address_confirmed ||
      links.repo.tally_keeper().home().state() != Home::State::kMoved)
    return {};
  return fail(
      ErrorCode::kUnavailable,
      "{0} did not stop cleanly, and this process has another folder and is not at its address, so it "
      "may be an older copy. Start {0} itself; if that is lost for good, or this is it, run `tideline "
      "failover --accept-data-loss`",
      links.config.name);
}

bool saves_alone(const ShardRecord& record, const std::string& name) {
  return record.primary == name && record.saves_alone();
}

// Only the machine that it crashed on knows how far a single node had saved.
Result<> require_mark_after_crash(Links& links, const ShardRecord& record, Lsn log_end) {
  const Config& config = links.config;
  if (record.stopped_at || record.cut_is_pending() || record.last_rollback() >= record.timeline.number)
    return {};
  if (!record.marked && links.repo.tally_keeper().home().state() != Home::State::kMoved) return {};
  if (TRY(SavedMark::read(record, config)).timeline >= record.timeline ||
      stop_note_vouches(config.data_dir, record, log_end))
    return {};
  const Path assurance = TRY(SavedMark::assurance_file(record, config));
  if (examine(assurance)) return {};
  return fail(
      ErrorCode::kUnavailable,
      "{0} last ran on another machine, or with another TIDELINE_MARK_DIR, and no clean stop is known, "
      "so this folder may be an older copy. Start {0} as it ran. If this is surely its newest folder, "
      "run `touch {1}`; or else `tideline failover --accept-data-loss`",
      config.name, assurance.string());
}

// What a primary saved on one disk, only its machine may know of.
Result<> require_all_saved_alone(Standing& standing, Links& links, const ShardRecord& record,
                                 Reports probed) {
  if (!saves_alone(record, links.config.name)) return {};
  const LogTip saved = TRY(SavedMark::read(record, links.config));
  if (std::max(record.last_cut(), record.last_restore()) > saved.timeline.number) return {};
  const NodeReport own = standing.report();  // After the marks, which a running primary still raises.
  if (std::max(tip_of(record, own), tip_of(record, best_log(record, probed, {}))) >= saved) return {};
  return fail(
      ErrorCode::kUnavailable,
      "{} has saved writes up to {} on this machine, but its log ends at {}, so this folder is an older "
      "copy or its log is damaged. Start the newest; if that is lost for good, run `tideline failover "
      "--accept-data-loss`",
      own.name, saved.end, own.end);
}

// An operator has accepted a loss since that log was written, and may have declared the repository lost.
bool was_given_up(const ArchivedLog& archive, const ShardRecord& record) {
  return record.last_cut() > std::max(record.timeline.number, archive.history.newest().number);
}

Result<> check_witnesses(Standing& standing, Links& links, const ShardRecord& record, Reports probed,
                         const std::stop_token& stop, const Names& lost) {
  TRY(check_against_members(record, probed));
  if (!still_needed(record, probed, lost).empty()) return {};  // The record claims nothing of these logs.
  // `recover-etcd` has heard everyone, and an operator has given up the rest.
  if (record.cut_is_pending() && unheard_members(record, probed).empty()) return {};
  TRY(require_all_saved_alone(standing, links, record, probed));
  std::unique_lock lock(links.unexplained_mutex);
  ArchivedLog archive = links.unexplained;
  lock.unlock();
  if (!archive.is_ahead_of(record, probed)) {
    // It may be an older copy of itself.
    const bool is_single = saves_alone(record, links.config.name) && record.timeline != Timeline();
    // No notice tells that a primary has removed its last standby.
    const bool may_have_been_single =
        is_single || (record.members.size() == 2 && may_be_left_behind(record, probed));
    if (!may_have_been_single && lost.empty() && doubt_about(record, standing.self(), probed) == Doubt::kNone)
      return {};
    if (is_single) TRY(require_no_stray_copy(links, record));
    // Otherwise rule_out_rivals() or etcd proves the record, whatever the archive may hold.
    const bool may_be_only_witness =
        is_single ? !is_end_known(links, record, standing.report(), stop)
                  : (may_have_been_single || !lost.empty()) && ask_etcd(links, record, stop).members.empty();
    const Glances glances = [&] {
      const Task explained = may_be_only_witness ? explain_repository_wait(standing) : Task();
      return glance_at_archives(links, record, standing.report().history,
                                may_be_only_witness ? GlanceTime::kWhileItAnswers : GlanceTime::kBrief, stop);
    }();
    if (glances.unfinished && !record.cut_is_pending())
      return fail(ErrorCode::kUnavailable, "{} ({})", kWaitingForSlowRepository, glances.unfinished->message);
    const std::optional<Glance>& seen = glances.first;
    const auto witness = [&](Reports reports) {
      if (is_single && (!seen || seen->unsure))
        return require_archive(links, record, standing.report(), seen, stop);
      return rule_out_rivals(links, record, reports, lost, stop);
    };
    archive = glances.proven;
    if (!archive.is_ahead_of(record, probed) || was_given_up(archive, record)) return witness(probed);
    // A primary that still runs may have saved that since the probe.
    const std::vector<NodeReport> later =
        probe_members(standing, links, record, Mandate::kTakeOver, links.config.failover_timeout, stop);
    if (!archive.is_ahead_of(record, later)) return witness(later);
    if (!still_needed(record, later, lost).empty() ||
        TRY(links.records.refresh(stop)).revision != record.revision)
      return fail(ErrorCode::kConflict, "the shard changed while the archive was read");
    lock.lock();
    links.unexplained = archive;
  }
  const Names unheard = unheard_members(record, probed);
  if (unheard.empty()) {
    return fail(ErrorCode::kUnavailable,
                "the archive holds saved writes up to {} that no node has, so this folder is an older copy. "
                "Start the newest; if that is lost for good, run `tideline failover --accept-data-loss`",
                archive.end);
  }
  return fail(
      ErrorCode::kUnavailable,
      "the archive holds saved writes up to {} that no node within reach has, so etcd has gone back in "
      "time. Bring back {}, and run `tideline recover-etcd`; if they are lost for good, run `tideline "
      "failover --accept-data-loss`",
      archive.end, fmt::join(unheard, " and "));
}

}  // namespace

Result<> check_record_is_current(Standing& standing, Links& links, const ShardRecord& record, Reports probed,
                                 const std::stop_token& stop, const Names& lost) {
  TRY(check_witnesses(standing, links, record, probed, stop, lost));
  if (!saves_alone(record, links.config.name)) return {};
  return require_mark_after_crash(links, record, standing.report().end);
}

}  // namespace tideline
