// Pages that the files store as holes.
#include "pages/vacant.h"

#include "support/page_load.h"

namespace tideline {
namespace {

constexpr PageRange kAll{PageId{0}, 1024};
constexpr PageId kVictim{3};
constexpr PageOptions kOnlyAskedCheckpoints{.cache_bytes = 64 * kMiB, .redo_time = 24h};

void checkpoint(TestStorage& node) {
  CHECK(node.log->saved().wait(node.log->end()));
  must(node.cache->checkpoint());
}

std::uint64_t disk_bytes(const TestStorage& node) { return node.cache->statistics().disk_bytes; }

class Vacant : public testing::Test {
 protected:
  Vacant() {
    node_.lead();
    fill("first");
    checkpoint(node_);
  }

  void fill(ByteView contents) const {
    for (std::uint64_t page = 0; page < kAll.count; ++page)
      must(start_page(*node_.cache, PageId{page}, contents));
  }
  std::uint64_t vacate_all() const {
    std::uint64_t vacated = 0;
    for (std::uint64_t page = 0; page < kAll.count; ++page)
      vacated += must(vacate_page(*node_.cache, PageId{page})) ? 1 : 0;
    return vacated;
  }
  void restart() {
    node_.crash();
    node_.lead();
  }
  void put_on_disk(ByteView page) const {
    must(must(File::open(first_page_file(node_), {.write = true}))
             .write_at(number_of(kVictim) * kPageBytes, page));
  }

  TestStorage node_{kOnlyAskedCheckpoints};
};

TEST_F(Vacant, PagesTakeNoSpaceAndStayTheSameOnEveryNode) {
  TestStorage standby(kOnlyAskedCheckpoints);
  standby.follow(node_);
  standby.catch_up_with(node_);
  const std::uint64_t before = disk_bytes(node_);
  ASSERT_EQ(vacate_all(), kAll.count);
  const auto expected = must(node_.cache->source().digest(kAll));
  standby.catch_up_with(node_);
  standby.stop_following();
  for (TestStorage* node : {&standby, &node_}) {
    checkpoint(*node);
    EXPECT_LT(disk_bytes(*node), before / 4);
    node->crash();
    node->lead();
    EXPECT_TRUE(must(node->cache->source().digest(kAll)) == expected);
  }
  EXPECT_EQ(vacate_all(), 0);
}

TEST_F(Vacant, NewAndReusedPagesTakeTheirSpaceBeforeAnyCheckpointOnAStandbyToo) {
  TestStorage standby(kOnlyAskedCheckpoints);
  standby.follow(node_);
  standby.catch_up_with(node_);
  EXPECT_GE(disk_bytes(standby), kAll.count * kPageBytes);
  vacate_all();
  standby.catch_up_with(node_);
  for (TestStorage* node : {&standby, &node_}) checkpoint(*node);
  fill("second");
  standby.catch_up_with(node_);
  for (const TestStorage* node : {&standby, &node_}) EXPECT_GE(disk_bytes(*node), kAll.count * kPageBytes);
}

TEST_F(Vacant, AWriteThatIsLostInAHoleIsNoticed) {
  vacate_all();
  checkpoint(node_);
  fill("second");
  checkpoint(node_);
  put_on_disk(Bytes(kPageBytes, '\0'));
  restart();
  EXPECT_TRUE(fails_with(node_.cache->pin(kVictim), ErrorCode::kCorrupt));
}

TEST_F(Vacant, AStaleVersionDoesNotHideALivePage) {
  vacate_all();
  checkpoint(node_);
  const Path versions = node_.dir.path() / "positions.1";
  const Bytes stale = must(read_file(versions));
  fill("second");
  checkpoint(node_);
  node_.close();
  must(replace_file(versions, stale));
  node_.open();
  node_.lead();
  EXPECT_EQ(ByteView(ReadLatch(must(node_.cache->pin(kVictim))).body(), 6), "second");
}

TEST_F(Vacant, HolesOutliveAnyOneFileGoingBackInTime) {
  for (const char* name : {"positions.1", "position-seals.1", "position-twins.1"}) {
    const Path file = node_.dir.path() / name;
    const Bytes older = must(read_file(file));
    fill("second");
    vacate_all();
    checkpoint(node_);
    const auto expected = must(node_.cache->source().digest(kAll));
    node_.close();
    must(replace_file(file, older));
    node_.open();
    node_.lead();
    EXPECT_TRUE(must(node_.cache->source().digest(kAll)) == expected) << name;
  }
}

TEST_F(Vacant, ReplayMendsAHoleWhoseVersionACrashLost) {
  std::mt19937_64 random(1);
  change_pages(*node_.cache, random, {kVictim, 1}, 20);
  vacate_all();
  const auto expected = must(node_.cache->source().digest(kAll));
  must(node_.control->update([&](ControlState& state) { state.ceiling = node_.log->saved().get(); }));
  put_on_disk(Bytes(kPageBytes, '\0'));
  restart();
  checkpoint(node_);
  EXPECT_TRUE(must(node_.cache->source().digest(kAll)) == expected);
}

}  // namespace
}  // namespace tideline
