#include "pages/chunk_store.h"

#include <array>

#include "base/cache_lines.h"
#include "pages/edit.h"

namespace tideline {

static_assert(kMaxPageCount - 1 <= UINT32_MAX);

char* ChunkStore::address_of(Chunk chunk) const {
  const std::size_t offset = chunk * kChunkBytes;
  return first_row_ + offset / kRowBytes * stride_ + offset % kRowBytes;
}

ChunkStore::Chunks ChunkStore::chunks_of(const Entry& entry) const {
  Chunks chunks(chunks_for(entry.size), entry.first);
  std::memcpy(chunks.data() + 1, address_of(entry.first), (chunks.size() - 1) * sizeof(Chunk));
  return chunks;
}

ChunkStore::Chunk ChunkStore::take_chunk() {
  if (free_.empty()) return untouched_++;
  const Chunk chunk = free_.back();
  free_.pop_back();
  return chunk;
}

void ChunkStore::put(PageId page, ByteView string) {
  CHECK(!string.empty() && string.size() <= kPageBytes);
  erase(page);
  if (chunks_for(string.size()) > capacity_) return;
  while (!has_room(string.size())) evict_one();
  Chunks chunks(chunks_for(string.size()));
  for (Chunk& chunk : chunks) chunk = take_chunk();
  used_ += chunks.size();
  places_[key_of(page)] = static_cast<std::uint32_t>(entries_.size());
  entries_.push_back({key_of(page), chunks[0], static_cast<std::uint16_t>(string.size()), true});
  std::size_t filled = (chunks.size() - 1) * sizeof(Chunk);
  std::memcpy(address_of(chunks[0]), chunks.data() + 1, filled);
  for (const Chunk chunk : chunks) {
    string.remove_prefix(string.copy(address_of(chunk) + filled, kChunkBytes - filled));
    filled = 0;
  }
}

ByteView ChunkStore::get(PageId page, char* buffer) {
  const auto place = places_.find(key_of(page));
  if (place == places_.end()) return {};
  Entry& entry = entries_[place->second];
  entry.wanted = true;
  const Chunks chunks = chunks_of(entry);
  for (std::size_t i = 0; i < chunks.size(); ++i)
    std::memcpy(buffer + i * kChunkBytes, address_of(chunks[i]), kChunkBytes);
  return {buffer + (chunks.size() - 1) * sizeof(Chunk), entry.size};
}

void ChunkStore::warm(PageId page) const {
  const auto place = places_.find(key_of(page));
  if (place == places_.end()) return;
  for (const Chunk chunk : chunks_of(entries_[place->second])) warm_lines({address_of(chunk), kChunkBytes});
}

void ChunkStore::erase(PageId page) {
  const auto place = places_.find(key_of(page));
  if (place == places_.end()) return;
  const std::uint32_t index = place->second;
  const Chunks chunks = chunks_of(entries_[index]);
  free_.insert(free_.end(), chunks.rbegin(), chunks.rend());
  used_ -= chunks.size();
  entries_[index] = entries_.back();
  places_[entries_.back().page] = index;
  entries_.pop_back();
  places_.erase(key_of(page));
}

// The steps are bounded, so nobody waits for a pass over a store in which all are wanted.
void ChunkStore::evict_one() {
  constexpr int kMostSteps = 64;
  for (int step = 0; step < kMostSteps; ++step) {
    hand_ = (hand_ + 1) % entries_.size();
    if (!std::exchange(entries_[hand_].wanted, false)) break;
  }
  erase(PageId{entries_[hand_].page});
}

void ChunkStore::resize(std::size_t rows) {
  capacity_ = rows * (kRowBytes / kChunkBytes);
  if (untouched_ <= capacity_) return;
  while (used_ > capacity_) evict_one();
  untouched_ = static_cast<Chunk>(capacity_);
  std::erase_if(free_, [&](Chunk chunk) { return chunk >= capacity_; });
  for (Entry& entry : entries_) {
    Chunks chunks = chunks_of(entry);
    for (Chunk& chunk : chunks) {
      if (chunk < capacity_) continue;
      const char* const old = address_of(std::exchange(chunk, take_chunk()));
      std::memcpy(address_of(chunk), old, kChunkBytes);
    }
    entry.first = chunks[0];
    std::memcpy(address_of(chunks[0]), chunks.data() + 1, (chunks.size() - 1) * sizeof(Chunk));
  }
  free_.shrink_to_fit();
  entries_.shrink_to_fit();
  places_.rehash(0);
}

}  // namespace tideline
