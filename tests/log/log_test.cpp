#include <thread>

#include "log/fixture.h"

namespace tideline {
namespace {

TEST(Log, KeepsWhatConcurrentWritersAppendInTheirOrder) {
  LogNode node;
  const Lsn first = must(node.log->start_timeline({1, 11}));
  constexpr std::uint32_t kWriters = 16;
  constexpr std::uint32_t kRecords = 3000;
  {
    std::vector<std::jthread> writers;
    for (std::uint32_t writer = 0; writer < kWriters; ++writer) {
      writers.emplace_back([&, writer] {
        for (std::uint32_t i = 0; i < kRecords; ++i) {
          const std::array note{writer, i};
          const bool commit = i % 100 == 0;
          const Lsn end = node.write(Bytes(i % 700, static_cast<char>(i)),
                                     commit ? RecordKind::kCommit : RecordKind::kPages, bytes_of(note));
          if (commit) CHECK(node.log->flushed().wait(end));
        }
      });
    }
  }
  const Lsn end = node.flush();
  const Bytes before = node.contents(first);
  node.reopen();
  EXPECT_EQ(node.log->end(), end);
  EXPECT_TRUE(node.contents(first) == before);

  std::vector<std::uint32_t> next(kWriters);
  RecordCursor cursor(before, first);
  while (const auto record = cursor.next()) {
    const auto [writer, i] = load<std::array<std::uint32_t, 2>>(record->payload.data());
    ASSERT_EQ(i, next[writer]++);
    ASSERT_EQ(record->edits, Bytes(i % 700, static_cast<char>(i)));
  }
  EXPECT_EQ(next, std::vector(kWriters, kRecords));
}

TEST(Log, FlushesNothingPastAnUnfilledReservation) {
  LogNode node;
  const Reservation gap = node.log->reserve(0, 3);
  const Lsn commit = node.log->append(RecordKind::kCommit, "later");
  EXPECT_FALSE(node.log->written().wait(gap.end, now() + 20ms));
  node.log->fill(gap, RecordKind::kPages, {}, "gap");
  EXPECT_TRUE(node.log->flushed().wait(commit));
}

TEST(Log, ReadsStopAtTheLastRecordWithinTheLimit) {
  LogNode node;
  const Lsn first = node.write("first");
  const Lsn second = node.write("second");
  ASSERT_EQ(node.flush(), second);
  std::mt19937_64 random(1);
  Bytes buffer(kMaxRecordBytes, '\0');
  for (const char* source : {"ring", "disk"}) {
    SCOPED_TRACE(source);
    EXPECT_EQ(must(node.log->read({}, Lsn(second.offset() - 1), buffer)), first.offset());
    EXPECT_EQ(must(node.log->read(first, Lsn(second.offset() - 1), buffer)), 0);
    EXPECT_EQ(must(node.log->read(node.log->end(), Lsn::max(), buffer)), 0);
    node.write_random(6 * kMiB, random);
  }
}

TEST(Log, CarriesTheLargestRecordAndLongNotes) {
  LogNode node;
  const Bytes note(5000, 'n');
  const Bytes edits(kMaxRecordBytes - record_bytes(note.size(), 0), 'e');
  for (int i = 0; i < 40; ++i) node.write(edits, RecordKind::kCommit, note);
  const Lsn end = node.flush();
  node.reopen();
  const Bytes all = node.contents();
  RecordCursor cursor(all, {});
  while (const auto record = cursor.next()) ASSERT_TRUE(record->payload == note && record->edits == edits);
  EXPECT_EQ(cursor.position(), end);
}

TEST(Log, ReceivesOnlyIntactRecordsOfItsHistoryAtItsEnd) {
  LogNode primary;
  LogNode standby;
  std::mt19937_64 random(2);
  must(primary.log->start_timeline({1, 11}));
  const Lsn end = primary.write_random(7 * kMiB, random);
  Bytes all = primary.contents();

  EXPECT_TRUE(fails_with(standby.log->receive({}, all), ErrorCode::kCorrupt));
  must(standby.log->adopt(primary.log->history()));
  EXPECT_TRUE(fails_with(standby.log->receive(Lsn(8), all), ErrorCode::kInvalid));
  all[all.size() / 2] ^= 1;
  EXPECT_TRUE(fails_with(standby.log->receive({}, all), ErrorCode::kCorrupt));
  all[all.size() / 2] ^= 1;
  const Lsn taken = standby.log->end();
  EXPECT_LE(taken.offset(), all.size() / 2);
  must(standby.log->receive(taken, ByteView(all).substr(taken.offset())));
  EXPECT_EQ(standby.flush(), end);
  standby.reopen();
  EXPECT_TRUE(standby.contents() == all);
}

TEST(Log, WhatWasCutNeverComesBack) {
  LogNode node;
  must(node.log->start_timeline({1, 11}));
  const Lsn fork = node.write("kept");
  for (int i = 0; i < 1000; ++i) node.write(Bytes(4096 - record_bytes(0, 0), 'x'));
  (void)node.flush();
  node.log->saved().raise(fork);
  const History next = node.log->history().branch({2, 22}, fork);
  must(node.log->adopt(next));
  EXPECT_EQ(node.log->flushed().get(), fork);
  node.reopen();
  EXPECT_EQ(node.log->end(), fork);
  EXPECT_EQ(node.log->history(), next);

  // The same size as the record that it replaces, so that it ends where a leftover begins.
  const Lsn end = node.write(Bytes(4096 - record_bytes(0, 0), 'x'));
  ASSERT_EQ(node.flush(), end);
  node.reopen();
  EXPECT_EQ(node.log->end(), end);
}

TEST(Log, RefusesToCutBelowTheCeiling) {
  LogNode node;
  const Lsn fork = must(node.log->start_timeline({1, 11}));
  const Lsn end = node.write("on disk");
  ASSERT_EQ(node.flush(), end);
  must(node.control->update([&](ControlState& state) { state.ceiling = end; }));
  EXPECT_TRUE(fails_with(node.log->adopt(node.log->history().branch({2, 22}, fork)), ErrorCode::kInvalid));
  EXPECT_EQ(node.log->end(), end);
}

TEST(Log, NeverStartsOneTimelineTwice) {
  LogNode node;
  must(node.log->start_timeline({1, 11}));
  node.reopen();
  EXPECT_TRUE(fails_with(node.log->start_timeline({1, 11}), ErrorCode::kInvalid));
}

TEST(Log, RestartsAnywhere) {
  LogNode node;
  std::mt19937_64 random(3);
  std::uint64_t number = 0;
  for (const Lsn start : {Lsn(5 * kGiB + 123), Lsn(777), Lsn(1000)}) {
    node.write_random(kMiB, random);
    ++number;
    must(node.log->restart_at(start, History().branch({number, number}, {})));
    EXPECT_EQ(node.log->saved().get(), start);
    node.reopen();
    EXPECT_EQ(node.log->end(), start);
    const Lsn end = node.write_random(kMiB, random);
    node.reopen();
    EXPECT_EQ(node.contents(start).size(), end.bytes_since(start));
    Bytes buffer(kMaxRecordBytes, '\0');
    EXPECT_TRUE(fails_with(node.log->read({}, Lsn::max(), buffer), ErrorCode::kNotFound));
  }
}

}  // namespace
}  // namespace tideline
