#include "sql/spill/keyed_store.h"

#include <algorithm>

namespace tideline::sql {
namespace {

constexpr std::size_t kBlockBytes = 4 * kKiB;
constexpr std::size_t kMaxFenceBytes = 16 * kMiB;
constexpr std::size_t kRecordsPerCheck = 4096;

}  // namespace

void KeyedStore::reset() {
  records_.reset();
  index_.clear();
  duplicates_ = std::vector<HashIndex::Bucket>();
  fences_ = std::vector<Fence>();
  reader_.reset();
  file_.reset();
  index_memory_.release();
  ahead_ = false;
}

void KeyedStore::finish() { records_.spilled() ? build_file() : build_table(); }

void KeyedStore::build_table() {
  index_memory_.resize(2 * records_.size() * sizeof(HashIndex::Bucket));
  index_.reserve(records_.size());
  duplicates_.resize(1);
  // Backwards, so that matches come in the order in which they were added.
  for (std::size_t number = records_.size(); number-- > 0;) {
    if (number % kRecordsPerCheck == kRecordsPerCheck - 1) session_.check_interrupts();
    const ByteView key = records_.at(number).key;
    const std::uint32_t hash = HashIndex::hash_of(key);
    HashIndex::Bucket& bucket = index_[index_.find(key, hash)];
    const auto next = static_cast<std::uint32_t>(bucket.record == nullptr ? 0 : duplicates_.size());
    if (next != 0) duplicates_.push_back(bucket);
    bucket = {key.data() - SpillRecord::kHeaderBytes, hash, next};
  }
}

void KeyedStore::build_file() {
  records_.finish();
  file_ = std::make_unique<RunFile>(workspace_, kBlockBytes);
  std::uint64_t blocks = 0;
  std::uint64_t blocks_per_fence = 1;
  std::size_t fence_bytes = 0;
  while (records_.next()) {
    if (file_->at_block_start() && blocks++ % blocks_per_fence == 0) {
      session_.check_interrupts();
      fences_.push_back({Bytes(records_.record().key), file_->position()});
      fence_bytes += sizeof(Fence) + fences_.back().key.size();
      index_memory_.resize(fence_bytes + RunFile::kWriteBytes);
    }
    if (fence_bytes > kMaxFenceBytes) {
      std::erase_if(fences_, [keep = false](const Fence&) mutable { return !(keep = !keep); });
      blocks_per_fence *= 2;
      fence_bytes /= 2;
    }
    file_->add(records_.record());
  }
  run_ = file_->finish_run();
  reader_.emplace(*file_, run_);
  records_.reset();
}

void KeyedStore::find(ByteView key) {
  if (!file_) {
    matches_ = {*this, key};
    return;
  }
  sought_ = key;
  ahead_ = ahead_ && passed_ < key;
  if (ahead_ && key <= reader_->record().key) return;
  // Matches may begin in the last block that starts before the key.
  const auto after =
      std::ranges::partition_point(fences_, [&](const Fence& fence) { return fence.key < key; });
  const Fence& start = after == fences_.begin() ? *after : *std::prev(after);
  ahead_ = ahead_ && start.key <= reader_->record().key;
  if (!ahead_) reader_->jump(start.position);
}

std::optional<ByteView> KeyedStore::next_match() {
  if (!file_) return matches_.next();
  while (std::exchange(ahead_, false) || reader_->next()) {
    const auto order = reader_->record().key <=> sought_;
    if (std::is_eq(order)) return reader_->record().payload;
    if (std::is_gt(order)) {
      passed_ = sought_;
      ahead_ = true;
      break;
    }
  }
  return std::nullopt;
}

void KeyedStore::for_each_key(const std::function<void(ByteView)>& visit) const {
  for (std::size_t i = 0; i < records_.size(); ++i) visit(records_.at(i).key);
  if (!file_) return;
  for (RunReader reader(*file_, run_); reader.next();) visit(reader.record().key);
}

}  // namespace tideline::sql
