#include "tree/guess.h"

#include "tree/fixture.h"

namespace tideline {
namespace {

TEST_F(TreeTest, GuessesAreTheLeavesOfTreesOfAnyHeightAlsoOnceTheyHaveLeftTheCache) {
  const auto key_of = [](std::size_t row) { return Bytes(1000, 'k') + numbered_key(row); };
  const std::array ids = {create(100).id(), create(101).id(), create(102).id()};
  const std::array<std::size_t, 3> rows = {1, 20, 400};
  std::vector<Bytes> keys;
  for (std::size_t row = 0; row < 410; ++row) keys.push_back(key_of(row));
  keys.emplace_back();
  for (std::size_t tree = 0; tree < ids.size(); ++tree) {
    for (std::size_t row = 0; row < rows[tree]; ++row) put({*storage.cache, ids[tree]}, keys[row], "");
  }
  ASSERT_TRUE(storage.cache->log().flushed().wait(storage.cache->log().end()));
  for (int round = 0; round < 2; ++round, restart()) {
    std::vector<LeafGuess> guesses;
    for (const Bytes& key : keys) {
      for (const TreeId id : ids) guesses.push_back({id, key});
    }
    guess_and_warm_leaves(*storage.cache, guesses);
    for (const LeafGuess& guess : guesses) {
      const PageNumber leaf = must(Tree(*storage.cache, guess.tree).find<false>({guess.key})).number();
      ASSERT_EQ(guess.page, guess.tree == ids[0] ? 0 : leaf);
    }
  }
}

TEST_F(TreeTest, ADroppedTreeHasNoGuesses) {
  const Tree tree = create(100);
  for (std::size_t row = 0; row < 100; ++row) put(tree, numbered_key(row), Bytes(500, 'x'));
  must(tree.destroy(*space));
  LeafGuess guess{tree.id(), "key"};
  guess_and_warm_leaves(*storage.cache, {&guess, 1});
  EXPECT_EQ(guess.page, 0);
}

}  // namespace
}  // namespace tideline
