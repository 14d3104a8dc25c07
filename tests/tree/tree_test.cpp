#include <atomic>
#include <random>

#include "tree/fixture.h"

namespace tideline {
namespace {

struct Shape {
  std::size_t key_bytes;
  std::size_t value_bytes;
  std::size_t steps;
};

class TreeModelTest : public TreeTest, public testing::WithParamInterface<Shape> {};

TEST_P(TreeModelTest, MatchesAMapAndShrinksBackToItsRoot) {
  const Shape shape = GetParam();
  std::mt19937_64 random(shape.key_bytes);
  // Long shared prefixes make long separators, and so tall trees.
  const auto random_key = [&] {
    Bytes key(random() % 2 == 0 ? shape.key_bytes - 3 : random() % (shape.key_bytes - 2), '\0');
    for (std::size_t tail = random() % 4; tail > 0; --tail)
      key.push_back(static_cast<char>(random() % 24 * 11));
    return key;
  };
  const Tree tree = create(100);
  Contents model;
  for (std::size_t step = 0; step < shape.steps; ++step) {
    const Bytes key = random_key();
    if (const auto near = model.lower_bound(key); random() % 4 == 0 && near != model.end()) {
      erase(tree, near->first);
      model.erase(near);
    } else {
      model[key] = Bytes(random() % (shape.value_bytes + 1), static_cast<char>(step));
      put(tree, key, model[key]);
    }
    if (step % 500 != 0) continue;
    const Bytes until = random_key();
    const Contents expected(model.lower_bound(key), model.lower_bound(std::max(key, until)));
    ASSERT_TRUE(must(contents_of(tree, key, until)) == expected);
    ASSERT_TRUE(must(contents_of(tree, key, until, Direction::kBackward)) == expected);
  }
  ASSERT_TRUE(must(contents_of(tree)) == model);
  ASSERT_TRUE(must(contents_of(tree, {}, {}, Direction::kBackward)) == model);

  std::vector<std::pair<Bytes, Bytes>> rest(model.begin(), model.end());
  std::ranges::shuffle(rest, random);
  for (const auto& entry : rest) erase(tree, entry.first);
  EXPECT_TRUE(must(contents_of(tree)).empty());
  EXPECT_EQ(used_pages(), 1);
}

INSTANTIATE_TEST_SUITE_P(Shapes, TreeModelTest,
                         testing::Values(Shape{8, 0, 20000}, Shape{24, 300, 20000}, Shape{400, 100, 10000},
                                         Shape{kMaxKeyBytes, kMaxInlineBytes, 4000}));

TEST_F(TreeTest, RisingKeysFillTheirLeaves) {
  const Tree tree = create(100);
  constexpr std::size_t kRows = 20000;
  for (std::size_t row = 0; row < kRows; ++row) put(tree, numbered_key(row), Bytes(200, 'x'));
  EXPECT_LT(used_pages(), kRows * entry_bytes(8, 200) / kPageBodyBytes * 110 / 100);
}

TEST_F(TreeTest, TheLongestKeysInTheWorstOrderLeaveTheHeightLogarithmic) {
  const Tree tree = create(100);
  constexpr std::size_t kRows = 1024;
  for (std::size_t row = 0; row < kRows; ++row) {
    const std::size_t closing_in = row % 2 == 0 ? row : 2 * kRows - row;
    put(tree, Bytes(kMaxKeyBytes - 8, 'k') + numbered_key(closing_in), Bytes(kMaxInlineBytes, 'x'));
  }
  EXPECT_FALSE(must(tree.find<false>({}, 0, 12)).latch);
}

TEST_F(TreeTest, AQueueStaysSmall) {
  const Tree tree = create(100);
  for (std::size_t row = 0; row < 20000; ++row) {
    put(tree, numbered_key(row), Bytes(200, 'x'));
    if (row >= 100) erase(tree, numbered_key(row - 100));
  }
  EXPECT_LT(used_pages(), 8);
  EXPECT_LT(must(tree.find<false>({{}, true})).number(), 2 * Space::kExtentPages);
}

TEST_F(TreeTest, NoNodeOfAnyLevelKeepsAnErasedKey) {
  const auto key_of = [](std::size_t row, std::string_view end) {
    return Bytes(600, 'k') + fmt::format("{:05}-{}", row, end);
  };
  const Tree tree = create(100);
  Contents lasting;
  for (std::size_t row = 0; row < 1000; ++row) {
    const std::size_t scattered = row * 7 % 1000;
    put(tree, key_of(scattered, "gone+a"), "");
    put(tree, key_of(scattered, "gone+z"), "");
    lasting[key_of(scattered, "gone+a")];
  }
  ASSERT_TRUE(must(tree.find<false>({}, 0, 3)).latch);
  for (std::size_t row = 0; row < 1000; ++row) erase(tree, key_of(row, "gone+z"));
  EXPECT_TRUE(must(contents_of(tree)) == lasting);
  for (const auto& [key, value] : lasting) {
    for (unsigned level = 0; level <= 3; ++level) {
      const ReadNode found = must(tree.find<false>({key}, 0, level));
      ASSERT_TRUE(!found.latch || !ByteView(found.latch.body(), kPageBodyBytes).contains("gone+z")) << level;
    }
  }
}

std::vector<Bytes> keys_beside(const Tree& tree, ByteView key) {
  const ReadNode leaf = must(tree.find<false>({key}));
  std::vector<Bytes> keys;
  EntryOrder order;
  for (const std::uint16_t index : leaf.node().sorted(order)) keys.emplace_back(leaf.node().key(index));
  return keys;
}

TEST_F(TreeTest, AFenceMovesThoughItsLeafIsMergedMeanwhile) {
  const Tree tree = create(100);
  for (std::size_t row = 0; row < 400; ++row) put(tree, numbered_key(row), Bytes(100, 'v'));
  const auto next_fence = [&](ByteView key) { return Bytes(must(tree.find<false>({key})).node().high()); };
  const auto keep_last = [&](ByteView fence, std::size_t count) {
    const std::vector<Bytes> keys = keys_beside(tree, fence);
    const WriteNode leaf = must(tree.find<true>({fence}));
    Change change(*storage.cache);
    NodeEditor editor(change, leaf.latch);
    for (const Bytes& key : std::span(keys).first(keys.size() - count))
      editor.erase(editor.find(key).value());
    change.commit();
  };
  const Bytes fence = next_fence({});
  const Bytes further = next_fence(fence);
  keep_last(fence, 8);
  keep_last(further, 14);

  WriteNode left = must(tree.find<true>({}));
  std::jthread mover([&] { must(tree.move_stale_boundary(fence)); });
  while (left.pin.frame().pins < 2) std::this_thread::yield();
  must(tree.shrink(*space, further));
  EXPECT_NE(next_fence(fence), further);
  left.latch.release();
  mover.join();
  EXPECT_NE(next_fence({}), fence);
}

TEST_F(TreeTest, NoEmptyLeafStaysBetweenFullNeighbours) {
  // Fences within a group of three are long, and those between two groups are short.
  const auto key_of = [](std::size_t row) {
    return fmt::format("{:05}{}{}", row / 3, Bytes(600, 'k'), row % 3);
  };
  const Tree tree = create(100);
  Contents lasting;
  std::mt19937_64 random(1);
  for (int count = 0; count < 10'000; ++count) {
    const Bytes key = key_of(random() % 6000);
    put(tree, key, lasting[key]);
  }
  for (auto& [key, value] : lasting) {
    const std::size_t room = kPageBodyBytes - must(tree.find<false>({key})).node().used_bytes();
    put(tree, key, value = Bytes(std::min(room, kMaxInlineBytes), 'v'));
  }
  for (std::size_t row = 0; row < 6000; row += 23) {
    for (const Bytes& key : keys_beside(tree, key_of(row))) {
      erase(tree, key);
      lasting.erase(key);
    }
    ASSERT_GT(must(tree.find<false>({key_of(row)})).node().count(), 0) << row;
  }
  EXPECT_TRUE(must(contents_of(tree)) == lasting);
}

TEST_F(TreeTest, ADestroyedTreesPagesAreReusedAfterARestart) {
  const auto fill = [&](const Tree& tree) {
    for (std::size_t row = 0; row < 1000; ++row) put(tree, numbered_key(row), Bytes(2000, 'x'));
  };
  const Tree first = create(100);
  const TreeId first_id = first.id();
  fill(first);
  must(first.destroy(*space));
  EXPECT_EQ(used_pages(), 0);

  restart();
  const Tree second = create(101);
  EXPECT_EQ(root_of(second.id()), root_of(first_id));
  fill(second);
  const Tree gone(*storage.cache, first_id);
  EXPECT_TRUE(fails_with(gone.find<false>({}), ErrorCode::kNotFound));
  must(gone.destroy(*space));
  EXPECT_EQ(must(contents_of(second)).size(), 1000);
}

TEST_F(TreeTest, OnlyAPassInKeyOrderReadsAhead) {
  const TreeId id = create(100).id();
  for (std::size_t row = 0; row < 600; ++row) put({*storage.cache, id}, numbered_key(row), Bytes(2000, 'x'));
  ASSERT_TRUE(storage.log->saved().wait(storage.log->end()));
  must(storage.cache->checkpoint());
  restart();
  const Tree tree(*storage.cache, id);
  const auto pages_read_by = [&](std::size_t from, std::size_t to) {
    ReadNode first = must(tree.find<false>({numbered_key(from)}));
    const Bytes next = to == 0 ? Bytes(first.node().high()) : numbered_key(to);
    first.latch.release();
    const std::uint64_t before = storage.cache->statistics().pages_read;
    must(tree.find<false>({next}, first.number()));
    return storage.cache->statistics().pages_read - before;
  };
  EXPECT_EQ(pages_read_by(100, 200), 1);
  EXPECT_GT(pages_read_by(300, 0), 1);
}

TEST_F(TreeTest, NoHintMisleads) {
  const auto key_of = [](std::size_t row) { return Bytes(1000, 'k') + numbered_key(row); };
  const Tree tree = create(100);
  const Tree twin = create(101);
  for (std::size_t row = 0; row < 200; ++row) {
    put(tree, key_of(row), "");
    put(twin, key_of(row), "");
  }
  for (std::size_t row = 90; row < 130; ++row) erase(tree, key_of(row));
  for (const unsigned level : {0, 1}) {
    const PageNumber right = must(tree.find<false>({key_of(100)}, 0, level)).number();
    for (PageNumber hint = 1; hint < 8 * Space::kExtentPages; ++hint) {
      ASSERT_EQ(must(tree.find<false>({key_of(100)}, hint, level)).number(), right);
    }
  }
}

TEST_F(TreeTest, APointerToAStrangePageIsReportedAsDamage) {
  const Tree tree = create(100);
  for (std::size_t row = 0; row < 100; ++row) put(tree, numbered_key(row), Bytes(500, 'x'));
  {
    const WriteNode leaf = must(tree.find<true>({}));
    Change change(*storage.cache);
    change.clear(leaf.latch);
    change.commit();
  }
  EXPECT_TRUE(fails_with(tree.find<false>({}), ErrorCode::kCorrupt));
}

TEST_F(TreeTest, ScansOnBothNodesSeeEveryLastingKeyWhileOthersComeAndGo) {
  constexpr std::size_t kKeys = 3000;
  constexpr std::size_t kWriters = 3;
  const auto key_of = [](std::size_t number) { return Bytes(300, 'k') + numbered_key(number); };
  const Tree tree = create(100);
  for (std::size_t number = 0; number < kKeys; number += 100) put(tree, key_of(number), "lasting");
  TestStorage standby({.cache_bytes = 4 * kMiB});
  standby.follow(storage);
  standby.catch_up_with(storage);

  std::atomic<std::size_t> writing = kWriters;
  std::vector<std::jthread> threads;
  for (std::size_t writer = 0; writer < kWriters; ++writer) {
    threads.emplace_back([&, writer] {
      for (int pass = 0; pass < 10; ++pass) {
        for (std::size_t number = writer; number < kKeys; number += kWriters) {
          if (number % 100 != 0)
            pass % 2 == 0 ? put(tree, key_of(number), Bytes(400, 'v')) : erase(tree, key_of(number));
        }
      }
      --writing;
    });
  }
  for (PageCache* cache : {storage.cache.get(), standby.cache.get()}) {
    threads.emplace_back([&, cache] {
      for (int pass = 0; writing > 0; ++pass) {
        const auto direction = pass % 2 == 0 ? Direction::kForward : Direction::kBackward;
        const Contents seen = must(contents_of({*cache, tree.id()}, {}, {}, direction));
        ASSERT_EQ(std::ranges::count(seen, "lasting", &Contents::value_type::second), kKeys / 100);
      }
    });
  }
  threads.clear();
  standby.catch_up_with(storage);
  EXPECT_TRUE(must(contents_of({*standby.cache, tree.id()})) == must(contents_of(tree)));
}

}  // namespace
}  // namespace tideline
