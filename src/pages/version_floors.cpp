#include "pages/version_floors.h"

#include <algorithm>
#include <mutex>
#include <utility>

namespace tideline {
namespace {

// Earlier builds used the top bit as a mark.
constexpr PositionSum kSumBits = ~PositionSum{0} >> 1;

}  // namespace

VersionFloors::VersionFloors(Control* control) : control_(control) {
  if (control == nullptr) return;
  for (const PositionSum floor : control->state().version_floors)
    groups_.push_back({.floor = floor & kSumBits});
}

bool VersionFloors::admit(std::size_t group, PositionSum sum) {
  const std::lock_guard lock(mutex_);
  if (group >= groups_.size()) groups_.resize(group + 1);
  Group& read = groups_[group];
  if (sum < read.floor) return false;
  read.sum = sum;
  return true;
}

void VersionFloors::change(std::size_t group, Lsn from, Lsn to) {
  const std::lock_guard lock(mutex_);
  Group& changed = groups_[group];
  changed.sum = changed.sum + to.bytes_since(Lsn()) - from.bytes_since(Lsn());
  if (to >= from) return;
  changed.taken = 0;
  changed.must_give_way = any_must_give_way_ = true;
}

void VersionFloors::take_sums() {
  const std::lock_guard lock(mutex_);
  for (Group& group : groups_) group.taken = forgone_ ? 0 : group.sum;
}

Result<> VersionFloors::raise_to_sums() {
  std::unique_lock lock(mutex_);
  for (Group& group : groups_) {
    if (group.taken <= group.floor) continue;
    group.floor = group.taken;
    unrecorded_ = true;
  }
  return record(std::move(lock));
}

Result<> VersionFloors::give_way() {
  std::unique_lock lock(mutex_);
  if (std::exchange(any_must_give_way_, false)) {
    for (Group& group : groups_) {
      if (std::exchange(group.must_give_way, false) && std::exchange(group.floor, 0) != 0) unrecorded_ = true;
    }
  }
  return record(std::move(lock));
}

void VersionFloors::forgo() {
  const std::lock_guard lock(mutex_);
  forgone_ = any_must_give_way_ = true;
  for (Group& group : groups_) group.must_give_way = true;
}

Result<> VersionFloors::record(std::unique_lock<Mutex> lock) {
  if (!unrecorded_ || control_ == nullptr) return {};
  std::vector<PositionSum> floors(groups_.size());
  std::ranges::transform(groups_, floors.begin(), &Group::floor);
  lock.unlock();
  TRY(control_->update([&](ControlState& state) { state.version_floors = floors; }));
  lock.lock();
  unrecorded_ = false;
  return {};
}

}  // namespace tideline
