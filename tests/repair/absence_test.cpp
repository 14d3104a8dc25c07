#include <algorithm>

#include "repair/log_excerpt.h"
#include "repair/plan.h"
#include "support/support.h"

namespace tideline {
namespace {

constexpr std::uint64_t kPagesInAGiB = kGiB / 8192;

// A thousand payments.
constexpr LogSample kWithReceipts{
    .bytes = 8'200'000, .cleared_pages = 1000, .edits = 9000, .edit_bytes = 800'000};
constexpr LogSample kWithout{.bytes = 1'000'000, .cleared_pages = 20, .edits = 9000, .edit_bytes = 800'000};

bool goes_by_pages(const Absence& absence, std::uint64_t missed, std::uint64_t own, std::uint64_t cache) {
  const CatchUpCosts costs = costs_of(absence, missed, own, cache);
  return costs.by_pages < costs.by_log;
}

TEST(Absence, AtPeakTheLogIsLessThanThePagesThatItChanges) {
  EXPECT_FALSE(goes_by_pages({6 * kPagesInAGiB, kWithReceipts}, 3 * kGiB, 2 * kGiB, 2 * kGiB));
  EXPECT_FALSE(goes_by_pages({90 * kPagesInAGiB, kWithReceipts}, 18 * kGiB, 2 * kGiB, 64 * kGiB));
}

TEST(Absence, PagesWinOnceTheLogOutgrowsThem) {
  EXPECT_TRUE(goes_by_pages({8 * kPagesInAGiB, kWithReceipts}, 18 * kGiB, 2 * kGiB, 64 * kGiB));
}

TEST(Absence, PagesWinWhereReplayWouldVisitThemOverAndOver) {
  const Absence absence{kPagesInAGiB / 2, kWithout};
  EXPECT_TRUE(goes_by_pages(absence, 200 * kMiB, 0, 32 * kMiB));
  EXPECT_FALSE(goes_by_pages(absence, 200 * kMiB, 0, kGiB));
}

TEST(Absence, IsSurveyedOnlyWhereThatCostsLittleBesideTheLog) {
  const History history = History().branch({1, 11}, Lsn());
  const auto surveys = [&](std::uint64_t missed, std::uint64_t database_gib) {
    const Lsn end(100 + missed);
    return worth_surveying(
        {.state = {.history = history, .page_count = database_gib * kPagesInAGiB},
         .log_end = Lsn(100),
         .primary = {.history = history, .log_end = end, .saved = end, .needed_by_others = end},
         .cache_bytes = 2 * kGiB,
         .redo_distance = 2 * kGiB});
  };
  EXPECT_FALSE(surveys(100 * kMiB, 10));
  EXPECT_TRUE(surveys(3 * kGiB, 10));
  EXPECT_FALSE(surveys(3 * kGiB, 2000));
  EXPECT_TRUE(surveys(18 * kGiB, 2000));
}

TEST(LogExcerpt, FindsTheWholeRecordsOfAnyStretch) {
  constexpr Timeline kTimeline{1, 11};
  const History history = History().branch(kTimeline, Lsn());
  Bytes log;
  std::vector<std::size_t> boundaries{0};
  for (std::size_t i = 0; i < 20; ++i) {
    // Each note holds earlier records, which are whole but out of place.
    const Bytes note = log.substr(0, i * 7);
    log.resize(log.size() + record_bytes(note.size(), 0));
    encode_record(ByteSpan(log).subspan(boundaries.back()), Lsn(boundaries.back()), kTimeline,
                  RecordKind::kRestorePoint, note, [](char*) {});
    boundaries.push_back(log.size());
  }
  for (std::size_t from = 0; from < log.size() / 2; ++from) {
    const LogExcerpt excerpt =
        LogExcerpt::within(ByteView(log).substr(from, log.size() - from - 1), Lsn(from), history);
    ASSERT_EQ(excerpt.start, Lsn(*std::ranges::lower_bound(boundaries, from)));
    ASSERT_EQ(excerpt.end(), Lsn(boundaries[boundaries.size() - 2]));
  }
}

}  // namespace
}  // namespace tideline
