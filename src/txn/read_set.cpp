#include "txn/read_set.h"

#include <algorithm>
#include <map>

namespace tideline::txn {
namespace {

constexpr std::size_t kUsualReads = 8;

std::size_t bytes_of_read(const Read& read) { return sizeof read + read.from.size() + read.until.size(); }

Bytes key_after(ByteView key) { return Bytes(key).append(1, '\0'); }

const Bytes& after_all_keys() {
  static const Bytes bound(tideline::kMaxKeyBytes + 1, '\xFF');
  return bound;
}

}  // namespace

Read Read::of_key(TreeId tree, ByteView key, Lsn position, Columns columns) {
  return {tree, Bytes(key), key_after(key), position, columns, true};
}

Read Read::of_range(TreeId tree, KeyRange range, Lsn position, Columns columns) {
  return {tree, Bytes(range.from), Bytes(range.until.value_or(after_all_keys())), position, columns};
}

KeyRange Read::range() const {
  return {from, until == after_all_keys() ? std::nullopt : std::optional<ByteView>(until)};
}

ReadSet::~ReadSet() {
  const MutexLock lock(mutex_);
  if (allowed_bytes_ > kStepBytes) budget_ += static_cast<std::int64_t>(allowed_bytes_ - kStepBytes);
}

bool ReadSet::has_room() {
  constexpr auto kStep = static_cast<std::int64_t>(kStepBytes);
  for (; bytes_ >= allowed_bytes_; allowed_bytes_ += kStepBytes) {
    if (allowed_bytes_ >= kMostBytes) return false;
    if (budget_.fetch_sub(kStep) >= kStep) continue;
    budget_ += kStep;
    return false;
  }
  return true;
}

std::uint64_t ReadSet::append(Read read) {
  read.serial = serial_;
  bytes_ += bytes_of_read(read);
  reads_.reserve(kUsualReads);
  reads_.push_back(std::move(read));
  return serial_;
}

std::uint64_t ReadSet::add(Read read) {
  const MutexLock lock(mutex_);
  merge_if_large();
  ++serial_;
  return append(std::move(read));
}

std::uint64_t ReadSet::add_keys(TreeId tree, std::span<const ByteView> keys, Lsn position, Columns columns) {
  const MutexLock lock(mutex_);
  merge_if_large();
  ++serial_;
  for (const ByteView key : keys) append(Read::of_key(tree, key, position, columns));
  return serial_;
}

// Each tree keeps one range for the reads that locks protect, and one for the others.
void ReadSet::merge_if_large() {
  if (has_room()) return;
  std::map<std::pair<TreeId, bool>, Read> merged;
  for (const Read& read : reads_) {
    if (read.until <= read.from) continue;
    const bool is_locked = read.locked_in_round == round_;
    const Read first{read.tree, read.from, read.until, read.position};
    Read& all = merged.try_emplace({read.tree, is_locked}, first).first->second;
    all.from = std::min(all.from, read.from);
    all.until = std::max(all.until, read.until);
    all.position = std::min(all.position, read.position);
    all.is_strict = true;
    all.locked_in_round = is_locked ? round_ : 0;
  }
  reads_.clear();
  for (auto& [kind, read] : merged) reads_.push_back(std::move(read));
  bytes_ = 0;
}

Read* ReadSet::find(std::uint64_t serial, TreeId tree, ByteView key) {
  if (serial == 0) return nullptr;
  for (Read& read : std::ranges::equal_range(reads_, serial, {}, &Read::serial)) {
    if (read.tree == tree && read.covers(key)) return &read;
  }
  return nullptr;
}

void ReadSet::cut_short(std::uint64_t serial, Direction direction, ByteView last_key) {
  const MutexLock lock(mutex_);
  for (Read& read : std::ranges::equal_range(reads_, serial, {}, &Read::serial)) {
    if (direction == Direction::kForward) {
      read.until = key_after(last_key);
    } else {
      read.from = last_key;
    }
  }
}

std::uint64_t ReadSet::read_again(std::uint64_t serial, TreeId tree, ByteView key, Lsn position) {
  const MutexLock lock(mutex_);
  Read* const read = find(serial, tree, key);
  if (read == nullptr) return 0;
  if (read->is_one_key) {
    read->position = position;
    return serial;
  }
  read->read_again.emplace(key);
  ++serial_;
  return append(Read::of_key(tree, key, position, read->columns));
}

void ReadSet::note_hold(std::uint64_t serial, TreeId tree, ByteView key) {
  const MutexLock lock(mutex_);
  Read* const read = find(serial, tree, key);
  if (read == nullptr || !read->is_one_key) return;
  bytes_ -= std::min(bytes_, bytes_of_read(*read));
  reads_.erase(reads_.begin() + (read - reads_.data()));
}

void ReadSet::note_key_lock(std::uint64_t serial, TreeId tree, ByteView key) {
  const MutexLock lock(mutex_);
  Read* const read = find(serial, tree, key);
  if (read != nullptr && read->is_one_key && read->columns == kNoColumns) read->locked_in_round = round_;
}

void ReadSet::note_key_locks_released() {
  const MutexLock lock(mutex_);
  ++round_;
}

std::vector<Read> ReadSet::unprotected() const {
  std::vector<Read> found;
  {
    const MutexLock lock(mutex_);
    for (const Read& read : reads_) {
      if (read.locked_in_round != round_ && read.from < read.until) found.push_back(read);
    }
  }
  std::ranges::sort(found, {}, [](const Read& read) { return std::pair(read.tree, ByteView(read.from)); });
  return found;
}

}  // namespace tideline::txn
