// Histories and records, checked against simple models and with seeded damage.
#include <algorithm>

#include "log/fixture.h"

namespace tideline {
namespace {

constexpr std::uint64_t kPositions = 40;

TEST(History, ForksWhereTheTimelinesOfTwoLogsFirstDiffer) {
  std::mt19937_64 random(1);
  std::vector<History> histories{History().branch({1, 1}, {})};
  for (int i = 0; i < 60; ++i) {
    // Numbers repeat, as when two promotions race.
    const History& parent = histories[random() % histories.size()];
    histories.push_back(parent.branch({parent.newest().number + 1, random()}, Lsn(random() % kPositions)));
  }
  for (const History& ours : histories) {
    EXPECT_EQ(must(History::decode(ours.encode())), ours);
    for (const History& theirs : histories) {
      Lsn fork;
      while (fork <= Lsn(kPositions) && ours.timeline_from(fork) == theirs.timeline_from(fork))
        fork = fork + 1;
      ASSERT_EQ(ours.fork_from(theirs), fork > Lsn(kPositions) ? Lsn::max() : fork);
    }
  }
}

TEST(History, ARecordThatEndsAtABranchBelongsToTheOlderTimeline) {
  const History history = History().branch({1, 11}, {}).branch({2, 22}, Lsn(100));
  EXPECT_EQ(history.timeline_until({}), Timeline{});
  EXPECT_EQ(history.timeline_until(Lsn(100)).number, 1);
  EXPECT_EQ(history.timeline_from(Lsn(100)).number, 2);
}

TEST(History, DecodesDamagedBytesToAnErrorOrAnOrderedHistory) {
  std::mt19937_64 random(2);
  const Bytes good =
      History().branch({1, 11}, {}).branch({2, 22}, Lsn(100)).branch({3, 33}, Lsn(999)).encode();
  for (int i = 0; i < 20'000; ++i) {
    Bytes bytes = good.substr(0, i % 4 == 0 ? 1 + random() % good.size() : good.size());
    bytes[random() % bytes.size()] = static_cast<char>(random());
    if (const auto history = History::decode(bytes)) {
      ASSERT_TRUE(std::ranges::is_sorted(history->entries(), {}, &History::Entry::start));
    }
  }
}

struct Sample {
  explicit Sample(std::mt19937_64& random) {
    for (int i = 0; i < 12; ++i) {
      const Bytes note(i % 3 == 0 ? 1020 + random() % 6 : random() % 3, 'n');
      const Bytes edits(random() % 40, 'e');
      const std::size_t at = bytes.size();
      bytes.resize(at + record_bytes(note.size(), edits.size()));
      encode_record(ByteSpan(bytes).subspan(at), start + at, history.newest(), RecordKind::kCommit, note,
                    [&](char* out) { store_raw(out, edits); });
    }
  }

  Lsn start{12345};
  History history = History().branch({1, 11}, {});
  Bytes bytes;
};

TEST(Record, AnyDamageEndsTheIntactPrefixBeforeItsRecord) {
  std::mt19937_64 random(3);
  Sample sample(random);
  const Bytes good = sample.bytes;
  ASSERT_EQ(intact_prefix(good, sample.start, sample.history), good.size());
  for (std::size_t bit = 0; bit < good.size() * 8; ++bit) {
    char& byte = sample.bytes[bit / 8];
    byte = static_cast<char>(byte ^ (1 << (bit % 8)));
    ASSERT_EQ(intact_prefix(sample.bytes, sample.start, sample.history),
              whole_prefix(good.substr(0, bit / 8)));
    byte = good[bit / 8];
  }
}

TEST(Record, VerifiesOnlyAtItsOwnPositionOfItsOwnTimeline) {
  std::mt19937_64 random(4);
  const Sample sample(random);
  for (int i = 0; i < 10'000; ++i) {
    ASSERT_EQ(intact_prefix(sample.bytes, sample.start + (1 + random() % kGiB) * 4096, sample.history), 0);
    ASSERT_EQ(intact_prefix(sample.bytes, sample.start, History().branch({1, random()}, {})), 0);
  }
  const std::size_t some = whole_prefix(sample.bytes.substr(0, 2000));
  for (const std::size_t fork : {some, some + 1}) {
    EXPECT_EQ(intact_prefix(sample.bytes, sample.start, sample.history.branch({2, 22}, sample.start + fork)),
              some);
  }
}

TEST(Record, TheCursorStaysWithinArbitraryBytes) {
  std::mt19937_64 random(5);
  for (int i = 0; i < 20'000; ++i) {
    Bytes bytes(random() % 200, '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random() % 3 == 0 ? random() % 64 : 0); });
    RecordCursor cursor(bytes, {});
    while (const auto record = cursor.next()) {
      ASSERT_EQ(record_bytes(record->payload.size(), record->edits.size()),
                record->end.bytes_since(record->start));
    }
    ASSERT_LE(cursor.position().offset(), bytes.size());
    ASSERT_EQ(intact_prefix(bytes, {}, {}), 0);
  }
}

TEST(Record, ACommitPayloadKeepsItsFields) {
  const CommitPayload note{wall_now(), 1ULL << 40, "summary"};
  Bytes bytes;
  note.encode(bytes);
  const CommitPayload decoded = must(CommitPayload::decode(bytes));
  EXPECT_TRUE(decoded.time == note.time && decoded.transaction == note.transaction &&
              decoded.summary == "summary");
}

}  // namespace
}  // namespace tideline
