#include "txn/commit_rows.h"

#include "tree/tree.h"
#include "txn/fixture.h"

namespace tideline::txn {
namespace {

TEST(CommitRows, AKeysLeafIsFoundHoweverOftenItsNeighboursFenceHasMoved) {
  TestNode node;
  node.lead();
  Client client(node);
  const TreeId tree = client.create();
  constexpr std::uint64_t kRows = 256;  // They differ in their last byte only, so each fence is a whole key.
  for (std::uint64_t row = 0; row < kRows; ++row)
    must(client.insert(tree, numbered_key(row), Bytes(60, 'v')));
  client.commit();

  std::map<PageId, Bytes> copies;
  CommitRowFinder finder([&](PageId id) { return copies.at(id).data(); });
  const auto note_leaf_of = [&](std::uint64_t row) {
    const ReadNode leaf = must(Tree(*node.storage.cache, tree).find<false>({numbered_key(row)}));
    const PageId id = leaf.pin.id();
    copies[id].assign(leaf.latch.body() - sizeof(PageHeader), kPageBytes);
    finder.note(id);
    return id;
  };
  const PageId left = note_leaf_of(0);
  std::uint64_t first = 1;
  while (note_leaf_of(first) == left) ++first;

  for (std::uint64_t row = first; row < first + 20; ++row) {
    must(client.erase(tree, numbered_key(row)));
    client.commit();
    node.clean_up();
    ASSERT_EQ(note_leaf_of(row), left);
    ASSERT_NE(note_leaf_of(row + 1), left);
    EXPECT_EQ(finder.leaf_of(tree, numbered_key(row)), copies.at(left).data()) << row - first;
  }
}

}  // namespace
}  // namespace tideline::txn
