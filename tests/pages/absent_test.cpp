// Pages that a node has yet to fetch.
#include "pages/page_origin.h"
#include "pages/vacant.h"
#include "support/page_load.h"

namespace tideline {
namespace {

constexpr PageRange kAll{PageId{0}, 2000};
constexpr PageId kBlank{1500};
constexpr PageId kVacant{1501};
constexpr PageId kPlain{900};

class FrozenPages final : public PageOrigin {
 public:
  FrozenPages() {
    node.lead();
    for (std::uint64_t page = 0; page < kAll.count; ++page) {
      if (PageId{page} != kBlank) must(start_page(*node.cache, PageId{page}, fmt::format("page {}", page)));
    }
    must(vacate_page(*node.cache, kVacant));
    digests = must(node.cache->source().digest(kAll));
  }

  Result<> read(std::span<const PageId> pages, ByteSpan into, const std::stop_token& stop) override {
    while (hangs && sleep_for(1ms, stop)) {
    }
    if (damaged) return fail(ErrorCode::kCorrupt, "a damaged object");
    TRY(node.cache->source().read(pages, into));
    return {};
  }

  Result<> fill(const Fill& fill, const std::stop_token& stop) override {
    constexpr std::uint64_t kBatchPages = 50;
    const AlignedBuffer buffer(kBatchPages * kPageBytes);
    for (std::uint64_t first = 0; first < kAll.count; first += kBatchPages) {
      std::vector<PageId> ids;
      std::vector<PageBuffer> pages;
      for (PageId id{first}; id < PageId{first + kBatchPages}; id = id + 1) {
        if (!fill.is_wanted(id)) continue;
        pages.push_back({id, buffer.data() + ids.size() * kPageBytes});
        ids.push_back(id);
      }
      // Pages may change between being wanted and being taken.
      while (first >= fills_below) {
        if (!sleep_for(1ms, stop)) return fail(ErrorCode::kStopped, "stopped");
      }
      TRY(read(ids, buffer.span(), stop));
      TRY(fill.take(pages));
    }
    return {};
  }

  TestStorage node;
  std::vector<PageSource::Digest> digests;
  std::atomic<bool> damaged = false;
  std::atomic<bool> hangs = false;
  std::atomic<std::uint64_t> fills_below = 0;
};

class Absent : public testing::Test {
 protected:
  Absent() {
    restore(node_);
    node_.lead();
  }

  void restore(TestStorage& node) const {
    node.close();
    const Log& log = *origin_.node.log;
    must(AbsentPages::begin(*must(Control::open(node.dir.path())), {log.end(), kAll.count}, log.history()));
    node.open();
  }
  void await_whole(const TestStorage& node) {
    origin_.fills_below = kAll.count;
    while (node.cache->statistics().absent_bytes > 0) sleep_for(1ms);
  }

  FrozenPages origin_;
  const PageOptions options_{.cache_bytes = 4 * kMiB, .redo_time = 50ms, .origin = &origin_};
  TestStorage node_{options_};
};

TEST_F(Absent, EveryReaderGetsTheOriginsPages) {
  const AlignedBuffer page(kPageBytes);
  must(node_.cache->source().read({&kPlain, 1}, page.span()));
  EXPECT_EQ(PageSource::Digest::of(page.data()), origin_.digests[number_of(kPlain)]);
  EXPECT_EQ(contents_of(*node_.cache, 100)[99], origin_.digests[99]);
  EXPECT_TRUE(must(node_.cache->source().digest(kAll)) == origin_.digests);
}

TEST_F(Absent, AreNotReadAsEmptyWithoutAnOrigin) {
  node_.close();
  node_.open_log();
  const auto files = must(PageFiles::open(*node_.control, kAll.count));
  const AlignedBuffer page(kPageBytes);
  const PageBuffer read{kPlain, page.data()};
  EXPECT_TRUE(fails_with(files->read({&read, 1}), ErrorCode::kIo));
  EXPECT_TRUE(fails_with(files->read_as_stored({&read, 1}), ErrorCode::kIo));
}

TEST_F(Absent, DamageAtTheOriginIsNotTheNodes) {
  origin_.damaged = true;
  EXPECT_TRUE(fails_with(node_.cache->pin_written(kPlain), ErrorCode::kIo));
  EXPECT_FALSE(node_.cache->damage());
  origin_.damaged = false;
  EXPECT_TRUE(node_.cache->pin_written(kPlain));
}

TEST_F(Absent, AWaitForTheOriginHeedsACancel) {
  origin_.hangs = true;
  const auto check = std::make_shared<const std::function<Result<>()>>(
      [] { return fail(ErrorCode::kCancelled, "cancelled"); });
  Reading::of_this_task().check_interrupt = check;
  EXPECT_TRUE(fails_with(node_.cache->pin(kPlain), ErrorCode::kCancelled));
}

TEST_F(Absent, CountAsChangedOnlySinceBeforeTheOrigin) {
  const Lsn restored_to = origin_.node.log->end();
  must(start_page(*node_.cache, kPlain, "new"));
  EXPECT_EQ(must(node_.cache->source().changed_since(restored_to)), (std::vector<PageRange>{{kPlain, 1}}));
  EXPECT_EQ(must(node_.cache->source().changed_since(Lsn(1))), std::vector{kAll});
}

TEST_F(Absent, TheFillerLeavesAPageThatWasWrittenMeanwhile) {
  must(start_page(*node_.cache, PageId{40}, "new"));
  CHECK(node_.log->saved().wait(node_.log->end()));
  must(node_.cache->checkpoint());
  await_whole(node_);
  node_.crash();
  node_.lead();
  EXPECT_STREQ(ReadLatch(must(node_.cache->pin(PageId{40}))).body(), "new");
}

TEST_F(Absent, NodesEndEqualThroughChangesAndCrashesAndThenNeedNoOrigin) {
  TestStorage standby(options_);
  restore(standby);
  std::mt19937_64 random(1);
  for (std::uint64_t round = 1; round <= 4; ++round) {
    standby.follow(node_);
    origin_.fills_below = round * 300;
    change_pages(*node_.cache, random, kAll, 100);
    standby.crash();
    node_.crash();
    node_.lead();
  }
  standby.follow(node_);
  standby.catch_up_with(node_);
  standby.stop_following();
  const auto expected = must(node_.cache->source().digest(kAll));
  for (const TestStorage* node : {&standby, &node_}) await_whole(*node);
  origin_.damaged = true;
  for (TestStorage* node : {&standby, &node_}) {
    node->crash();
    node->lead();
    EXPECT_TRUE(must(node->cache->source().digest(kAll)) == expected);
  }
}

}  // namespace
}  // namespace tideline
