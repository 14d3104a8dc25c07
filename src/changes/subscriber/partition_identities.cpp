#include "changes/subscriber/partition_identities.h"

#include <utility>

namespace tideline::changes {

void PartitionIdentities::take(const incoming::Relation& relation) {
  previous_ = std::exchange(last_, relation).id;
}

void PartitionIdentities::take_change_of(std::uint32_t relation) {
  const bool is_of_partition = relation != 0 && previous_ == relation && last_.id != relation;
  previous_ = last_.id = 0;
  if (!is_of_partition) return;
  std::set<std::string> key;
  for (std::size_t at = 0; at < last_.columns.size(); ++at) {
    if (last_.in_identity[at]) key.insert(last_.columns[at]);
  }
  Seen& seen = by_parent_[relation];
  if (last_.has_full_identity) {
    seen.whole_rows = true;
  } else {
    seen.keys.insert(std::move(key));
  }
}

const PartitionIdentities::Seen* PartitionIdentities::under(std::uint32_t parent) const {
  const auto found = by_parent_.find(parent);
  return found != by_parent_.end() ? &found->second : nullptr;
}

}  // namespace tideline::changes
