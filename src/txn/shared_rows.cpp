#include "txn/shared_rows.h"

#include <algorithm>
#include <shared_mutex>

namespace tideline::txn {
namespace {

std::uint64_t all_rows_of(TreeId tree) { return std::hash<ByteView>()(bytes_of(tree)); }
std::uint64_t row_of(TreeId tree, ByteView key) { return 3 * std::hash<ByteView>()(key) + all_rows_of(tree); }

// `held` is one of the two shared modes. The row's header holds the others.
bool conflict(RowLock held, RowLock wanted) {
  return wanted == RowLock::kUpdate || (wanted == RowLock::kNoKeyUpdate && held == RowLock::kShare);
}

}  // namespace

std::optional<RowHolder> SharedRows::search(Lanes& lanes, TreeId tree, ByteView key, RowLock wanted,
                                            TransactionId asker) const {
  for (const std::uint64_t row : {row_of(tree, key), all_rows_of(tree)}) {
    const Bucket& bucket = buckets_[row % kBuckets];
    const std::shared_lock guard(bucket.latch);
    for (const Lock& lock : bucket.locks) {
      if (lock.row == row && lock.holder != asker && conflict(lock.mode, wanted))
        return RowHolder(lanes.of(lock.holder), lock.holder);
    }
  }
  return std::nullopt;
}

void SharedRows::add(TreeId tree, ByteView key, RowLock mode, TransactionId holder, Held& held) {
  const auto slot = static_cast<std::uint16_t>(serial_of(tree) % kTreeSlots);
  std::atomic<std::uint32_t>& count = counts_[slot].of(mode);
  const bool takes_all = held.size() >= kFewForTransaction && count.load() >= kManyForTree;
  const Lock lock{takes_all ? all_rows_of(tree) : row_of(tree, key), holder, slot, mode};
  Bucket& bucket = buckets_[lock.row % kBuckets];
  const std::lock_guard guard(bucket.latch);
  if (std::ranges::find(bucket.locks, lock) != bucket.locks.end()) return;
  held.push_back(lock);
  bucket.locks.push_back(lock);
  ++count;
}

void SharedRows::release(Held& held, std::size_t keep) {
  for (; held.size() > keep; held.pop_back()) {
    const Lock& lock = held.back();
    Bucket& bucket = buckets_[lock.row % kBuckets];
    const std::lock_guard guard(bucket.latch);
    if (std::erase(bucket.locks, lock) != 0) --counts_[lock.tree_slot].of(lock.mode);
  }
  if (held.empty() && held.capacity() > kFewForTransaction) held.shrink_to_fit();
}

}  // namespace tideline::txn
