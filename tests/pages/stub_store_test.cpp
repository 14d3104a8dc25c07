#include "pages/stub_store.h"

#include <map>
#include <random>

#include "support/support.h"

namespace tideline {
namespace {

Bytes string_of(const StubStore& store, std::uint64_t page) {
  Bytes bytes(500, '\0');
  bytes.resize(store.get(PageId{page}, bytes));
  return bytes;
}

TEST(StubStore, KeepsEachPagesStringAndCountsItsMemory) {
  StubStore store(1000, kGiB);
  std::map<std::uint64_t, Bytes> expected;
  std::mt19937_64 random(1);
  for (int step = 0; step < 20'000; ++step) {
    const std::uint64_t page = random() % 100;
    expected[page] = Bytes(random() % 3 == 0 ? 0 : random() % 420, static_cast<char>(step));
    store.put(PageId{page}, expected[page]);
    const std::uint64_t other = random() % 100;
    ASSERT_EQ(string_of(store, other), expected[other]);
  }
  std::size_t bytes = 0;
  for (const auto& [page, string] : expected) bytes += string.size();
  EXPECT_GT(store.memory(), bytes);
  EXPECT_LT(store.memory(), bytes * 5 / 4);
  for (const auto& [page, string] : expected) store.put(PageId{page}, {});
  EXPECT_EQ(store.memory(), 0);
  EXPECT_EQ(store.count(), 0);
}

TEST(StubStore, ShortOfMemoryItKeepsWholeGroupsAndTakesMoreOnceItMay) {
  constexpr std::uint64_t kPages = 1000 * kGroupPages;
  constexpr std::size_t kLimit = kMiB;
  StubStore store(1000, kLimit);
  const auto offer_all = [&] {
    for (std::uint64_t step = 0; step < kPages; ++step) {
      const PageId page{step * 7919 % kPages};
      store.want(page);
      store.turn_clock();
      if (store.wants(page)) store.put(page, Bytes(100, 'x'));
    }
  };
  for (int round = 0; round < 3; ++round) offer_all();
  EXPECT_LT(store.memory(), kLimit + 4 * kKiB);
  EXPECT_GT(store.memory(), kLimit * 3 / 4);
  std::size_t in_whole_groups = 0;
  for (std::uint64_t first = 0; first < kPages; first += kGroupPages) {
    std::size_t held = 0;
    for (std::uint64_t page = first; page < first + kGroupPages; ++page)
      held += string_of(store, page).size() / 100;
    if (held == kGroupPages) in_whole_groups += held;
  }
  EXPECT_GT(in_whole_groups, store.count() * 9 / 10);

  store.set_limit(kGiB);
  for (int round = 0; round < 20; ++round) offer_all();
  EXPECT_EQ(store.count(), kPages);
}

TEST(StubStore, AGroupWithoutInsertionsLosesItsStrings) {
  StubStore store(1000, kGiB);
  const PageId busy{0};
  const PageId idle{kGroupPages};
  for (const PageId page : {busy, idle}) store.want(page), store.put(page, "stub");
  for (int tick = 0; tick < 40'000; ++tick) store.want(busy), store.turn_clock();
  EXPECT_EQ(string_of(store, number_of(busy)), "stub");
  EXPECT_EQ(string_of(store, number_of(idle)), "");
  EXPECT_FALSE(store.wants(idle));
}

}  // namespace
}  // namespace tideline
