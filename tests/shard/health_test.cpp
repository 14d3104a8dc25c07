#include "shard/health.h"

#include "shard/election.h"
#include "support/support.h"

namespace tideline {
namespace {

using enum Resource;

constexpr Sample kQuick{.delay = 1ms, .work = {40'000, 400e6}};
constexpr Sample kCapped{.delay = 200ms, .work = {1000, 30e6}};

class Judging : public testing::Test {
 protected:
  Judging() { after(20, kLogDisk, kQuick); }

  std::optional<Symptom> after(int slices, Resource resource, const Sample& reading) {
    Slice slice{};
    slice.of(resource) = reading;
    for (int i = 0; i < slices; ++i) chart_.add(slice);
    return chart_.judge(peers_);
  }

  Chart chart_{1s};
  std::vector<Vitals> peers_{4};
};

TEST_F(Judging, ASlowDiskCountsOnlyOnceItLasts) {
  EXPECT_FALSE(after(4, kLogDisk, kCapped));
  const Symptom symptom = after(1, kLogDisk, kCapped).value_or(Symptom());
  EXPECT_EQ(symptom.resource, kLogDisk);
  EXPECT_FALSE(symptom.overloaded);
  EXPECT_FALSE(after(2, kLogDisk, kQuick));
}

TEST_F(Judging, StallsThatComeAndGoAreNoSymptom) {
  for (int round = 0; round < 10; ++round) {
    EXPECT_FALSE(after(3, kLogDisk, {.delay = 250ms, .stuck = true}));
    EXPECT_FALSE(after(2, kLogDisk, kQuick));
  }
}

TEST_F(Judging, WaitingForAProcessorIsNotTheDisksFault) {
  for (Vitals& peer : peers_) peer.delays.of(kProcessor) = 40ms;
  Slice slice{};
  slice.of(kProcessor).delay = 40ms;
  slice.of(kLogDisk).delay = 30ms;
  for (int i = 0; i < 10; ++i) chart_.add(slice);
  EXPECT_FALSE(chart_.judge(peers_));
}

TEST_F(Judging, APrimaryThatHoldsWritersBackDoesLittleForThatReason) {
  Slice slice{};
  slice.of(kLogDisk) = kCapped;
  slice.held_back = true;
  for (int i = 0; i < 10; ++i) chart_.add(slice);
  EXPECT_TRUE(chart_.judge(peers_).value_or(Symptom()).overloaded);
}

TEST_F(Judging, AHangCountsAfterOneTimeout) {
  EXPECT_TRUE(after(4, kPageDisk, {.delay = 250ms, .stuck = true}).value_or(Symptom()).hung);
}

TEST_F(Judging, AFaultThatThePeersShareIsNoSymptom) {
  for (Vitals& peer : peers_) peer.delays.of(kLogDisk) = 100ms;
  EXPECT_FALSE(after(20, kLogDisk, kCapped));
  peers_.clear();
  EXPECT_FALSE(after(20, kLogDisk, kCapped));
}

TEST_F(Judging, DelayAtFullOutputIsOverload) {
  EXPECT_TRUE(after(20, kLogDisk, {.delay = 200ms, .work = kQuick.work}).value_or(Symptom()).overloaded);
  EXPECT_TRUE(after(20, kProcessor, {.delay = 100ms, .work = {8}}).value_or(Symptom()).overloaded);
  EXPECT_FALSE(
      after(6, kProcessor, {.delay = 230ms, .work = {0.4}}).value_or(Symptom{.overloaded = true}).overloaded);
}

TEST(ProcessorTrial, ASuccessorThatIsAsCrowdedWouldDoNoBetter) {
  EXPECT_FALSE(has_processor_to_spare(0.12, 0.1));
  EXPECT_TRUE(has_processor_to_spare(0.12, 0.02));
  EXPECT_TRUE(has_processor_to_spare(0.9, 6));
}

class Relieving : public testing::Test {
 protected:
  Relieving() {
    for (const char* name : {"n2", "n3", "n4"})
      reports_.push_back({.name = name, .incarnation = Incarnation{1}, .serving = true});
  }
  std::string successor() { return choose_relief(record_, symptom_, behind_, reports_).value_or("nobody"); }

  ShardRecord record_ = ShardRecord::fresh("main", {{"n1"}, {"n2"}, {"n3"}, {"n4"}});
  Symptom symptom_{.resource = kLogDisk, .delay = 200ms};
  std::vector<NodeReport> reports_;
  Names behind_;
};

TEST_F(Relieving, PassesOverAStandbyThatIsBehind) {
  behind_ = {"n2"};
  EXPECT_EQ(successor(), "n3");
}

TEST_F(Relieving, PassesOverAStandbyWithAFullDisk) {
  reports_[0].short_of_room = true;
  EXPECT_EQ(successor(), "n3");
}

TEST_F(Relieving, TakesTheFirstMemberThatIsWellAndHasAPartner) {
  EXPECT_EQ(successor(), "n2");
  reports_[0].vitals.delays.of(kLogDisk) = 100ms;
  EXPECT_EQ(successor(), "n3");
  must(record_.set_barred("n4", true));
  EXPECT_EQ(successor(), "nobody");
}

TEST_F(Relieving, ReturnsToANodeThatLimpedLatelyOnlyFromAHang) {
  for (NodeReport& report : reports_) report.vitals.convalescent = true;
  EXPECT_EQ(successor(), "nobody");
  symptom_.hung = true;
  EXPECT_EQ(successor(), "n2");
  record_.paused = true;
  EXPECT_EQ(successor(), "nobody");
}

}  // namespace
}  // namespace tideline
