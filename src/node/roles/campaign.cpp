#include "node/roles/campaign.h"

#include <fmt/format.h>

#include "base/logging.h"
#include "base/memory.h"
#include "node/roles/archived_log.h"
#include "node/roles/loss_notes.h"
#include "node/roles/lost_numbers.h"
#include "node/roles/notices.h"
#include "node/roles/record_check.h"
#include "node/roles/rival_check.h"
#include "node/roles/sites/archive_fill.h"
#include "repair/executor.h"
#include "repo/archive/archive_reader.h"
#include "runtime/fault.h"
#include "shard/notice.h"
#include "shard/rivals.h"

namespace tideline {
namespace {

constexpr std::size_t kFetchBytes = 4 * kMiB;
constexpr Duration kWaitForFarMembers = 500ms;

std::vector<NodeReport> with(std::vector<NodeReport> reports, NodeReport own) {
  reports.push_back(std::move(own));
  return reports;
}

// Where the loss of data is accepted, the election gives up those members instead.
Names lost_disks(Mandate mandate, const Losses& losses) {
  return mandate == Mandate::kAcceptDataLoss ? Names() : losses.members;
}

class Fetcher {
 public:
  Fetcher(Storage& storage, Standing& standing, Links& links, Service& service)
      : storage_(storage), standing_(standing), links_(links), service_(service) {}

  // A log that cannot be read is as good as unheard, so the election goes on without it if it can.
  Result<> fetch_best_log(const ShardRecord& claim, std::vector<NodeReport> reports, Mandate mandate,
                          const Names& lost, const std::stop_token& stop) {
    while (true) {
      const NodeReport best = best_log(claim, reports, links_.config.name);
      if (best.name == links_.config.name) return {};
      const Member* owner = claim.member(best.name);
      CHECK(owner != nullptr);
      Result<> fetched;
      // A node that was rebuilt has left older log to the archive.
      const Log& log = storage_.log();
      if (links_.repo.repository() && std::min(log.end(), log.history().fork_from(best.history)) < best.start)
        fetched = fetch_from_archive(links_.repo.repository(), best, best.start, stop);
      if (fetched)
        fetched = fetch_log(best, tip_of(claim, best).end, *links_.peers->log_of(*owner, stop),
                            Reads::kEndByThemselves, stop);
      if (fetched || fetched.error().code == ErrorCode::kConflict || stop.stop_requested()) return fetched;

      std::erase_if(reports, [&](const NodeReport& each) {
        return each.name == best.name || each.name == links_.config.name;
      });
      TRY(storage_.await_flush(links_.config.failover_timeout));
      reports.push_back(standing_.report());
      const bool damaged = fetched.error().code == ErrorCode::kCorrupt;
      // It is fenced all the same, and is the one disk that may be lost.
      if (damaged) reports.push_back({.name = best.name, .promised = best.promised});
      if (!still_needed(claim, reports, lost).empty() && !(damaged && mandate == Mandate::kAcceptDataLoss)) {
        return fail(fetched.error().context("fetching the log of " + best.name));
      }
      if (mandate != Mandate::kAcceptDataLoss) TRY(rule_out_rivals(links_, claim, reports, lost, stop));
      report_warning("election.fetch", "going on without the log of {}: {}", best.name,
                     fetched.error().message);
    }
  }

  // Log that only this node has was never read, so damage in it would show only as standbys that never flush.
  Result<> check_own_tail(const ShardRecord& claim, std::vector<NodeReport> reports,
                          const std::stop_token& stop) {
    std::erase_if(reports, [&](const NodeReport& each) { return each.name == links_.config.name; });
    if (reports.empty()) return {};
    Log& log = storage_.log();
    const NodeReport& rival = best_log(claim, reports, {});
    const Lsn shared = std::min(rival.end, rival.history.fork_from(log.history()));
    const Lsn end = log.flushed().get();
    Lsn from = std::max({shared, log.start(), log.saved().get(), storage_.control().state().redo});
    if (from >= end) return {};
    for (const AlignedBuffer buffer(kFetchBytes); from < end && !stop.stop_requested();) {
      standing_.expect_progress_by(now() + patience_for(claim, links_.config.failover_timeout));
      const Result<std::size_t> size = log.read(from, end, buffer.span());
      if (!size && size.error().code == ErrorCode::kCorrupt) service_.give_up_on(size.error());
      if (TRY(size) == 0) break;
      from = from + *size;
    }
    return {};
  }

  // Whatever is archived must stay in the shard's history, or the archive and its backups would be
  // those of another database.
  Result<> fetch_archived_log(const ShardRecord& record, const ShardRecord& claim, const Losses& losses,
                              const std::stop_token& stop) {
    TRY(storage_.await_flush(patience_for(claim, links_.config.failover_timeout)));
    const std::array own{standing_.report()};
    const auto [archive, repository] =
        TRY(account_for_archives(links_.repo, record, own[0].history, own, losses, stop));
    if (!archive.is_ahead_of(claim, own)) return {};
    if (archive.history.newest().number >= claim.claimed.number)
      return fail(ErrorCode::kConflict, "timeline {} was archived meanwhile",
                  archive.history.newest().number);
    const Result<> fetched = fetch_from_archive(repository, archive.as_report(), archive.end, stop);
    if (fetched || !repo::is_about_contents(fetched.error())) return fetched;
    return fail(fetched.error().code,
                "{}. Put that back, or restore from the repository. To give up the rest of its log, run "
                "`tideline failover --accept-data-loss --without-{}repository`",
                fetched.error().message, repository == links_.repo.repository() ? "" : "second-");
  }

 private:
  enum class Reads : std::uint8_t { kEndByThemselves, kMayHang };

  Result<> fetch_from_archive(const std::shared_ptr<repo::Repository>& repository, const NodeReport& best,
                              Lsn end, const std::stop_token& stop) {
    return fetch_log(best, end, *repo::read_archive(repository, best.history, stop), Reads::kMayHang, stop);
  }

  // Makes this node's log that of `best` up to `end`.
  Result<> fetch_log(const NodeReport& best, Lsn end, LogSource& source, Reads reads,
                     const std::stop_token& stop) {
    const Duration patience = patience_for(*links_.records.known(), links_.config.failover_timeout);
    standing_.expect_progress_by(now() + patience);
    const Lsn fork = storage_.log().history().fork_from(best.history);
    if (storage_.log().saved().get() > fork) {
      service_.close_instance(NodeState::kCatchingUp, "an operator gave up log that this node has replayed");
    }
    if (!can_adopt(standing_.report(), best.history)) {
      return fail(ErrorCode::kConflict, "this node has diverged from the log of {}; another must lead",
                  best.name);
    }
    TRY(keep_lost_numbers(storage_, *links_.records.known(), fork));
    TRY(cut_log(storage_, best.history, !standing_.view().serving()));

    Log& log = storage_.log();
    report_info("election.fetch", "fetching {} bytes of log from {}", end.bytes_since(log.end()), best.name);
    const AlignedBuffer buffer(kFetchBytes);
    while (log.end() < end) {
      if (stop.stop_requested()) return fail(ErrorCode::kStopped, "a newer claim ended this one");
      standing_.expect_progress_by(reads == Reads::kMayHang ? now() + patience : kNever);
      const std::size_t size = TRY(source.read(log.end(), end, buffer.span()));
      standing_.expect_progress_by(now() + patience);
      if (size == 0) return fail(ErrorCode::kUnavailable, "the log of {} ends at {}", best.name, log.end());
      TRY(log.receive(log.end(), {buffer.data(), size}));
      TRY(fault_point("election.fetching"));
    }
    return {};
  }

  Storage& storage_;
  Standing& standing_;
  Links& links_;
  Service& service_;
};

Result<std::vector<NodeReport>> fence_members(Standing& standing, Links& links, const ShardRecord& record,
                                              Reports probed, const Turn& turn, Mandate mandate,
                                              const Losses& losses, bool abandons) {
  const NodeReport own = standing.report();
  const auto enough = [&](const Canvass& answers) {
    const std::vector<NodeReport> reports = with(answers.reports, own);
    const auto has_answered = [&](const NodeReport& node) {
      return report_of(reports, node.name) != nullptr;
    };
    const bool needs_no_more = doubt_about(record, standing.self(), reports) == Doubt::kNone;
    return still_needed(record, reports).empty() &&
           (needs_no_more || std::ranges::all_of(probed, has_answered)) &&
           (record.sync_set.empty() || !starts_alone(record, own.name, reports, Mandate::kNone));
  };
  const Question fence{.request = Request::kFence,
                       .payload = encode(Fence{turn.timeline, links.config.name}),
                       .patience = links.config.failover_timeout * 2,
                       .enough = enough};
  std::vector<NodeReport> reports = with(links.peers->canvass(record.members, fence, turn.stop).reports, own);
  for (const NodeReport& report : reports) {
    if (report.promised != turn.timeline) {
      return fail(ErrorCode::kConflict, "{} has promised timeline {}", report.name, report.promised.number);
    }
  }
  const Names needed = still_needed(record, reports, lost_disks(mandate, losses));
  if (needed.empty() || (abandons && may_abandon_timeline(record, reports))) return reports;
  if (mandate != Mandate::kAcceptDataLoss)
    return fail(ErrorCode::kUnavailable, "{} did not answer the fence", fmt::join(needed, " and "));
  TRY(account_for_members(unheard_members(record, reports), losses));
  return reports;
}

// A winner makes others cut their logs before it is recorded, so no rival may be able to come after it
// either.
Result<> check_fenced(Links& links, const ShardRecord& claim, Reports fenced, const Names& lost,
                      const std::stop_token& stop) {
  if (fenced.size() < 2 && !claim.sync_set.empty())
    return fail(ErrorCode::kUnavailable, "no other node answered the fence");
  TRY(reread_claim(links, claim.claimed, stop));
  TRY(check_against_members(*links.records.known(), fenced));
  return rule_out_rivals(links, claim, fenced, lost, stop);
}

// Without those that were too slow for the probe, the election may have to wait for etcd or the repository.
std::vector<NodeReport> with_far_members(Standing& standing, Links& links, const ShardRecord& record,
                                         Reports probed, const std::stop_token& stop) {
  const auto joined = [&](Canvass answers) {
    answers.reports.insert(answers.reports.end(), probed.begin(), probed.end());
    return std::move(answers.reports);
  };
  const auto enough = [&](const Canvass& answers) {
    return doubt_about(record, standing.self(), joined(answers)) == Doubt::kNone;
  };
  if (enough({})) return joined({});
  std::vector<Member> unheard = record.members;
  std::erase_if(unheard, [&](const Member& member) {
    return member.name == record.claimant || report_of(probed, member.name) != nullptr;
  });
  return joined(links.peers->canvass(unheard, {.patience = kWaitForFarMembers, .enough = enough}, stop));
}

Result<> check_could_take(const ArchivedLog& archive, const ShardRecord& record, Reports probed,
                          const std::string& self) {
  const auto able = [&](const NodeReport& node) { return can_adopt(node, archive.history); };
  if (!archive.is_ahead_of(record, probed) || able(*report_of(probed, self))) return {};
  if (const auto other = std::ranges::find_if(probed, able); other != probed.end())
    return fail(ErrorCode::kDenied, "{} has diverged from the archive; let {} lead", self, other->name);
  return fail(
      ErrorCode::kDenied,
      "{0} has diverged from the archive, and no node is left to rewind it from. Stop it, restore the "
      "archive's end in place of its folder, and run `tideline rollback {0} --accept-data-loss`",
      self);
}

// Accepting a loss does not ask for commits back that were given up on purpose.
Result<> check_keeps_rollback(const ShardRecord& record, Reports probed, const ArchivedLog& archive) {
  const auto predates = [&](const NodeReport& node) { return predates_rollback(record, node); };
  // In the first case, `recover-etcd` was told to undo it.
  if (record.timeline.number < record.last_rollback() || !std::ranges::all_of(probed, predates)) return {};
  if (!predates(archive.as_report()) &&
      archive.history.timeline_until(archive.end).number >= record.last_rollback())
    return {};
  return fail(ErrorCode::kDenied,
              "the shard was rolled back, and none of these nodes has that state. Bring back {}, or restore "
              "into another node's folder and run `tideline rollback` for that one",
              record.primary);
}

}  // namespace

std::vector<NodeReport> probe_members(Standing& standing, Links& links, const ShardRecord& record,
                                      Mandate mandate, Duration patience, const std::stop_token& stop,
                                      const std::string& except) {
  std::vector<Member> asked = record.members;
  std::erase_if(asked, [&](const Member& member) { return member.name == except; });
  const NodeReport own = standing.report();
  const auto enough = [&](const Canvass& answers) {
    const std::vector<NodeReport> reports = with(answers.reports, own);
    return still_needed(record, reports).empty() && doubt_about(record, {}, reports) == Doubt::kNone &&
           consider_claim(record, own.name, reports, mandate).verdict == Candidacy::Verdict::kClaim;
  };
  Canvass answers = links.peers->canvass(asked, {.patience = patience, .enough = enough}, stop);
  return with(std::move(answers.reports), standing.report());
}

Result<Victory> campaign(Storage& storage, Standing& standing, Links& links, Service& service,
                         const ShardRecord& record, Reports probed, Mandate mandate, Losses losses,
                         const std::stop_token& called_off) {
  const std::vector<NodeReport> heard = mandate == Mandate::kNone
                                            ? with_far_members(standing, links, record, probed, called_off)
                                            : std::vector(probed.begin(), probed.end());
  probed = heard;
  losses.repository |= record.lost_repository;
  losses.second_repository |= record.lost_second_repository;
  const bool takes_archive = mandate == Mandate::kAcceptDataLoss || record.awaits_archive;
  std::vector<NodeReport> known(probed.begin(), probed.end());
  bool needs_archive = false;
  if (takes_archive) {
    TRY(check_against_members(record, probed));
    // Read here as well, so that a refusal changes nothing, and the claim is later than all that is archived.
    const ArchivedLog archive =
        TRY(account_for_archives(links.repo, record, best_log(record, probed, {}).history, probed, losses,
                                 standing.stopping()))
            .log;
    TRY(check_could_take(archive, record, probed, links.config.name));
    known.push_back(archive.as_report());
    // One that saves alone may come back on an older folder, which after this claim nothing else would show.
    needs_archive = archive.is_ahead_of(record, probed) || (record.saves_alone() && archive.end != Lsn());
    if (!losses.repository) TRY(check_keeps_rollback(record, probed, archive));
  } else {
    TRY(check_record_is_current(standing, links, record, probed, called_off, losses.members));
    // The look after the fence decides. This one only keeps a node from claiming again and again.
    if (record.electing() && may_be_left_behind(record, probed))
      TRY(rule_out_lone_rival(standing, links, record, probed, losses.members, called_off));
  }
  const Timeline noted_loss = mandate == Mandate::kAcceptDataLoss
                                  ? TRY(last_noted_loss(links, losses, standing.stopping()))
                                  : Timeline();
  ShardRecord claim = record;
  claim.claimed = std::max(claim.claimed, noted_loss);
  claim = with_claim(std::move(claim), links.config.name, known, random_id());
  // It is part of the claim, since followers cut their logs before the timeline is recorded.
  const bool abandons = may_abandon_timeline(record, probed);
  if (mandate == Mandate::kAcceptDataLoss) {
    record_loss(links, claim, noted_loss, losses, standing.stopping());
    // That loss is not of archived log. Should this election fail, the next must fetch it.
    claim.awaits_archive = needs_archive;
    claim.lost_repository = needs_archive && losses.repository;
    claim.lost_second_repository = needs_archive && losses.second_repository;
  } else if (abandons) {
    claim.breaks.add({.kind = Break::Kind::kAbandonment, .timeline = claim.claimed});
  }
  note_leaders_fill(claim, links.config.data_dir);
  const bool gives_notice = election_needs_notice(claim, probed);
  if (gives_notice) TRY(give_notice(links, record, losses.gone_for_good(), called_off));
  TRY(fault_point("election.before_claim"));
  claim = TRY(links.records.swap(claim, standing.stopping()));
  Victory victory{.turn = TRY(standing.begin_own_turn(claim.claimed)), .claim = claim};
  const std::stop_token& stop = victory.turn.stop;
  report_info("election.claimed", "claimed timeline {}", claim.claimed.number);
  TRY(fault_point("election.claimed"));

  std::vector<NodeReport> reports =
      TRY(fence_members(standing, links, claim, probed, victory.turn, mandate, losses, abandons));
  victory.accepts_loss = mandate == Mandate::kAcceptDataLoss;
  if (!victory.accepts_loss) TRY(check_fenced(links, claim, reports, losses.members, stop));
  if (!victory.accepts_loss && may_be_left_behind(record, probed))
    TRY(rule_out_lone_rival(standing, links, claim, reports, losses.members, stop));
  if (!gives_notice && election_needs_notice(claim, reports))
    TRY(give_notice(links, claim, losses.gone_for_good(), stop));
  TRY(fault_point("election.fenced"));
  victory.predecessor = record.primary;
  victory.losses = losses;
  victory.predates_rollback = predates_rollback(record, standing.report());
  victory.alone = starts_alone(claim, links.config.name, reports, mandate);
  Fetcher fetcher(storage, standing, links, service);
  TRY(fetcher.check_own_tail(claim, reports, stop));
  TRY(fetcher.fetch_best_log(claim, std::move(reports), mandate, lost_disks(mandate, losses), stop));
  standing.expect_progress_by(kNever);
  if (takes_archive) TRY(fetcher.fetch_archived_log(record, claim, losses, stop));
  standing.expect_progress_by(now() +
                              patience_for(claim, links.config.failover_timeout));  // To start the timeline.
  return victory;
}

}  // namespace tideline
