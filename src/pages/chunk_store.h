#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "pages/page.h"

namespace tideline {

// Holds a string of less than a page's size for each of many pages. Strings are cut into chunks of one size,
// so no memory is lost between them, and all of it can be given back. Not thread-safe.
//
//   a string's chunks = the numbers of all but the first (4 each), the string
class ChunkStore {
 public:
  static constexpr std::size_t kChunkBytes = 256;
  static constexpr std::size_t kRowBytes = 16 * kChunkBytes;

  // What a string of this size takes.
  [[nodiscard]] static constexpr std::size_t bytes_for(std::size_t size) {
    return chunks_for(size) * kChunkBytes;
  }

  // Its memory is rows that lie `stride` apart, so that several stores fill one mapping from its start.
  ChunkStore(char* first_row, std::size_t stride) : first_row_(first_row), stride_(stride) {}

  // Drops and moves strings until none lies past these rows.
  void resize(std::size_t rows);
  [[nodiscard]] bool has_room(std::size_t size) const { return used_ + chunks_for(size) <= capacity_; }
  [[nodiscard]] bool holds(PageId page) const { return places_.contains(key_of(page)); }
  // Pushes others out if it must, first those that nobody has got lately.
  void put(PageId page, ByteView string);
  // Copies it into `buffer`, which has bytes_for() its size. Empty if there is none.
  [[nodiscard]] ByteView get(PageId page, char* buffer);
  // Starts loading it into the processor's cache.
  void warm(PageId page) const;
  void erase(PageId page);

 private:
  using Chunk = std::uint32_t;
  using Chunks = boost::container::static_vector<Chunk, kChunkBytes / sizeof(Chunk)>;
  struct Entry {
    std::uint32_t page;
    Chunk first;
    std::uint16_t size;
    bool wanted;  // Since the hand last passed.
  };

  static constexpr std::size_t chunks_for(std::size_t size) {
    constexpr std::size_t kNet = kChunkBytes - sizeof(Chunk);
    return (size + kNet - 1) / kNet;
  }
  static std::uint32_t key_of(PageId page) { return static_cast<std::uint32_t>(number_of(page)); }
  [[nodiscard]] char* address_of(Chunk chunk) const;
  [[nodiscard]] Chunks chunks_of(const Entry& entry) const;
  Chunk take_chunk();
  void evict_one();

  char* const first_row_;
  const std::size_t stride_;
  std::size_t capacity_ = 0;  // In chunks, like the next two.
  std::size_t used_ = 0;
  Chunk untouched_ = 0;  // Those from here on are free too.
  std::vector<Chunk> free_;
  std::vector<Entry> entries_;
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> places_;  // Each page's index in `entries_`.
  std::size_t hand_ = 0;
};

}  // namespace tideline
