#include "shard/sites.h"

#include "shard/election.h"

namespace tideline {

Error only_follows() {
  return {ErrorCode::kInvalid,
          "this shard follows another, and has no primary. Do that there, or run `tideline promote`"};
}

ShardRecord with_fence(ShardRecord record, const std::string& url, std::uint64_t claim_id) {
  record = with_claim(std::move(record), "", {}, claim_id);
  record.fenced_in = url;
  record.level = std::max(record.level, FeatureLevel::kRelease7);
  return record;
}

ShardRecord as_follower(ShardRecord record, const std::string& url, std::uint64_t claim_id) {
  record = with_fence(std::move(record), "", claim_id);
  if (std::exchange(record.follows, url).empty()) {
    record.paused = false;  // That would now pause replay.
    record.followed_since = record.claimed.number;
  }
  record.timeline = {};  // The nodes' timelines are no longer this shard's.
  record.sync_set.clear();
  record.newcomers.clear();
  return record;
}

ShardRecord past_fence(ShardRecord record, std::optional<std::uint64_t> term, std::uint64_t claim_id) {
  // Each try at a promotion has used a term up, and of two sites in one term neither stops the other.
  constexpr std::uint64_t kMostTries = 30;
  record.claimed = {first_timeline_of(term.value_or(term_of(record.claimed) + kMostTries + 1)), claim_id};
  record.claimant.clear();
  record.fenced_in.clear();
  if (!term) record.breaks.add({.kind = Break::Kind::kPromotion, .timeline = record.claimed});
  record.begin_epoch();
  return record;
}

Result<> end_following(ShardRecord& record, const std::string& leader, const History& history, Lsn end,
                       const Takeover& takeover) {
  if (record.follows.empty() && record.claimant == leader) return {};
  if (record.follows.empty()) return fail(ErrorCode::kDenied, "{} was promoted first", record.claimant);
  const std::uint64_t term = std::max(takeover.term, term_of(std::max(history.newest(), record.claimed)) + 1);
  // The earlier breaks go too, since they may be of a history that the other site never had.
  record = {.name = record.name,
            .id = record.id,
            .members = record.members,
            .claimed = {first_timeline_of(term) - 1, 0},
            .timeline = history.timeline_until(end),
            .primary = leader,
            .level = record.level,
            .followed_since = record.followed_since,
            .given_numbers = takeover.given_numbers,
            .barred = record.barred,
            .revoked = record.revoked,
            .generation = record.generation,
            .revision = record.revision};
  std::erase(record.barred, leader);
  if (record.members.size() < record.barred.size() + 2) record.barred.clear();
  record.begin_epoch();
  return {};
}

}  // namespace tideline
