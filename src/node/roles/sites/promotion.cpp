#include "node/roles/sites/promotion.h"

#include "base/logging.h"
#include "node/common/time_limit.h"
#include "node/roles/given_up.h"
#include "node/roles/sites/archive_follower.h"
#include "repo/archive/archive_index.h"
#include "repo/archive/fence.h"
#include "repo/archive/pulse.h"
#include "repo/restore/pin.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr Duration kRepositoryPatience = 4s;
constexpr Duration kAnswerPatience = 4s;  // For the old primary.
constexpr Duration kPlannedPatience = 30s;
constexpr Duration kLongestStall = 45s;  // A query may hold replay back, and so the fetch.
constexpr Duration kLookGap = 10ms;

struct Archive {
  ArchivedLog log;
  Lsn last_stored;  // Past the end, if uploads finished out of order.
  WallTime latest;
  bool heeds_fence = false;
};

class Promotion {
 public:
  Promotion(Standing& standing, Links& links, const PromotionRequest& request, std::stop_token stop)
      : standing_(standing), links_(links), request_(request), stop_(std::move(stop)) {}
  Promotion(const Promotion&) = delete;
  Promotion& operator=(const Promotion&) = delete;
  ~Promotion() { links_.following.ignores_delay = false; }

  Result<PromotionSummary> run() {
    record_ = TRY(links_.records.refresh(stop_));
    TRY(check_shard());
    TRY(unless_unreachable(read_archive()));
    const Result<> reachable = archive_ ? check_reach() : check_knows_of_no_more();
    if (!request_.accept_data_loss) TRY(reachable);
    // A fence that is not heeded now would stop that shard after its upgrade.
    if (request_.planned && !archive_->heeds_fence) {
      return fail(ErrorCode::kUnsupported,
                  "the other shard has not shown that it would stop. Upgrade all its nodes first; see "
                  "`tideline status` there");
    }
    const bool catches_up = archive_ && reachable && !record_.paused;
    if (request_.dry_run) return summarise(catches_up ? archive_->log.as_report() : standing_.report());

    if (request_.planned) TRY(catch_up());  // Writes pause only for what comes after.
    if (archive_) TRY(fence());
    TRY(fault_point("promote.fenced"));
    if (const Result<> caught = catches_up ? catch_up() : Result<>(); !request_.accept_data_loss) TRY(caught);
    const NodeReport own = standing_.report();
    if (archive_) TRY(read_given_numbers(own));
    const PromotionSummary summary = summarise(own);
    if (archive_ && unreachable_.empty()) release_pin_of_old_site();
    TRY(lead(summary.lacks_nothing ? Break::Kind::kMove : Break::Kind::kPromotion));
    report_warning("promote.done", "the shard no longer follows, and goes on from {}", summary.end);
    return summary;
  }

 private:
  Result<> check_shard() const {
    if (record_.follows.empty()) return fail(ErrorCode::kInvalid, "the shard follows no other");
    if (const Standing::View view = standing_.view(); !view.serving())
      return fail(ErrorCode::kUnavailable, "{} does not serve: {}", links_.config.name, view.reason);
    if (!record_.paused || request_.accept_data_loss) return {};
    return fail(ErrorCode::kConflict,
                "replay is paused. Run `tideline resume` first, or add --accept-data-loss to give up all "
                "later commits");
  }

  Result<> unless_unreachable(Result<> read) {
    if (read || request_.planned || stop_.stop_requested()) return read;
    unreachable_ = read.error().message;
    return {};
  }

  template <class Work>
  Result<> within(Duration patience, const Work& work) const {
    const TimeLimit limit(patience, stop_);
    Result<> done = work(limit.token());
    if (done || !limit.token().stop_requested()) return done;
    return fail(ErrorCode::kTimeout, "{} does not answer", repository_->url());
  }

  // One that has answered is worth waiting for.
  Result<> read_archive() {
    const Duration patience = archive_ || request_.planned ? kPlannedPatience : kRepositoryPatience;
    return within(patience, [&](const std::stop_token& stop) -> Result<> {
      repo::ArchiveIndex index = TRY(repo::ArchiveIndex::open_timeline(*repository_, 0, stop));
      const Lsn end = TRY(index.end());
      Archive archive{{index.history(), end}, end, TRY(index.time_before(end))};
      while (const auto chunk = TRY(index.at_or_after(archive.last_stored)))
        archive.last_stored = chunk->usable_end;
      const std::vector<repo::Pulse> pulses = TRY(repo::read_pulses(*repository_, stop));
      archive.heeds_fence = !pulses.empty() && pulses.back().heeds_fence;
      archive_ = std::move(archive);
      return {};
    });
  }

  // Before the fence, so that a refusal leaves the other shard alone.
  Result<> check_reach() const {
    const NodeReport own = standing_.report();
    const ArchivedLog& log = archive_->log;
    const Result<> whole = within(kPlannedPatience, [&](const std::stop_token& stop) -> Result<> {
      if (own.history.fork_from(log.history) < own.end)
        return fail(ErrorCode::kConflict, "the archive has another history");
      return TRY(repo::ArchiveIndex::open(*repository_, log.history, stop)).require(own.end, log.end);
    });
    return whole ? whole : cannot_reach(whole.error().message);
  }

  // The repository may be away only for a moment, and hold all the commits of a delay.
  Result<> check_knows_of_no_more() const {
    const Lsn end = standing_.report().end;
    if (record_.follow_delay == 0s && links_.following.status().archive_end <= end) return {};
    return fail(ErrorCode::kUnavailable,
                "the repository may hold commits that {} has yet to fetch, and cannot be used: {}. Bring it "
                "back, or add --accept-data-loss to go on from {}",
                links_.config.name, unreachable_, end);
  }

  Result<> cannot_reach(const std::string& why) const {
    return fail(ErrorCode::kConflict,
                "{} cannot replay to the archive's end at {}: {}. See `tideline status`, or add "
                "--accept-data-loss to go on from {}",
                links_.config.name, archive_->log.end, why, standing_.report().end);
  }

  Result<> fence() {
    const Duration patience = request_.planned ? kPlannedPatience : kAnswerPatience;
    const Result<> fenced = within(patience + kPlannedPatience, [&](const std::stop_token& stop) -> Result<> {
      succession_ = TRY(repo::fence_off(*repository_, patience, stop));
      return {};
    });
    if (!fenced && fenced.error().code != ErrorCode::kConflict) {
      if (request_.accept_data_loss) return unless_unreachable(fenced);
      return fail(
          fenced.error().code,
          "leaving the fence: {}. Mend that, or stop the old primary yourself and add --accept-data-loss",
          fenced.error().message);
    }
    TRY(fenced);
    if (succession_.answered_earlier) succession_.stopped_at.reset();
    if (request_.planned && succession_.answered_earlier) {
      return fail(ErrorCode::kConflict,
                  "the old primary stopped for an earlier promotion, which it may have called off since. If "
                  "`tideline status` there still shows the fence, leave out --planned: nothing is lost");
    }
    if (request_.planned && !succession_.stopped_at) {
      return fail(
          ErrorCode::kTimeout,
          "the old primary has not said that it stopped. It will stop when it meets the fence, so try "
          "again, or leave out --planned");
    }
    return read_archive();
  }

  Result<> catch_up() {
    links_.following.ignores_delay = true;
    const ArchivedLog& goal = archive_->log;
    Lsn reached;
    for (Instant moved = now(); sleep_for(kLookGap, stop_);) {
      const NodeReport own = standing_.report();
      if (own.sound && own.end >= goal.end && own.history.fork_from(goal.history) >= goal.end) return {};
      if (std::exchange(reached, own.end) != own.end) moved = now();
      const std::string trouble = links_.following.status().trouble;
      if (now() > moved + (trouble.empty() ? kLongestStall : kRepositoryPatience))
        return cannot_reach(trouble.empty() ? "it makes no progress" : trouble);
    }
    return fail(ErrorCode::kStopped, "stopped");
  }

  // Whatever cannot be read shows no numbers.
  Result<> read_given_numbers(const NodeReport& own) {
    if (archive_->last_stored <= std::min(own.end, own.history.fork_from(archive_->log.history))) return {};
    GivenUpReader reader(repository_,
                         own.history.branch({archive_->log.history.newest().number + 1, 0}, own.end),
                         [](std::uint64_t, std::uint64_t) {});
    TRY(reader.read({archive_->log.history, archive_->last_stored}, stop_));
    given_numbers_ = reader.found.numbers.encode();
    return {};
  }

  PromotionSummary summarise(const NodeReport& kept) const {
    // While it was paused, the other shard may have been rolled back.
    const Lsn end = std::min(kept.end, archive_ ? kept.history.fork_from(archive_->log.history) : Lsn::max());
    const FollowStatus status = links_.following.status();
    const Lsn archive_end = archive_ ? archive_->log.end : status.archive_end;
    const bool has_all = archive_ && end >= archive_end;
    return {.end = end,
            .as_of =
                end < kept.end ? WallTime() : std::max(status.as_of, has_all ? archive_->latest : WallTime()),
            .lacks_nothing = has_all && succession_.stopped_at && *succession_.stopped_at <= end,
            .heeds_fence = archive_ && archive_->heeds_fence,
            .unreachable = unreachable_,
            .given_up_bytes = archive_end.bytes_since(end)};
  }

  // No primary would ever move a pin for a repository that this shard does not have, so expiry would stop. If
  // this fails, `status` names the pin.
  void release_pin_of_old_site() const {
    const Config& config = links_.config;
    const std::string& other = repository_ == links_.repo.repository() ? config.second_repo : config.repo;
    (void)within(kRepositoryPatience, [&](const std::stop_token& stop) -> Result<> {
      for (const repo::Pin& pin : TRY(repo::list_pins(*repository_, stop))) {
        if (pin.is_for_former_other(other)) TRY(repo::release_pin(*repository_, pin.id, stop, other));
      }
      return {};
    });
  }

  // A forced failover, whose claim also ends the following.
  Result<> lead(Break::Kind kind) {
    if (stop_.stop_requested()) return fail(ErrorCode::kStopped, "stopped");
    // The fence leaves no original for this shard to be a copy of, wherever its machines have been.
    links_.repo.tally_keeper().settle_boot();
    links_.repo.tally_keeper().home().settle();
    Losses losses{.repository = true,
                  .may_return = true,
                  .second_repository = true,
                  .takeover = Takeover{kind, succession_.term, given_numbers_}};
    for (const Member& member : record_.members) losses.members.push_back(member.name);
    return TRY(standing_.order(Mandate::kAcceptDataLoss, losses)).get();
  }

  Standing& standing_;
  Links& links_;
  const PromotionRequest& request_;
  const std::stop_token stop_;
  const std::shared_ptr<repo::Repository> repository_ = followed_repository(links_);
  ShardRecord record_;
  std::optional<Archive> archive_;
  std::string unreachable_;
  repo::FenceOutcome succession_;
  Bytes given_numbers_;
};

}  // namespace

Result<PromotionSummary> promote(Standing& standing, Links& links, const PromotionRequest& request,
                                 const std::stop_token& stop) {
  if (!links.joined) return fail(ErrorCode::kUnavailable, "{} has yet to reach etcd", links.config.name);
  const EitherStop either(stop, standing.stopping());
  return Promotion(standing, links, request, either.token()).run();
}

}  // namespace tideline
