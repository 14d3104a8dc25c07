// Reading earlier moments, within the history window.
#include <random>

#include "log/each_record.h"
#include "runtime/fault.h"
#include "txn/fixture.h"

namespace tideline::txn {
namespace {

class PastTest : public testing::Test {
 protected:
  explicit PastTest(Duration window = 24h)
      : node({.history_window = window, .background_clean_up = false}),
        standby({.history_window = window, .background_clean_up = false}) {
    node.lead();
    Client setup(node);
    table = setup.create();
    setup.commit();
    node.clean_up();
  }

  Lsn put(ByteView key, ByteView value) {
    Client writer(node);
    if (!must(writer.set(table, key, value))) must(writer.insert(table, key, value));
    return must(writer.txn.commit());
  }
  Result<Contents> read(TestNode& on, const Moment& moment) const {
    Client reader(on);
    TRY(reader.open().go_back_to(moment));
    return read_all(reader.txn, reader.statement(), table);
  }
  void follow() {
    standby.storage.follow(node.storage);
    standby.storage.catch_up_with(node.storage);
  }
  void leave_room_for(std::uint64_t bytes) {
    const Lsn until = node.storage.log->end() + bytes;
    node.storage.log->limit_to({until, until});
  }

  TestNode node;
  TestNode standby;
  TreeId table{};
};

// Two writers overlap, and a third of their transactions roll back. Some rows are busy enough for shortcuts.
TEST_F(PastTest, EveryCommitReadsBackOnEitherNodeAndAfterAFailover) {
  std::mt19937 random(7);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::map<Lsn, Contents> states;
  std::array<Client, 2> writers{Client(node), Client(node)};
  for (int step = 0; step < 3000; ++step) {
    const std::size_t who = random() % 2;
    Client& writer = writers.at(who);
    const Bytes key = numbered_key(2 * (random() % 2 == 0 ? 0 : random() % 12) + who);
    const Bytes value = std::to_string(step) + Bytes(random() % 30 == 0 ? 9000 : random() % 200, 'v');
    if (random() % 8 == 0) {
      must(writer.erase(table, key));
    } else if (!must(writer.set(table, key, value))) {
      must(writer.insert(table, key, value));
    }
    if (const auto end = random() % 12; end == 0) {
      writer.txn.rollback();
    } else if (end < 3) {
      const bool wrote = writer.txn.has_written();
      const Lsn commit = must(writer.txn.commit());
      if (wrote) states[commit] = Client(node).all(table);
    }
    if (random() % 100 == 0) node.clean_up();
  }
  node.clean_up();
  const auto check = [&](TestNode& on) {
    for (Contents before; const auto& [commit, contents] : states) {
      ASSERT_TRUE(must(read(on, commit)) == contents) << commit.to_string();
      ASSERT_TRUE(must(read(on, Lsn(commit.bytes_since(Lsn(1))))) == before) << commit.to_string();
      before = contents;
    }
  };
  check(node);
  follow();
  check(standby);
  standby.lead();
  standby.clean_up();
  check(standby);
}

TEST_F(PastTest, ATimeMeansTheCommitsBeforeTheFirstLaterOne) {
  Log& log = *node.storage.log;
  const Lsn start = log.end();
  for (int value = 0; value < 1500; ++value) {  // Their list has several pieces.
    put("a", std::to_string(value));
    for (const WallTime time = wall_now(); wall_now() == time;) yield_task();
  }
  node.clean_up();
  int value = 0;
  must(for_each_record(log, start, log.end(), [&](const Record& record) -> Result<> {
    if (record.kind != RecordKind::kCommit) return {};
    const WallTime time = TRY(CommitPayload::decode(record.payload)).time;
    EXPECT_EQ(must(read(node, time - 1us))["a"], value == 0 ? "" : std::to_string(value - 1));
    EXPECT_EQ(must(read(node, time))["a"], std::to_string(value++));
    return {};
  }));
  EXPECT_EQ(value, 1500);
  EXPECT_TRUE(fails_with(read(node, wall_now() + 1h), ErrorCode::kInvalid));
  EXPECT_TRUE(fails_with(read(node, wall_now() - 1h), ErrorCode::kInvalid));
}

TEST_F(PastTest, ATimeShowsEveryCommitThatBearsItThoughWritersRace) {
  constexpr int kWriters = 8;
  constexpr int kCommitsEach = 500;
  Log& log = *node.storage.log;
  const Lsn start = log.end();
  std::vector<std::future<void>> writers(kWriters);
  for (int writer = 0; writer < kWriters; ++writer) {
    writers[writer] = std::async(std::launch::async, [this, writer] {
      Client client(node);
      for (int value = 0; value < kCommitsEach; ++value) {
        must(client.insert(table, numbered_key(writer * kCommitsEach + value), ""));
        client.commit();
      }
    });
  }
  writers.clear();
  node.clean_up();
  int missed = 0;
  must(for_each_record(log, start, log.end(), [&](const Record& record) -> Result<> {
    if (record.kind != RecordKind::kCommit) return {};
    Client reader(node);
    TRY(reader.open().go_back_to(TRY(CommitPayload::decode(record.payload)).time));
    if (reader.statement().position() < record.end) ++missed;
    return {};
  }));
  EXPECT_EQ(missed, 0);
}

TEST_F(PastTest, ATimeIsNotAnsweredWhileACommitMayYetBearIt) {
  put("a", "1");
  const WallTime time = wall_now();
  std::atomic<int>& stamping = node.database->parts().counters[0].stamping;
  ++stamping;
  EXPECT_TRUE(fails_with(read(node, time), ErrorCode::kInvalid));
  --stamping;
  EXPECT_EQ(must(read(node, time))["a"], "1");
}

TEST_F(PastTest, ATimeThatTheClockPassedTwiceIsRefused) {
  Bytes ahead;
  CommitPayload{wall_now() + 1h}.encode(ahead);
  node.storage.log->append(RecordKind::kCommit, ahead);
  node.clean_up();
  const Lsn commit = put("a", "1");
  node.clean_up();
  EXPECT_TRUE(fails_with(read(node, wall_now()), ErrorCode::kInvalid));
  EXPECT_EQ(must(read(node, commit))["a"], "1");
}

TEST_F(PastTest, ANameMustMeanOnePoint) {
  put("a", "1");
  node.storage.log->append(RecordKind::kRestorePoint, "before");
  put("a", "2");
  EXPECT_EQ(must(read(node, "before"))["a"], "1");
  node.storage.log->append(RecordKind::kRestorePoint, "before");
  node.clean_up();
  EXPECT_TRUE(fails_with(read(node, "before"), ErrorCode::kInvalid));
}

TEST_F(PastTest, ARestartListsWhatACutShortRoundLeft) {
  const Lsn first = put("a", "1");
  {
    const ArmedFault fault("txn.history.before_closing", [] { return fail(ErrorCode::kIo, "cut short"); });
    EXPECT_FALSE(node.database->clean_up());
  }
  const Lsn second = put("a", "2");
  ASSERT_TRUE(node.storage.log->saved().wait(put("a", "3")));
  node.restart();
  node.clean_up();
  const Lsn fourth = put("a", "4");
  put("a", "5");
  EXPECT_EQ(must(read(node, first))["a"], "1");
  EXPECT_EQ(must(read(node, second))["a"], "2");
  EXPECT_EQ(must(read(node, fourth))["a"], "4");
}

TEST_F(PastTest, LogIsKeptUntilItsCommitsAreListed) {
  Log& log = *node.storage.log;
  log.retention().set_archived(Lsn::max());
  const Lsn commit = put("a", "1");
  EXPECT_LT(log.retention().deletable(log.end()), commit);
  node.clean_up();
  EXPECT_GE(log.retention().deletable(log.end()), commit);
}

TEST_F(PastTest, TheWindowGivesWayBeforeWritesAreRefused) {
  const Lsn first = put("a", "1");
  for (char fill = 'a'; fill < 'z'; ++fill) put("a", Bytes(100 * kKiB, fill));
  node.clean_up();
  follow();
  Client here(node);
  Client there(standby);
  must(here.open().go_back_to(first));
  must(there.open().go_back_to(first));
  const std::uint64_t pages = node.used_pages();

  leave_room_for(2 * kMiB);
  put("a", "2");
  node.clean_up();
  EXPECT_TRUE(fails_with(read(node, first), ErrorCode::kInvalid));
  EXPECT_TRUE(node.database->history_start().value_or(HistoryStart()).short_of_room);
  EXPECT_EQ(here.get(table, "a"), "1");

  here.txn.rollback();
  node.clean_up();
  EXPECT_LT(node.used_pages() + 250, pages);
  standby.storage.catch_up_with(node.storage);
  EXPECT_TRUE(fails_with(read_all(there.txn, there.statement(), table), ErrorCode::kSnapshotTooOld));
  EXPECT_TRUE(fails_with(read(standby, first), ErrorCode::kInvalid));
}

class ShortWindowTest : public PastTest {
 protected:
  ShortWindowTest() : PastTest(1us) {}
};

TEST_F(ShortWindowTest, WhatLeavesTheWindowIsRefusedAndFreed) {
  const std::uint64_t pages = node.used_pages();
  const Lsn first = put("a", Bytes(100 * kKiB, 'a'));
  for (int value = 0; value < 5000; ++value) put("a", std::to_string(value));
  const Lsn last = put("a", "last");
  node.clean_up();
  EXPECT_TRUE(fails_with(read(node, first), ErrorCode::kInvalid));
  EXPECT_EQ(must(read(node, last))["a"], "last");
  EXPECT_EQ(node.used_pages(), pages);
}

}  // namespace
}  // namespace tideline::txn
