// The groups of an aggregation that fit in memory.
#pragma once

#include <memory>
#include <vector>

#include "sql/expr/aggregate.h"
#include "sql/spill/hash_index.h"

namespace tideline::sql {

using Accumulators = std::vector<std::unique_ptr<Accumulator>>;

// A group is one block: a SpillRecord of its key and its saved values, then its accumulators.
class GroupTable {
 public:
  using Group = const char*;

  GroupTable(Workspace& workspace, Overseer& session) : grant_(workspace, session) {}
  GroupTable(const GroupTable&) = delete;
  GroupTable& operator=(const GroupTable&) = delete;
  ~GroupTable() { clear(); }

  // New groups start as copies of `empty`, which must outlive them.
  void start(const Accumulators& empty);
  void clear() noexcept;

  // Null if absent.
  [[nodiscard]] Group find(ByteView key, std::uint32_t hash) const {
    return index_[index_.find(key, hash)].record;
  }
  // Null, now and until clear(), once memory is used up. `extra_bytes` is what it may keep elsewhere.
  Group add(const SpillRecord& record, std::uint32_t hash, std::size_t extra_bytes);

  // Ahead of find(): first this, and a little later the next.
  void prefetch_bucket(std::uint32_t hash) const { __builtin_prefetch(&index_.home(hash)); }
  void prefetch_group(std::uint32_t hash) const {
    const Group group = index_.home(hash).record;
    if (group == nullptr) return;
    __builtin_prefetch(group);
    __builtin_prefetch(group + kCacheLineBytes);
    __builtin_prefetch(group + 2 * kCacheLineBytes);
  }

  // In the order of their arrival.
  [[nodiscard]] const std::vector<Group>& groups() const { return groups_; }
  [[nodiscard]] Accumulator& accumulator(Group group, std::size_t number) const {
    char* place = const_cast<char*>(group) + aligned(SpillRecord::read(group).size()) +
                  offsets_[number];  // NOLINT(*-const-cast)
    return *std::launder(reinterpret_cast<Accumulator*>(place));
  }

 private:
  static constexpr std::size_t kCacheLineBytes = 64;
  static constexpr std::size_t aligned(std::size_t bytes) {
    return (bytes + alignof(std::max_align_t) - 1) & ~(alignof(std::max_align_t) - 1);
  }

  MemoryGrant grant_;
  const Accumulators* empty_ = nullptr;
  std::vector<std::size_t> offsets_;  // Of each accumulator, and of their end.
  HashIndex index_;
  std::vector<Group> groups_;
  Arena arena_;  // Every allocation is of an aligned size, so every block is aligned.
  std::size_t bytes_ = 0;
  bool full_ = false;
};

}  // namespace tideline::sql
