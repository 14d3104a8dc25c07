#include "sql/exec/partition_pruner.h"

namespace tideline::sql {

bool Pruning::leaves_one_at_most() const {
  return std::ranges::all_of(
      keys, [](const AccessPath& key) { return key.single_parts() == key.index->parts.size(); });
}

PartitionPruner::PartitionPruner(Slots& slots, Pruning pruning) : pruning_(std::move(pruning)) {
  for (const AccessPath& key : pruning_.keys) ranges_.emplace_back(slots, key, nullptr);
}

std::span<const Table* const> PartitionPruner::select(const Table* like) {
  leaves_.clear();
  members_.clear();
  if (pruning_.map == nullptr) return {};
  add_leaves(*pruning_.map);
  if (like != nullptr && pruning_.map->leaves_by_shape.size() > 1)
    std::erase_if(leaves_, [like](const Table* leaf) { return leaf->index_shape != like->index_shape; });
  if (pruning_.backward) std::ranges::reverse(leaves_);
  return leaves_;
}

void PartitionPruner::add_leaves(const PartitionMap& map) {
  const std::size_t first = members_.size();
  add_members(map);
  std::ranges::sort(std::span(members_).subspan(first));
  for (std::size_t i = first; i < members_.size(); ++i) {
    if (i > first && members_[i] == members_[i - 1]) continue;
    const PartitionMap::Member& member = map.members[members_[i]];
    member.map != nullptr ? add_leaves(*member.map) : leaves_.push_back(member.table);
  }
  members_.resize(first);
}

void PartitionPruner::add_members(const PartitionMap& map) {
  const auto& keyed = pruning_.map->one_for_each_key;
  const auto number = static_cast<std::size_t>(
      std::ranges::find(keyed, map.key_shape, &PartitionMap::key_shape) - keyed.begin());
  const AccessPath& key = pruning_.keys[number];
  // A key with a NULL in a later part sorts inside a range, but belongs to the default.
  bool needs_default =
      map.table->partitioning == Partitioning::kRange &&
      (key.parts.size() + (key.has_bounds() ? 1 : 0) < key.index->parts.size() ||
       std::ranges::count(key.parts, AccessPath::Part::kIsNull, &AccessPath::Part::kind) > 0);

  const std::size_t first = members_.size();
  KeyRanges& ranges = ranges_[number];
  for (ranges.open(); ranges.next();) {
    ByteView covered = ranges.from();
    for (const PartitionMap::Span& span : map.overlapping(ranges.from(), ranges.until())) {
      if (members_.size() == first || members_.back() != span.member) members_.push_back(span.member);
      needs_default = needs_default || covered < span.from;
      covered = span.until;
    }
    needs_default = needs_default || covered < ranges.until();
  }
  if (needs_default && map.default_member() != nullptr) members_.push_back(map.members.size() - 1);
}

void PartitionPruner::close() noexcept {
  for (KeyRanges& ranges : ranges_) ranges.close();
}

}  // namespace tideline::sql
