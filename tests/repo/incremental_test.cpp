#include <gmock/gmock.h>

#include "repo/archive/archive_index.h"
#include "repo/backup/backup_pages.h"
#include "repo/backup/manifest.h"
#include "repo/fixture.h"
#include "repo/restore/verify.h"

namespace tideline::repo {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// A node that has lost track of what changed.
class ForgetfulSource final : public PageSource {
 public:
  explicit ForgetfulSource(PageSource& real) : real_(real) {}
  Result<CopyStart> begin(Lsn at_least) override { return real_.begin(at_least); }
  Result<std::vector<PageRange>> changed_since(Lsn /*since*/) override {
    return std::vector<PageRange>{{PageId{0}, kPages / 2}};
  }
  Result<Lsn> read(std::span<const PageId> pages, ByteSpan into) override { return real_.read(pages, into); }
  Result<std::vector<Digest>> digest(PageRange range) override { return real_.digest(range); }

 private:
  PageSource& real_;
};

class Incremental : public testing::Test {
 protected:
  void SetUp() override {
    shard.commit_many(300);
    shard.back_up({.id = "full"});
    end = shard.commit_many(300);
  }

  void back_up_from(const BackupSource& source) const {
    const auto runner = BackupRunner::create(shard.repository, source, kSmallPieces);
    must(runner->start({.id = "child", .incremental = true}));
    CHECK(must(runner->wait("child", {})).phase == Phase::kComplete);
  }

  // 0.3.0 writes the same objects, but for the mark.
  void back_up_forgetfully_as_0_3_0() const {
    const ArmedFault unmark("backup.after_plan",
                            [&] { return remove_file(shard.root() / "backups/child/exact"); });
    ForgetfulSource source(shard.first.cache->source());
    back_up_from({.pages = &source});
  }

  [[nodiscard]] std::vector<std::string> problems() const {
    Progress progress;
    const VerifyRequest request{.restore = {2 * kMiB, 2}, .work_dir = shard.dir.path() / "copy"};
    return must(verify(shard.repository, request, progress, {})).problems;
  }

  Shard shard;
  Lsn end;
};

TEST_F(Incremental, LetsNoFreePageComeBackAsItsParentHasIt) {
  const Lsn since = *shard.listed("full").start;
  back_up_from(
      {.pages = &shard.first.cache->source(), .free_pages = [&](PageSource& source, std::uint64_t count) {
         FreePages changed;
         for (const PageSource::Digest& page : must(source.digest({PageId{0}, count})))
           changed.by_number.push_back(page.position > since);
         return changed;
       }});
  EXPECT_EQ(must(shard.plan()).backups.size(), 2);
  EXPECT_TRUE(shard.restores({}, end));
  EXPECT_THAT(problems(), ElementsAre());
}

TEST_F(Incremental, OfMostPagesSparesARestoreTheOlderOnes) {
  shard.back_up({.id = "child", .incremental = true});
  end = shard.commit_many(600);
  shard.back_up({.id = "grandchild", .incremental = true});
  std::atomic<std::size_t> pieces = 0;
  const ArmedFault count("restore.piece", [&]() -> Result<> {
    ++pieces;
    return {};
  });
  EXPECT_TRUE(shard.restores({}, end));
  // Only half of the last slice is in use, so it takes all three backups.
  EXPECT_EQ(pieces, keys_in(shard.root(), "grandchild/pages").size() + 2);
}

TEST_F(Incremental, IsFilledUpWithBlanksForFreePages) {
  const Lsn since = *shard.listed("full").start;
  back_up_from({.pages = &shard.first.cache->source(), .free_pages = [](PageSource&, std::uint64_t count) {
                  return FreePages{std::vector<bool>(count, true)};
                }});
  BackupPages pages(*shard.repository, {});
  must(pages.add("child"));
  constexpr PageRange kBusySlices{PageId{0}, kPages / 32 * 32};
  const auto live = must(shard.first.cache->source().digest(kBusySlices));
  std::uint64_t count = 0;
  must(pages.base({}).read(kBusySlices, [&](const PageBuffer& held) {
    const Lsn position = live[number_of(held.id)].position;
    EXPECT_EQ(page_position(held.page), position > since ? position : Lsn());
    ++count;
  }));
  EXPECT_EQ(count, kBusySlices.count);
}

TEST_F(Incremental, ThatLacksAChangeFailsVerification) {
  ForgetfulSource source(shard.first.cache->source());
  back_up_from({.pages = &source});
  EXPECT_THAT(problems(), ElementsAre(HasSubstr("backups/child lacks the change to page")));
  EXPECT_TRUE(shard.restores({}, end));
}

TEST_F(Incremental, OfAnEarlierReleaseGivesWayToTheLog) {
  back_up_forgetfully_as_0_3_0();
  EXPECT_TRUE(shard.restores({}, end));
  EXPECT_TRUE(shard.restores({.backup = "child"}, end));
  EXPECT_THAT(must(shard.plan()).warnings, ElementsAre(HasSubstr("child is an incremental of 0.3.0")));
  EXPECT_THAT(problems(), ElementsAre());
}

TEST_F(Incremental, OfAnEarlierReleaseLeavesNoStalePageInAFolderThatIsReused) {
  shard.archive_all();
  shard.commit(kPages / 2);  // So that the newest log bears the folder out.
  back_up_forgetfully_as_0_3_0();
  const auto pages_after = [&](const RestorePlan& plan, const char* name) {
    const Path folder = shard.dir.path() / name;
    Progress progress;
    must(restore(shard.repository, plan, folder, {.cache_bytes = 2 * kMiB, .threads = 2, .reuse = true},
                 progress, {}));
    return must(read_file(folder / "pages" / "000000.pages")).substr(0, kPages * kPageBytes);
  };
  const RestorePlan plan = must(shard.plan());
  RestorePlan trusting = plan;  // As 0.3.0 made it.
  trusting.backups.push_back(shard.listed("child"));
  trusting.replay_start = *trusting.backups.back().start;
  const Bytes right = pages_after(plan, "fresh");
  ASSERT_FALSE(pages_after(trusting, "reused") == right);
  EXPECT_TRUE(pages_after(plan, "reused") == right);
}

TEST_F(Incremental, OfAnEarlierReleaseIsRefusedWithoutThatLog) {
  back_up_forgetfully_as_0_3_0();
  shard.commit_many(5);
  shard.archive_all();
  ArchiveIndex archive = must(ArchiveIndex::open_timeline(*shard.repository, 0, {}));
  const auto chunk = must(archive.covering(shard.listed("full").end));
  const std::string start = fmt::format("/{:016x}-", chunk.value().start.offset());
  for (const std::string& key : chunks_in(shard.root())) {
    if (key.substr(key.rfind('/')).starts_with(start)) must(remove_file(shard.root() / key));
  }
  EXPECT_TRUE(fails_with(shard.plan({.backup = "child"}), ErrorCode::kCorrupt));
}

TEST_F(Incremental, OfAnEarlierReleaseIsNotBuiltOn) {
  back_up_forgetfully_as_0_3_0();
  end = shard.commit_many(5);
  EXPECT_EQ(shard.back_up({.incremental = true}).parent, "");
  EXPECT_TRUE(shard.restores({}, end));
}

}  // namespace
}  // namespace tideline::repo
