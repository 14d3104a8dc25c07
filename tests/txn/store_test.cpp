// Limits, sequences, summaries, the catalog version, and clean-up's use of space.
#include "runtime/fault.h"
#include "txn/fixture.h"

namespace tideline::txn {
namespace {

using StoreTest = TransactionTest;

Result<> injected_failure() { return fail(ErrorCode::kIo, "injected"); }

TEST_F(StoreTest, AKeyPastTheLimitIsRefused) {
  Client client(node);
  EXPECT_TRUE(must(client.insert(table, Bytes(kMaxKeyBytes, 'k'), "")));
  EXPECT_TRUE(fails_with(client.insert(table, Bytes(kMaxKeyBytes + 1, 'k'), ""), ErrorCode::kTooLarge));
  EXPECT_EQ(client.get(table, Bytes(100000, 'k')), std::nullopt);
  EXPECT_FALSE(must(client.erase(table, Bytes(100000, 'k'))));
}

TEST_F(StoreTest, ATransactionAndAValueMayBeLargerThanTheCache) {
  constexpr std::size_t kRows = 30000;
  const Bytes huge(20 * kMiB, 'h');
  for (const bool commits : {false, true}) {
    Client client(node);
    for (std::size_t row = 0; row < kRows; ++row)
      must(client.insert(table, numbered_key(row), Bytes(700, 'v')));
    must(client.set(table, "a", huge));
    commits ? client.commit() : client.txn.rollback();
    node.clean_up();
    if (!commits) {
      EXPECT_EQ(node.used_pages(), 1);
    }
  }
  node.restart();
  const Contents contents = Client(node).all(table);
  EXPECT_EQ(contents.size(), kRows + 2);
  EXPECT_TRUE(contents.at("a") == huge);
}

TEST_F(StoreTest, RewritingARowTakesNoLastingSpace) {
  Client client(node);
  for (std::size_t round = 0; round < 2000; ++round) {
    must(client.set(table, "a", Bytes(7000, static_cast<char>(round))));
    client.commit();
    if (round % 100 == 99) node.clean_up();
  }
  EXPECT_EQ(node.used_pages(), 2);
}

TEST_F(StoreTest, ASmallChangeToALargeValueLogsLittle) {
  Client client(node);
  Bytes value(4 * kMiB, 'v');
  must(client.set(table, "a", value));
  client.commit();
  node.clean_up();
  const std::uint64_t pages = node.used_pages();
  const Lsn start = node.storage.log->end();
  value[100000] = 'w';
  must(client.set(table, "a", value));
  client.commit();
  node.clean_up();
  EXPECT_LT(node.storage.log->end().bytes_since(start), 2 * kPageBytes);
  EXPECT_EQ(node.used_pages(), pages);
  EXPECT_TRUE(client.get(table, "a") == value);
}

TEST_F(StoreTest, ALoadedRowSharesNoPagesWithTheRowReadBeforeIt) {
  Client client(node);
  const Bytes large(20000, 'v');
  const TreeId loaded = client.create();
  const BatchWrite load{BatchWrite::kLoad, "loaded", "small"};
  ASSERT_EQ(must(client.txn.write_batch(client.statement(), loaded, {&load, 1})), 1);
  must(client.insert(loaded, "large", large));
  {
    const Snapshot snapshot = client.statement();
    Row row;
    must(client.txn.get(snapshot, loaded, "large", row));
    must(client.txn.get(snapshot, loaded, "loaded", row));
    must(client.txn.update(snapshot, loaded, row, large));
  }
  must(client.erase(loaded, "large"));
  client.commit();
  node.clean_up();
  must(client.insert(loaded, "later", Bytes(20000, 'w')));
  EXPECT_TRUE(client.get(loaded, "loaded") == large);
}

TEST_F(StoreTest, CleanUpAfterARestartDoesNotFreeAReusedPageAgain) {
  const Bytes kept(7000, 'k');
  {
    Client unfinished(node);  // Keeps what follows from being settled, so it is gone over twice.
    must(unfinished.insert(table, "unfinished", ""));
    Client client(node);
    for (const Bytes& value : {Bytes(7000, 'x'), Bytes("small"), kept}) {
      must(client.set(table, "a", value));
      client.commit();
      node.clean_up();
    }
  }
  node.restart();
  node.clean_up();
  Client client(node);
  must(client.set(table, "b", Bytes(7000, 'y')));
  EXPECT_TRUE(client.get(table, "a") == kept);
}

TEST(WriterLimitTest, WritersAreRefusedBeforeTheyPinTheWholeCache) {
  TestNode node({}, kMiB);
  node.lead();
  std::list<Client> clients;
  Result<bool> inserted = true;
  while (inserted)
    inserted = clients.emplace_back(node).insert(catalog_tree(0), numbered_key(clients.size()), "");
  EXPECT_TRUE(fails_with(inserted, ErrorCode::kTooLarge));
  clients.front().commit();
  EXPECT_TRUE(must(clients.back().insert(catalog_tree(0), "last", "")));
}

TEST_F(StoreTest, ATombstoneUnderAnAbortedInsertionIsStillRemoved) {
  Client eraser(node);
  Client inserter(node);
  for (std::size_t row = 0; row < 100; ++row) must(eraser.insert(table, numbered_key(row), Bytes(1000, 'v')));
  for (std::size_t row = 0; row < 100; ++row) must(eraser.erase(table, numbered_key(row)));
  must(inserter.insert(table, "in another lane", ""));
  eraser.commit();
  for (std::size_t row = 0; row < 100; ++row) must(inserter.insert(table, numbered_key(row), ""));
  node.clean_up();
  inserter.txn.rollback();
  node.clean_up();
  EXPECT_EQ(node.used_pages(), 1);
}

TEST_F(StoreTest, AWriteThatFailedHalfwayCannotBeCommitted) {
  Client client(node);
  int pages = 0;
  const ArmedFault fault("tree.large.before_page",
                         [&] { return ++pages % 2 == 0 ? injected_failure() : Result<>(); });
  must(client.set(table, "b", "kept"));
  const Savepoint savepoint = client.txn.savepoint();
  EXPECT_TRUE(fails_with(client.set(table, "a", Bytes(20000, 'x')), ErrorCode::kIo));
  must(client.txn.rollback_to(savepoint));
  client.commit();
  EXPECT_TRUE(fails_with(client.set(table, "a", Bytes(20000, 'x')), ErrorCode::kIo));
  EXPECT_TRUE(fails_with(client.txn.commit(), ErrorCode::kConflict));
  node.clean_up();
  EXPECT_EQ(client.all(table), (Contents{{"a", "1"}, {"b", "kept"}}));
  EXPECT_EQ(node.used_pages(), 1);
}

TEST_F(StoreTest, CleanUpCarriesOnAfterAFailureAtAnyStep) {
  for (const char* point : {"txn.clean.after_horizon", "txn.clean.before_free", "txn.clean.before_settling",
                            "tree.destroy.after_root", "tree.merge.after_step"}) {
    Client client(node);
    must(client.open().drop_tree(client.create()));
    for (std::size_t row = 0; row < 50; ++row)
      must(client.insert(table, numbered_key(row), Bytes(row * 100, 'v')));
    for (std::size_t row = 0; row < 50; ++row) must(client.erase(table, numbered_key(row)));
    ASSERT_TRUE(node.storage.log->saved().wait(must(client.txn.commit())));
    {
      const ArmedFault fault(point, injected_failure);
      EXPECT_TRUE(fails_with(node.database->clean_up(), ErrorCode::kIo)) << point;
    }
    node.clean_up();
    EXPECT_EQ(node.used_pages(), 1) << point;
  }
}

TEST_F(StoreTest, ALaneThatCannotBeCleanedDoesNotHoldTheOthersUp) {
  Client first(node);
  Client second(node);
  must(first.set(table, "a", Bytes(7000, 'x')));
  must(second.open().drop_tree(second.create()));
  first.txn.rollback();
  ASSERT_TRUE(node.storage.log->saved().wait(must(second.txn.commit())));
  const std::uint64_t before = node.used_pages();
  const ArmedFault fault("txn.clean.before_free", injected_failure);
  EXPECT_TRUE(fails_with(node.database->clean_up(), ErrorCode::kIo));
  EXPECT_EQ(node.used_pages(), before - 1);
  EXPECT_EQ(first.get(table, "a"), "1");
}

TEST_F(StoreTest, CleanUpLogsALeafsTombstonesTogether) {
  constexpr std::size_t kRows = 10'000;
  Client client(node);
  for (std::size_t row = 0; row < kRows; ++row) must(client.insert(table, numbered_key(row), "value"));
  for (std::size_t row = 0; row < kRows; row += 2) must(client.erase(table, numbered_key(row)));
  client.commit();
  const Lsn start = node.storage.log->end();
  node.clean_up();
  const Lsn end = node.storage.log->end();
  // Besides the zeros that take each one's place.
  const std::size_t tombstone_bytes = sizeof(std::uint16_t) + numbered_key(0).size() + sizeof(RowHeader);
  EXPECT_LT(end.bytes_since(start), (20 + tombstone_bytes) * kRows / 2);
  ASSERT_TRUE(node.storage.log->saved().wait(end));
  Bytes records(end.bytes_since(start), '\0');
  must(node.storage.log->read_raw(start, records));
  std::size_t count = 0;
  for (RecordCursor cursor(records, start); cursor.next();) ++count;
  EXPECT_LT(count, kRows / 20);
  EXPECT_EQ(client.all(table).size(), kRows / 2 + 2);
}

TEST_F(StoreTest, LeavesAreMergedWhenTheirRowsShrink) {
  Client client(node);
  for (std::size_t row = 0; row < 700; ++row) must(client.insert(table, numbered_key(row), Bytes(1000, 'v')));
  client.commit();
  for (std::size_t row = 0; row < 700; ++row) {
    must(client.set(table, numbered_key(row * 31 % 700), "done"));
    client.commit();
  }
  node.clean_up();
  EXPECT_LT(node.used_pages(), 20);
  EXPECT_EQ(client.all(table).size(), 702);
}

TEST(AdmissionTest, AFullDiskRefusesWritesUnloggedButNotCommitsOrDrops) {
  bool full = false;
  TestNode node({.admit_write = [&](bool frees_space) -> Result<> {
                   if (full && !frees_space) return fail(ErrorCode::kDiskFull, "full");
                   return {};
                 },
                 .background_clean_up = false});
  node.lead();
  Client client(node);
  const TreeId table = client.create();
  must(client.insert(table, "a", "1"));
  full = true;
  const Lsn end = node.storage.log->end();
  EXPECT_TRUE(fails_with(client.insert(table, "b", "2"), ErrorCode::kDiskFull));
  EXPECT_EQ(node.storage.log->end(), end);
  client.commit();
  EXPECT_EQ(client.all(table), (Contents{{"a", "1"}}));
  must(client.txn.drop_tree(table));
  client.commit();
}

TEST_F(StoreTest, ASequenceNeverRepeatsAcrossRollbacksAndRestarts) {
  const TreeId sequence = catalog_tree(3);
  std::int64_t last = 0;
  for (int life = 0; life < 3; ++life) {
    {
      Client client(node);
      for (int count = 0; count < 1500; ++count) {
        const std::int64_t value = must(client.open().next_value(sequence, {})).value();
        ASSERT_TRUE(count == 0 ? value > last : value == last + 1);
        ASSERT_EQ(client.txn.dependency(), node.storage.log->end());
        last = value;
        client.txn.rollback();
      }
      EXPECT_EQ(must(client.txn.read_sequence(sequence)).value().last, last);
    }
    node.restart();
  }
}

TEST_F(StoreTest, ASequenceEndsOrCyclesAtItsBounds) {
  Client client(node);
  const TreeId sequence = client.create();
  must(client.txn.set_sequence(sequence, {INT64_MAX, false}));
  EXPECT_EQ(must(client.txn.next_value(sequence, {})), INT64_MAX);
  EXPECT_EQ(must(client.txn.next_value(sequence, {})), std::nullopt);
  must(client.txn.set_sequence(sequence, {3, true}));
  for (const std::int64_t expected : {1, 4, 2, 4}) {
    EXPECT_EQ(must(client.txn.next_value(sequence, {.increment = -2, .max = 4, .cycle = true})), expected);
  }
}

TEST_F(StoreTest, OnlyACommitToACatalogTreeChangesTheCatalogVersion) {
  Client client(node);
  const std::uint64_t version = must(client.txn.catalog_version());
  must(client.insert(catalog_tree(0), "rolled back", ""));
  client.txn.rollback();
  must(client.set(table, "a", "x"));
  client.commit();
  must(client.insert(catalog_tree(0), "t", ""));
  EXPECT_TRUE(client.txn.changed_catalog());
  EXPECT_EQ(client.statement().catalog_version(), version);
  client.commit();
  EXPECT_EQ(client.statement().catalog_version(), version + 1);
  Client other(node);
  EXPECT_EQ(must(other.txn.catalog_version()), version + 1);
  EXPECT_EQ(other.txn.dependency(), client.txn.dependency());
}

TEST_F(StoreTest, ACommitRecordListsItsFirstWrites) {
  Client client(node);
  client.txn.leave_out_of_summaries(catalog_tree(1));
  must(client.insert(catalog_tree(1), "unlisted", ""));
  must(client.set(table, "a", "x"));
  const Savepoint savepoint = client.txn.savepoint();
  must(client.insert(table, "undone", ""));
  must(client.txn.rollback_to(savepoint));
  must(client.erase(table, "b"));
  for (std::size_t row = 0; row < 200; ++row)
    must(client.insert(table, Bytes(100, 'k') + numbered_key(row), ""));
  const Lsn start = node.storage.log->end();
  const Lsn end = must(client.txn.commit());

  ASSERT_TRUE(node.storage.log->saved().wait(end));
  const AlignedBuffer buffer(kMiB);
  const ByteView bytes(buffer.data(), must(node.storage.log->read(start, end, buffer.span())));
  const Record record = RecordCursor(bytes, start).next().value();
  ASSERT_EQ(record.kind, RecordKind::kCommit);
  const ByteView encoded = must(CommitPayload::decode(record.payload)).summary;
  const CommitSummary summary = must(CommitSummary::decode(encoded));
  EXPECT_EQ(summary.total_writes, 202);
  ASSERT_EQ(summary.writes.size(), CommitSummary::kMaxWrites);
  EXPECT_EQ(summary.writes[0], (CommitSummary::Write{serial_of(table), Operation::kUpdate, "a"}));
  EXPECT_EQ(summary.writes[1], (CommitSummary::Write{serial_of(table), Operation::kErase, "b"}));
  EXPECT_EQ(summary.writes[2].key, Bytes(CommitSummary::kMaxKeyBytes, 'k'));
  EXPECT_TRUE(fails_with(CommitSummary::decode(encoded.substr(0, 20)), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace tideline::txn
