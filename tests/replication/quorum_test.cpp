// Which flushes and marks save a write.
#include "replication/quorum.h"

#include "log/fixture.h"

namespace tideline {
namespace {

class QuorumTest : public testing::Test {
 protected:
  QuorumTest() {
    for (const char* name : {"n2", "n3", "n4"})
      CHECK(quorum.join(name, quorum.admit(name, kProcess).back(), 1, {.flushed = started}));
    quorum.allow_late_marks(true);
    quorum.count({seat("n2"), seat("n3")}, nullptr);
    paid = node.write("payment", RecordKind::kCommit);
    CHECK(eventually([&] { return node.log->marked() == paid; }));
  }

  static std::string seat(const std::string& name) { return seat_of(name, kProcess); }
  // Gives the saved position.
  Lsn hear(const std::string& name, Lsn marked) {
    CHECK(quorum.hear(name, 1, {.flushed = paid}, marked));
    return node.log->saved().get();
  }

  static constexpr Incarnation kProcess{1};
  LogNode node;
  const Lsn started = must(node.log->start_timeline({1, 11}));
  Quorum quorum{*node.log};
  Lsn paid;
};

TEST_F(QuorumTest, ThreeFlushesSaveAWriteIfAllCount) {
  EXPECT_EQ(hear("n2", started), started);
  EXPECT_EQ(hear("n4", started), started);
  EXPECT_EQ(hear("n3", started), paid);
}

TEST_F(QuorumTest, TwoMarksSaveAWrite) { EXPECT_EQ(hear("n2", paid), paid); }

TEST_F(QuorumTest, WhileTheSetChangesOnlyMarksCount) {
  hear("n3", started);
  quorum.count({seat("n2")}, nullptr);
  EXPECT_EQ(hear("n2", started), started);
  EXPECT_FALSE(quorum.marks_late(true));
  EXPECT_TRUE(quorum.marks_late(false));
  EXPECT_FALSE(quorum.wait_for_flush({seat("n2")}, paid, now(), {}));
  hear("n2", paid);
  EXPECT_TRUE(quorum.wait_for_flush({seat("n2")}, paid, now(), {}));
}

TEST(MarkTiming, MarksWaitOnlyWhileTheThirdCopyIsQuickerThanAMark) {
  MarkTiming timing;
  Instant time;
  Lsn end;
  const auto is_late_at = [&](Duration gap) {
    for (int commits = 0; commits < 100; ++commits) {
      timing.note(end + 1, end, 1ms, time);
      end = end + 1;
      timing.note(end, end, 1ms, time += gap);
    }
    return timing.late();
  };
  EXPECT_TRUE(is_late_at(500us));
  EXPECT_TRUE(is_late_at(1200us));
  EXPECT_FALSE(is_late_at(2ms));
  EXPECT_FALSE(is_late_at(1200us));
  EXPECT_TRUE(is_late_at(500us));
  for (int commits = 0; commits < 100; ++commits) timing.note(end = end + 1, Lsn(), 1ms, time += 2ms);
  EXPECT_FALSE(timing.late());  // The third never came.
}

}  // namespace
}  // namespace tideline
