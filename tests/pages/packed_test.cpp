// Compressed copies of pages beneath the frames.
#include <map>

#include "pages/parts.h"
#include "runtime/task.h"
#include "support/page_load.h"

namespace tideline {
namespace {

Bytes noise(std::mt19937_64& random, std::size_t size) {
  Bytes bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

Bytes page_with_noise(std::uint64_t seed, std::size_t size) {
  std::mt19937_64 random(seed);
  return noise(random, size) + Bytes(kPageBytes - size, 0);
}

TEST(ChunkStore, GivesBackTheLatestStringOrNoneAndStaysInItsRows) {
  constexpr std::size_t kRows = 64;
  constexpr std::size_t kRow = ChunkStore::kRowBytes;
  Bytes memory(2 * kRows * kRow, 0);
  ChunkStore store(memory.data(), 2 * kRow);
  std::map<PageId, Bytes> latest;
  std::mt19937_64 random(1);
  Bytes buffer(ChunkStore::bytes_for(kPageBytes), 0);
  int found = 0;
  for (int round = 0; round < 50; ++round) {
    const std::size_t rows = random() % kRows;
    store.resize(rows);
    std::fill(memory.data() + 2 * rows * kRow, memory.data() + memory.size(), 0);
    for (const auto& [page, string] : latest) {
      if (!store.holds(page)) continue;
      ASSERT_EQ(store.get(page, buffer.data()), string);
      ++found;
    }
    for (int i = 0; i < 40; ++i) {
      const PageId page{random() % 60};
      store.put(page, latest[page] = noise(random, random() % kPageBytes + 1));
      if (i % 8 == 0) store.erase(PageId{random() % 60});
    }
    for (std::size_t row = 0; row < 2 * kRows; ++row) {
      if (row % 2 == 0 && row < 2 * rows) continue;
      ASSERT_EQ(memory.substr(row * kRow, kRow), Bytes(kRow, 0));
    }
  }
  EXPECT_GT(found, 500);
}

class Packing : public testing::Test {
 protected:
  void offer(std::uint64_t first, std::uint64_t count, std::size_t noise_bytes = 1000) {
    for (std::uint64_t page = first; page < first + count; ++page)
      packed_.offer(PageId{page}, page_with_noise(page, noise_bytes).data());
  }
  std::uint64_t held_below(std::uint64_t end) {
    std::uint64_t held = 0;
    Bytes copy(kPageBytes, 0);
    for (std::uint64_t page = 0; page < end; ++page) {
      if (!packed_.unpack(PageId{page}, copy.data())) continue;
      EXPECT_EQ(copy, page_with_noise(page, 1000));
      ++held;
    }
    return held;
  }

  PackedPages packed_{32 * kMiB, [] {}};
};

TEST_F(Packing, TakesMemoryAsItNeedsItAndGivesItBack) {
  offer(0, 100);
  EXPECT_EQ(packed_.memory(), 0);
  packed_.set_limit(32 * kMiB);
  offer(0, 100, kPageBytes);
  EXPECT_EQ(held_below(100), 0);
  offer(0, 2000);
  EXPECT_EQ(held_below(2000), 2000);
  EXPECT_LT(packed_.memory(), 4 * kMiB);
  packed_.set_limit(kMiB);
  EXPECT_LE(packed_.memory(), kMiB);
  EXPECT_GT(held_below(2000), 700);
  packed_.set_limit(0);
  EXPECT_EQ(held_below(2000), 0);
}

TEST_F(Packing, KeepsPagesInUseThroughAScan) {
  packed_.set_limit(kMiB);
  offer(0, 400);
  for (std::uint64_t first = 1000; first < 9000; first += 400) {
    offer(first, 400);
    EXPECT_GT(held_below(400), 300);
  }
}

TEST_F(Packing, ServesWholeCopiesWhileItsLimitMoves) {
  must(parallel_for("test", 4, 4, [&](std::size_t index) -> Result<> {
    for (std::size_t round = 0; round < 10; ++round) {
      packed_.set_limit((round + index) % 4 * 100 * kKiB);
      offer(index * 50, 200);
      (void)held_below(400);
    }
    return {};
  }));
}

class Sharing : public testing::Test {
 protected:
  static constexpr std::uint64_t kFrames = 8192;
  static constexpr std::size_t kBytes = kFrames * kPageBytes;

  void use(PageId page, std::size_t packed_bytes) {
    if (!share_.samples(page)) return;
    share_.note_use(page);
    share_.note_read(page, read_time_, packed_bytes);
  }
  // Gives the share after that.
  std::size_t use_at_random(std::uint64_t pages, std::size_t packed_bytes) {
    for (std::uint64_t i = 0; i < 100 * kFrames; ++i) use(PageId{random_() % pages}, packed_bytes);
    return share_.bytes();
  }

  std::mt19937_64 random_{1};
  Duration read_time_ = 20us;
  std::size_t taken_ = 0;
  PackedShare share_{kBytes, [this] { return taken_; }, [] {}};
};

TEST_F(Sharing, GivesMemoryOnlyWhileThatSavesReads) {
  const auto start_packing = [&] { EXPECT_GE(use_at_random(3 * kFrames, 1024), 3 * kFrames * 1024); };
  start_packing();
  EXPECT_EQ(use_at_random(kFrames * 99 / 100, 1024), 0) << "all fits in frames";
  start_packing();
  EXPECT_EQ(use_at_random(3 * kFrames, 0), 0) << "nothing compresses";
  start_packing();
  EXPECT_EQ(use_at_random(1000 * kFrames, 1024), 0) << "nothing is used again in time";
  start_packing();
  read_time_ = 3us;
  EXPECT_EQ(use_at_random(3 * kFrames, 1024), 0) << "reads cost no more than unpacking";
}

TEST_F(Sharing, OutlastsAScanAndGivesWayToEdits) {
  const std::size_t before = use_at_random(3 * kFrames, 1024);
  for (std::uint64_t page = 10 * kFrames; page < 20 * kFrames; ++page) use(PageId{page}, 1024);
  EXPECT_EQ(share_.bytes(), before);
  taken_ = PackedShare::most_of(kBytes) - kMiB;
  EXPECT_EQ(share_.bytes(), kMiB);
}

// A primary with nearly three times as many pages as frames, which has begun to pack them.
class PackedCache : public testing::Test {
 protected:
  static constexpr std::uint64_t kPages = 4500;
  static constexpr PageRange kAll{PageId{0}, kPages};
  static constexpr PageId kVictim{7};

  PackedCache() {
    node_.lead();
    for (std::uint64_t page = 0; page < kPages; ++page)
      must(start_page(*node_.cache, PageId{page}, noise(random_, 100)));
    checkpoint();
    read_until_packing();
  }

  PageCache::Parts& parts() const { return node_.cache->parts(); }
  std::uint64_t disk_reads() const { return parts().base.disk_reads(); }
  void checkpoint() const {
    CHECK(node_.log->saved().wait(node_.log->end()));
    must(node_.cache->checkpoint());
  }
  void read_until_packing() {
    Bytes page(kPageBytes, 0);
    while (!parts().base.unpack(kVictim, page.data())) {
      for (int i = 0; i < 100; ++i) (void)must(node_.cache->pin(PageId{random_() % kPages}));
      (void)load_the_victim();
    }
  }
  void evict_the_victim() const {
    while (PagePin pin = parts().table.find(kVictim)) {
      Frame& frame = pin.frame();
      pin = {};
      if (frame.dirty()) checkpoint();
      parts().table.evict(frame);
    }
  }
  Bytes load_the_victim() const {
    evict_the_victim();
    const PagePin pin = must(node_.cache->pin(kVictim));
    return {ReadLatch(pin).body(), kPageBodyBytes};
  }

  TestStorage node_{{.cache_bytes = 13 * kMiB, .redo_time = 1h, .read_time = 1ms}};
  std::mt19937_64 random_{1};
};

TEST_F(PackedCache, FollowsAWriteWithoutARead) {
  const std::uint64_t before = disk_reads();
  must(start_page(*node_.cache, kVictim, "written anew"));
  checkpoint();
  EXPECT_TRUE(load_the_victim().contains("written anew"));
  EXPECT_EQ(disk_reads(), before);
}

TEST_F(PackedCache, TakesAStaleCopyForAMiss) {
  evict_the_victim();
  const AlignedBuffer buffer(kPageBytes);
  const PageBuffer page{kVictim, buffer.data()};
  patch_body(page.page, 0, "behind its back");
  store(page.page, node_.log->end());
  seal_page(kVictim, page.page);
  must(parts().files->write({&page, 1}));
  EXPECT_TRUE(load_the_victim().starts_with("behind its back"));
}

TEST_F(PackedCache, HidesNoDamageFromAComparison) {
  const Bytes sound = load_the_victim();
  damage_page_on_disk(node_, kVictim);
  EXPECT_EQ(load_the_victim(), sound);
  evict_the_victim();
  EXPECT_FALSE(node_.cache->source().digest(kAll));
  EXPECT_EQ(node_.cache->take_suspect(), kVictim);
}

TEST_F(PackedCache, LosesNoChangeThroughEvictionsAndCrashes) {
  TestStorage standby({.cache_bytes = 64 * kMiB});
  for (int round = 0; round < 2; ++round) {
    read_until_packing();
    standby.follow(node_);
    must(parallel_for("test", 4, 4, [&](std::size_t index) -> Result<> {
      std::mt19937_64 random(4 * round + index);
      touch_pages(*node_.cache, random, kAll, 2000);
      change_pages(*node_.cache, random, kAll, 500);
      return {};
    }));
    standby.catch_up_with(node_);
    const auto expected = contents_of(*standby.cache, kPages);
    EXPECT_EQ(contents_of(*node_.cache, kPages), expected);
    EXPECT_EQ(must(node_.cache->source().digest(kAll)), expected);
    standby.crash();
    node_.crash();
    node_.lead();
    EXPECT_EQ(contents_of(*node_.cache, kPages), expected);
  }
}

}  // namespace
}  // namespace tideline
