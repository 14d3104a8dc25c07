#include <deque>

#include "txn/fixture.h"

namespace tideline::txn {
namespace {

using LocksTest = TransactionTest;

Result<> lock(Client& client, std::uint64_t table, LockMode mode) {
  return client.open().lock_table(table, mode);
}

// Whether it was the victim of a deadlock. Ends the transaction either way.
template <class T>
bool lost(Client& client, const Result<T>& result) {
  CHECK(result || result.error().code == ErrorCode::kDeadlock);
  client.txn.rollback();
  return !result;
}

TEST_F(LocksTest, TableLocksConflictAsInPostgres) {
  constexpr std::array<std::string_view, 6> kConflicts = {".....X", "....XX", "...XXX",
                                                          "..X.XX", ".XXXXX", "XXXXXX"};
  for (std::uint8_t held = 0; held < 6; ++held) {
    for (std::uint8_t wanted = 0; wanted < 6; ++wanted) {
      Client holder(node);
      Client other(node);
      other.txn.set_limits({.lock_timeout = 1ms});
      must(lock(holder, 7, LockMode{held}));
      must(lock(other, 7 + 1024, LockMode{wanted}));
      EXPECT_EQ(bool(fails_with(lock(other, 7, LockMode{wanted}), ErrorCode::kLockTimeout)),
                kConflicts[held][wanted] == 'X');
    }
  }
}

TEST_F(LocksTest, AWaitingExclusiveLockHoldsBackNewcomersButNotHolders) {
  Client holder(node);
  Client dropper(node);
  Client newcomer(node);
  must(lock(holder, 7, LockMode::kRead));
  auto dropping = blocked([&] { return lock(dropper, 7, LockMode::kExclusive); });
  auto reading = blocked([&] { return lock(newcomer, 7, LockMode::kRead); });
  must(lock(holder, 7, LockMode::kWrite));
  holder.commit();
  must(dropping.get());
  EXPECT_EQ(waiting_sessions(), 1);
  dropper.commit();
  must(reading.get());
}

class ImpatientLocksTest : public TransactionTest {
 protected:
  ImpatientLocksTest() : TransactionTest(1ms) {}
};

TEST_F(ImpatientLocksTest, ALockQueuedBehindALongReaderLetsOthersPass) {
  Client audit(node);
  Client dropper(node);
  Client indexer(node);
  Client payer(node);
  must(lock(audit, 7, LockMode::kRead));
  auto dropping = blocked([&] { return lock(dropper, 7, LockMode::kExclusive); });
  must(lock(indexer, 7, LockMode::kBlockWrites));
  indexer.commit();
  must(lock(payer, 7, LockMode::kWrite));
  audit.commit();
  EXPECT_EQ(waiting_sessions(), 1);
  payer.commit();
  must(dropping.get());
  payer.txn.set_limits({.lock_timeout = 5ms});
  EXPECT_TRUE(fails_with(lock(payer, 7, LockMode::kRead), ErrorCode::kLockTimeout));
}

TEST_F(ImpatientLocksTest, ALockThatStandsAsideCanGiveUpAndIsSeenInACycle) {
  Client audit(node);
  Client dropper(node);
  Client payer(node);
  must(lock(audit, 7, LockMode::kRead));
  dropper.txn.set_limits({.lock_timeout = 20ms});
  EXPECT_TRUE(fails_with(lock(dropper, 7, LockMode::kExclusive), ErrorCode::kLockTimeout));

  dropper.txn.set_limits({});
  must(dropper.set(table, "a", "dropper"));
  auto dropping = blocked([&] { return lost(dropper, lock(dropper, 7, LockMode::kExclusive)); });
  must(lock(payer, 7, LockMode::kWrite));
  payer.commit();
  const bool audit_lost = lost(audit, audit.set(table, "a", "audit"));
  EXPECT_NE(audit_lost, dropping.get());
}

TEST_F(ImpatientLocksTest, OverlappingHoldersNeitherStarveALockNorShareIt) {
  std::atomic<int> readers_inside = 0;
  std::vector<std::jthread> readers;
  for (int count = 0; count < 4; ++count) {
    readers.emplace_back([&](const std::stop_token& stop) {
      for (Client reader(node); !stop.stop_requested(); reader.commit()) {
        must(lock(reader, 7, LockMode::kRead));
        ++readers_inside;
        sleep_for(5ms);
        --readers_inside;
      }
    });
  }
  Client dropper(node);
  for (int round = 0; round < 10; ++round) {
    while (readers_inside == 0) std::this_thread::yield();
    must(lock(dropper, 7, LockMode::kExclusive));
    sleep_for(2ms);
    EXPECT_EQ(readers_inside, 0);
    dropper.commit();
  }
}

// Each waiter that wakes goes before any payment that then needs the mutex of all waits.
class LockQueueTest : public ImpatientLocksTest {
 protected:
  static constexpr std::size_t kQueued = 40;

  void queue_up(LockMode mode, Duration patience) {
    for (Waiter& waiter : queued_) {
      waits_.add(waiter);
      outcomes_.push_back(
          blocked([=, this, &waiter] { return waits_.lock_table(waiter, {7, mode}, patience); }));
    }
  }

  // Cancels all that still wait. Gives how often those behind the first two were woken before.
  std::uint64_t needless_wakings() {
    std::uint64_t wakings = 0;
    for (std::size_t place = kQueued; place-- > 0;) {
      waits_.cancel(queued_[place]);
      outcomes_[place].wait();
      if (place >= 2) wakings += std::max<std::uint64_t>(queued_[place].wakings, 1) - 1;
      waits_.release_tables(queued_[place], 0);
      waits_.remove(queued_[place]);
    }
    return wakings;
  }

  void await_first() const { outcomes_.front().wait(); }

 private:
  Waits& waits_ = node.database->parts().waits;
  std::array<Waiter, kQueued> queued_;
  std::vector<std::future<Result<>>> outcomes_;
};

TEST_F(LockQueueTest, ALongQueueStandsAsideAndBarsAgainInItsSleep) {
  Client audit(node);
  Client payer(node);
  must(lock(audit, 7, LockMode::kRead));
  queue_up(LockMode::kExclusive, 1ms);
  must(lock(payer, 7, LockMode::kWrite));
  payer.commit();
  audit.commit();
  await_first();
  EXPECT_LT(needless_wakings(), kQueued / 4);
}

TEST_F(LockQueueTest, AReleaseWakesNobodyWhomAnotherHolderStillKeepsOut) {
  Client leaving(node);
  Client staying(node);
  must(lock(leaving, 7, LockMode::kWrite));
  must(lock(staying, 7, LockMode::kWrite));
  queue_up(LockMode::kBlockWrites, 24h);
  leaving.commit();
  EXPECT_LT(needless_wakings(), kQueued / 4);
}

TEST_F(LocksTest, ALockBehindOverlappingLongReadersHoldsOthersUpForABoundedTime) {
  Client first_audit(node);
  Client second_audit(node);
  Client payer(node);
  Waits& waits = node.database->parts().waits;
  Waiter dropper;
  waits.add(dropper);
  must(lock(first_audit, 7, LockMode::kRead));
  const Instant began = now();
  auto dropping =
      blocked([&] { return waits.lock_table(dropper, {7, LockMode::kExclusive}, kMostPatience); });
  must(lock(second_audit, 7, LockMode::kRead));
  first_audit.commit();
  must(lock(payer, 7, LockMode::kWrite));
  payer.commit();
  second_audit.commit();
  must(dropping.get());
  EXPECT_EQ(dropper.patience, kMostPatience);
  EXPECT_GE(now() - began, 5 * kMostPatience);  // One try, and its rest.
  waits.release_tables(dropper, 0);
  waits.remove(dropper);
}

TEST_F(LocksTest, ALockHoldsANewcomerUpForItsPatienceOnly) {
  bool passed = false;
  // A stall spoils one try, and a bar that lasts too long spoils all.
  for (int tries = 0; tries < 20 && !passed; ++tries) {
    Client audit(node);
    Client dropper(node);
    Client payer(node);
    must(lock(audit, 7, LockMode::kRead));
    auto dropping =
        blocked([&] { return dropper.open().lock_table(7, LockMode::kExclusive, kMostPatience); });
    payer.txn.set_limits({.lock_timeout = 2 * kMostPatience - 100ms});
    passed = lock(payer, 7, LockMode::kWrite).has_value();
    payer.txn.rollback();
    audit.commit();
    must(dropping.get());
    dropper.commit();
  }
  EXPECT_TRUE(passed);
}

TEST_F(LocksTest, ARequestThatCanGiveWayIsTheVictim) {
  Client migration(node);
  Client payer(node);
  must(lock(payer, 7, LockMode::kWrite));
  must(lock(migration, 8, LockMode::kBlockWrites));
  // It is kept from its own search until the payer has made several.
  std::atomic<int> searches = 0;
  migration.txn.on_delay([&] {
    while (searches < 3) sleep_for(1ms);
  });
  payer.txn.on_delay([&] { ++searches; });
  auto trying = blocked([&] {
    const bool got = must(migration.txn.try_lock_table(7, LockMode::kBlockWrites, 1h));
    migration.txn.rollback();
    return got;
  });
  EXPECT_TRUE(lock(payer, 8, LockMode::kWrite));
  searches = 3;
  payer.commit();
  EXPECT_FALSE(trying.get());
}

TEST_F(LocksTest, TwoRequestsThatCanGiveWayDoNotWaitForEachOtherToDoSo) {
  Client first(node);
  Client second(node);
  must(lock(first, 7, LockMode::kExclusive));
  must(lock(second, 8, LockMode::kExclusive));
  const auto gets = [](Client& client, std::uint64_t number) {
    const bool got = must(client.txn.lock_table_or_give_way(number, LockMode::kRead));
    client.txn.rollback();
    return got;
  };
  auto waiting = blocked([&] { return gets(first, 8); });
  const bool second_got = gets(second, 7);
  EXPECT_NE(second_got, waiting.get());
  EXPECT_EQ(node.database->statistics().deadlocks, 0);
}

TEST_F(ImpatientLocksTest, APaymentThatALockHasLetPassIsNotItsVictim) {
  Client audit(node);
  Client job(node);
  Client payer(node);
  must(lock(audit, 7, LockMode::kRead));
  must(job.set(table, "a", "job"));
  // Once the payer is past, the job is kept from its own search until the payer has made several.
  std::atomic<bool> passed = false;
  std::atomic<bool> paused = false;
  std::atomic<int> searches = 0;
  job.txn.on_delay([&] {
    for (paused = passed.load(); paused && searches < 3;) sleep_for(1ms);
  });
  auto locking = blocked([&] { return lost(job, lock(job, 7, LockMode::kExclusive)); });
  must(lock(payer, 7, LockMode::kWrite));
  for (passed = true; !paused;) sleep_for(1ms);
  payer.txn.on_delay([&] { ++searches; });
  EXPECT_FALSE(lost(payer, payer.set(table, "a", "payer")));
  searches = 3;
  audit.commit();
  EXPECT_TRUE(locking.get());
}

TEST_F(LocksTest, ACycleThroughARowAndATableCostsOneVictim) {
  Client first(node);
  Client second(node);
  Client bystander(node);
  must(first.set(table, "a", "first"));
  must(lock(second, 7, LockMode::kRead));
  auto queued_ahead = blocked([&] { return lost(bystander, bystander.set(table, "a", "bystander")); });
  auto on_row = blocked([&] { return lost(second, second.set(table, "a", "second")); });
  const bool first_lost = lost(first, lock(first, 7, LockMode::kExclusive));
  EXPECT_NE(first_lost, on_row.get());
  EXPECT_FALSE(queued_ahead.get());
  EXPECT_EQ(node.database->statistics().deadlocks, 1);
}

TEST_F(LocksTest, ACycleThatOnlyTheQueueCausesCostsNoVictim) {
  Client reader(node);
  Client dropper(node);
  Client writer(node);
  must(lock(reader, 7, LockMode::kRead));
  must(writer.set(table, "a", "writer"));
  auto dropping = blocked([&] { return lost(dropper, lock(dropper, 7, LockMode::kExclusive)); });
  auto queued = blocked([&] { return lost(writer, lock(writer, 7, LockMode::kRead)); });
  EXPECT_FALSE(lost(reader, reader.set(table, "a", "reader")));
  EXPECT_FALSE(queued.get());
  EXPECT_FALSE(dropping.get());
}

TEST_F(LocksTest, WaitersGetARowInTheOrderTheyCame) {
  Client holder(node);
  must(holder.set(table, "a", ""));
  std::vector<std::future<void>> waiters;
  for (const char* name : {"1", "2", "3", "4"}) {
    waiters.push_back(blocked([&, name] {
      Client client(node);
      must(client.erase(table, "a"));
      must(client.insert(table, "a", ""));
      must(client.append(table, "b", name));
      client.commit();
    }));
  }
  holder.commit();
  waiters.clear();
  EXPECT_EQ(holder.get(table, "b"), "21234");
}

// A wait that began anew would also begin its lock timeout, and its time to the search for deadlocks, anew.
TEST_F(LocksTest, WaitsForASharedRowGoOnWhenTheFirstGivesUp) {
  Client sharer(node);
  Row row;
  const Snapshot snapshot = sharer.statement();
  ASSERT_TRUE(must(sharer.txn.get(snapshot, table, "a", row)));
  ASSERT_EQ(must(sharer.txn.lock(snapshot, table, row, RowLock::kShare)), Outcome::kDone);
  std::deque<Client> clients;
  std::vector<std::future<Result<bool>>> outcomes;
  for (int i = 0; i < 6; ++i)
    outcomes.push_back(
        blocked([&, &client = clients.emplace_back(node)] { return client.set(table, "a", ""); }));
  const Waits& waits = node.database->parts().waits;
  const std::uint64_t begun = waits.wait_count();

  for (std::size_t place = 0; place < clients.size(); ++place) {
    clients[place].txn.cancel();
    EXPECT_TRUE(fails_with(outcomes[place].get(), ErrorCode::kCancelled));
    sleep_for(5ms);
  }
  EXPECT_EQ(waits.wait_count(), begun);
}

TEST_F(LocksTest, RollingBackToASavepointReleasesLaterLocks) {
  Client holder(node);
  Client on_row(node);
  Client on_table(node);
  must(holder.set(table, "b", "kept"));
  const Savepoint savepoint = holder.txn.savepoint();
  must(holder.set(table, "a", "undone"));
  must(lock(holder, 7, LockMode::kExclusive));
  auto updating = blocked([&] { return on_row.append(table, "a", "x"); });
  auto reading = blocked([&] { return lock(on_table, 7, LockMode::kRead); });
  must(holder.txn.rollback_to(savepoint));
  must(updating.get());
  must(reading.get());
  on_row.commit();
  EXPECT_EQ(holder.all(table), (Contents{{"a", "1x"}, {"b", "kept"}}));
}

TEST_F(LocksTest, AWaitEndsOnATimeoutACancelOrAStop) {
  Client holder(node, Isolation::kReadCommitted, 41);
  Client waiter(node);
  const auto wait = [&] { return waiter.set(table, "a", "never"); };
  must(holder.set(table, "a", "held"));
  waiter.txn.set_limits({.lock_timeout = 1ms});
  EXPECT_TRUE(fails_with(wait(), ErrorCode::kLockTimeout));
  waiter.txn.set_limits({.deadline = now() + 1ms});
  EXPECT_TRUE(fails_with(wait(), ErrorCode::kTimeout));

  waiter.txn.set_limits({});
  auto cancelled = blocked(wait);
  EXPECT_EQ(node.database->activity().back().waits_for, std::vector<std::uint64_t>{41});
  waiter.txn.cancel();
  EXPECT_TRUE(fails_with(cancelled.get(), ErrorCode::kCancelled));

  waiter.txn.set_limits({});
  auto stopped = blocked(wait);
  node.database->interrupt();
  EXPECT_TRUE(fails_with(stopped.get(), ErrorCode::kStopped));
}

}  // namespace
}  // namespace tideline::txn
