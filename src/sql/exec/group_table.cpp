#include "sql/exec/group_table.h"

namespace tideline::sql {

void GroupTable::start(const Accumulators& empty) {
  empty_ = &empty;
  offsets_.assign(1, 0);
  for (const auto& accumulator : empty) offsets_.push_back(offsets_.back() + aligned(accumulator->size()));
  index_.reserve(1);
}

void GroupTable::clear() noexcept {
  for (const Group group : groups_) {
    for (std::size_t i = 0; i < empty_->size(); ++i) std::destroy_at(&accumulator(group, i));
  }
  groups_ = std::vector<Group>();
  index_.clear();
  arena_.reset();
  grant_.release();
  bytes_ = 0;
  full_ = false;
}

GroupTable::Group GroupTable::add(const SpillRecord& record, std::uint32_t hash, std::size_t extra_bytes) {
  // The index and the list have up to three times the room that they use.
  constexpr std::size_t kIndexBytes = 3 * sizeof(HashIndex::Bucket) + 2 * sizeof(Group);
  const std::size_t size = aligned(record.size()) + offsets_.back();
  bytes_ += size + extra_bytes + kIndexBytes;
  full_ = full_ || !grant_.allows(bytes_);
  if (full_) return nullptr;

  index_.reserve(groups_.size() + 1);
  char* group = arena_.allocate(size);
  record.write(group);
  for (std::size_t i = 0; i < empty_->size(); ++i)
    (*empty_)[i]->copy_to(group + aligned(record.size()) + offsets_[i]);
  groups_.push_back(group);
  index_[index_.find(record.key, hash)] = {group, hash};
  return group;
}

}  // namespace tideline::sql
