// Reading under replay, promotion, and transfers from many threads.
#include <random>

#include "runtime/fault.h"
#include "txn/fixture.h"

namespace tideline::txn {
namespace {

class StandbyTest : public TransactionTest {
 protected:
  void follow() {
    standby.storage.follow(node.storage);
    standby.storage.catch_up_with(node.storage);
  }
  void rewrite_and_clean(ByteView value) {
    Client writer(node);
    must(writer.set(table, "a", value));
    writer.commit();
    node.clean_up();
    standby.storage.catch_up_with(node.storage);
  }

  TestNode standby;
};

TEST_F(StandbyTest, ServesOnceFormattedAndRefusesWrites) {
  Client client(standby);
  EXPECT_FALSE(must(standby.database->formatted()));
  EXPECT_TRUE(fails_with(client.open().snapshot(), ErrorCode::kUnavailable));
  follow();
  EXPECT_EQ(client.get(table, "a"), "1");
  EXPECT_TRUE(fails_with(client.set(table, "a", "x"), ErrorCode::kReadOnly));
  EXPECT_TRUE(fails_with(client.txn.create_tree(), ErrorCode::kReadOnly));
  EXPECT_TRUE(fails_with(client.txn.next_value(table, {}), ErrorCode::kReadOnly));
}

TEST_F(StandbyTest, AReportedSnapshotIsKeptAndAnOvertakenOneFails) {
  follow();
  Client reader(standby, Isolation::kRepeatableRead);
  EXPECT_EQ(reader.get(table, "a"), "1");
  node.database->set_standby_horizon(standby.database->oldest_snapshot());
  rewrite_and_clean("x");
  EXPECT_EQ(reader.get(table, "a"), "1");

  node.database->set_standby_horizon(Lsn::max());
  rewrite_and_clean("y");
  EXPECT_TRUE(fails_with(read_all(reader.txn, reader.statement(), table), ErrorCode::kSnapshotTooOld));
}

TEST_F(StandbyTest, LetsGoOfNothingThatASnapshotNeeds) {
  follow();
  const Lsn applied = standby.database->oldest_snapshot();
  EXPECT_EQ(standby.database->let_go_until(Lsn(), Lsn()), applied);
  Client reader(standby, Isolation::kRepeatableRead);
  EXPECT_EQ(reader.get(table, "a"), "1");
  EXPECT_EQ(standby.database->let_go_until(applied + 100, applied + 200), applied);
}

TEST_F(StandbyTest, ASnapshotWaitsForWhatWasLetGoWhileReplayMoves) {
  follow();
  const Lsn goal = node.storage.log->end() + 64 * kKiB;
  EXPECT_EQ(standby.database->let_go_until(Lsn(), goal), goal);
  Client reader(standby, Isolation::kRepeatableRead);
  reader.open().cancel();
  EXPECT_TRUE(fails_with(reader.txn.snapshot(), ErrorCode::kCancelled));
  for (int turn = 0; node.storage.log->end() < goal; ++turn)
    rewrite_and_clean(Bytes(1000, static_cast<char>('a' + turn % 2)));
  EXPECT_TRUE(reader.txn.snapshot());
}

TEST_F(StandbyTest, SaysHowLongAQueryWouldWait) {
  follow();
  const auto delay_after_letting_go = [&](Lsn goal) {
    (void)standby.database->let_go_until(goal, goal);
    return standby.database->statistics().read_delay;
  };
  const Lsn far = node.storage.log->end() + kGiB;
  for (int turn = 0; turn < 2; ++turn) EXPECT_EQ(delay_after_letting_go(far), 0s);
  sleep_for(20ms);
  EXPECT_GE(delay_after_letting_go(far), 20ms);
  EXPECT_EQ(delay_after_letting_go(Lsn()), 0s);
}

TEST_F(StandbyTest, IsUnreadOnlyWithoutASnapshot) {
  follow();
  EXPECT_TRUE(standby.database->unread());
  Client reader(standby, Isolation::kRepeatableRead);
  EXPECT_EQ(reader.get(table, "a"), "1");
  EXPECT_FALSE(standby.database->unread());
}

TEST_F(StandbyTest, OnlyAStatementThatReadsATableWaits) {
  follow();
  (void)standby.database->let_go_until(Lsn(), node.storage.log->end() + kGiB);
  Client reader(standby);
  reader.open().cancel();
  EXPECT_TRUE(reader.txn.snapshot());
  must(reader.txn.lock_table(1, LockMode::kRead));
  EXPECT_TRUE(fails_with(reader.txn.snapshot(), ErrorCode::kCancelled));
}

TEST_F(StandbyTest, NoSnapshotWaitsForLogThatANewPrimaryLacks) {
  follow();
  (void)standby.database->let_go_until(Lsn(), node.storage.log->end() + kGiB);
  (void)standby.database->let_go_until(Lsn(), Lsn());
  Client reader(standby, Isolation::kRepeatableRead);
  reader.open().cancel();
  EXPECT_TRUE(reader.txn.snapshot());
}

TEST_F(StandbyTest, ASnapshotDoesNotWaitForReplayThatStandsStill) {
  follow();
  (void)standby.database->let_go_until(Lsn(), node.storage.log->end() + kGiB);
  EXPECT_EQ(Client(standby, Isolation::kRepeatableRead).get(table, "a"), "1");
}

TEST_F(StandbyTest, ASequenceThatCleanUpHasFreedIsTooOldToRead) {
  Client writer(node);
  const TreeId sequence = must(writer.open().create_tree());
  writer.commit();
  follow();
  Client reader(standby, Isolation::kRepeatableRead);
  EXPECT_EQ(reader.get(table, "a"), "1");
  must(writer.open().drop_tree(sequence));
  writer.commit();
  rewrite_and_clean("x");
  EXPECT_TRUE(fails_with(reader.txn.read_sequence(sequence), ErrorCode::kSnapshotTooOld));
}

TEST_F(StandbyTest, TheHorizonArrivesBeforeARowIsRemoved) {
  node.clean_up();
  follow();
  Client reader(standby, Isolation::kRepeatableRead);
  EXPECT_EQ(reader.get(table, "a"), "1");
  Client writer(node);
  must(writer.erase(table, "a"));
  ASSERT_TRUE(node.storage.log->saved().wait(must(writer.txn.commit())));
  const ArmedFault fault("txn.clean.before_settling",
                         []() -> Result<> { return fail(ErrorCode::kIo, "injected"); });
  ASSERT_FALSE(node.database->clean_up());
  standby.storage.catch_up_with(node.storage);
  EXPECT_TRUE(fails_with(read_all(reader.txn, reader.statement(), table), ErrorCode::kSnapshotTooOld));
}

TEST_F(StandbyTest, ASnapshotsCatalogVersionIsThatOfWhatItSees) {
  constexpr std::uint64_t kCommits = 5000;
  follow();
  std::vector<std::jthread> readers;
  for (TestNode* each : {&node, &standby}) {
    readers.emplace_back([each] {
      Client client(*each);
      for (std::uint64_t version = 1; version <= kCommits;) {
        const Snapshot snapshot = client.statement();
        version = snapshot.catalog_version();
        Row row;
        ASSERT_EQ(must(client.txn.get(snapshot, catalog_tree(0), numbered_key(version - 1), row)),
                  version > 1);
        ASSERT_FALSE(must(client.txn.get(snapshot, catalog_tree(0), numbered_key(version), row)));
      }
    });
  }
  Client writer(node);
  for (std::uint64_t commit = 1; commit <= kCommits; ++commit) {
    must(writer.insert(catalog_tree(0), numbered_key(commit), ""));
    writer.commit();
  }
}

TEST_F(StandbyTest, ASnapshotWaitsForReplayToReachAMetaPageThatRanAhead) {
  Client writer(node);
  std::vector<TreeId> trees(8);
  for (TreeId& tree : trees) tree = writer.create();
  writer.commit();
  follow();
  // One of these roots is surely replayed by another thread than the meta page.
  for (const TreeId tree : trees) {
    const PagePin root = must(standby.storage.cache->pin(page_id(root_of(tree))));
    ReadLatch stall(root);
    const Bytes key = numbered_key(must(writer.txn.catalog_version()) + 1);
    must(writer.insert(tree, key, ""));
    must(writer.insert(catalog_tree(0), key, ""));
    ASSERT_TRUE(standby.storage.log->saved().wait(must(writer.txn.commit())));
    sleep_for(5ms);
    auto reading = std::async(std::launch::async, [&] {
      Client reader(standby);
      const Snapshot snapshot = reader.statement();
      Row row;
      return must(reader.txn.get(snapshot, catalog_tree(0), key, row)) ==
             (numbered_key(snapshot.catalog_version()) == key);
    });
    (void)reading.wait_for(5ms);
    stall.release();
    EXPECT_TRUE(reading.get());
    standby.storage.catch_up_with(node.storage);
  }
}

TEST_F(StandbyTest, PromotionAbortsWhatWasUnfinished) {
  Client unfinished(node);
  must(unfinished.set(table, "a", Bytes(30000, 'x')));
  must(unfinished.insert(unfinished.create(), "k", "v"));
  follow();
  Client survivor(standby, Isolation::kRepeatableRead);
  EXPECT_EQ(survivor.get(table, "a"), "1");

  standby.lead();
  Client writer(standby);
  EXPECT_TRUE(must(writer.append(table, "a", "y")));
  writer.commit();
  standby.clean_up();
  EXPECT_EQ(survivor.get(table, "a"), "1");
  survivor.commit();
  standby.clean_up();
  EXPECT_EQ(survivor.get(table, "a"), "1y");
  EXPECT_EQ(standby.used_pages(), 1);
}

TEST(StandbyHoldTest, IsBoundedInTimeAndInBytes) {
  for (DatabaseOptions options :
       {DatabaseOptions{.standby_hold_time = {}}, DatabaseOptions{.standby_hold_bytes = 1000}}) {
    options.background_clean_up = false;
    TestNode node(options);
    node.lead();
    node.database->set_standby_horizon(Lsn());
    Client client(node);
    must(client.insert(catalog_tree(0), "first", ""));
    const Lsn commit = must(client.txn.commit());
    must(client.insert(catalog_tree(0), "second", Bytes(2000, 'x')));
    client.commit();
    node.clean_up();
    EXPECT_GE(node.database->statistics().horizon, commit);
  }
}

// Accounts whose rows change size, grow large, vanish and return, and whose balances sum to zero.
class Bank {
 public:
  static constexpr std::size_t kAccounts = 300;

  explicit Bank(TestNode& primary) : primary_(primary) {
    Client client(primary);
    accounts_ = client.create();
    for (std::size_t id = 0; id < kAccounts; ++id) must(client.insert(accounts_, key_of(id, 0), row_of(0)));
    client.commit();
  }

  void transfer(Client& client, std::mt19937_64& random) const {
    const auto amount = static_cast<std::int64_t>(random() % 100);
    const auto done = [&]() -> Result<> {
      TRY(add(client, random() % 3 == 0 ? 0 : random() % kAccounts, amount));
      const Savepoint savepoint = client.txn.savepoint();
      if (random() % 8 == 0) {
        TRY(add(client, random() % kAccounts, 1000));
        TRY(client.txn.rollback_to(savepoint));
      }
      return add(client, random() % kAccounts, -amount);
    }();
    CHECK(done || done.error().code == ErrorCode::kDeadlock || done.error().code == ErrorCode::kConflict);
    done&& random() % 10 != 0 ? client.commit() : client.txn.rollback();
  }

  // Fails only where the read does.
  Result<> audit(Client& client, Direction direction) const {
    const auto contents = read_all(client.txn, client.statement(), accounts_, direction);
    client.commit();
    std::int64_t total = 0;
    for (const auto& [key, row] : TRY(contents)) {
      total += balance_of(row);
      CHECK(row == row_of(balance_of(row)));
    }
    CHECK(total == 0 && contents->size() == kAccounts);
    return {};
  }

  void close() const {
    Client client(primary_);
    must(client.open().drop_tree(accounts_));
    client.commit();
  }

 private:
  static Bytes key_of(std::size_t id, std::int64_t balance) {
    return numbered_key(id) + numbered_key(balance / 64);
  }
  static std::int64_t balance_of(ByteView row) { return load<std::int64_t>(row.data()); }
  static Bytes row_of(std::int64_t balance) {
    const auto size = static_cast<std::size_t>(std::abs(balance) % 16);
    return Bytes(bytes_of(balance)).append(size == 15 ? 9000 : size * 100, static_cast<char>(balance));
  }

  Result<> add(Client& client, std::size_t id, std::int64_t amount) const {
    const Snapshot snapshot = client.statement();
    Cursor cursor = client.txn.scan(snapshot, accounts_, {numbered_key(id), numbered_key(id + 1)});
    Row& row = *TRY(cursor.next());
    while (true) {
      const std::int64_t balance = balance_of(row.value) + amount;
      const Bytes key = key_of(id, balance);
      const bool moves = key != row.key;
      const Outcome outcome = TRY(moves ? client.txn.erase(snapshot, accounts_, row, key)
                                        : client.txn.update(snapshot, accounts_, row, row_of(balance)));
      if (outcome == Outcome::kChanged) continue;
      CHECK(outcome == Outcome::kDone);
      if (moves) CHECK(TRY(client.txn.insert(snapshot, accounts_, key, row_of(balance))));
      return {};
    }
  }

  TestNode& primary_;
  TreeId accounts_{};
};

class TransfersTest : public testing::TestWithParam<bool> {};

// Without feedback the standby's readers are overtaken all the time, and must notice every time.
TEST_P(TransfersTest, EveryAuditOnEitherNodeBalances) {
  const bool feedback = GetParam();
  TestNode primary({.background_clean_up = false}, 2 * kMiB);
  TestNode standby({}, 2 * kMiB);
  primary.lead();
  const Bank bank(primary);
  standby.storage.follow(primary.storage);
  standby.storage.catch_up_with(primary.storage);
  {
    std::vector<std::jthread> background;
    background.emplace_back([&](const std::stop_token& stop) {
      while (sleep_for(200us, stop)) {
        if (feedback) primary.database->set_standby_horizon(standby.database->oldest_snapshot());
        must(primary.database->clean_up());
      }
    });
    for (TestNode* node : {&primary, &standby}) {
      background.emplace_back([&, node](const std::stop_token& stop) {
        Client client(*node);
        for (int pass = 0; !stop.stop_requested(); ++pass) {
          const auto audited = bank.audit(client, pass % 2 == 0 ? Direction::kForward : Direction::kBackward);
          if (audited) continue;
          ASSERT_TRUE(node == &standby && !feedback) << audited.error().message;
          ASSERT_TRUE(fails_with(audited, ErrorCode::kSnapshotTooOld));
        }
      });
    }
    std::vector<std::jthread> writers;
    for (std::uint64_t seed = 0; seed < 6; ++seed) {
      writers.emplace_back([&, seed] {
        std::mt19937_64 random(seed);
        Client client(primary, seed == 0 ? Isolation::kRepeatableRead : Isolation::kReadCommitted);
        for (int count = 0; count < 1000; ++count) bank.transfer(client, random);
      });
    }
  }
  standby.storage.catch_up_with(primary.storage);
  Client last(standby);
  must(bank.audit(last, Direction::kForward));
  bank.close();
  primary.database->set_standby_horizon(Lsn::max());
  primary.clean_up();
  EXPECT_EQ(primary.used_pages(), 0);
}

INSTANTIATE_TEST_SUITE_P(Feedback, TransfersTest, testing::Bool());

}  // namespace
}  // namespace tideline::txn
