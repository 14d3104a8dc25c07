// `first` is the old site's primary, and `second` has followed it.
#include "repo/archive/fence.h"

#include "repo/archive/claim.h"
#include "repo/fixture.h"

namespace tideline::repo {
namespace {

class TwoSites : public testing::Test {
 protected:
  TwoSites() {
    shard.second.follow(shard.first);
    shard.commit_many(20);
    shard.back_up({.id = "shared"});
    shared_end = shard.archive_all();
    shard.second.catch_up_with(shard.first);
    shard.second.stop_following();
  }

  [[nodiscard]] FenceOutcome fence() const { return must(fence_off(repository, 0s, {})); }

  History promote() {
    shard.second.lead(first_timeline_of(fence().term));
    CHECK(shard.second.log->saved().wait(shard.second.log->end()));
    Presence::Primary primary = primary_on(shard.second);
    primary.takes_over = true;
    promoted = shard.start_presence(primary);
    CHECK(eventually([&] {
      const std::vector<Pulse> pulses = must(read_pulses(repository, {}));
      return !pulses.empty() && term_of(pulses.back().timeline()) > 0;
    }));
    return shard.second.log->history();
  }

  Shard shard;
  Repository& repository = *shard.repository;
  const History old = shard.first.log->history();
  Lsn shared_end;
  Running<Presence> promoted;
};

TEST_F(TwoSites, APrimaryThatMeetsTheFenceKnowsIt) {
  const Running<Presence> presence = shard.start_presence(primary_on(shard.first));
  ASSERT_TRUE(eventually([&] { return !must(read_pulses(repository, {})).empty(); }));
  EXPECT_FALSE(presence->fenced());
  EXPECT_EQ(fence().term, 1U);
  EXPECT_TRUE(eventually([&] { return presence->fenced(); }));
}

TEST_F(TwoSites, AnAnswerCountsOnlyFromTheLastTimelineAndWithAllItsLog) {
  EXPECT_EQ(fence().stopped_at, std::nullopt);
  must(answer_fence(repository, {old.newest().number, ~old.newest().id}, shared_end, {}));
  EXPECT_EQ(fence().stopped_at, std::nullopt);

  shard.archiver.reset();
  shard.commit_many(5);
  const Lsn end = shard.first.log->end();
  must(answer_fence(repository, old.newest(), end, {}));
  EXPECT_EQ(fence().stopped_at, std::nullopt);
  shard.start_archiver();
  shard.archive_all();
  EXPECT_EQ(fence().stopped_at, end);
  must(withdraw_answer(repository, old.newest(), {}));
  EXPECT_EQ(fence().stopped_at, std::nullopt);
}

TEST_F(TwoSites, TheOldOneCannotTakeTheRepositoryBack) {
  shard.commit_many(5);
  shard.archive_all();
  const History history = promote();
  EXPECT_FALSE(promoted->fenced());

  const History failed_over = old.branch({old.newest().number + 1, 7}, shard.first.log->end());
  for (const History& theirs : {old, failed_over}) {
    EXPECT_FALSE(must(admits(repository, theirs, {})));
    EXPECT_TRUE(fails_with(claim(repository, theirs, {}), ErrorCode::kDenied));
    EXPECT_TRUE(fails_with(own_archive(repository, {theirs.newest(), theirs}, {}), ErrorCode::kDenied));
  }
  // What it had under way.
  shard.commit_many(5);
  shard.archive_all();
  must(store_pulse(repository, {.history = failed_over, .count = 1, .interval = 50ms}, {}));
  EXPECT_EQ(conflict_among(must(read_pulses(repository, {}))), std::nullopt);
  EXPECT_EQ(must(ArchiveIndex::open_timeline(repository, 0, {})).history(), history);
  EXPECT_TRUE(must(admits(repository, history, {})));
}

TEST_F(TwoSites, ARepositoryThatIsReachedLaterGetsEveryFence) {
  const History history = old.branch({2 * kTimelinesATerm, 7}, shared_end);
  must(take_over(repository, history, {}));
  EXPECT_TRUE(must(is_fenced(repository, old.newest(), {})));
  EXPECT_TRUE(must(is_fenced(repository, {kTimelinesATerm, 7}, {})));
  EXPECT_FALSE(must(is_fenced(repository, history.newest(), {})));
  EXPECT_EQ(fence().term, 3U);
}

}  // namespace
}  // namespace tideline::repo
