#include "tree/space_return.h"

#include "tree/fixture.h"

namespace tideline {
namespace {

constexpr Owner kOwner = 100;
constexpr std::uint64_t kPages = 4096;
constexpr std::uint64_t kBytes = kPages * kPageBytes;

class SpaceReturnTest : public TreeTest {
 protected:
  SpaceReturnTest() { pages_ = take(kPages); }

  std::vector<PageNumber> take(std::uint64_t count) {
    std::vector<PageNumber> pages;
    while (pages.size() < count) {
      Space::Claim claim = must(space->reserve(kOwner));
      must(record(claim));
      must(start_page(*storage.cache, page_id(claim.number()), bytes_of(claim.number())));
      pages.push_back(claim.number());
    }
    return pages;
  }
  void release(PageNumber page) const {
    const PagePin pin = must(storage.cache->pin(Space::map_of(page)));
    const WriteLatch map(pin);
    Change change(*storage.cache);
    space->release(change, map, kOwner, page);
    change.commit();
  }
  std::uint64_t disk_bytes() const {
    CHECK(storage.log->saved().wait(storage.log->end()));
    must(storage.cache->checkpoint());
    return storage.cache->statistics().disk_bytes;
  }
  // Gives the disk space that came back in a second.
  std::uint64_t step(bool under_load) {
    const std::uint64_t before = disk_bytes();
    SpaceReturn space_return(*space, Instant());
    const Bytes note(64 * kKiB, 'x');
    for (int i = 0; under_load && i < 32; ++i) storage.log->append(RecordKind::kPages, note);
    must(space_return.step(Instant() + 1s));
    return before - std::min(before, disk_bytes());
  }
  void run_out_of_room() const { storage.log->limit_to({Lsn(), Lsn()}); }

  std::vector<PageNumber> pages_;
};

TEST_F(SpaceReturnTest, FreeExtentsGoBackWhenIdleButNotAtOnceUnderLoad) {
  must(space->release_all(kOwner));
  EXPECT_EQ(step(true), 0);
  EXPECT_GT(step(false), kBytes * 3 / 4);
  const std::size_t extents = space->extents();
  take(kPages);
  EXPECT_EQ(space->extents(), extents);
}

TEST_F(SpaceReturnTest, OnlyAnIdleShardWhoseStandbysKeepUpGoesOnWithoutAPause) {
  SpaceReturn space_return(*space, Instant());
  const Instant time = Instant() + 1s;
  EXPECT_FALSE(must(space_return.step(time)));
  must(space->release_all(kOwner));
  EXPECT_FALSE(must(space_return.step(time, SpaceReturn::Standbys::kLag)));
  EXPECT_TRUE(must(space_return.step(time)));

  take(kPages);
  must(space->release_all(kOwner));
  EXPECT_FALSE(must(space_return.step(time))) << "somebody has written";
}

TEST_F(SpaceReturnTest, SavedSlicesBecomeHolesWithoutACheckpoint) {
  must(space->release_all(kOwner));
  const std::uint64_t before = disk_bytes();
  SpaceReturn space_return(*space, Instant());
  ASSERT_TRUE(must(space_return.step(Instant() + 1s)));
  ASSERT_TRUE(storage.log->saved().wait(storage.log->end()));
  EXPECT_TRUE(must(space_return.store_saved()));
  EXPECT_LT(storage.cache->statistics().disk_bytes, before - kBytes / 2);
}

TEST_F(SpaceReturnTest, NoHoleIsMadeBeforeItsLogIsSaved) {
  must(space->release_all(kOwner));
  disk_bytes();
  storage.stop_saving();
  SpaceReturn space_return(*space, Instant());
  ASSERT_TRUE(must(space_return.step(Instant() + 1s)));
  EXPECT_FALSE(must(space_return.store_saved()));
}

TEST_F(SpaceReturnTest, TheyGoBackUnderLoadWhenTheRoomIsNeeded) {
  must(space->release_all(kOwner));
  run_out_of_room();
  EXPECT_GT(step(true), kBytes * 3 / 4);
}

TEST_F(SpaceReturnTest, ScatteredPagesGoBackOnlyWhenWritesAreRefused) {
  for (const PageNumber page : pages_) {
    if (page % 8 != 0) release(page);
  }
  EXPECT_EQ(step(false), 0);
  run_out_of_room();
  EXPECT_GT(step(false), kBytes * 3 / 4);
  restart();
  for (const PageNumber page : pages_) {
    if (page % 8 != 0) continue;
    ASSERT_EQ(load<PageNumber>(ReadLatch(must(storage.cache->pin(page_id(page)))).body()), page);
  }
}

TEST_F(SpaceReturnTest, NothingIsLoggedAgainAfterARestart) {
  must(space->release_all(kOwner));
  step(false);
  restart();
  while (must(space->survey())) {
  }
  const Lsn end = storage.log->end();
  step(false);
  EXPECT_EQ(storage.log->end(), end);
}

}  // namespace
}  // namespace tideline
