// What reading from an old snapshot costs, in pages read, once its versions have left the cache.
#include <random>

#include "txn/fixture.h"

namespace tideline::txn {
namespace {

constexpr std::uint64_t kCacheBytes = 2 * kMiB;

Bytes value_of_number(std::uint64_t number, std::size_t size = 40) {
  return Bytes(bytes_of(number)).append(size, static_cast<char>(number));
}

// The parameter says whether the reads are on a standby.
class OldSnapshotTest : public testing::TestWithParam<bool> {
 protected:
  OldSnapshotTest() {
    primary.lead();
    // Open transactions take a lane each, so that a row's versions alternate between lanes.
    for (std::uint64_t lane = 0; lane < 8; ++lane) {
      Client& writer = writers.emplace_back(primary);
      must(writer.insert(catalog_tree(0), numbered_key(lane), ""));
    }
    table = writers.front().create();
    filler = writers.front().create();
    for (std::uint64_t row = 0; row < 2 * kCacheBytes / 2000; ++row)
      must(writers.front().insert(filler, numbered_key(row), Bytes(2000, 'f')));
    for (Client& writer : writers) writer.commit();
    if (GetParam()) standby.storage.follow(primary.storage);
  }

  TestNode& reading_node() { return GetParam() ? standby : primary; }
  Client& next_writer() { return writers[turn++ % writers.size()]; }

  void catch_up() {
    if (GetParam()) {
      standby.storage.catch_up_with(primary.storage);
      primary.database->set_standby_horizon(standby.database->oldest_snapshot());
    }
  }

  void fill_and_take_snapshot(std::uint64_t rows, std::size_t size = 40) {
    for (std::uint64_t row = 0; row < rows; ++row) {
      expected[numbered_key(row)] = value_of_number(row, size);
      must(writers.front().insert(table, numbered_key(row), value_of_number(row, size)));
    }
    writers.front().commit();
    primary.clean_up();
    catch_up();
    reader.emplace(reading_node(), Isolation::kRepeatableRead);
    (void)reader->statement();
    catch_up();
  }

  void set(std::uint64_t row, ByteView value) {
    Client& writer = next_writer();
    must(writer.set(table, numbered_key(row), value));
    writer.commit();
  }

  // The pages that `work` reads, after the cache has been filled with others.
  template <class Work>
  std::uint64_t pages_read_by(Work work) {
    primary.clean_up();
    catch_up();
    PageCache& cache = *reading_node().storage.cache;
    must(cache.checkpoint());
    (void)Client(reading_node()).all(filler);
    const std::uint64_t before = cache.statistics().pages_read;
    work();
    return cache.statistics().pages_read - before;
  }

  TestNode primary{{.background_clean_up = false}, kCacheBytes};
  TestNode standby{{}, kCacheBytes};
  std::deque<Client> writers;
  std::size_t turn = 0;
  std::mt19937_64 random{1};
  TreeId table{};
  TreeId filler{};
  Contents expected;
  std::optional<Client> reader;
};

TEST_P(OldSnapshotTest, AScanReadsEachVersionPageAFewTimesAndNotOnceForEachVersion) {
  constexpr std::uint64_t kRows = 5000;
  fill_and_take_snapshot(kRows);
  const std::uint64_t used_before = primary.used_pages();
  for (int update = 0; update < 100'000; ++update) set(random() % kRows, value_of_number(random()));
  const std::uint64_t version_pages = primary.used_pages() - used_before;
  ASSERT_GT(version_pages * kPageBytes, 4 * kCacheBytes);

  for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
    EXPECT_LT(pages_read_by([&] {
                EXPECT_TRUE(must(read_all(reader->txn, reader->statement(), table, direction)) == expected);
              }),
              6 * version_pages);
  }
  EXPECT_LT(pages_read_by([&] {
              const Snapshot snapshot = reader->statement();
              Cursor cursor = reader->txn.scan(snapshot, table);
              cursor.expect_to_read_all();
              for (const auto& [key, value] : expected) ASSERT_EQ(must(cursor.next())->value, value);
              EXPECT_TRUE(cursor.met_versions_on_disk());
            }),
            version_pages * 3 / 2);
}

TEST_P(OldSnapshotTest, ABusyRowsVersionsAreMostlySkipped) {
  fill_and_take_snapshot(10);
  const std::uint64_t used_before = primary.used_pages();
  for (int update = 0; update < 200'000; ++update) set(3, value_of_number(random()));
  ASSERT_GT(primary.used_pages() - used_before, 2500);
  EXPECT_LT(pages_read_by([&] { EXPECT_EQ(reader->get(table, numbered_key(3)), value_of_number(3)); }), 300);
}

TEST_P(OldSnapshotTest, RowsInsertedSinceCostNoVersions) {
  fill_and_take_snapshot(10);
  const std::uint64_t used_before = primary.used_pages();
  for (int count = 0; count < 100'000; ++count) {
    Client& writer = next_writer();
    must(writer.insert(table, numbered_key(random() | 1ULL << 63), ""));
    writer.commit();
  }
  EXPECT_LT(pages_read_by([&] { EXPECT_TRUE(reader->all(table) == expected); }),
            primary.used_pages() - used_before);
}

TEST_P(OldSnapshotTest, ItDoesNotMakeNewerSnapshotsReadVersions) {
  constexpr std::uint64_t kRows = 80'000;  // More than a primary remembers fates.
  fill_and_take_snapshot(kRows, 0);
  const std::uint64_t leaves = pages_read_by([&] { (void)reader->all(table); });
  Contents newest = expected;
  for (std::uint64_t row = 0; row < kRows; ++row) {
    Client& writer = next_writer();
    must(writer.set(table, numbered_key(row), value_of_number(row + 1, 0)));
    if (row % 100 == 0) {
      writer.txn.rollback();
      continue;
    }
    writer.commit();
    newest[numbered_key(row)] = value_of_number(row + 1, 0);
  }
  EXPECT_LT(pages_read_by([&] { EXPECT_TRUE(Client(reading_node()).all(table) == newest); }), leaves * 5 / 4);
  EXPECT_TRUE(reader->all(table) == expected);
}

TEST_P(OldSnapshotTest, RowsThatWereFarLargerComeBackWhole) {
  constexpr std::uint64_t kRows = 3000;
  fill_and_take_snapshot(kRows, 1900);
  for (std::uint64_t row = 0; row < kRows; ++row) set(row * 7919 % kRows, "");
  const std::int64_t budget = reading_node().database->parts().past_rows_budget;
  EXPECT_GT(pages_read_by([&] { EXPECT_TRUE(reader->all(table) == expected); }), 0);
  EXPECT_EQ(reading_node().database->parts().past_rows_budget, budget);

  const Bytes first = numbered_key(7);
  const Bytes last = numbered_key(2);
  const Snapshot snapshot = reader->statement();
  Cursor rows = must(reader->txn.get_many(snapshot, table, std::array<ByteView, 3>{first, "absent", last}));
  EXPECT_EQ(must(rows.next())->value, expected[first]);
  EXPECT_EQ(must(rows.next())->value, expected[last]);
  EXPECT_EQ(must(rows.next()), nullptr);
}

// Shortcuts lead to versions that were rolled back, erased or only locked, as well as to plain ones.
TEST_P(OldSnapshotTest, EverySnapshotOfABusyRowStaysRight) {
  fill_and_take_snapshot(1);
  const Bytes key = numbered_key(0);
  std::optional<Bytes> committed = expected[key];
  std::deque<std::pair<Client, std::optional<Bytes>>> readers;
  const auto take_snapshot = [&] {
    catch_up();
    readers.emplace_back(std::piecewise_construct,
                         std::forward_as_tuple(reading_node(), Isolation::kRepeatableRead),
                         std::tie(committed));
    (void)readers.back().first.statement();
  };
  for (int round = 0; round < 5000; ++round) {
    Client& writer = next_writer();
    const Savepoint start = writer.open().savepoint();
    std::optional<Bytes> working = committed;
    for (std::uint64_t steps = 1 + random() % 4; steps > 0; --steps) {
      const Bytes value = value_of_number(random(), random() % 50 == 0 ? 3000 : random() % 60);
      if (random() % 10 == 0) {
        must(writer.txn.rollback_to(start));
        working = committed;
      } else if (working && random() % 10 == 0) {
        must(writer.erase(table, key));
        working.reset();
      } else {
        must(working ? writer.set(table, key, value) : writer.insert(table, key, value));
        working = value;
      }
      if (random() % 40 == 0) take_snapshot();
    }
    if (random() % 5 == 0) {
      writer.txn.rollback();
    } else {
      writer.commit();
      committed = working;
    }
    if (round % 100 == 0) primary.clean_up();
  }
  catch_up();
  for (auto& [client, value] : readers) EXPECT_EQ(client.get(table, key), value);
}

INSTANTIATE_TEST_SUITE_P(OnStandby, OldSnapshotTest, testing::Bool());

TEST(Backlog, CleanUpReadsEachVersionPageAboutOnceAndFreesSomeInEachRound) {
  TestNode node({.background_clean_up = false}, 4 * kMiB);
  node.lead();
  std::deque<Client> writers;
  for (std::uint64_t lane = 0; lane < 48; ++lane)
    must(writers.emplace_back(node).insert(catalog_tree(0), numbered_key(lane), ""));
  for (std::uint64_t update = 0; update < 16'000; ++update) {
    Client& writer = writers[update % writers.size()];
    must(writer.set(catalog_tree(0), numbered_key(update % writers.size()), value_of_number(update, 1900)));
    writer.commit();
  }
  must(node.storage.cache->checkpoint());
  const std::uint64_t version_pages = node.used_pages();
  const auto pages_read = [&] { return node.storage.cache->statistics().pages_read; };
  const std::uint64_t before = pages_read();

  // A primary that is soon replaced must still get somewhere.
  ASSERT_TRUE(node.storage.log->saved().wait(node.storage.log->end()));
  must(node.database->parts().cleaner->run_round());
  EXPECT_LT(pages_read() - before, version_pages / 3);
  ASSERT_TRUE(node.storage.log->saved().wait(node.storage.log->end()));
  must(node.database->parts().cleaner->run_round());
  EXPECT_LT(node.used_pages(), version_pages * 15 / 16);

  node.clean_up();
  EXPECT_LT(pages_read() - before, version_pages * 3 / 2);
  EXPECT_LT(node.used_pages(), 50);
}

using ShortcutTest = TransactionTest;

TEST_F(ShortcutTest, NoneShowsOrHidesATransactionsOwnWrites) {
  for (int round = 0; round < 20; ++round) {
    Client client(node, Isolation::kRepeatableRead);
    const std::optional<Bytes> before = client.get(table, "a");
    Client aborted(node);
    for (int write = 0; write < 50; ++write) must(aborted.set(table, "a", "aborted"));
    aborted.txn.rollback();

    const Savepoint savepoint = client.txn.savepoint();
    must(client.set(table, "a", "own"));
    {
      const Snapshot halfway = client.statement();
      for (int write = 0; write < 50; ++write) must(client.set(table, "a", "later"));
      EXPECT_EQ(must(read_all(client.txn, halfway, table))["a"], "own");
    }
    must(client.txn.rollback_to(savepoint));

    Client other(node);
    for (int write = 0; write < 50; ++write) must(other.set(table, "a", "other " + std::to_string(round)));
    other.commit();
    EXPECT_EQ(client.get(table, "a"), before);
  }
}

}  // namespace
}  // namespace tideline::txn
