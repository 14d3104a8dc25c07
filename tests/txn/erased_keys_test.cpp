// A key that parts two leaves is erased, and something comes between that and the move of the fence.
#include "runtime/fault.h"
#include "txn/fixture.h"
#include "txn/untidy_trees.h"

namespace tideline::txn {
namespace {

class ErasedKeys : public TransactionTest {
 protected:
  // A key's sequel differs from it only at its end, so no fence between them can be shorter.
  static Bytes key_of(std::size_t row, char end) { return fmt::format("row {:05} {}", row, end); }

  void fill(Client& client, ByteView ends) const {
    for (std::size_t row = 0; row < 1000; ++row) {
      for (const char end : ends) must(client.insert(table, key_of(row * 7 % 1000, end), Bytes(100, 'v')));
    }
  }

  [[nodiscard]] Tree tree() const { return {*node.storage.cache, table}; }
  [[nodiscard]] Space& space() { return *node.database->parts().primary.load()->space; }

  // The keys that end in z and part two leaves.
  [[nodiscard]] std::vector<Bytes> fences() const {
    std::vector<Bytes> found;
    for (Bytes next; !(next = must(tree().find<false>({next})).node().high()).empty();) {
      if (next.ends_with('z')) found.push_back(next);
    }
    return found;
  }

  // What stays is too little to fill a leaf.
  static std::vector<Bytes> most_keys(std::size_t from, std::size_t until) {
    std::vector<Bytes> keys;
    for (std::size_t row = from; row < until; ++row) {
      if (row % 10 != 0) keys.push_back(key_of(row, 'a'));
      keys.push_back(key_of(row, 'z'));
    }
    return keys;
  }

  void erase(RowRemover& remover, ByteView key) const {
    must(remover.edit_leaf(table, key, [&](NodeEditor& leaf) { leaf.erase(leaf.find(key).value()); }));
  }
};

TEST_F(ErasedKeys, LeaveTheFencesThoughTheirLeafIsSplitMeanwhile) {
  Client client(node);
  fill(client, "az");
  client.commit();
  const Bytes fence = fences().at(0);
  Bytes last;
  {
    const ReadNode leaf = must(tree().find<false>({fence}));
    EntryOrder order;
    last = leaf.node().key(leaf.node().sorted(order).back());
  }
  RowRemover remover(space());
  erase(remover, fence);
  erase(remover, last);
  must(tree().make_room(space(), fence, kPageBodyBytes));
  ASSERT_FALSE(must(tree().find<false>({fence})).node().covers({last}));
  must(remover.finish());
  EXPECT_EQ(std::ranges::count(fences(), fence), 0);
}

TEST_F(ErasedKeys, LeaveTheFencesThoughARestartEndsTheirUndoing) {
  {
    Client client(node);
    fill(client, "a");
    client.commit();
    fill(client, "z");
    client.txn.rollback();
  }
  ASSERT_FALSE(fences().empty());
  for (std::size_t row = 0; row < 1000; ++row) {
    const Bytes key = key_of(row, 'z');
    TransactionId writer{};
    {
      const ReadNode leaf = must(tree().find<false>({key}));
      writer = header_of(leaf.node().value(leaf.node().find(key).value())).writer;
    }
    must(RowRemover(space()).undo(table, key, writer, 0));
  }
  node.restart();
  node.clean_up();
  EXPECT_EQ(fences(), std::vector<Bytes>());
}

TEST_F(ErasedKeys, LeaveTheFencesThoughAMergeFails) {
  Client client(node);
  for (std::size_t row = 0; row < 1000; ++row) {
    for (const char end : {'a', 'z'}) must(client.insert(table, key_of(row, end), Bytes(100, 'v')));
  }
  client.commit();
  const Bytes fence = fences().at(1);
  const Bytes next = Bytes(must(tree().find<false>({fence})).node().high());
  RowRemover remover(space());
  // Its left neighbour is full, so it can only merge with the one that this leaves half empty.
  must(tree().make_room(space(), next, kPageBodyBytes));
  std::vector<Bytes> keys;
  {
    const ReadNode leaf = must(tree().find<false>({fence}));
    EntryOrder order;
    for (const std::uint16_t index : leaf.node().sorted(order)) keys.emplace_back(leaf.node().key(index));
  }
  for (const Bytes& key : std::span(keys).first(keys.size() - 5)) erase(remover, key);
  {
    const ArmedFault failing("tree.merge.after_step",
                             []() -> Result<> { return fail(ErrorCode::kIo, "cut"); });
    ASSERT_FALSE(remover.finish());
  }
  must(remover.finish());
  EXPECT_EQ(std::ranges::count(fences(), fence), 0);
}

Result<> unreadable() { return fail(ErrorCode::kIo, "it cannot be fetched"); }

TEST_F(ErasedKeys, HoldNoOtherCleanUpUpWhileTheirNeighboursCannotBeRead) {
  Client client(node);
  const auto write_large_value = [&](int turn) {
    must(client.set(table, "a", Bytes(40'000, static_cast<char>(turn))));
  };
  fill(client, "a");
  write_large_value(0);
  client.commit();
  node.clean_up();
  const std::uint64_t before = node.used_pages();
  const ArmedFault failing("tree.merge.before_read", unreadable);
  for (std::size_t row = 0; row < 1000; ++row) must(client.erase(table, key_of(row, 'a')));
  client.commit();
  for (int turn = 1; turn <= 20; ++turn) {
    write_large_value(turn);
    ASSERT_TRUE(node.storage.log->saved().wait(must(client.txn.commit())));
    (void)node.database->clean_up();
  }
  constexpr std::uint64_t kPagesOfATurn = 5;
  EXPECT_LE(node.used_pages(), before + 3 * kPagesOfATurn);
}

TEST_F(ErasedKeys, HaveTheirLeavesMergedOnceTheNeighboursCanBeRead) {
  Client client(node);
  fill(client, "a");
  client.commit();
  for (std::size_t row = 0; row < 1000; ++row) must(client.erase(table, key_of(row, 'a')));
  ASSERT_TRUE(node.storage.log->saved().wait(must(client.txn.commit())));
  {
    const ArmedFault failing("tree.merge.before_read", unreadable);
    EXPECT_TRUE(fails_with(node.database->clean_up(), ErrorCode::kIo));
  }
  node.clean_up();
  EXPECT_EQ(node.used_pages(), 1);
}

Result<> no_room() { return fail(ErrorCode::kDiskFull, "the disk is full"); }

TEST_F(ErasedKeys, LeaveTheFencesThoughARestartComesWhileTheirLeavesWait) {
  {
    Client client(node);
    fill(client, "az");
    client.commit();
    for (const Bytes& key : most_keys(0, 1000)) must(client.erase(table, key));
    client.commit();
  }
  {
    const ArmedFault failing("tree.merge.before_read", no_room);
    node.clean_up();
    ASSERT_FALSE(fences().empty());
    node.restart();
  }
  node.clean_up();
  EXPECT_EQ(fences(), std::vector<Bytes>());
}

TEST_F(ErasedKeys, LeaveTheFencesThoughTooManyLeavesWait) {
  Client client(node);
  fill(client, "az");
  client.commit();
  RowRemover remover(space());
  UntidyTrees untidy(*node.storage.cache, remover);
  {
    const ArmedFault failing("tree.merge.before_read", no_room);
    for (const Bytes& key : most_keys(0, 200)) erase(remover, key);
    for (int visit = 0; visit < 4096; ++visit) {
      must(remover.edit_leaf(table, key_of(0, 'a') + std::to_string(visit), [](NodeEditor&) {}));
      must(remover.leave_leaf());
    }
    for (const Bytes& key : most_keys(200, 1000)) erase(remover, key);
    must(remover.leave_leaf());
  }
  must(remover.finish());
  ASSERT_FALSE(fences().empty());
  must(untidy.note());
  while (must(untidy.search())) continue;
  EXPECT_EQ(fences(), std::vector<Bytes>());
}

}  // namespace
}  // namespace tideline::txn
