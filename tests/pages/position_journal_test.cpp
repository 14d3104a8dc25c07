// Versions that are scattered, and so reach their file by way of the journal.
#include <random>

#include "pages/position_file.h"
#include "runtime/fault.h"
#include "support/support.h"

namespace tideline {
namespace {

using Versions = std::vector<PageVersion>;

class ScatteredVersions : public testing::Test {
 protected:
  static constexpr std::size_t kPages = 40'000;

  ScatteredVersions() { reopen(); }

  void reopen() {
    positions_ = must(PositionFile::open(dir_.path()));
    must(positions_->grow(kPages));
  }
  // Half of them go to a few pages, so that an entry that is replayed out of turn shows.
  void change(std::size_t count) {
    for (; count > 0; --count) {
      const std::size_t page = count % 2 == 0 ? random_() % kPages : random_() % 20 * 1999;
      model_[page] = {Lsn(random_() >> 8), true, random_() % 8 == 0};
      must(model_[page].hole ? positions_->record_hole(PageId{page}, model_[page].position)
                             : positions_->record(PageId{page}, model_[page].position));
    }
  }
  Versions versions() {
    Versions all(kPages);
    must(positions_->read(PageId{0}, all));
    return all;
  }

  ScratchDir dir_;
  std::mt19937_64 random_{1};
  Versions model_{kPages};
  std::unique_ptr<PositionFile> positions_;
};

TEST_F(ScatteredVersions, CostNoBlockOfTheirFileAtFirst) {
  const Bytes before = must(read_file(dir_.path() / "positions.1"));
  change(100);
  must(positions_->sync());
  EXPECT_TRUE(must(read_file(dir_.path() / "positions.1")) == before);
  reopen();
  EXPECT_TRUE(versions() == model_);
}

TEST_F(ScatteredVersions, OutliveManyGenerationsOfABoundedJournal) {
  for (int round = 0; round < 60; ++round) {
    change(round % 20 == 19 ? 5000 : 600);  // That is more than the journal takes.
    must(positions_->sync());
    if (round % 3 != 0) continue;
    reopen();
    ASSERT_TRUE(round % 2 != 0 || versions() == model_) << round;  // Else the pass meets unread chunks.
  }
  EXPECT_LT(must(examine(dir_.path() / "position-changes.odd")).bytes, 2 * kPages + kKiB);
}

TEST_F(ScatteredVersions, OutliveAnyFileOfTheJournalGoingBackInTime) {
  for (int round = 0; round < 16; ++round) {
    const Path file = dir_.path() / fmt::format("position-changes.{}{}", round % 2 == 0 ? "even" : "odd",
                                                round % 4 < 2 ? "" : ".twin");
    const Bytes older = must(read_file(file));
    for (int step = 0; step <= round / 4 * 2; ++step) {
      change(round == 13 ? 5000 : 900);
      must(positions_->sync());
    }
    must(replace_file(file, older));
    reopen();
    ASSERT_TRUE(versions() == model_) << round;
  }
}

TEST_F(ScatteredVersions, AreStoredOnAFullDisk) {
  must(positions_->take_space(kPages));
  const Path journal = dir_.path() / "position-changes.odd";
  const std::uint64_t had = must(examine(journal)).bytes;
  const ArmedFault full("pages.journal_grow",
                        []() -> Result<> { return fail(ErrorCode::kDiskFull, "full"); });
  change(kPages);
  must(positions_->sync());
  EXPECT_EQ(must(examine(journal)).bytes, had);
  reopen();
  EXPECT_TRUE(versions() == model_);
}

TEST_F(ScatteredVersions, AreOldOrNewAfterASyncThatDidNotEnd) {
  for (const char* point : {"pages.journal_begun", "pages.journal_appended", "pages.versions_stored"}) {
    for (int round = 0; round < 8; ++round) {
      const Versions before = versions();
      change(round == 5 ? 5000 : 1000);
      const ArmedFault crash(point, []() -> Result<> { return fail(ErrorCode::kIo, "crashed"); });
      const bool synced = positions_->sync().has_value();
      reopen();
      const Versions after = versions();
      for (std::size_t page = 0; page < kPages; ++page)
        ASSERT_TRUE(after[page] == model_[page] || (!synced && after[page] == before[page]))
            << point << round;
      model_ = after;
    }
  }
}

}  // namespace
}  // namespace tideline
