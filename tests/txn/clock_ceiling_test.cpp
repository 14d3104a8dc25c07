// What a new primary takes from the ceiling that the last one left.
#include "txn/clock_ceiling.h"

#include "txn/fixture.h"

namespace tideline::txn {
namespace {

class ClockCeilingTest : public testing::Test {
 protected:
  ClockCeilingTest() { node.lead(); }

  [[nodiscard]] Space& space() { return *node.database->parts().primary.load()->space; }
  [[nodiscard]] Chronicle chronicle() { return Chronicle(*node.storage.cache); }
  ClockCeiling& succeed(WallTime shown_until = {}) {
    must(ceiling.emplace(*node.storage.cache, space(), wall_now(), shown_until).renew());
    return *ceiling;
  }

  TestNode node;
  std::optional<ClockCeiling> ceiling;
  const WallTime ahead = wall_now() + 24h;
};

TEST_F(ClockCeilingTest, ASuccessorThatHeardNoClockRefusesTheTimesUpToIt) {
  must(chronicle().put_clock_ceiling(space(), ahead));
  succeed();
  EXPECT_TRUE(must(chronicle().is_unclear(ahead)));
  EXPECT_FALSE(must(chronicle().is_unclear(ahead + 1us)));
}

TEST_F(ClockCeilingTest, AClockThatWasHeardCountsUnlessTheCeilingIsNewer) {
  must(chronicle().put_clock_ceiling(space(), ahead));
  succeed(ahead - ClockCeiling::kLead);
  EXPECT_FALSE(must(chronicle().is_unclear(ahead)));
  must(chronicle().put_clock_ceiling(space(), ahead));
  succeed(ahead - ClockCeiling::kLead - 1us);
  EXPECT_TRUE(must(chronicle().is_unclear(ahead)));
}

TEST_F(ClockCeilingTest, TheTimeOfAnEarlierStopDoesNotHideALaterCrash) {
  const WallTime stopped_at = wall_now() + ClockCeiling::kLead - 1ms;
  succeed(stopped_at);
  EXPECT_GT(must(chronicle().clock_ceiling()) - ClockCeiling::kLead, stopped_at);
}

TEST_F(ClockCeilingTest, ItComesDownOnlyWhenItIsTold) {
  must(chronicle().put_clock_ceiling(space(), ahead));
  succeed();
  EXPECT_EQ(must(chronicle().clock_ceiling()), ahead);
  const WallTime time = wall_now();
  must(ceiling->lower_for(time));
  EXPECT_EQ(must(chronicle().clock_ceiling()), time + ClockCeiling::kLead);
}

TEST_F(ClockCeilingTest, AnAnswerWaitsForARaiseThatWasOverdue) {
  const Lsn before = node.storage.cache->applied();
  EXPECT_GT(ceiling.emplace(*node.storage.cache, space(), wall_now(), WallTime()).cover_answer(), before);
}

TEST_F(ClockCeilingTest, AnAnswerWaitsForATimelyRaiseThatIsNotSaved) {
  Log& log = *node.storage.log;
  succeed();
  ASSERT_TRUE(log.saved().wait(log.end()));
  node.storage.stop_saving();
  const WallTime saved_ceiling = must(chronicle().clock_ceiling());
  must(ceiling->renew(saved_ceiling - 1s));
  must(ceiling->renew(saved_ceiling));
  EXPECT_LE(must(ceiling->cover(saved_ceiling)), log.saved().get());
  EXPECT_GT(must(ceiling->cover(saved_ceiling + 1us)), log.saved().get());
}

TEST_F(ClockCeilingTest, ACeilingThatCameDownCoversNoLaterTime) {
  Log& log = *node.storage.log;
  must(succeed().renew(ahead));
  ASSERT_TRUE(log.saved().wait(log.end()));
  must(ceiling->renew());
  must(ceiling->lower_for(wall_now()));
  ASSERT_TRUE(log.saved().wait(log.end()));
  node.storage.stop_saving();
  EXPECT_GT(must(ceiling->cover(ahead)), log.saved().get());
}

}  // namespace
}  // namespace tideline::txn
