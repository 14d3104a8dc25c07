#include <gtest/gtest.h>

#include "log/record.h"

namespace tideline {
namespace {

constexpr Timeline kTimeline{1, 77};
constexpr Lsn kEnd(100'000);

Bytes record_until_end(ByteView edits) {
  Bytes record(record_bytes(0, edits.size()), '\0');
  encode_record(record, Lsn(kEnd.offset() - record.size()), kTimeline, RecordKind::kPages, {},
                [&](char* out) { store_raw(out, edits); });
  return record;
}

TEST(RecordSearch, FindsARecordOfEverySizeByItsEnd) {
  const History history = History().branch(kTimeline, {});
  for (std::size_t size = 0; record_bytes(0, size) <= kMostValueRecordBytes; ++size) {
    const Bytes edits(size, static_cast<char>(size % 37));
    const Bytes bytes = Bytes(size % 3, 'x') + record_until_end(edits);
    const std::optional<Record> found = record_ending_at(bytes, kEnd, history);
    ASSERT_TRUE(found && found->edits == edits && found->end == kEnd) << size;
  }
}

TEST(RecordSearch, TakesNoRecordOfAnotherPlaceOrTimelineAndNoDamagedOne) {
  const History history = History().branch(kTimeline, {});
  Bytes bytes = record_until_end(Bytes(7000, 'v'));
  EXPECT_FALSE(record_ending_at(bytes, kEnd + 1, history));
  EXPECT_FALSE(record_ending_at(bytes, kEnd, History().branch({1, 78}, {})));
  EXPECT_FALSE(record_ending_at(ByteView(bytes).substr(1), kEnd, history));
  bytes[3000] = 'w';
  EXPECT_FALSE(record_ending_at(bytes, kEnd, history));
}

TEST(RecordSearch, SeesARecordThatIsForgedInAValue) {
  EXPECT_FALSE(may_end_with_record(Bytes(7000, 'v')));
  EXPECT_TRUE(may_end_with_record(Bytes(3000, 'v') + record_until_end("forged")));
}

}  // namespace
}  // namespace tideline
