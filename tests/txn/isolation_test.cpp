// What concurrent transactions see of each other, schedule by schedule, as in PostgreSQL.
#include "txn/fixture.h"

namespace tideline::txn {
namespace {

using IsolationTest = TransactionTest;

TEST_F(IsolationTest, OnlyReadCommittedSeesLaterCommits) {
  Client writer(node);
  Client committed(node);
  Client repeatable(node, Isolation::kRepeatableRead);
  must(writer.set(table, "a", "10"));
  must(writer.erase(table, "b"));
  must(writer.insert(table, "c", "3"));
  const Contents before = {{"a", "1"}, {"b", "2"}};
  EXPECT_EQ(committed.all(table), before);
  EXPECT_EQ(repeatable.all(table), before);
  writer.commit();
  node.clean_up();
  EXPECT_EQ(committed.all(table), (Contents{{"a", "10"}, {"c", "3"}}));
  EXPECT_EQ(repeatable.all(table), before);
}

TEST_F(IsolationTest, AStatementDoesNotSeeItsOwnWrites) {
  Client client(node);
  for (int doubling = 0; doubling < 11; ++doubling) {
    const Snapshot snapshot = client.statement();
    Cursor cursor = client.txn.scan(snapshot, table);
    while (Row* row = must(cursor.next())) {
      ASSERT_TRUE(must(
          client.txn.insert(snapshot, table, "z" + std::to_string(doubling) + ":" + Bytes(row->key), "")));
      ASSERT_EQ(must(client.txn.update(snapshot, table, *row, "seen")), Outcome::kDone);
      ASSERT_EQ(must(client.txn.update(snapshot, table, *row, "twice")), Outcome::kOwnWrite);
    }
  }
  EXPECT_EQ(client.all(table).size(), 2 << 11);
}

TEST_F(IsolationTest, AWaitingUpdateBuildsOnACommitAndIgnoresARollback) {
  for (const bool commits : {false, true}) {
    Client first(node);
    Client second(node);
    must(first.append(table, "a", "x"));
    auto waiting = blocked([&] { return second.append(table, "a", "y"); });
    commits ? first.commit() : first.txn.rollback();
    EXPECT_TRUE(must(waiting.get()));
    EXPECT_EQ(second.get(table, "a"), commits ? "1xy" : "1y");
  }
}

TEST_F(IsolationTest, AWaitingUpdateSkipsARowThatWasErasedEvenIfItsKeyIsBack) {
  Client first(node);
  Client second(node);
  must(first.erase(table, "a"));
  must(first.insert(table, "a", "new"));
  auto waiting = blocked([&] { return second.append(table, "a", "y"); });
  first.commit();
  EXPECT_FALSE(must(waiting.get()));
  EXPECT_EQ(second.get(table, "a"), "new");
}

TEST_F(IsolationTest, AWaitingUpdateFollowsARowToItsNewKey) {
  Client first(node);
  Client second(node);
  for (const auto& [from, to] : {std::pair("a", "m"), std::pair("m", "z")}) {
    const Snapshot snapshot = first.statement();
    Row row;
    ASSERT_TRUE(must(first.txn.get(snapshot, table, from, row)));
    ASSERT_EQ(must(first.txn.erase(snapshot, table, row, to)), Outcome::kDone);
    must(first.insert(table, to, "moved"));
    must(first.insert(table, from, "another row"));
  }
  auto waiting = blocked([&] { return second.append(table, "a", "!"); });
  first.commit();
  EXPECT_TRUE(must(waiting.get()));
  EXPECT_EQ(second.all(table),
            (Contents{{"a", "another row"}, {"b", "2"}, {"m", "another row"}, {"z", "moved!"}}));
}

TEST_F(IsolationTest, AnUpdateDoesNotFollowAnotherRowThatHadItsKeyMuchLater) {
  Client late(node);
  const Snapshot snapshot = late.statement();
  Row seen;
  ASSERT_TRUE(must(late.txn.get(snapshot, table, "a", seen)));

  Client other(node);
  for (int life = 0; life < 256; ++life) {  // So many that the header's count of them wraps around.
    must(other.erase(table, "a"));
    must(other.insert(table, "a", "another row"));
  }
  {
    const Snapshot moving = other.statement();
    Row row;
    ASSERT_TRUE(must(other.txn.get(moving, table, "a", row)));
    ASSERT_EQ(must(other.txn.erase(moving, table, row, "z")), Outcome::kDone);
  }
  must(other.insert(table, "z", "another row"));
  other.commit();
  EXPECT_EQ(must(late.txn.update(snapshot, table, seen, "x")), Outcome::kGone);
}

TEST_F(IsolationTest, RepeatableReadFailsOnAChangeButNotOnAMereLock) {
  Client repeatable(node, Isolation::kRepeatableRead);
  Client other(node);
  (void)repeatable.statement();
  {
    const Snapshot snapshot = other.statement();
    Row row;
    ASSERT_TRUE(must(other.txn.get(snapshot, table, "a", row)));
    ASSERT_EQ(must(other.txn.lock(snapshot, table, row)), Outcome::kDone);
  }
  must(other.set(table, "b", "20"));
  auto waiting = blocked([&] { return repeatable.append(table, "a", "x"); });
  other.commit();
  EXPECT_TRUE(must(waiting.get()));
  EXPECT_TRUE(fails_with(repeatable.append(table, "b", "x"), ErrorCode::kConflict));
}

TEST_F(IsolationTest, RepeatableReadCannotReuseTheKeyOfARowThatItStillSees) {
  Client repeatable(node, Isolation::kRepeatableRead);
  Client other(node);
  (void)repeatable.statement();
  must(other.insert(table, "c", "never seen"));
  other.commit();
  must(other.erase(table, "b"));
  must(other.erase(table, "c"));
  other.commit();
  EXPECT_TRUE(must(repeatable.insert(table, "c", "mine")));
  must(repeatable.erase(table, "a"));
  EXPECT_TRUE(must(repeatable.insert(table, "a", "mine")));
  const BatchWrite batch{BatchWrite::kInsert, "b", "mine"};
  EXPECT_EQ(must(repeatable.txn.write_batch(repeatable.statement(), table, {&batch, 1})), 0);
  EXPECT_TRUE(fails_with(repeatable.insert(table, "b", "mine"), ErrorCode::kConflict));
}

TEST_F(IsolationTest, AnInsertionWaitsToLearnWhetherItsKeyIsTaken) {
  for (const bool commits : {false, true}) {
    Client first(node);
    Client second(node, Isolation::kRepeatableRead);
    must(first.insert(table, "c", "first"));
    Row existing;
    auto waiting = blocked(
        [&] { return second.txn.insert(second.statement(), table, "c", Bytes(20000, 's'), &existing); });
    commits ? first.commit() : first.txn.rollback();
    ASSERT_EQ(must(waiting.get()), !commits);
    if (!commits) continue;
    EXPECT_EQ(existing.value, "first");
    EXPECT_TRUE(existing.committed_since_snapshot);
    EXPECT_GE(second.txn.dependency(), first.txn.dependency());
    second.commit();
  }
  node.clean_up();
  EXPECT_EQ(node.used_pages(), 1);
}

TEST_F(IsolationTest, ADuplicateOfALockedRowIsKnownAtOnceAndStaysUpdatable) {
  for (const bool commits : {false, true}) {
    Client locker(node);
    Client inserter(node, Isolation::kRepeatableRead);
    Row locked;
    ASSERT_TRUE(must(locker.txn.get(locker.statement(), table, "a", locked)));
    ASSERT_EQ(must(locker.txn.lock(locker.statement(), table, locked)), Outcome::kDone);
    const Snapshot snapshot = inserter.statement();
    Row existing;
    ASSERT_FALSE(must(inserter.txn.insert(snapshot, table, "a", "", &existing)));
    EXPECT_FALSE(existing.committed_since_snapshot);
    auto waiting = blocked([&] { return inserter.txn.update(snapshot, table, existing, "x"); });
    commits ? locker.commit() : locker.txn.rollback();
    EXPECT_EQ(must(waiting.get()), Outcome::kDone);
  }
}

TEST_F(IsolationTest, ADuplicateSaysWhetherThisStatementWroteIt) {
  Client client(node);
  must(client.insert(table, "earlier", ""));
  const Snapshot snapshot = client.statement();
  must(client.txn.insert(snapshot, table, "now", ""));
  for (const ByteView key : {"a", "earlier", "now"}) {
    Row existing;
    ASSERT_FALSE(must(client.txn.insert(snapshot, table, key, "", &existing)));
    EXPECT_EQ(existing.written_since_snapshot, key == "now");
    EXPECT_FALSE(existing.committed_since_snapshot);
  }
}

TEST_F(IsolationTest, AWriterThatKeepsLosingIsGivenTheRow) {
  Client slow(node);
  Client fast(node);
  fast.txn.set_limits({.lock_timeout = 1ms});
  int attempts = 0;
  EXPECT_TRUE(must(slow.change(table, "a", [&](ByteView) {
    CHECK(++attempts < 10);
    fast.append(table, "a", "x") ? fast.commit() : fast.txn.rollback();
    return "slow";
  })));
}

TEST_F(IsolationTest, ASessionDependsOnTheCommitsItHasSeenAndNoOthers) {
  node.clean_up();
  node.storage.stop_saving();
  const Lsn saved = node.storage.log->saved().get();
  Client writer(node);
  must(writer.erase(table, "a"));
  const Lsn commit = must(writer.txn.commit());
  must(node.database->clean_up());

  Client reader(node);
  EXPECT_EQ(reader.get(table, "b"), "2");
  EXPECT_LE(reader.txn.dependency(), saved);
  EXPECT_EQ(reader.get(table, "a"), std::nullopt);
  EXPECT_EQ(reader.txn.dependency(), commit);
  Client eraser(node);
  EXPECT_FALSE(must(eraser.erase(table, "a")));
  EXPECT_EQ(must(eraser.txn.commit()), commit);
}

TEST_F(IsolationTest, ABatchDependsOnTheCommitThatItOverwrites) {
  node.clean_up();
  node.storage.stop_saving();
  Client eraser(node);
  must(eraser.erase(table, "a"));
  const Lsn commit = must(eraser.txn.commit());

  Client writer(node);
  const Snapshot snapshot = writer.statement();
  ASSERT_LT(writer.txn.dependency(), commit);
  const BatchWrite batch{BatchWrite::kInsert, "a", "mine"};
  ASSERT_EQ(must(writer.txn.write_batch(snapshot, table, {&batch, 1})), 1);
  EXPECT_EQ(writer.txn.dependency(), commit);
}

}  // namespace
}  // namespace tideline::txn
