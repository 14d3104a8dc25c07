#include "node/roles/rival_check.h"

#include <fmt/format.h>

#include "node/roles/repository_wait.h"
#include "runtime/promise.h"
#include "shard/notice.h"
#include "shard/rivals.h"

namespace tideline {
namespace {

constexpr Duration kLongestGlance = 5s;
constexpr Duration kQuickRound =
    50ms;  // etcd or the repository can usually speak for those that take longer.
constexpr Duration kPatientRound = 2s;

Seat own_seat(const Links& links) { return {links.config.name, links.peers->self().incarnation}; }

Error unproven(const ShardRecord& record, Reports reports, bool repository_would_do) {
  const Names unheard = unheard_members(record, reports);
  const bool all_restarted =
      std::ranges::none_of(reports, [&](const NodeReport& node) { return is_named(record, node); });
  return {ErrorCode::kUnavailable,
          fmt::format(
              "waiting for {}{}, since nothing else shows that etcd has not gone back in time{}; {}",
              fmt::join(unheard.empty() ? Names{"the nodes that were last removed"} : unheard, " and "),
              repository_would_do ? ", or for the repository" : "", all_restarted ? " or been replaced" : "",
              unheard.empty() ? "run `tideline failover --accept-data-loss`" : way_past_doubt(unheard))};
}

// A single node that may not go on without the archive may not without the notices either.
bool has_no_other_witness(const Config& config, const ShardRecord& record, Reports reports,
                          const RanOn& ran_on) {
  const bool stop_is_witnessed =
      record.stopped_at && (!config.etcd_peers.contains(config.name) || ran_on.members.contains(config.name));
  return record.saves_alone() && record.timeline != Timeline() && !record.cut_is_pending() &&
         !stop_is_witnessed && std::ranges::any_of(reports, &NodeReport::knows_archive);
}

// Asks the repository and etcd at once, since either may hang.
class Witnesses {
 public:
  Witnesses(Links& links, const ShardRecord& record, const std::stop_token& stop)
      : links_(links), record_(record), stop_(stop), settled_(stop) {}

  // With `decides`, etcd is not awaited once the repository has shown no rival's notice.
  void ask_repository(Reports reports, bool decides) {
    if (!links_.repo.repository()) return notices_.keep(std::nullopt);
    reader_ = start_task("notice-reader", [this, reports, decides](const std::stop_token& done) {
      const EitherStop either(stop_, done);
      const Result<Notices> read = read_all_notices(links_.repo, term_of(record_.claimed), either.token());
      is_slow_ = failed_for(ErrorCause::kUnfinishedLook, read);
      notices_.keep(read ? std::optional(*read) : std::nullopt);
      if (decides && read && !has_rivals_notice(*read, record_, reports)) settled_.source().request_stop();
    });
  }

  // Requires ask_repository(). Empty if that has not answered by then.
  [[nodiscard]] std::optional<Notices> repositorys_notices(Instant deadline = kNever) const {
    return notices_.wait_until(deadline) ? notices_.get() : std::nullopt;
  }

  // Whether it gave no notices although it is there.
  [[nodiscard]] bool repository_is_slow() const { return is_slow_; }

  [[nodiscard]] RanOn ask_etcd() const {
    return links_.records.continuity().ran_on(
        [this] { return reread_claim(links_, record_.claimed, settled_.token()); }, settled_.token());
  }

 private:
  Links& links_;
  const ShardRecord& record_;
  const std::stop_token stop_;
  const EitherStop settled_;
  const Promise<std::optional<Notices>> notices_;
  std::atomic<bool> is_slow_ = false;
  Task reader_;
};

}  // namespace

Result<> check_against_members(const ShardRecord& record, Reports reports) {
  const auto later =
      std::ranges::find_if(reports, [&](const NodeReport& each) { return outdates(each, record); });
  if (later == reports.end()) return {};
  return fail(ErrorCode::kConflict,
              "{} has seen a newer shard record than etcd gave; if that lasts, run `tideline recover-etcd`",
              later->name);
}

Result<> reread_claim(Links& links, Timeline claimed, const std::stop_token& stop) {
  if (TRY(links.records.refresh(stop)).claimed == claimed) return {};
  return fail(ErrorCode::kConflict, "timeline {} is no longer the one that is claimed", claimed.number);
}

Result<> rule_out_rivals(Links& links, const ShardRecord& record, Reports reports, const Names& lost,
                         const std::stop_token& stop) {
  const Seat self = own_seat(links);
  Doubt doubt = doubt_about(record, self, reports, restarts_beside(lost, reports));
  if (doubt == Doubt::kNone) return {};

  Witnesses witnesses(links, record, stop);
  if (doubt_about(record, self, reports, Restarts::kExcused) != Doubt::kUntilHeard)
    witnesses.ask_repository(reports, doubt == Doubt::kUnlessWitnessed);
  const RanOn ran_on = witnesses.ask_etcd();
  if (ran_on.all) return {};
  const bool own_etcd = !links.config.etcd_peers.empty();
  doubt =
      std::min(doubt, doubt_about(record, self, reports, restarts_beside(ran_on, own_etcd, record, reports)));
  if (doubt == Doubt::kNone) return {};
  if (doubt == Doubt::kUntilHeard) return fail(unproven(record, reports, false));
  const std::optional<Notices> notices = witnesses.repositorys_notices();
  if (notices && !has_rivals_notice(*notices, record, reports)) return {};
  return fail(unproven(record, reports, !notices && links.repo.repository()));
}

Result<> rule_out_lone_rival(Standing& standing, Links& links, const ShardRecord& record, Reports reports,
                             const Names& lost, const std::stop_token& stop) {
  const bool members_noticed = members_have_rivals_notice(record, reports);
  if (!members_noticed && !links.repo.repository()) return {};
  const Instant glance_ends = now() + std::min(links.config.failover_timeout, kLongestGlance);
  Witnesses witnesses(links, record, stop);
  witnesses.ask_repository(reports, !members_noticed);
  const RanOn ran_on = witnesses.ask_etcd();
  if (ran_on.all) return {};

  // The loss of one machine must not wait for the repository. A restart of all waits for a slow one, but not
  // for one that is away, nor for a change that was only begun.
  const bool most_restarted = ran_on.members.empty();
  const bool needs_proof =
      most_restarted && !account_for_members(unheard_members(record, reports), {.members = lost});
  const bool needs_repository =
      links.repo.repository() && has_no_other_witness(links.config, record, reports, ran_on);
  const bool awaits_repository = most_restarted || needs_repository;
  const std::optional<Notices> notices = [&] {
    const Task explained = awaits_repository ? explain_repository_wait(standing) : Task();
    return witnesses.repositorys_notices(awaits_repository ? kNever : glance_ends);
  }();
  if (awaits_repository && witnesses.repository_is_slow() && !record.cut_is_pending())
    return fail(ErrorCode::kUnavailable, "{}", kWaitingForSlowRepository);
  if (needs_repository && !notices) {
    return fail(
        ErrorCode::kUnavailable,
        "waiting for the repository, since nothing else shows that the shard has not gained a member; "
        "if that is lost for good, run `tideline failover --accept-data-loss --without-repository`");
  }
  if (const std::uint64_t epoch = notices ? epoch_of(newest_of(*notices)) : 0; epoch > record.generation) {
    standing.led_under(epoch);  // So that no election goes by this record again.
    return fail(ErrorCode::kConflict, "the repository knows of a newer shard record than etcd gave");
  }
  if (!needs_proof || (notices && !members_noticed && !has_rivals_notice(*notices, record, reports)))
    return {};
  return fail(unproven(record, reports, !notices && !members_noticed));
}

Result<> look_for_rivals(Standing& standing, Links& links, const ShardRecord& record, const Names& lost,
                         const std::stop_token& stop) {
  const NodeReport own = standing.report();
  // A member that has promised another timeline may still serve a rival.
  const auto loyal = [&](Canvass answers) {
    answers.reports.push_back(own);
    std::erase_if(answers.reports, [&](const NodeReport& node) { return node.promised != record.claimed; });
    return std::move(answers.reports);
  };
  const auto doubt_after = [&](const Canvass& answers) {
    return doubt_about(record, standing.self(), loyal(answers));
  };
  const auto ask_until_below = [&](Doubt doubt, Duration patience, const std::stop_token& until) {
    const std::uint64_t generation = links.records.known()->generation;
    const auto enough = [&](const Canvass& answers) { return doubt_after(answers) < doubt; };
    return links.peers->canvass(
        record.members, {.payload = Bytes(bytes_of(generation)), .patience = patience, .enough = enough},
        until);
  };

  for (Canvass answers = ask_until_below(Doubt::kUnlessWitnessed, kQuickRound, stop);;) {
    // One of them may only have read etcd later than this node.
    if (!check_against_members(*links.records.known(), answers.reports))
      TRY(check_against_members(TRY(links.records.refresh(stop)), answers.reports));
    const Doubt doubt = doubt_after(answers);
    if (doubt == Doubt::kNone ||
        answers.reports.size() + answers.failures.size() + 1 >= record.members.size())
      return rule_out_rivals(links, record, loyal(answers), lost, stop);

    // A far member may still be quicker than a silent member of etcd, or a repository that hangs.
    const EitherStop overtaken(stop);
    Canvass later;
    Task patient_round = start_task("patient-round", [&](const std::stop_token& done) {
      later = ask_until_below(doubt, kPatientRound, EitherStop(stop, done).token());
      if (doubt_after(later) < doubt) overtaken.source().request_stop();
    });
    Result<> outcome = rule_out_rivals(links, record, loyal(answers), lost, overtaken.token());
    if (outcome) return {};
    patient_round.join();
    if (doubt_after(later) >= doubt && later.reports.size() <= answers.reports.size()) return outcome;
    answers = std::move(later);
  }
}

}  // namespace tideline
