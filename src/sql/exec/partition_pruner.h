// Finds the leaves of a partitioned table that can hold the rows which a scan wants.
#pragma once

#include <deque>
#include "sql/catalog/partitions.h"
#include "sql/exec/key_ranges.h"

namespace tideline::sql {

struct Pruning {
  const PartitionMap* map = nullptr;  // Null for ONLY, which reads no leaf.
  std::vector<AccessPath> keys;       // The ranges that are wanted of each of `map->one_for_each_key`.
  bool backward = false;

  [[nodiscard]] bool leaves_one_at_most() const;
};

class PartitionPruner {
 public:
  PartitionPruner(Slots& slots, Pruning pruning);
  PartitionPruner(const PartitionPruner&) = delete;
  PartitionPruner& operator=(const PartitionPruner&) = delete;
  ~PartitionPruner() = default;

  // By the present values of the parameters and slots, in the order of their bounds. Valid until the next
  // call. With `like`, only those whose indexes are like its own.
  std::span<const Table* const> select(const Table* like = nullptr);
  void close() noexcept;
  [[nodiscard]] const Pruning& pruning() const { return pruning_; }

 private:
  void add_leaves(const PartitionMap& map);
  void add_members(const PartitionMap& map);

  Pruning pruning_;
  std::deque<KeyRanges> ranges_;
  std::vector<std::size_t> members_;  // Those of each level that is being walked, one after another.
  std::vector<const Table*> leaves_;
};

}  // namespace tideline::sql
