// Steps whose order matters only if the power fails, or a checkpoint begins, at one instant.
#include <gmock/gmock.h>

#include "pages/absent_pages.h"
#include "pages/files.h"
#include "pages/frame.h"
#include "support/page_load.h"
#include "support/sync_watch.h"

namespace tideline {
namespace {

using testing::Contains;

constexpr PageId kPage{40};

// No log could mend such a page if it tore, so it must stay absent until it is durable.
struct AnAbsentPage : testing::Test {
  AnAbsentPage() {
    TestStorage origin;
    origin.lead();
    must(start_page(*origin.cache, kPage, "a payment"));
    must(origin.cache->source().read({&kPage, 1}, buffer.span()));
    must(AbsentPages::begin(*control, {origin.log->end(), 100}, origin.log->history()));
    files = must(PageFiles::open(*control, 100));
  }

  void check(const std::vector<Path>& synced) {
    ++checks;
    EXPECT_THAT(synced, Contains(Path("000000.pages")));
    EXPECT_TRUE(must(files->absent()->is_absent(kPage)));
  }

  ScratchDir dir;
  std::unique_ptr<Control> control = must(Control::open(dir.path()));
  std::unique_ptr<PageFiles> files;
  AlignedBuffer buffer{kPageBytes};
  PageBuffer page{kPage, buffer.data()};
  int checks = 0;
};

TEST_F(AnAbsentPage, IsSyncedBeforeItsVersionWhenItIsFetched) {
  const SyncWatch watch("absent.written", "absent.synced", std::bind_front(&AnAbsentPage::check, this));
  must(files->absent()->store({&page, 1}));
  EXPECT_EQ(checks, 1);
  EXPECT_FALSE(must(files->absent()->is_absent(kPage)));
}

TEST_F(AnAbsentPage, IsSyncedBeforeItsVersionWhenItIsOverwritten) {
  const SyncWatch watch("pages.write", "pages.before_versions", std::bind_front(&AnAbsentPage::check, this));
  must(files->write({&page, 1}));
  EXPECT_EQ(checks, 1);
  EXPECT_FALSE(must(files->absent()->is_absent(kPage)));
}

TEST(ANewPatchFile, HasItsNameSyncedBeforeItCounts) {
  TestStorage node({.cache_bytes = 64 * kMiB, .redo_time = 1h});
  std::atomic<int> spills = 0;
  const SyncWatch watch("checkpoint.planned", "checkpoint.patches_written",
                        [&](const std::vector<Path>& synced) {
                          if (spills++ > 0) return;
                          EXPECT_THAT(synced, Contains(Path("patches")));
                        });
  node.lead();
  std::mt19937_64 random(1);
  touch_pages(*node.cache, random, {PageId{0}, 600}, 3000);
  ASSERT_TRUE(node.log->saved().wait(node.log->end()));
  must(node.cache->move_redo_pointer());
  EXPECT_GT(spills, 0);
}

// A checkpoint covers every record that has a place, and finds their pages by that mark.
TEST(AChangedPage, IsDirtyBeforeItsRecordHasAPlace) {
  TestStorage node({.cache_bytes = 64 * kMiB, .redo_time = 1h});
  node.lead();
  Log& log = *node.log;
  const PagePin pin = must(node.cache->pin_new(kPage));

  // Nothing is flushed past this, so the buffer fills, and a writer then stops as soon as it has its place.
  const Reservation hole = log.reserve(0, 0);
  const Bytes padding(kMaxRecordBytes / 2, 'p');
  std::vector<std::jthread> writers;
  const auto take_place = [&](const std::function<void()>& write) {
    const Lsn end = log.end();
    writers.emplace_back(write);
    while (log.end() == end) std::this_thread::yield();
  };
  while (log.end() < hole.end + 16 * kMiB)
    take_place([&] { (void)log.append(RecordKind::kRestorePoint, padding); });
  EXPECT_FALSE(pin.frame().dirty());
  take_place([&] { must(start_page(*node.cache, kPage, "a payment")); });
  EXPECT_TRUE(pin.frame().dirty());
  log.fill(hole, RecordKind::kRestorePoint, {}, [](char*) {});
}

}  // namespace
}  // namespace tideline
