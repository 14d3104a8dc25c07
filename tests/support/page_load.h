// Random page changes, and comparisons of what two nodes hold.
#pragma once

#include <random>
#include <set>

#include "pages/files.h"
#include "support/storage.h"

namespace tideline {

// Changes one to three of the pages in `range` in each record.
inline void change_pages(PageCache& cache, std::mt19937_64& random, PageRange range, int records) {
  for (int i = 0; i < records; ++i) {
    std::set<PageId> ids;
    for (std::uint64_t n = random() % 3 + 1; n > 0; --n) ids.insert(range.first + random() % range.count);
    const bool clear = random() % 16 == 0;
    std::vector<PagePin> pins;
    for (const PageId id : ids) pins.push_back(must(clear ? cache.pin_new(id) : cache.pin(id)));
    const std::vector<WriteLatch> latches(pins.begin(), pins.end());
    Change change(cache);
    for (const WriteLatch& page : latches) {
      if (clear) change.clear(page);
      for (std::uint64_t n = random() % 3 + 1; n > 0; --n) {
        const std::size_t size = random() % (random() % 16 == 0 ? kPageBodyBytes : 100) + 1;
        Bytes bytes(size, 0);
        for (char& byte : bytes) byte = static_cast<char>(random() % 4 == 0 ? random() : 0);
        const ByteView moved(page.body() + random() % (kPageBodyBytes - size + 1), size);
        change.write(page, random() % (kPageBodyBytes - size + 1),
                     random() % 4 == 0 ? moved : ByteView(bytes));
      }
    }
    if (random() % 8 == 0) change.stamp_position(latches[0], random() % (kPageBodyBytes - sizeof(Lsn)));
    change.commit();
  }
}

// Changes a few bytes of one page in each record.
inline void touch_pages(PageCache& cache, std::mt19937_64& random, PageRange range, int records) {
  for (int i = 0; i < records; ++i) {
    const PagePin pin = must(cache.pin(range.first + random() % range.count));
    const WriteLatch page(pin);
    Change change(cache);
    change.set(page, random() % 8 * (kPageBodyBytes / 8) + random() % 40, random());
    change.commit();
  }
}

// For a cache whose sweep is quick, and stores patches.
inline PageOptions patching(std::uint64_t cache_bytes) {
  return {.cache_bytes = cache_bytes, .redo_time = 20ms};
}

inline void await_redo(const TestStorage& node, Lsn position) {
  while (node.control->state().redo < position) sleep_for(1ms);
}

// Every page's position and body, through the cache.
inline std::vector<PageSource::Digest> contents_of(PageCache& cache, std::uint64_t page_count) {
  std::vector<PageSource::Digest> digests;
  for (std::uint64_t page = 0; page < page_count; ++page) {
    const PagePin pin = must(cache.pin(PageId{page}));
    const ReadLatch latch(pin);
    digests.push_back(PageSource::Digest::of(pin.frame().page));
  }
  return digests;
}

inline Path first_page_file(const TestStorage& node) { return node.dir.path() / "pages" / "000000.pages"; }

inline void damage_page_on_disk(const TestStorage& node, PageId page) {
  const File file = must(File::open(first_page_file(node), {.write = true}));
  must(file.write_at(number_of(page) * kPageBytes + 5000, "damaged by a test"));
  must(file.sync());
}

}  // namespace tideline
