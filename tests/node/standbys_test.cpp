#include "node/peers/standbys.h"

#include "node/roles/standby_holds.h"
#include "support/support.h"

namespace tideline {
namespace {

Lsn behind(std::uint64_t bytes) { return Lsn(10 * kGiB - bytes); }
constexpr Instant kNow = Instant() + 1h;
PositionTrail trail(std::uint64_t rate) {
  PositionTrail saved(kLongestUsualLag);
  for (int ago = 20; ago >= 0; --ago) saved.note(kNow - ago * 1s, behind(ago * rate));
  return saved;
}
Lsn held(const StandbyProgress& standby, std::uint64_t rate = 0) {
  return held_back_to(standby, trail(rate), kNow);
}
StandbyProgress silent(Lsn replayed, Lsn oldest_snapshot) {
  return {.replayed = replayed, .oldest_snapshot = oldest_snapshot, .serving = true};
}

TEST(StandbysHold, LagAloneKeepsFewOldVersions) {
  EXPECT_EQ(held(silent(behind(kMiB), behind(kMiB))), behind(kMiB));
  EXPECT_EQ(held(silent(behind(kGiB), behind(kGiB))), behind(32 * kMiB));
  EXPECT_EQ(held(silent(behind(4 * kGiB), behind(4 * kGiB)), 300 * kMiB), behind(300 * kMiB));
  EXPECT_EQ(kept_for_lag(trail(0), kNow, kLongestUsualLag), behind(32 * kMiB));
  EXPECT_EQ(kept_for_lag(trail(300 * kMiB), kNow, kLongestUsualLag), behind(3000 * kMiB));
}

TEST(StandbysHold, OneThatServesIsTakenAtItsWord) {
  StandbyProgress standby{.replayed = behind(4 * kGiB),
                          .oldest_snapshot = behind(4 * kGiB),
                          .serving = true,
                          .present = true,
                          .limps = true};
  EXPECT_EQ(held(standby, 300 * kMiB), behind(4 * kGiB));
  standby.oldest_snapshot = behind(kGiB);
  EXPECT_EQ(held(standby, 300 * kMiB), behind(kGiB));
}

TEST(StandbysHold, TheStaleWordOfOneThatNobodyReadsKeepsLittle) {
  StandbyProgress standby{.replayed = behind(kGiB),
                          .oldest_snapshot = behind(kGiB),
                          .serving = true,
                          .unread = true,
                          .present = true};
  EXPECT_EQ(held(standby), behind(48 * kMiB));
  standby.oldest_snapshot = behind(40 * kMiB);
  EXPECT_EQ(held(standby), behind(40 * kMiB));
}

TEST(StandbysHold, OneThatIsAboutToServeCounts) {
  EXPECT_EQ(held({.replayed = behind(kMiB), .oldest_snapshot = behind(kMiB)}), behind(kMiB));
  EXPECT_EQ(held({.oldest_snapshot = kRebuilding}), Lsn::max());
}

TEST(StandbysHold, AStallOfThePrimaryDoesNotUseUpTheTimeToReconnect) {
  std::array standbys{silent(behind(0), behind(kMiB))};
  StandbyHolds holds;
  Instant at = now();
  standbys[0].connected = true;
  EXPECT_EQ(holds.horizon(standbys, behind(0), at), behind(kMiB));
  standbys[0].connected = false;
  EXPECT_EQ(holds.horizon(standbys, behind(0), at += 1min), behind(kMiB));
  for (int tick = 0; tick < 10; ++tick) (void)holds.horizon(standbys, behind(0), at += 100ms);
  EXPECT_EQ(holds.horizon(standbys, behind(0), at), Lsn::max());
}

TEST(StandbysHold, AQueryKeepsAllThatItNeeds) {
  EXPECT_EQ(held(silent(behind(kMiB), behind(kGiB))), behind(kGiB));
}

TEST(StandbysFitness, OneThatIsRebuiltJoinsOnlyWithAllThatItOwes) {
  StandbyProgress standby{.flushed = Lsn(90),
                          .joined_at = Lsn(100),
                          .oldest_snapshot = kRebuilding,
                          .present = true,
                          .flush_lag = Lag::kPrompt};
  EXPECT_EQ(fitness_of(standby, Lsn()), Fitness::kLost);
  standby.flushed = standby.joined_at;
  EXPECT_EQ(fitness_of(standby, Lsn()), Fitness::kLastResort);
}

TEST(StandbysRoom, ThatOfASeatedOneCountsThoughItSharesThePrimarysZone) {
  ShardRecord record = ShardRecord::fresh("main", {{"n1", "a"}, {"n2", "a"}, {"n3", "b"}});
  const std::string own_zone = stream_name("n2", {});
  EXPECT_EQ(std::ranges::count(ineligible_streams(record, "n1"), own_zone), 1);
  record.sync_set = {"n2"};
  EXPECT_EQ(std::ranges::count(ineligible_streams(record, "n1"), own_zone), 0);
}

TEST(StandbysRoom, ItTakesTwoWithAmpleRoomToRelieveAFullPrimary) {
  ShardRecord record = ShardRecord::fresh("main", {{"n1"}, {"n2"}, {"n3"}});
  const auto successor = [&](Lsn room_of_n3) {
    std::vector<StandbyProgress> standbys{{.name = "n2", .room = {Lsn(kGiB)}},
                                          {.name = "n3", .room = {room_of_n3}}};
    for (StandbyProgress& standby : standbys) {
      standby.serving = standby.present = true;
      standby.replay_lag = Lag::kPrompt;
    }
    return roomier_successor(record, standbys, Lsn(kMiB)).value_or("");
  };
  EXPECT_EQ(successor(Lsn(kGiB)), "n2");
  EXPECT_EQ(successor(Lsn(9 * kMiB)), "");
  EXPECT_EQ(successor(Lsn::max()), "") << "0.3.0 does not tell";
  record.paused = true;
  EXPECT_EQ(successor(Lsn(kGiB)), "");
}

}  // namespace
}  // namespace tideline
