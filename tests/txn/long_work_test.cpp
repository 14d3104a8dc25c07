// What a large transaction, or a long queue, costs others.
#include <random>

#include "runtime/fixture.h"
#include "runtime/holds.h"
#include "txn/fixture.h"

namespace tideline::txn {
namespace {

class LongWorkTest : public TransactionTest {
 protected:
  // Whether it was made to step aside.
  static bool takes_turns(const std::function<void()>& work) {
    bool moved = false;
    on_light_tasks(1, [&](std::size_t) {
      const pid_t home = gettid();
      begin_request(false);
      work();
      moved = gettid() != home;
    });
    return moved;
  }
};

TEST_F(LongWorkTest, AScanThatFindsNothingTakesTurns) {
  Client loader(node);
  Client reader(node);
  for (std::uint64_t row = 0; row < 20'000; ++row)
    must(loader.insert(table, numbered_key(row), Bytes(200, 'x')));
  EXPECT_TRUE(takes_turns([&] {
    for (int scans = 0; scans < 100; ++scans) EXPECT_EQ(reader.all(table).size(), 2);
  }));
}

TEST_F(LongWorkTest, ARowThatALostJobUpdatedOftenIsCheapToReadAndToWrite) {
  {
    Client job(node);
    for (int write = 0; write < 20'000; ++write)
      must(job.set(table, "a", Bytes(300, static_cast<char>(write))));
    Client other(node);
    must(other.set(table, "b", "3"));
    other.commit();
    ASSERT_TRUE(node.storage.log->saved().wait(node.storage.log->end()));
    must(node.storage.cache->checkpoint());
  }
  node.restart();
  const std::uint64_t read_before = node.storage.cache->statistics().pages_read;
  const Lsn logged_before = node.storage.log->end();
  Client payer(node);
  EXPECT_EQ(payer.get(table, "a"), "1");
  must(payer.append(table, "a", "+5"));
  payer.commit();
  EXPECT_EQ(payer.get(table, "a"), "1+5");
  EXPECT_LT(node.storage.cache->statistics().pages_read - read_before, node.used_pages() / 4);
  EXPECT_LT(node.storage.log->end(), logged_before + 16 * kKiB);
}

TEST_F(LongWorkTest, NoShortcutLeadsPastACommitBetweenTwoHolds) {
  for (int round = 0; round < 30; ++round) {
    Client job(node);
    must(job.set(table, "b", "job"));
    const Savepoint savepoint = job.txn.savepoint();
    for (int write = 0; write < 300; ++write) must(job.set(table, "a", "undone"));
    must(job.txn.rollback_to(savepoint));
    Client other(node);
    const Bytes committed = std::to_string(round);
    must(other.set(table, "a", committed));
    other.commit();
    for (int write = 0; write < 300; ++write) must(job.set(table, "a", "open"));
    EXPECT_EQ(other.get(table, "a"), committed);
    job.txn.rollback();
    must(other.append(table, "a", "!"));
    EXPECT_EQ(other.get(table, "a"), committed + "!");
  }
}

TEST_F(LongWorkTest, ALongRollbackToASavepointStopsAndBarsACommit) {
  Client loader(node);
  const Savepoint savepoint = loader.open().savepoint();
  for (std::uint64_t row = 0; row < 2000; ++row)
    must(loader.insert(table, numbered_key(row * 7919 % 2003), ""));
  loader.txn.cancel();
  EXPECT_TRUE(fails_with(loader.txn.rollback_to(savepoint), ErrorCode::kCancelled));
  EXPECT_TRUE(fails_with(loader.txn.commit(), ErrorCode::kConflict));
  EXPECT_EQ(Client(node).all(table).size(), 2);
}

TEST_F(LongWorkTest, ALongQueueForATableEmptiesCheaply) {
  constexpr std::size_t kSessions = 1500;
  Client reader(node);
  must(reader.open().lock_table(7, LockMode::kRead));
  std::atomic<std::size_t> arrived = 0;
  std::size_t served = 0;  // Guarded by the table's lock.
  const Duration before = processor_time();
  on_light_tasks(kSessions + 1, [&](std::size_t index) {
    if (index == kSessions) {
      while (arrived < kSessions) sleep_for(1ms);
      return reader.commit();
    }
    Client client(node);
    ++arrived;
    must(client.open().lock_table(7, LockMode::kExclusive));
    const std::size_t seen = served;
    yield_task();
    served = seen + 1;
  });
  EXPECT_EQ(served, kSessions);
  EXPECT_LT(processor_time() - before, 50 * kLongHold);
}

class ShortPatienceTest : public TransactionTest {
 protected:
  ShortPatienceTest() : TransactionTest(200us) {}
};

TEST_F(ShortPatienceTest, TableLocksOfAllModesExcludeAsTheyShould) {
  constexpr std::array<std::string_view, 4> kConflicts = {"...X", "..XX", ".X.X", "XXXX"};
  static constexpr std::array kModes{LockMode::kRead, LockMode::kWrite, LockMode::kBlockWrites,
                                     LockMode::kExclusive};
  std::array<std::array<std::atomic<int>, 4>, 2> held{};
  on_light_tasks(24, [&](std::size_t index) {
    std::minstd_rand random(index + 1);
    Client client(node);
    for (int round = 0; round < 100; ++round, client.txn.rollback()) {
      for (std::uint64_t other = 0; other < 40 * (index % 2); ++other)
        must(client.open().lock_table(100 + other, LockMode::kRead));
      const std::size_t which = random() % 2;
      const auto mode = static_cast<std::uint8_t>(random() % 3 == 0 ? random() % 4 : random() % 2);
      must(client.open().lock_table(7 + 1024 * which, kModes[mode]));
      ++held[which][mode];
      for (std::size_t other = 0; other < 4; ++other)
        EXPECT_TRUE(kConflicts[mode][other] != 'X' || held[which][other] == (other == mode ? 1 : 0));
      sleep_for(random() % 4 * 100us);
      --held[which][mode];
    }
  });
}

}  // namespace
}  // namespace tideline::txn
