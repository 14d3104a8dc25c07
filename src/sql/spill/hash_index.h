// Finds records by their keys with two cache misses: the bucket, and the record.
#pragma once

#include <bit>
#include <vector>

#include "sql/spill/run.h"

namespace tideline::sql {

class HashIndex {
 public:
  struct Bucket {
    const char* record = nullptr;  // A SpillRecord, which the caller keeps.
    std::uint32_t hash = 0;
    std::uint32_t payload = 0;  // The caller's.
  };

  static std::uint32_t hash_of(ByteView key) {
    return static_cast<std::uint32_t>(std::hash<ByteView>()(key));
  }

  // Makes room for this many keys in all. Buckets move.
  void reserve(std::size_t keys) {
    if (keys + keys / 2 < buckets_.size()) return;
    const std::vector<Bucket> old =
        std::exchange(buckets_, std::vector<Bucket>(std::bit_ceil(keys + keys / 2 + 2)));
    for (const Bucket& bucket : old) {
      if (bucket.record != nullptr)
        buckets_[search(bucket.hash, [](const Bucket&) { return false; })] = bucket;
    }
  }
  void clear() { buckets_ = std::vector<Bucket>(); }

  // The key's bucket, or else the empty one where it belongs. Needs reserve() first.
  [[nodiscard]] std::size_t find(ByteView key, std::uint32_t hash) const {
    return search(hash, [&](const Bucket& bucket) {
      return bucket.hash == hash && SpillRecord::read(bucket.record).key == key;
    });
  }
  [[nodiscard]] Bucket& operator[](std::size_t at) { return buckets_[at]; }
  [[nodiscard]] const Bucket& operator[](std::size_t at) const { return buckets_[at]; }
  // Where a search starts, for prefetching.
  [[nodiscard]] const Bucket& home(std::uint32_t hash) const {
    return buckets_[hash & (buckets_.size() - 1)];
  }

 private:
  template <class Matches>
  [[nodiscard]] std::size_t search(std::uint32_t hash, Matches matches) const {
    const std::size_t mask = buckets_.size() - 1;
    std::size_t at = hash & mask;
    while (buckets_[at].record != nullptr && !matches(buckets_[at])) at = (at + 1) & mask;
    return at;
  }

  std::vector<Bucket> buckets_;
};

}  // namespace tideline::sql
