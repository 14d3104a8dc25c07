#include "tree/peek.h"

#include "runtime/sanitizers.h"
#include "tree/fixture.h"

namespace tideline {
namespace {

class PeekTest : public TreeTest {
 protected:
  void SetUp() override {
    if (TIDELINE_TSAN != 0) GTEST_SKIP() << "this build does not peek";
    for (std::size_t row = 0; row < kRows; ++row) put(tree, key_of(row), "");
  }
  static Bytes key_of(std::size_t row) { return Bytes(1000, 'k') + numbered_key(row); }

  static constexpr std::size_t kRows = 400;
  Tree tree = create(100);
};

TEST_F(PeekTest, ReachesEveryLevelButTheRoots) {
  for (std::size_t row = 0; row < kRows; ++row) {
    const Bytes key = key_of(row);
    for (const unsigned level : {0U, 1U}) {
      const PeekedChild reached = peek_down(*storage.cache, tree.id(), {key}, level).value_or(PeekedChild());
      const PagePin pin = must(storage.cache->pin(page_id(reached.page)));
      const ReadLatch latch(pin);
      const TreeNode node(latch.body());
      ASSERT_TRUE(node.belongs_to(tree.id()) && node.level() == level && node.covers({key}));
    }
  }
  EXPECT_FALSE(peek_down(*storage.cache, tree.id(), {}, 20));
}

TEST_F(PeekTest, TakesNothingFromANodeThatIsBeingEditedOrFromAnotherTree) {
  const PageNumber root = root_of(tree.id());
  EXPECT_TRUE(peek_at_child(*storage.cache, tree.id(), root, {}));
  EXPECT_FALSE(peek_at_child(*storage.cache, create(101).id(), root, {}));
  const PagePin pin = must(storage.cache->pin(page_id(root)));
  const WriteLatch latch(pin);
  EXPECT_FALSE(peek_at_child(*storage.cache, tree.id(), root, {}));
}

TEST_F(PeekTest, FollowsNoSlotOutOfItsPage) {
  const PagePin pin = must(storage.cache->pin(page_id(root_of(tree.id()))));
  {
    const WriteLatch latch(pin);
    Change change(*storage.cache);
    change.write(latch, sizeof(NodeHeader), Bytes(kPageBodyBytes - sizeof(NodeHeader), '\xFF'));
    change.commit();
  }
  EXPECT_FALSE(peek_at_child(*storage.cache, tree.id(), root_of(tree.id()), {key_of(7)}));
}

}  // namespace
}  // namespace tideline
