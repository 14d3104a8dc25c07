// A copy of a whole shard has the original's id, key and history, and starts a timeline as a failover would.
#include "repo/archive/claim.h"

#include <gmock/gmock.h>

#include "repo/fixture.h"
#include "repo/upkeep/expire.h"

namespace tideline::repo {
namespace {

class CopiedShard : public testing::Test {
 protected:
  CopiedShard() {
    shard.second.follow(shard.first);
    shard.commit_many(20);
    shard.back_up({.id = "original"});
    shard.archive_all();
    shard.second.catch_up_with(shard.first);
    shard.second.stop_following();
    original = shard.start_presence(primary_on(shard.first));
    CHECK(eventually([&] { return !pulses().empty(); }));
  }

  void start_copy(std::uint64_t lossy_timeline = 0) {
    shard.second.lead();
    CHECK(shard.second.log->saved().wait(shard.second.log->end()));
    Presence::Primary primary = primary_on(shard.second);
    primary.lossy_timeline = lossy_timeline;
    if (original_pulses) primary.confirm_role = std::bind_front(&CopiedShard::await_next_pulse, this);
    copy = shard.start_presence(primary);
    copys_archiver = Archiver::start(shard.repository, *shard.second.log, kSmallChunks);
  }
  // Between two looks of the copy, so that the original never seems silent however slow the machine is.
  Result<> await_next_pulse(const std::stop_token& stop) const {
    const auto count = [&]() -> Result<std::uint64_t> {
      const std::vector<Pulse> seen = TRY(read_pulses(*shard.repository, stop));
      return seen.empty() || seen[0].timeline().number != 1 ? 0 : seen[0].count;
    };
    for (const std::uint64_t before = TRY(count()); TRY(count()) <= before;) {
      if (!sleep_for(10ms, stop)) return fail(ErrorCode::kStopped, "stopped");
    }
    return {};
  }
  void stop_original() {
    original.reset();
    original_pulses = false;
  }
  // Its last pulse then promises the next one within `interval`.
  void stop_original_at(Duration interval) {
    stop_original();
    Pulse pulse = pulses().at(0);
    pulse.interval = interval;
    ++pulse.count;
    must(store_pulse(*shard.repository, pulse, {}));
  }
  // A primary that lacks archived log after a forced failover. `after_look` is given their number so far.
  void force_copy(const std::function<void(int)>& after_look) {
    shard.commit_many(5);
    shard.archive_all();
    shard.second.lead();
    CHECK(shard.second.log->saved().wait(shard.second.log->end()));
    Presence::Primary primary = primary_on(shard.second);
    primary.lossy_timeline = 2;
    primary.confirm_role = [this, after_look](const std::stop_token&) -> Result<> {
      after_look(looks + 1);
      ++looks;
      return {};
    };
    copy = shard.start_presence(primary);
  }
  [[nodiscard]] bool is_claimed() const { return !keys_in(shard.root(), "log/claim-").empty(); }
  void stop_copy() {
    copy.reset();
    copys_archiver.reset();
  }

  [[nodiscard]] std::vector<Pulse> pulses() const { return must(read_pulses(*shard.repository, {})); }
  [[nodiscard]] bool in_conflict() const { return conflict_among(pulses()).has_value(); }

  void expect_nothing_mixed_or_lost() {
    ASSERT_TRUE(eventually([&] { return in_conflict(); }));
    EXPECT_TRUE(fails_with(expire(*shard.repository, 1, false, {}), ErrorCode::kConflict));
    EXPECT_TRUE(fails_with(shard.plan(), ErrorCode::kConflict));
    shard.commit_many(5);
    EXPECT_TRUE(shard.restores({.timeline = {1}}, shard.archive_all()));
    shard.back_up();
    const History history = shard.first.log->history();
    EXPECT_EQ(must(own_archive(*shard.repository, {history.newest()}, {})).history(), history);

    stop_copy();
    must(claim(*shard.repository, shard.first.log->history(), {}));
    // A pulse that was under way may yet name the copy.
    const std::uint64_t under_way = pulses().at(0).count + 1;
    ASSERT_TRUE(eventually([&] { return pulses().at(0).count > under_way; }));
    ASSERT_FALSE(in_conflict());
    must(expire(*shard.repository, 1, false, {}));
    shard.commit_many(5);
    EXPECT_TRUE(shard.restores({}, shard.archive_all()));
    EXPECT_FALSE(must(admits(*shard.repository, shard.second.log->history(), {})));
  }

  Shard shard;
  bool original_pulses = true;
  std::atomic<int> looks = 0;
  Running<Presence> original;
  Running<Presence> copy;
  Running<Archiver> copys_archiver;
};

TEST_F(CopiedShard, ATimelineWithoutAPulseFollowsTheHistoryThatAForcedFailoverChose) {
  const History abandoned = shard.first.log->history();
  shard.commit_many(5);
  shard.archive_all();
  start_copy();
  ASSERT_TRUE(eventually([&] { return in_conflict() && pulses().size() == 2; }));
  const History forced = shard.second.log->history();
  const Timeline later{forced.newest().number + 1, 1};
  EXPECT_EQ(must(own_archive(*shard.repository, {later, abandoned, forced.newest().number}, {})).history(),
            forced);
  EXPECT_TRUE(fails_with(own_archive(*shard.repository, {later, abandoned}, {}), ErrorCode::kConflict));
}

TEST_F(CopiedShard, WritesNothingOnceTheOriginalHasGoneOn) {
  shard.commit_many(5);
  shard.archive_all();
  start_copy();
  ASSERT_TRUE(eventually([&] { return copys_archiver->status().failure && in_conflict(); }));
  EXPECT_EQ(shard.run_backup({.id = "copy"}, &shard.second).phase, Phase::kFailed);
  EXPECT_THAT(keys_in(shard.root(), "backups/copy"), testing::IsEmpty());
  EXPECT_EQ(keys_in(shard.root(), "history").size(), 1);
  expect_nothing_mixed_or_lost();
}

TEST_F(CopiedShard, IsForgottenEvenIfItsLastPulseArrivesAfterTheClaim) {
  shard.commit_many(5);
  shard.archive_all();
  start_copy();
  ASSERT_TRUE(eventually([&] { return pulses().size() == 2; }));
  stop_copy();
  const Pulse last = pulses().back();
  must(claim(*shard.repository, shard.first.log->history(), {}));
  must(store_pulse(*shard.repository, last, {}));
  EXPECT_TRUE(eventually([&] { return !in_conflict(); }));
}

TEST_F(CopiedShard, IsFoundOutByAnIdleOriginal) {
  start_copy();
  ASSERT_TRUE(copys_archiver->drain(kNever));
  shard.back_up({.id = "copy"}, &shard.second);
  ASSERT_TRUE(eventually([&] { return in_conflict(); }));
  shard.commit_many(5);
  shard.archive_all();
  shard.start_archiver();
  expect_nothing_mixed_or_lost();
}

TEST_F(CopiedShard, CannotExpireBeforeTheOriginalHasNoticed) {
  stop_original_at(1h);
  start_copy();
  ASSERT_TRUE(copys_archiver->drain(kNever));
  shard.back_up({.id = "copy"}, &shard.second);
  const std::stop_source impatience;
  const std::jthread timer([&] { sleep_for(300ms), impatience.request_stop(); });
  EXPECT_TRUE(fails_with(expire(*shard.repository, 1, false, impatience.get_token()), ErrorCode::kStopped));
  EXPECT_EQ(shard.listed("original").state, BackupState::kComplete);
}

TEST_F(CopiedShard, GainsNothingByAForcedFailover) {
  shard.commit_many(5);
  shard.archive_all();
  start_copy(2);
  expect_nothing_mixed_or_lost();
}

TEST_F(CopiedShard, WaitsAsLongAsTheOriginalsOwnIntervalAsks) {
  stop_original_at(1h);
  force_copy([](int) {});
  ASSERT_TRUE(eventually([&] { return looks > 6; }));
  EXPECT_FALSE(is_claimed());
}

TEST_F(CopiedShard, TakesNoTimeInWhichItWasHeldUpItselfForSilence) {
  stop_original_at(50ms);
  std::atomic<bool> claimed_early = false;
  force_copy([&](int look) {
    if (look == 1) sleep_for(500ms);  // As in an outage of the repository, which the original shares.
    if (look == 3) claimed_early = is_claimed();
  });
  EXPECT_TRUE(eventually([&] { return is_claimed(); }));
  stop_copy();
  EXPECT_FALSE(claimed_early);
  EXPECT_GT(looks, 3);
}

TEST_F(CopiedShard, ClaimsNothingFromAnOriginalThatArchivesWithoutAPulse) {
  stop_original();
  must(remove_pulses(*shard.repository, shard.first.log->history().newest(), {}));
  std::atomic<bool> original_runs = true;
  force_copy([&](int) {
    if (!original_runs) return;
    shard.commit_many(1);
    shard.archive_all();
  });
  ASSERT_TRUE(eventually([&] { return looks > 10; }));
  EXPECT_FALSE(is_claimed());
  original_runs = false;
  EXPECT_TRUE(eventually([&] { return is_claimed(); }));
  stop_copy();
}

TEST_F(CopiedShard, ClaimsNothingAfterOneLookThatMissedThePulse) {
  shard.commit_many(5);
  shard.archive_all();
  stop_original();
  must(remove_pulses(*shard.repository, shard.first.log->history().newest(), {}));
  shard.second.lead();
  ASSERT_TRUE(shard.second.log->saved().wait(shard.second.log->end()));
  std::atomic<bool> looked = false;
  Presence::Primary primary = primary_on(shard.second);
  primary.lossy_timeline = 2;
  primary.interval = 1h;
  primary.confirm_role = [&](const std::stop_token&) -> Result<> { return looked = true, Result<>(); };
  const auto presence = shard.start_presence(primary);
  ASSERT_TRUE(eventually([&] { return looked.load(); }));
  sleep_for(500ms);
  EXPECT_TRUE(must(shard.repository->list(kLogFolder, {})).objects.empty());
}

TEST_F(CopiedShard, WhoseNodesHaveAllMovedClaimsNothingByAForcedFailover) {
  shard.commit_many(5);
  shard.archive_all();
  stop_original();
  shard.second.lead();
  ASSERT_TRUE(shard.second.log->saved().wait(shard.second.log->end()));
  Presence::Primary primary = primary_on(shard.second);
  primary.lossy_timeline = 2;
  primary.all_have_moved = [](const std::stop_token&) { return true; };
  primary.settle = [] {};
  copy = shard.start_presence(primary);
  ASSERT_TRUE(eventually([&] {
    const std::vector<Pulse> seen = pulses();
    return !seen.empty() && seen.back().timeline().number == 2 && seen.back().count > 10;
  }));
  EXPECT_TRUE(in_conflict());
  EXPECT_TRUE(must(shard.repository->list(kLogFolder, {})).objects.empty());
  must(claim(*shard.repository, primary.history, {}));
  EXPECT_TRUE(eventually([&] { return !in_conflict(); }));
}

TEST_F(CopiedShard, IsNotWhatAForcedFailoverIsTakenForOnceTheOldPrimaryIsSilent) {
  const Lsn fork = shard.first.log->end();
  shard.commit_many(5);
  const Lsn abandoned = shard.archive_all();
  stop_original();
  start_copy(2);
  ASSERT_TRUE(copys_archiver->drain(kNever));
  EXPECT_FALSE(in_conflict());
  EXPECT_TRUE(shard.restores({}, fork));
  EXPECT_TRUE(shard.restores({.timeline = {1}}, abandoned));
}

TEST_F(CopiedShard, IsNotWhatAFailoverIsTakenForWhileTheDeposedPrimaryRuns) {
  Presence::Primary deposed = primary_on(shard.first);
  deposed.confirm_role = [](const std::stop_token&) -> Result<> {
    return fail(ErrorCode::kTimeout, "fenced");
  };
  stop_original();
  original = shard.start_presence(deposed);
  start_copy();
  ASSERT_TRUE(copys_archiver->drain(kNever));
  shard.back_up({.id = "successor"}, &shard.second);
  EXPECT_EQ(must(expire(*shard.repository, 1, false, {})).removed.size(), 1);
  EXPECT_TRUE(eventually([&] { return pulses().size() == 1 && pulses()[0].timeline().number == 2; }));
  EXPECT_FALSE(in_conflict());
}

}  // namespace
}  // namespace tideline::repo
