// Rows that are inserted and looked up without reading their leaves.
#include "pages/stubs.h"

#include <random>

#include "pages/parts.h"
#include "runtime/fault.h"
#include "tree/unread_leaf.h"
#include "txn/fixture.h"

namespace tideline::txn {
namespace {

constexpr std::uint64_t kRows = 3000;

Bytes scattered_key(std::uint64_t number) { return numbered_key(number * 0x9E3779B97F4A7C15); }
Bytes value_for(std::uint64_t number) { return fmt::format("{:040}", number); }

PageOptions with_stubs(std::uint64_t cache_bytes = 16 * kMiB, bool checked = false) {
  return {.cache_bytes = cache_bytes, .stub_rules = &leaf_stub_rules(), .checks_stubs = checked};
}

class Unread : public testing::Test {
 protected:
  explicit Unread(const PageOptions& options = with_stubs()) : node({.background_clean_up = false}, options) {
    node.lead();
    Client client(node);
    table = client.create();
    client.commit();
    insert_rows(node, kRows);
    free_leaves(node);
  }

  void insert_rows(TestNode& at, std::uint64_t count) {
    Client client(at);
    for (const std::uint64_t end = rows + count; rows < end; ++rows)
      CHECK(must(client.insert(table, scattered_key(rows), value_for(rows))));
    client.commit();
  }
  // Writes them, or else leaves their edits pending.
  void free_leaves(TestNode& at, bool written = true) const {
    PageCache& cache = *at.storage.cache;
    if (cache.writable()) CHECK(cache.log().saved().wait(cache.log().end()));
    must(written ? cache.checkpoint() : cache.move_redo_pointer());
    for (Frame& frame : cache.parts().table.frames()) {
      // The checkpointer may have it for a moment.
      while (is_leaf(frame) && !cache.parts().table.evict(frame)) std::this_thread::yield();
    }
  }
  bool is_leaf(Frame& frame) const {
    const PagePin pin = FrameTable::pin(frame);
    if (!pin || !frame.ready()) return false;
    const ReadLatch latch(pin);
    return TreeNode(latch.body()).belongs_to(table) && TreeNode(latch.body()).level() == 0;
  }
  // Passes over keys whose leaves would be read.
  Bytes next_unread_key() {
    while (!stub_spares_read(*node.storage.cache, leaf_of(scattered_key(spare)), scattered_key(spare), true))
      ++spare;
    return scattered_key(spare++);
  }
  PageNumber leaf_of(ByteView key) { return Tree(*node.storage.cache, table).guess_leaf(key); }
  bool in_frame(ByteView key) { return node.storage.cache->holds(page_id(leaf_of(key))); }
  static StubStatistics stubs_of(const TestNode& at) { return at.storage.cache->statistics().stubs; }
  void expect_all_rows(TestNode& at) const {
    Contents expected;
    for (std::uint64_t row = 0; row < rows; ++row) expected[scattered_key(row)] = value_for(row);
    EXPECT_TRUE(Client(at).all(table) == expected);
    EXPECT_EQ(at.storage.cache->damage(), std::nullopt);
  }

  TestNode node;
  TreeId table{};
  std::uint64_t rows = 0;
  std::uint64_t spare = 1'000'000;
};

TEST_F(Unread, InsertionsReadFewLeavesAndSurviveACrash) {
  for (const bool redo_passes_them : {false, true}) {
    const std::uint64_t had = stubs_of(node).edits;
    for (int round = 0; round < 10; ++round) {
      insert_rows(node, 20);
      if (redo_passes_them || round == 0) free_leaves(node, round == 0);
    }
    EXPECT_GT(stubs_of(node).edits - had, 150);
    node.restart();
    expect_all_rows(node);
    insert_rows(node, 200);
    free_leaves(node);
  }
}

TEST_F(Unread, NoKeyIsTakenTwice) {
  // After so many spills the merger would write some leaves, which gives them frames for a moment.
  const ArmedFault no_merge("pages.merge", [] -> Result<> { return fail(ErrorCode::kIo, "held back"); });
  Client client(node);
  for (std::uint64_t row = 0; row < kRows; row += 29) {
    EXPECT_FALSE(must(client.insert(table, scattered_key(row), "again")));
    const Bytes key = next_unread_key();
    EXPECT_TRUE(must(client.insert(table, key, "first")));
    EXPECT_FALSE(in_frame(key));
    EXPECT_FALSE(must(client.insert(table, key, "again")));
    free_leaves(node, false);
  }
  EXPECT_GT(stubs_of(node).edits, 80);
}

TEST_F(Unread, TheNewRowIsLockedAndHiddenUntilItsCommitAndGoneAfterARollback) {
  for (const bool commits : {true, false}) {
    const Bytes key = next_unread_key();
    Client old(node, Isolation::kRepeatableRead);
    EXPECT_EQ(old.get(table, key), std::nullopt);
    Client writer(node);
    ASSERT_TRUE(must(writer.insert(table, key, "mine")));
    Row row;
    ASSERT_TRUE(must(writer.txn.get(writer.statement(), table, key, row)));
    EXPECT_EQ(row.value, "mine");
    EXPECT_EQ(must(writer.txn.lock(writer.statement(), table, row, RowLock::kKeyShare)), Outcome::kDone);
    EXPECT_EQ(Client(node).get(table, key), std::nullopt);
    EXPECT_FALSE(in_frame(key));

    Client rival(node);
    EXPECT_EQ(must(rival.txn.try_insert(rival.statement(), table, key, "theirs")), Insertion::kHeld);
    free_leaves(node, false);
    commits ? writer.commit() : writer.txn.rollback();
    EXPECT_EQ(Client(node).get(table, key), commits ? std::optional<Bytes>("mine") : std::nullopt);
    EXPECT_EQ(old.get(table, key), std::nullopt);
    EXPECT_FALSE(in_frame(key));
    EXPECT_EQ(must(rival.insert(table, key, "theirs")), !commits);
    free_leaves(node);
  }
}

TEST_F(Unread, ALookUpSeesWhatHappenedToTheNewRowAfterwards) {
  Client client(node);
  const Bytes key = next_unread_key();
  const Savepoint start = client.open().savepoint();
  ASSERT_TRUE(must(client.insert(table, key, "one")));
  ASSERT_TRUE(must(client.set(table, key, "two")));
  free_leaves(node, false);
  EXPECT_EQ(client.get(table, key), "two");
  must(client.txn.rollback_to(start));
  free_leaves(node, false);
  EXPECT_EQ(client.get(table, key), std::nullopt);
}

TEST_F(Unread, NeitherABatchOfScatteredKeysNorReadingAheadReadsTheirLeaves) {
  std::vector<Bytes> keys(5);
  for (Bytes& key : keys) key = next_unread_key();
  std::vector<BatchWrite> writes;
  Client client(node);
  for (const Bytes& key : keys) {
    writes.push_back({.key = key, .value = "new"});
    client.txn.expect(table, key, key.size());
  }
  client.txn.read_expected();
  EXPECT_EQ(must(client.txn.write_batch(client.statement(), table, writes)), keys.size());
  for (const Bytes& key : keys) EXPECT_FALSE(in_frame(key));
  client.commit();
  EXPECT_EQ(client.all(table).size(), kRows + keys.size());
}

TEST_F(Unread, AnInsertionAloneDoesNotKeepALeafInItsFrame) {
  const Bytes key = next_unread_key();
  const PagePin pin = must(node.storage.cache->pin(page_id(leaf_of(key))));
  Client client(node);
  ASSERT_TRUE(must(client.insert(table, key, "new")));
  EXPECT_TRUE(pin.frame().cold());
  EXPECT_EQ(client.get(table, key), "new");
  EXPECT_FALSE(pin.frame().cold());
}

TEST_F(Unread, AStubThatIsOutOfDateIsNotUsed) {
  PageCache& cache = *node.storage.cache;
  const Bytes key = next_unread_key();
  const PageId leaf = page_id(leaf_of(key));
  alignas(8) std::array<char, kPageBytes> old{};
  std::copy_n(must(cache.pin(leaf)).frame().page, kPageBytes, old.data());
  Client client(node);
  ASSERT_TRUE(must(client.insert(table, key, "first")));
  client.commit();
  for (const bool written : {false, true}) {
    free_leaves(node, written);
    cache.stubs().drop(leaf);
    cache.stubs().offer(leaf, old.data());
    EXPECT_EQ(client.get(table, key), "first");
    free_leaves(node, written);
    cache.stubs().drop(leaf);
    cache.stubs().offer(leaf, old.data());
    EXPECT_FALSE(must(client.insert(table, key, "again")));
  }
}

TEST_F(Unread, ASpoiledStubIsCaughtBeforeAnythingIsLogged) {
  const ArmedFault spoil("stubs.intact", [] -> Result<> { return fail(ErrorCode::kCorrupt, "spoiled"); });
  expect_all_rows(node);
  insert_rows(node, 500);
  const std::uint64_t edits = stubs_of(node).edits;
  for (int round = 0; round < 10; ++round) {
    free_leaves(node);
    insert_rows(node, 300);
  }
  EXPECT_GT(stubs_of(node).wrong, 300);
  EXPECT_EQ(stubs_of(node).edits, edits);
  node.restart();
  expect_all_rows(node);
}

TEST_F(Unread, APageThatIsPinnedForMendingTakesNoEdit) {
  const Bytes key = next_unread_key();
  const PagePin unloaded = must(node.storage.cache->parts().table.find_or_add(page_id(leaf_of(key))));
  const std::uint64_t edits = stubs_of(node).edits;
  EXPECT_TRUE(must(Client(node).insert(table, key, "new")));
  EXPECT_EQ(stubs_of(node).edits, edits);
}

TEST_F(Unread, AStandbyAdvancesItsStubsAndUsesThemAsTheSuccessor) {
  TestNode standby({.background_clean_up = false}, with_stubs(2 * kMiB));
  // So much else that the standby no longer reads pages merely because it has room.
  Client client(node);
  const TreeId ballast = client.create();
  for (std::uint64_t row = 0; row < 3000; ++row)
    must(client.insert(ballast, numbered_key(row), Bytes(1500, 'x')));
  client.commit();
  standby.storage.follow(node.storage);
  standby.storage.catch_up_with(node.storage);
  insert_rows(node, 100);
  standby.storage.catch_up_with(node.storage);
  expect_all_rows(standby);
  free_leaves(standby);

  insert_rows(node, 100);
  standby.storage.catch_up_with(node.storage);
  standby.lead();
  insert_rows(standby, 20);
  EXPECT_GE(stubs_of(standby).edits, 14);
  EXPECT_EQ(stubs_of(standby).wrong, 0);
  expect_all_rows(standby);
}

TEST_F(Unread, LeavesOfEarlierReleasesAreRewrittenAtAPace) {
  PageCache& cache = *node.storage.cache;
  std::set<PageNumber> leaves;
  for (std::uint64_t row = 0; row < rows; ++row) leaves.insert(leaf_of(scattered_key(row)));
  for (const PageNumber leaf : leaves) {  // Their splits left the room between the cells.
    const PagePin pin = must(cache.pin(page_id(leaf)));
    const WriteLatch latch(pin);
    const TreeNode old(latch.body());
    NodeImage image = old.packed({}, old.high());
    NodeEditor editor(image);
    std::vector<std::uint16_t> kept;
    for (std::size_t spare_bytes = kPageBodyBytes - old.used_bytes(); spare_bytes >= entry_bytes(0, 100);
         spare_bytes -= entry_bytes(0, 100))
      editor.append({}, Bytes(100, 'x'));
    for (std::size_t index = 0; index < old.count(); ++index) {
      kept.push_back(static_cast<std::uint16_t>(editor.count()));
      editor.append(old.key(index), old.value(index));
    }
    editor.keep(kept);
    Change change(cache);
    change.write(latch, 0, view_of(image));
    change.commit();
  }
  free_leaves(node);
  const Lsn start = cache.log().end();
  insert_rows(node, 800);
  const std::uint64_t rewrites = stubs_of(node).rewrites;
  EXPECT_GE(rewrites, 3);
  EXPECT_LE((rewrites - 1) * 4 * kPageBytes, cache.log().end().bytes_since(start));
  node.restart();
  expect_all_rows(node);
}

TEST_F(Unread, RewritesOfFullLeavesTakeAQuarterOfTheLog) {
  PageCache& cache = *node.storage.cache;
  const Lsn start = cache.log().end();
  ASSERT_TRUE(cache.stubs().take_turn_to_rewrite());
  while (!cache.stubs().take_turn_to_rewrite()) insert_rows(node, 1);
  EXPECT_GE(cache.log().end().bytes_since(start), 4 * kPageBytes);
}

class UnreadAfterAStart : public Unread {
 protected:
  UnreadAfterAStart() : Unread(with_stubs(2 * kMiB)) {}
};

TEST_F(UnreadAfterAStart, LeavesThatNobodyHasAskedForGetStubs) {
  insert_rows(node, 40'000);
  free_leaves(node);
  node.restart();
  expect_all_rows(node);  // Which fills the frames.
  EXPECT_EQ(stubs_of(node).count, 0);
  insert_rows(node, 150);
  Stub stub;
  for (const Instant deadline = now() + 2min; stubs_of(node).count < 400; sleep_for(100us)) {
    (void)node.storage.cache->stubs().find(page_id(leaf_of(scattered_key(spare++))), stub);  // Reads nothing.
    ASSERT_LT(now(), deadline);
  }
  const std::uint64_t edits = stubs_of(node).edits;
  insert_rows(node, 300);
  EXPECT_GT(stubs_of(node).edits - edits, 40);
  expect_all_rows(node);
}

class UnreadUnderLoad : public Unread, public testing::WithParamInterface<bool> {
 protected:
  UnreadUnderLoad() : Unread(with_stubs(2 * kMiB, GetParam())) {}
};

// Each key is tried by two threads, beside evictions, merges, checkpoints and a standby.
TEST_P(UnreadUnderLoad, RivalsTakeEachKeyOnce) {
  constexpr std::uint64_t kMore = 20'000;
  constexpr std::uint64_t kThreads = 4;
  insert_rows(node, 30'000);
  TestNode standby({.background_clean_up = false}, with_stubs(2 * kMiB));
  standby.storage.follow(node.storage);
  const std::uint64_t edits = stubs_of(node).edits;
  std::atomic<std::uint64_t> taken = 0;
  {
    const std::jthread checkpoints([&](const std::stop_token& stop) {
      while (sleep_for(20ms, stop)) must(node.storage.cache->move_redo_pointer());
    });
    std::vector<std::jthread> threads;
    for (std::uint64_t thread = 0; thread < kThreads; ++thread) {
      threads.emplace_back([&, thread] {
        Client client(node);
        for (std::uint64_t row = rows + thread % 2; row < rows + kMore; row += 2) {
          const Bytes key = scattered_key(row);
          const bool gives_up = thread == 3 && row % 7 == 0;
          const bool inserted = !client.get(table, key) && must(client.insert(table, key, value_for(row)));
          CHECK(client.get(table, key) == value_for(row));
          gives_up ? client.txn.rollback() : client.commit();
          if (inserted && !gives_up) ++taken;
        }
      });
    }
  }
  rows += kMore;
  EXPECT_EQ(taken, kMore);
  EXPECT_GT(stubs_of(node).edits - edits, 0);
  EXPECT_EQ(stubs_of(node).wrong, 0);
  standby.storage.catch_up_with(node.storage);
  expect_all_rows(standby);
  standby.storage.stop_following();
  node.restart();
  expect_all_rows(node);
}
INSTANTIATE_TEST_SUITE_P(Checked, UnreadUnderLoad, testing::Bool());

}  // namespace
}  // namespace tideline::txn
