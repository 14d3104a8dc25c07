#include <set>

#include "tree/fixture.h"
#include "tree/large.h"

namespace tideline {
namespace {

using SpaceTest = TreeTest;

TEST_F(SpaceTest, AnUnrecordedClaimIsGivenBack) {
  const PageNumber first = must(space->reserve(100)).number();
  EXPECT_EQ(must(space->reserve(101)).number(), first);
  EXPECT_EQ(used_pages(), 0);
}

TEST_F(SpaceTest, NoPageIsGivenOutTwiceAcrossGroupsAndRestarts) {
  std::set<PageNumber> given;
  // An owner takes a whole extent, so this reaches the second group.
  for (int life = 0; life < 2; ++life) {
    for (Owner owner = 100; owner < 100 + Space::kGroupExtents + 10; ++owner) {
      Space::Claim claim = must(space->reserve(owner));
      ASSERT_NE(page_id(claim.number()), Space::map_of(claim.number()));
      ASSERT_TRUE(given.insert(claim.number()).second);
      must(record(claim));
    }
    restart();
  }
  EXPECT_EQ(used_pages(), given.size());
  EXPECT_LT(*given.rbegin(), (Space::kGroupExtents + 20) * Space::kExtentPages);
}

TEST_F(SpaceTest, ALateReleaseCannotTakeAPageFromItsNextOwner) {
  const PageNumber page = root_of(create(100).id());
  must(space->release_all(100));
  ASSERT_EQ(root_of(create(101).id()), page);
  {
    const PagePin pin = must(storage.cache->pin(Space::map_of(page)));
    const WriteLatch map(pin);
    Change change(*storage.cache);
    space->release(change, map, 100, page);
    change.commit();
  }
  EXPECT_EQ(used_pages(), 1);
}

class ReplacedValues : public SpaceTest {
 protected:
  static constexpr std::size_t kLive = 4000;

  PageNumber take(Space::Use use) {
    Space::Claim claim = must(space->reserve(100, use));
    must(record(claim));
    return claim.number();
  }

  // Gives how many pages followed the one before them, within that distance.
  std::size_t replace_at_random(PageNumber distance = 1) {
    std::ranges::generate(live_, [&] { return take(Space::Use::kValue); });
    std::mt19937_64 random(3);
    PageNumber last = 0;
    std::size_t adjacent = 0;
    for (std::size_t turn = 0; turn < 10 * kLive; ++turn) {
      PageNumber& replaced = live_[random() % kLive];
      const PageNumber added = take(Space::Use::kValue);
      adjacent += added - std::exchange(last, added) <= distance ? 1 : 0;
      const PagePin pin = must(storage.cache->pin(Space::map_of(replaced)));
      const WriteLatch map(pin);
      Change change(*storage.cache);
      space->release(change, map, 100, std::exchange(replaced, added));
      change.commit();
    }
    return adjacent;
  }

  std::vector<PageNumber> live_ = std::vector<PageNumber>(kLive);
};

TEST_F(ReplacedValues, LieInRunsAndTakeAQuarterMoreSpaceIfTheyAreWrittenInPlace) {
  space->place_values_in_runs(true);
  EXPECT_GT(replace_at_random(), 3 * kLive);
  EXPECT_LT(std::ranges::max(live_), kLive * 13 / 10);
}

TEST_F(ReplacedValues, AreNumberedInTheOrderOfTheLogWithFewGapsIfTheyAreLogged) {
  EXPECT_GT(replace_at_random(64), 9 * kLive);
  EXPECT_LE(std::ranges::max(live_), kLive + kLive / 31 + 2 * Space::kExtentPages);
}

TEST_F(ReplacedValues, ShareNoExtentWithOtherPages) {
  std::map<PageNumber, Space::Use> extents;
  for (int turn = 0; turn < 1000; ++turn) {
    const Space::Use use = turn % 7 == 0 ? Space::Use::kOther : Space::Use::kValue;
    ASSERT_EQ(extents.emplace(take(use) / Space::kExtentPages, use).first->second, use);
  }
}

TEST_F(SpaceTest, LargeValuesReadBackAndListAllTheirPages) {
  std::mt19937_64 random(1);
  for (const std::size_t size : {1, 8167, 8168, 64 * 8167, 64 * 8167 + 1, 20'000'000}) {
    Bytes value(size, '\0');
    for (std::size_t at = 0; at < size; at += 97) value[at] = static_cast<char>(random());
    const std::uint64_t used_before = used_pages();
    Bytes reference;
    LargeWriter writer(*space, 100, [&](Space::Claim& claim) { return record(claim); });
    must(writer.write(value, nullptr, reference));
    EXPECT_LT(reference.size(), 300);

    LargeValue read;
    must(read.read(*storage.cache, reference));
    EXPECT_TRUE(read.bytes == value) << size;
    std::vector<PageNumber> pages;
    must(list_large_value(*storage.cache, reference, pages));
    EXPECT_EQ(std::set(pages.begin(), pages.end()).size(), used_pages() - used_before);
  }
}

}  // namespace
}  // namespace tideline
